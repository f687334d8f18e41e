// An engine fault quarantines the server, so a temporary lack of file descriptors must not cause one.

#include <sys/resource.h>

#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "base/io/executor.h"
#include "base/runtime/shard_group.h"
#include "storage/engine/engine.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/test_data.h"
#include "tests/support/temporary_directory.h"

namespace handoff::engine {
namespace {

class DescriptorLimitTest : public testing::Test {
 protected:
  void SetUp() override {
#if __has_feature(undefined_behavior_sanitizer)
    GTEST_SKIP() << "the sanitizer's vptr check needs a pipe";
#endif
  }

  // Makes every open fail with EMFILE for one second.
  static Task<> exhaust_descriptors() {
    rlimit original{};
    CO_ASSERT_TRUE(getrlimit(RLIMIT_NOFILE, &original) == 0);
    const ScopeExit restore_limit([&] { setrlimit(RLIMIT_NOFILE, &original); });
    const rlimit exhausted{.rlim_cur = 0, .rlim_max = original.rlim_max};
    CO_ASSERT_TRUE(setrlimit(RLIMIT_NOFILE, &exhausted) == 0);
    co_await sleep_for(1s);
  }

  test::TemporaryDirectory directory;
  std::unique_ptr<ShardGroup> group = ShardGroup::start({}).value();
  Runtime& runtime = group->get_runtime(0);
};

TEST_F(DescriptorLimitTest, DataLogWaitsForItsNextSegment) {
  group->run_and_wait(0, [&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto index,
                            co_await open_rocksdb_store(runtime, directory.get_child_path("index")));
    const EngineOptions options{.directory = directory.get_child_path("data"), .max_segment_size = 16 * kKiB};
    CO_ASSERT_OK_AND_ASSIGN(const auto engine, co_await open_engine(runtime, runtime.get_file_system(),
                                                                    std::move(index), options));
    TaskScope scope;
    scope.spawn(exhaust_descriptors());
    for (int batch_count = 0; batch_count < 20; ++batch_count) {
      engine->set_attributes(LogId(1), "value");
      CO_ASSERT_OK(co_await engine->wait_until_durable(LogId(1), wire::TRAFFIC_CLASS_GUEST));
    }
  });
}

TEST_F(DescriptorLimitTest, DataLogHasMoreSegmentsThanDescriptors) {
  constexpr uint64_t kSegmentCount = 300;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const ScopeExit restore_limit([&] { setrlimit(RLIMIT_NOFILE, &original); });
  const rlimit limit{.rlim_cur = kSegmentCount - 50, .rlim_max = original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const EngineOptions options{.directory = directory.get_child_path("data"),
                              .max_segment_size = 16 * kKiB,
                              .max_open_segment_count = 8};
  const uint64_t size = 12 * kKiB;
  const auto run_engine = [&]() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(auto index, co_await open_rocksdb_store(runtime, directory.get_child_path("index")));
    CO_ASSIGN_OR_RETURN(const auto engine,
                        co_await open_engine(runtime, runtime.get_file_system(), std::move(index), options));
    engine->set_attributes(LogId(1), "value");
    for (Sequence sequence = engine->find_log(LogId(1))->get_last_position().sequence + 1;
         sequence <= kSegmentCount; ++sequence) {
      const Record record{{{Epoch(1), sequence}, {{{sequence * size, size}}}},
                          sim::generate_test_data(size, sequence)};
      CO_RETURN_IF_ERROR(engine->append_record(LogId(1), record, wire::TRAFFIC_CLASS_GUEST));
      CO_RETURN_IF_ERROR(co_await engine->wait_until_durable(LogId(1), wire::TRAFFIC_CLASS_GUEST));
    }
    engine->advance_commit(LogId(1), Sequence(kSegmentCount));
    for (Sequence sequence{1}; sequence <= kSegmentCount; ++sequence) {
      CO_ASSIGN_OR_RETURN(const ExtentData data, co_await engine->read(LogId(1), {sequence * size, size}));
      EXPECT_TRUE(concatenate_buffers(data.payload).as_string_view() ==
                  sim::generate_test_data(size, sequence).as_string_view());
    }
    co_return {};
  };
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_OK(group->run_and_wait(0, [&] { return run_with_timeout(run_engine(), 2min, "engine"); }));
  }
}

TEST_F(DescriptorLimitTest, IndexWaitsForItsNextWriteAheadLog) {
  group->run_and_wait(0, [&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto index, co_await open_rocksdb_store(runtime, directory.get_path()));
    const std::vector<KeyValueUpdate> full_memtable{{"key", std::string(16 * kMiB, 'v')}};
    CO_ASSERT_OK(co_await index->write_batch(full_memtable));
    TaskScope scope;
    scope.spawn(exhaust_descriptors());
    while (!scope.empty()) {
      co_await sleep_for(100ms);
      CO_ASSERT_OK(co_await index->write_batch({{"key", "value"}}));
    }
  });
}

}  // namespace
}  // namespace handoff::engine
