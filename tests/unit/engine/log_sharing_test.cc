// Guests' logs that compete for the bandwidth or the space of one device.

#include "base/common/threshold.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

class LogBandwidthTest : public EngineFixture {
 protected:
  static constexpr uint64_t kBytesPerSecond = 50 * kMiB;

  void SetUp() override {
    EngineFixture::SetUp();
    ASSERT_OK(write_data({0, kMiB}, 1));
    ASSERT_OK(write_data({0, kMiB}, 2, kOtherLogId));
    disk.get_options().bytes_per_second = kBytesPerSecond;
  }
  void TearDown() override { node.kill(); }

  void start_reads(LogId log_id, uint64_t size, size_t queue_depth) {
    for (size_t index = 0; index < queue_depth; ++index) {
      node.spawn([=, this](Runtime&) -> Task<> {
        while (true) {
          CO_ASSERT_OK(co_await engine->read(log_id, {0, size}));
          transferred_bytes_[log_id] += size;
        }
      });
    }
  }

  // Each flush has record_count records.
  void start_flushes(LogId log_id, uint64_t record_size, size_t record_count) {
    node.spawn([=, this](Runtime&) -> Task<> {
      while (true) {
        for (size_t index = 0; index < record_count; ++index) {
          CO_ASSERT_OK(engine->append_record(log_id, make_next_record(*engine, log_id, {{0, record_size}}),
                                             wire::TRAFFIC_CLASS_GUEST));
        }
        CO_ASSERT_OK(co_await engine->wait_until_durable(log_id, wire::TRAFFIC_CLASS_GUEST));
        engine->advance_commit(log_id, engine->find_log(log_id)->get_last_position().sequence);
        transferred_bytes_[log_id] += record_size * record_count;
      }
    });
  }

  // Returns the bytes of kLogId and of kOtherLogId in the second second.
  std::pair<uint64_t, uint64_t> measure_transfers() {
    simulation.run_for(1s);
    transferred_bytes_.clear();
    simulation.run_for(1s);
    return {transferred_bytes_[kLogId], transferred_bytes_[kOtherLogId]};
  }

 private:
  std::map<LogId, uint64_t> transferred_bytes_;
};

// The queue of the reader would occupy the device for 320 ms.
TEST_F(LogBandwidthTest, FlushDoesNotWaitForTheQueueOfAReader) {
  start_flushes(kLogId, kBlockSize, 1);
  start_reads(kOtherLogId, kMiB, 16);
  const auto [flushed_bytes, read_bytes] = measure_transfers();
  EXPECT_GT(flushed_bytes / kBlockSize, 100);
  EXPECT_GT(read_bytes, 0.85 * kBytesPerSecond);
  EXPECT_TRUE(has_data({0, kMiB}, 2, kOtherLogId));
}

TEST_F(LogBandwidthTest, ReadersGetEqualBytesAtAnyQueueDepth) {
  start_reads(kLogId, 64 * kKiB, 8);
  start_reads(kOtherLogId, kMiB, 16);
  const auto [shallow_bytes, deep_bytes] = measure_transfers();
  EXPECT_GT(shallow_bytes, 0.4 * kBytesPerSecond);
  EXPECT_GT(deep_bytes, 0.4 * kBytesPerSecond);
}

TEST_F(LogBandwidthTest, OnlyReaderIsNotLimitedOnADeviceWithAHighLatency) {
  disk.get_options().read_latency = 50ms;
  start_reads(kLogId, kMiB, 16);
  EXPECT_GT(measure_transfers().first, 0.9 * kBytesPerSecond);
}

// Each large flush occupies the device for 80 ms.
TEST_F(LogBandwidthTest, FlushDoesNotWaitForTheLargeFlushOfAnotherLog) {
  disk.get_options().sync_latency = 1ms;
  start_flushes(kLogId, kBlockSize, 1);
  start_flushes(kOtherLogId, 64 * kKiB, 64);
  const auto [small_bytes, large_bytes] = measure_transfers();
  EXPECT_GT(small_bytes / kBlockSize, 100);
  EXPECT_GT(large_bytes, 0.5 * kBytesPerSecond);
}

class LogGrowthTest : public EngineFixture {
 protected:
  static constexpr uint64_t kCapacity = 192 * kMiB;
  static constexpr uint64_t kRecordSize = 256 * kKiB;

  LogGrowthTest() { options.capacity_bytes = kCapacity; }

  bool is_refused(LogId log_id) {
    return node.call(
        [&] { return engine->is_full() || std::ranges::count(engine->list_refused_logs(), log_id) > 0; });
  }
  std::vector<LogId> list_refused_logs() {
    return node.call([&] { return engine->list_refused_logs(); });
  }

  void write_record(LogId log_id, uint64_t offset) {
    ASSERT_OK(node.run(engine->wait_for_capacity(wire::TRAFFIC_CLASS_GUEST)));
    ASSERT_OK(write_data({offset, kRecordSize}, offset, log_id));
    simulation.run_for(5ms);
  }
  void grow_log(LogId log_id) {
    write_record(log_id, std::exchange(sizes[log_id], sizes[log_id] + kRecordSize));
  }

  // With shrunk segments, most of the space would be padding.
  const ScopedThresholdSeed default_thresholds{0};
  std::map<LogId, uint64_t> sizes;
};

TEST_F(LogGrowthTest, FasterLogIsRefusedFirstAndStaysRefused) {
  for (int index = 0; !is_refused(kLogId); ++index) {
    grow_log(kLogId);
    if (index % 8 == 0) {
      grow_log(kOtherLogId);
    }
  }
  simulation.run_for(1h);
  EXPECT_EQ(list_refused_logs(), std::vector{kLogId});
  EXPECT_FALSE(is_refused(kOtherLogId));
  EXPECT_GT(sizes[kLogId] + sizes[kOtherLogId], 0.75 * kCapacity);

  while (!is_refused(kOtherLogId)) {
    grow_log(kOtherLogId);
  }
  EXPECT_EQ(list_refused_logs().size(), 2);
  EXPECT_FALSE(is_refused(LogId(3)));

  node.call([&] { engine->drop_data(kLogId); });
  simulation.run_for(10s);
  EXPECT_EQ(list_refused_logs(), std::vector<LogId>());
}

TEST_F(LogGrowthTest, OverwritesOfALargerLogAreNeverRefused) {
  while (sizes[kOtherLogId] < 0.6 * kCapacity) {
    grow_log(kOtherLogId);
  }
  for (uint64_t offset = 0; offset < kCapacity / 2; offset += kRecordSize) {
    if (!is_refused(kLogId)) {
      grow_log(kLogId);
    }
    ASSERT_FALSE(is_refused(kOtherLogId)) << "offset=" << offset;
    write_record(kOtherLogId, offset % (4 * kMiB));
  }
  EXPECT_LT(sizes[kLogId], 0.25 * kCapacity);
  EXPECT_GT(sizes[kLogId], 0.15 * kCapacity);
}

TEST_F(LogGrowthTest, GarbageIsNoShortage) {
  for (uint64_t index = 0; index < 1.5 * kCapacity / kRecordSize; ++index) {
    if (index < 0.6 * kCapacity / kRecordSize) {
      grow_log(kOtherLogId);
    } else if (index % 8 == 0) {
      grow_log(kLogId);
    } else {
      write_record(kOtherLogId, index * 37 * kRecordSize % sizes[kOtherLogId]);
    }
    ASSERT_EQ(list_refused_logs(), std::vector<LogId>()) << "index=" << index;
  }
}

}  // namespace
}  // namespace handoff::engine
