#include <random>

#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "tests/support/simulator/files/unreadable_block_runtime.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

constexpr uint64_t kCapacity = 32 * kMiB;
constexpr uint64_t kWriteSize = 60 * kKiB;

// The parameter selects the limit: the file system's size if true, otherwise capacity_bytes.
class EngineSpaceTest : public EngineFixture, public testing::WithParamInterface<bool> {
 protected:
  EngineSpaceTest() {
    options.max_segment_size = 256 * kKiB;
    (GetParam() ? disk.get_options().capacity_bytes : options.capacity_bytes) = kCapacity;
  }

  static ByteRange get_range(uint64_t index) { return {index * kWriteSize, kWriteSize}; }
};

TEST_P(EngineSpaceTest, FullPoolAcceptsEverythingExceptDataAndRecoversAfterADelete) {
  uint64_t write_count = 0;
  for (; !engine->is_full(); ++write_count) {
    ASSERT_OK(write_data(get_range(write_count), write_count));
  }
  EXPECT_GT(write_count * kWriteSize, 0.85 * kCapacity);
  const uint64_t write_count_when_full = write_count;
  while (write_data(get_range(write_count), write_count)) {
    ++write_count;
  }
  EXPECT_GE(write_count, write_count_when_full + 4);
  EXPECT_ERROR(write_data(get_range(write_count), 0), ErrorCode::kNoSpace);

  for (int index = 0; index < 2000; ++index) {
    engine->set_attributes(kOtherLogId, std::to_string(index));
    ASSERT_OK(wait_until_durable(kOtherLogId));
  }
  ASSERT_OK(restart_engine());
  simulation.run_for(1s);
  EXPECT_TRUE(engine->is_full());
  for (uint64_t index = 0; index < write_count; ++index) {
    ASSERT_TRUE(has_data(get_range(index), index));
  }

  engine->drop_data(kLogId);
  simulation.run_for(1s);
  EXPECT_FALSE(engine->is_full());
  EXPECT_LT(disk.get_used_bytes(), 2 * kMiB);
  EXPECT_OK(write_data(get_range(0), 1));
}

// A recovery counts the files of released segments as used, until its first checkpoint.
TEST_P(EngineSpaceTest, RestartBesideGarbageIsNeverFull) {
  constexpr uint64_t kRangeCount = kCapacity * 7 / 10 / kWriteSize;
  std::mt19937_64 random(sim::get_seed());
  for (uint64_t index = 0; index < 6 * kRangeCount; ++index) {
    ASSERT_OK(node.run(engine->wait_for_capacity(wire::TRAFFIC_CLASS_GUEST)));
    ASSERT_OK(write_data(get_range(index < kRangeCount ? index : random() % kRangeCount), index));
    if (index > kRangeCount && index % 23 == 0) {
      ASSERT_OK(restart_engine());
      ASSERT_FALSE(engine->is_full()) << index;
    }
  }
}

TEST_P(EngineSpaceTest, DiscardsOnAFullPoolAreReclaimed) {
  uint64_t write_count = 0;
  while (write_data(get_range(write_count), write_count)) {
    ++write_count;
  }
  for (uint64_t index = 0; index < write_count; index += 2) {
    ASSERT_OK(node.run(commit_extent(*engine, kLogId, {get_range(index), ExtentKind::kZero})));
  }
  simulation.run_for(1s);
  EXPECT_FALSE(engine->is_full());
  for (uint64_t index = 1; index < write_count; index += 2) {
    ASSERT_TRUE(has_data(get_range(index), index));
  }
}

