#include <random>

#include "base/io/combinators.h"
#include "storage/engine/format/index_format.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

constexpr uint64_t kSharedCapacity = 64 * kMiB;
constexpr uint64_t kSharedWriteSize = 60 * kKiB;

constexpr uint64_t count_writes(double capacity_fraction) {
  return static_cast<uint64_t>(capacity_fraction * kSharedCapacity / kSharedWriteSize);
}

// Two engines on one device. The parameter selects the limit: the file system's size if true, otherwise
// capacity_bytes.
class SharedSpaceTest : public EngineFixture, public testing::WithParamInterface<bool> {
 protected:
  SharedSpaceTest() {
    options.max_segment_size = 256 * kKiB;
    (GetParam() ? disk.get_options().capacity_bytes : options.capacity_bytes) = kSharedCapacity;
  }

  void SetUp() override {
    EngineFixture::SetUp();
    EngineOptions other_options = options;
    other_options.directory = "/other";
    ASSERT_OK_AND_ASSIGN(other_engine, node.run(open_test_engine(node.get_runtime(), other_options)));
    other_engine->set_attributes(kLogId, "initial");
  }

  // Fills range_count ranges in order, and then overwrites them at random. Fails if `target` becomes full.
  Task<Result<>> write_ranges(Engine& target, uint64_t range_count, uint64_t overwrite_count = 0) {
    for (uint64_t count = 0; count < range_count + overwrite_count; ++count) {
      const uint64_t index = count < range_count ? count : random() % range_count;
      const TimePoint start_time = get_time();
      CO_RETURN_IF_ERROR(
          co_await commit_extent(target, kLogId, {{index * kSharedWriteSize, kSharedWriteSize}}, index));
      longest_write_duration = std::max(longest_write_duration, get_time() - start_time);
      if (target.is_full()) {
        co_return make_error(ErrorCode::kNoSpace, "the engine is full: write_count={}", count);
      }
    }
    co_return {};
  }

  std::unique_ptr<Engine> other_engine;
  std::mt19937_64 random{sim::get_seed()};
  Duration longest_write_duration{};
};

TEST_P(SharedSpaceTest, OneEngineCanUseTheWholeDeviceAndNoMore) {
  ASSERT_OK(node.run(write_ranges(*engine, count_writes(0.8))));
  EXPECT_ERROR(node.run(write_ranges(*other_engine, count_writes(0.2))), ErrorCode::kNoSpace);
  EXPECT_TRUE(engine->is_full());
  EXPECT_LT(engine->get_statistics().used_bytes + other_engine->get_statistics().used_bytes, kSharedCapacity);

  engine->drop_data(kLogId);
  simulation.run_for(1s);
  EXPECT_OK(node.run(write_ranges(*other_engine, count_writes(0.8))));
}

TEST_P(SharedSpaceTest, IdleEngineCollectsItsGarbageForAnother) {
  ASSERT_OK(node.run(write_ranges(*engine, count_writes(0.4), count_writes(0.35))));
  simulation.run_for(1min);
  ASSERT_GT(engine->get_statistics().used_bytes, 0.6 * kSharedCapacity);
  EXPECT_OK(node.run(write_ranges(*other_engine, count_writes(0.35))));
  for (uint64_t index = 0; index < count_writes(0.4); ++index) {
    ASSERT_TRUE(has_data({index * kSharedWriteSize, kSharedWriteSize}, index));
  }
}

TEST_P(SharedSpaceTest, ConcurrentOverwritesNeitherFillTheDeviceNorStarveAnEngine) {
  std::vector<Task<Result<>>> writers;
  writers.push_back(write_ranges(*engine, count_writes(0.6), count_writes(2)));
  writers.push_back(write_ranges(*other_engine, count_writes(0.1), count_writes(2)));
  EXPECT_OK(node.run(run_all(std::move(writers))));
  EXPECT_LT(longest_write_duration, 500ms);
}

TEST_P(SharedSpaceTest, IdleTimeRestoresTheHeadroom) {
  ASSERT_OK(node.run(write_ranges(*engine, count_writes(0.65), count_writes(1))));
  simulation.run_for(10s);
  const EngineStatistics before = engine->get_statistics();
  ASSERT_OK(node.run(write_ranges(*other_engine, count_writes(0.03))));
  EXPECT_EQ(engine->get_statistics().relocated_bytes, before.relocated_bytes);
  EXPECT_LT(before.used_bytes, 0.87 * before.capacity_bytes);
}

INSTANTIATE_TEST_SUITE_P(Limits, SharedSpaceTest, testing::Bool());

class MapUsageTest : public EngineFixture {
 protected:
  void SetUp() override {
    EngineFixture::SetUp();
    ASSERT_OK(write_data({0, 64 * kKiB}, 1));
    ASSERT_OK(write_data({0, 8 * kKiB}, 2, kOtherLogId));
    simulation.run_for(3s);
    ASSERT_OK(write_data({4 * kKiB, kSectorSize}, 3));
    ASSERT_OK(node.run(commit_extent(*engine, kLogId, {{32 * kKiB, 16 * kKiB}, ExtentKind::kZero})));
  }

  void expect_usage(uint64_t log_bytes, uint64_t other_log_bytes, uint64_t extent_count) {
    simulation.run_for(3s);
    EXPECT_EQ(engine->get_live_bytes(kLogId), log_bytes);
    EXPECT_EQ(engine->get_live_bytes(kOtherLogId), other_log_bytes);
    EXPECT_EQ(engine->get_statistics().data_extent_count, extent_count);
    EXPECT_EQ(engine->get_statistics().live_bytes, log_bytes + other_log_bytes);
  }

  // Leaves the index as a version without the counts writes it.
  Task<Result<>> remove_usage() {
    CO_ASSIGN_OR_RETURN(const auto store, co_await open_simulated_store(node.get_runtime(), "/data-index"));
    std::vector<KeyValueUpdate> updates;
    format::Checkpoint root;
    CO_RETURN_IF_ERROR(visit_messages(*store->get_snapshot(), KeyType::kCheckpoint, root, [&](uint64_t id) {
      root.clear_has_map_usage();
      updates.push_back({encode_key(KeyType::kCheckpoint, id), root.SerializeAsString()});
      return Result<>();
    }));
    format::MapValue value;
    CO_RETURN_IF_ERROR(visit_messages(*store->get_snapshot(), KeyType::kMapUsage, value, [&](uint64_t id) {
      updates.push_back({encode_key(KeyType::kMapUsage, id)});
      return Result<>();
    }));
    co_return co_await store->write_batch(std::move(updates));
  }
};

TEST_F(MapUsageTest, FollowsOverwritesDiscardsRestartsAndDeletions) {
  expect_usage(48 * kKiB, 8 * kKiB, 5);
  ASSERT_OK(restart_engine());
  expect_usage(48 * kKiB, 8 * kKiB, 5);
  engine->drop_data(kLogId);
  expect_usage(0, 8 * kKiB, 1);
}

TEST_F(MapUsageTest, CountsAnIndexOfAnEarlierVersionOnce) {
  simulation.run_for(3s);
  engine.reset();
  ASSERT_OK(node.run(remove_usage()));
  ASSERT_OK(restart_engine());
  ASSERT_OK(write_data({8 * kKiB, 4 * kKiB}, 4, kOtherLogId));
  expect_usage(48 * kKiB, 12 * kKiB, 6);
  ASSERT_OK(restart_engine());
  EXPECT_EQ(engine->get_live_bytes(kLogId), 48 * kKiB);
}

}  // namespace
}  // namespace handoff::engine
