// Another program takes all the space of the file system.

#include "base/common/threshold.h"
#include "base/io/combinators.h"
#include "base/runtime/shard_group.h"
#include "storage/engine/index/index_reserve.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/integration/file_systems/loop_file_system.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

constexpr size_t kKeyCountPerBatch = 100;

class FullFileSystemTest : public test::LoopFileSystemTest {
 protected:
  // Returns once the blocking calls of `body` have ended, and its files are closed.
  static void run_process(const std::function<Task<>(Runtime&)>& body) {
    const auto group = test::require_success(ShardGroup::start({}));
    group->run_and_wait(0, [&] { return body(group->get_runtime(0)); });
  }

  // The keys of all batches interleave, so that their table files need compactions.
  std::vector<KeyValueUpdate> make_next_batch() const {
    std::vector<KeyValueUpdate> updates;
    updates.reserve(kKeyCountPerBatch);
    for (size_t index = 0; index < kKeyCountPerBatch; ++index) {
      updates.push_back({fmt::format("key-{}-{}", index, batch_count), std::string(100, 'v')});
    }
    return updates;
  }

  Task<Result<>> write_batches(KeyValueStore& store, size_t count) {
    for (const size_t end_count = batch_count + count; batch_count < end_count; ++batch_count) {
      CO_RETURN_IF_ERROR(co_await store.write_batch(make_next_batch()));
    }
    co_return {};
  }

  Task<> expect_acknowledged_keys(Runtime& runtime) {
    CO_ASSERT_OK_AND_ASSIGN(const auto store, co_await open_rocksdb_store(runtime, index_path));
    const auto snapshot = store->get_snapshot();
    const auto cursor = snapshot->create_cursor("l", ReadMode::kBlocking);
    size_t key_count = 0;
    for (cursor->seek("k"); cursor->is_valid(); cursor->advance()) {
      ++key_count;
    }
    EXPECT_OK(cursor->get_status());
    EXPECT_EQ(key_count, batch_count * kKeyCountPerBatch);
  }

  ScopedThresholdSeed threshold_seed{1};
  const std::string index_path = mount_path + "/index";
  size_t batch_count = 0;
};

TEST_P(FullFileSystemTest, IndexContinuesOnceThereIsSpace) {
  run_process([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto store, co_await open_rocksdb_store(runtime, index_path));
    for (size_t round_index = 0; round_index < 5; ++round_index) {
      fill_space();
      EXPECT_ERROR(co_await write_batches(*store, 1000), ErrorCode::kNoSpace);
      release_space();
      for (Result<> written; !(written = co_await write_batches(*store, 5 + round_index));) {
        CO_ASSERT_TRUE(written.error().code == ErrorCode::kNoSpace);
      }
    }
  });
  run_process([&](Runtime& runtime) { return expect_acknowledged_keys(runtime); });
}

TEST_P(FullFileSystemTest, IndexClosesWhileItWaits) {
  run_process([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto store, co_await open_rocksdb_store(runtime, index_path));
    CO_ASSERT_OK(co_await write_batches(*store, 20));
    fill_space();
    EXPECT_ERROR(co_await write_batches(*store, 1000), ErrorCode::kNoSpace);
  });
  fill_space();
  run_process([&](Runtime& runtime) -> Task<> {
    EXPECT_ERROR(co_await run_with_timeout(open_rocksdb_store(runtime, index_path), 500ms, "open"),
                 ErrorCode::kTimeout);
  });
  release_space();
  run_process([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto store, co_await open_rocksdb_store(runtime, index_path));
    CO_ASSERT_OK(co_await write_batches(*store, 1));
  });
  run_process([&](Runtime& runtime) { return expect_acknowledged_keys(runtime); });
}

TEST_P(FullFileSystemTest, EngineStartsWithTheIndexReserve) {
  const ScopedThresholdSeed default_thresholds(0);
  const EngineOptions options{.directory = mount_path + "/data"};
  const ByteRange range{0, kMiB};
  run_process([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto engine,
                            co_await open_test_engine(runtime, options, open_rocksdb_store));
    engine->set_attributes(kLogId, "attributes");
    CO_ASSERT_OK(co_await commit_extent(*engine, kLogId, {range}));
    // This stores the commit position.
    engine->set_attributes(kLogId, "attributes");
    CO_ASSERT_OK(co_await engine->wait_until_durable(kLogId, wire::TRAFFIC_CLASS_GUEST));
    // The file is empty between its creation and its allocation.
    const std::string reserve_path = get_index_reserve_path(options.directory);
    while (!std::filesystem::exists(reserve_path) || std::filesystem::is_empty(reserve_path)) {
      co_await sleep_for(10ms);
    }
  });
  fill_space();
  run_process([&](Runtime& runtime) -> Task<> {
    const auto open_store = [&](Runtime& store_runtime, std::string index_directory) {
      return open_index_using_reserve(store_runtime, open_rocksdb_store, index_directory, options.directory);
    };
    CO_ASSERT_OK_AND_ASSIGN(const auto engine, co_await open_test_engine(runtime, options, open_store));
    CO_ASSERT_OK_AND_ASSIGN(const ExtentData data, co_await engine->read(kLogId, range));
    EXPECT_TRUE(concatenate_buffers(data.payload).as_string_view() ==
                sim::generate_test_data(range.length, 0).as_string_view());
    engine->drop_data(kLogId);
    CO_ASSERT_OK(co_await engine->wait_until_durable(kLogId, wire::TRAFFIC_CLASS_GUEST));
  });
}

INSTANTIATE_TEST_SUITE_P(, FullFileSystemTest, testing::Values("ext4", "xfs"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace handoff::engine