// Nothing is written after the failed passes, so only the collector's timer can start another.
TEST_P(EngineSpaceTest, CollectionResumesWithoutWritesAfterItsPassesHaveFailed) {
  const auto unreadable_blocks = std::make_shared<sim::UnreadableBlocks>();
  sim::UnreadableBlockRuntime runtime(node.get_runtime(), unreadable_blocks);
  const ScopeExit close_engine([&] { engine.reset(); });
  engine.reset();
  ASSERT_OK_AND_ASSIGN(engine, node.run(open_test_engine(runtime, options)));
  uint64_t write_count = 0;
  while (write_data(get_range(write_count), write_count)) {
    ++write_count;
  }
  // Only new blocks are readable. A device that fails every read would fault the engine.
  for (auto& [path, offsets] : *unreadable_blocks) {
    for (uint64_t offset = 0; path.ends_with(".segment") && offset < options.max_segment_size;
         offset += kBlockSize) {
      offsets.insert(offset);
    }
  }
  for (uint64_t index = 0; index < write_count; index += 2) {
    ASSERT_OK(node.run(commit_extent(*engine, kLogId, {get_range(index), ExtentKind::kZero})));
  }
  simulation.run_for(5s);
  ASSERT_GT(engine->get_statistics().used_bytes, 0.9 * engine->get_statistics().capacity_bytes);

  for (auto& [path, offsets] : *unreadable_blocks) {
    offsets.clear();
  }
  simulation.run_for(2min);
  EXPECT_LT(engine->get_statistics().used_bytes, 0.87 * engine->get_statistics().capacity_bytes);
  for (uint64_t index = 1; index < write_count; index += 2) {
    ASSERT_TRUE(has_data(get_range(index), index));
  }
}

TEST_P(EngineSpaceTest, OverwritesNeverFillAMostlyLivePool) {
  std::vector<uint64_t> seeds(kCapacity * 2 / 3 / kWriteSize);
  std::mt19937_64 random(sim::get_seed());
  for (uint64_t seed = 0; seed < 8 * seeds.size(); ++seed) {
    const uint64_t index = seed < seeds.size() ? seed : random() % seeds.size();
    ASSERT_OK(write_data(get_range(index), seeds[index] = seed));
    ASSERT_FALSE(engine->is_full()) << seed;
  }
  const EngineStatistics statistics = engine->get_statistics();
  EXPECT_GT(statistics.relocated_bytes, 0);
  EXPECT_LT(statistics.device_written_bytes, 3 * statistics.appended_bytes);
  for (uint64_t index = 0; index < seeds.size(); ++index) {
    ASSERT_TRUE(has_data(get_range(index), seeds[index]));
  }
}

// Large records leave the ends of segments unused, which consumes much of what a pass reclaims.
TEST_F(EngineFixture, ScatteredOverwritesKeepTheReserveOfAPoolThatIs80PercentLive) {
  constexpr uint64_t kBlocksPerRecord = 200;
  constexpr uint64_t kPoolSize = 512 * kMiB;
  constexpr uint64_t kBlocksPerLog = kPoolSize * 2 / 5 / kBlockSize / kBlocksPerRecord * kBlocksPerRecord;
  options.max_segment_size = 4 * kMiB;
  options.capacity_bytes = kPoolSize;
  ASSERT_OK(restart_engine());
  std::mt19937_64 random(sim::get_seed());
  uint64_t min_free_bytes = kPoolSize;
  const auto write_log = [&](LogId log_id) -> Task<Result<>> {
    for (uint64_t block = 0; block < kBlocksPerLog; block += kBlocksPerRecord) {
      CO_RETURN_IF_ERROR(
          co_await commit_extent(*engine, log_id, {{block * kBlockSize, kBlocksPerRecord * kBlockSize}}));
    }
    constexpr uint64_t kStride = kBlocksPerLog / kBlocksPerRecord;
    for (uint64_t index = 0; index < kStride / 3; ++index) {
      CO_RETURN_IF_ERROR(co_await engine->wait_for_capacity(wire::TRAFFIC_CLASS_WRITEBACK));
      Record record = make_next_record(*engine, log_id, {{0, kBlocksPerRecord * kBlockSize}});
      record.header.extents.clear();
      for (uint64_t first_block = 0; first_block < kBlocksPerLog; first_block += kStride) {
        record.header.extents.push_back({{(first_block + random() % kStride) * kBlockSize, kBlockSize}});
      }
      CO_RETURN_IF_ERROR(engine->append_record(log_id, record, wire::TRAFFIC_CLASS_WRITEBACK));
      engine->advance_commit(log_id, record.header.position.sequence);
      const EngineStatistics statistics = engine->get_statistics();
      min_free_bytes = std::min(min_free_bytes, statistics.capacity_bytes - statistics.used_bytes);
    }
    co_return {};
  };
  std::vector<Task<Result<>>> writers;
  writers.push_back(write_log(kLogId));
  writers.push_back(write_log(kOtherLogId));
  EXPECT_OK(node.run(run_all(std::move(writers))));
  EXPECT_GT(engine->get_statistics().relocated_bytes, kPoolSize / 4);
  // Bulk appends are throttled at 7%, and the engine is full at 4%.
  EXPECT_GT(min_free_bytes, 0.055 * kPoolSize);
}

TEST_F(EngineFixture, RecordsOfTheMaximumSizeFillSmallSegments) {
  constexpr uint64_t kDataSize = 100 * kMiB;
  for (uint64_t offset = 0; offset < kDataSize; offset += kMiB) {
    ASSERT_OK(write_data({offset, kMiB}, offset));
  }
  EXPECT_LT(engine->get_statistics().used_bytes, 1.03 * kDataSize);
}

TEST_F(EngineFixture, WriteThatWaitsForAHungSegmentAllocationIsPending) {
  const Duration write_latency = disk.get_options().write_latency;
  for (uint64_t index = 0; index < 64; ++index) {
    const auto commit = [&] { return commit_extent(*engine, kLogId, {{index * kMiB, kMiB}}); };
    if (!node.run(run_with_timeout(commit(), 40s, "the write"))) {
      EXPECT_GE(engine->get_statistics().pending_write_duration, 30s);
      return;
    }
    // The writer is idle now, so only operations of the background work start with this latency.
    disk.get_options().write_latency = 1h;
    simulation.run_for(1ms);
    disk.get_options().write_latency = write_latency;
  }
  FAIL() << "no write waited for a segment";
}

TEST_P(EngineSpaceTest, ImportNeedsNoRoomForASecondCopy) {
  constexpr uint64_t kWriteCount = kCapacity * 3 / 5 / kWriteSize;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_OK(write_data(get_range(index), index));
  }
  ASSERT_OK_AND_ASSIGN(const auto import, engine->begin_import(kLogId));
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const Sequence sequence{kWriteCount + 1 + index};
    ASSERT_OK(node.run(import->add_page({{{get_range(index), ExtentKind::kData, sequence}},
                                         {sim::generate_test_data(kWriteSize, sequence)}})));
    ASSERT_FALSE(engine->is_full()) << index;
  }
  ASSERT_OK(node.run(import->flush_pages()));
  ASSERT_OK(import->install_log({{.applied = {Epoch(1), Sequence(2 * kWriteCount)}}}));
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    EXPECT_TRUE(has_data(get_range(index), kWriteCount + 1 + index));
  }
}

INSTANTIATE_TEST_SUITE_P(Limits, EngineSpaceTest, testing::Bool());

// Another program takes all free space, and then the engine writes until it refuses.
class EngineFullFileSystemTest : public EngineFixture {
 protected:
  void SetUp() override {
    EngineFixture::SetUp();
    for (uint64_t index = 0; write_data({index * kMiB, kMiB}, index); ++index) {
      if (index == 40) {
        disk.get_options().capacity_bytes = disk.get_used_bytes();
      }
    }
    simulation.run_for(10s);
    ASSERT_TRUE(engine->is_full());
    engine->set_attributes(kLogId, "fenced");
    ASSERT_OK(wait_until_durable());
  }
};

TEST_F(EngineFullFileSystemTest, RestartsAndContinuesWhenSpaceReturns) {
  ASSERT_OK(restart_engine());
  EXPECT_TRUE(has_data({0, kMiB}, 0));
  disk.get_options().capacity_bytes = kGiB;
  simulation.run_for(1s);
  EXPECT_OK(write_data({0, kMiB}, 1));
}

TEST_F(EngineFullFileSystemTest, DeleteFreesSpace) {
  engine->drop_data(kLogId);
  simulation.run_for(2s);
  EXPECT_FALSE(engine->is_full());
}

}  // namespace
}  // namespace handoff::engine
