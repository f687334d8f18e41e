#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

class OverlappingBatchesTest : public EngineFixture {
 protected:
  // Writes three batches of one block each that overlap: the attributes "first", "second" and "third".
  void write_overlapping_batches() {
    simulation.run_for(10s);
    disk.get_options().sync_latency = 5ms;
    for (const auto& [attributes, traffic_class] :
         {std::pair("first", wire::TRAFFIC_CLASS_WRITEBACK), std::pair("second", wire::TRAFFIC_CLASS_GUEST),
          std::pair("third", wire::TRAFFIC_CLASS_SWITCHOVER)}) {
      engine->set_attributes(kLogId, attributes);
      // The call raises the class.
      std::ignore = engine->wait_until_durable(kLogId, traffic_class);
      simulation.run_for(100us);
    }
    disk.get_options().sync_latency = sim::DiskOptions().sync_latency;
  }

  // Cuts the power before a seal follows two overlapping batches of different logs. The first has the
  // attributes "first" and the data of seed 1.
  void write_acknowledged_overlapping_records() {
    simulation.run_for(10s);
    disk.get_options().sync_latency = 5ms;
    ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {{0, kBlockSize}}, 1),
                                    wire::TRAFFIC_CLASS_SWITCHOVER));
    engine->set_attributes(kLogId, "first");
    std::ignore = engine->wait_until_durable(kLogId, wire::TRAFFIC_CLASS_SWITCHOVER);
    simulation.run_for(100us);
    ASSERT_OK(engine->append_record(kOtherLogId, make_next_record(*engine, kOtherLogId, {{0, kBlockSize}}, 2),
                                    wire::TRAFFIC_CLASS_GUEST));
    ASSERT_OK(wait_until_durable(kOtherLogId));
    cut_power();
  }

  // Keeps every write, so that the test chooses which one is torn.
  void cut_power() {
    engine.reset();
    node.cut_power(sim::PowerLossMode::kKeepUnsynced);
  }

  std::string get_attributes() const { return engine->find_log(kLogId)->attributes; }
};

TEST_F(OverlappingBatchesTest, UrgentCommitCostsOneSyncBehindABulkBatch) {
  disk.get_options().sync_latency = 10ms;
  ASSERT_OK(engine->append_record(kOtherLogId, make_next_record(*engine, kOtherLogId, {{0, kMiB}}),
                                  wire::TRAFFIC_CLASS_WRITEBACK));
  simulation.run_for(1ms);
  const Duration start_time = simulation.get_elapsed_time();
  engine->set_attributes(kLogId, "urgent");
  ASSERT_OK(wait_until_durable());
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 16ms);
  EXPECT_EQ(engine->find_durable_log(kOtherLogId)->tail.size(), 1);
}

TEST_F(OverlappingBatchesTest, KeepsIntactBatchesThatWereNotAcknowledged) {
  write_overlapping_batches();
  EXPECT_EQ(engine->find_durable_log(kLogId)->attributes, "initial");
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  EXPECT_EQ(get_attributes(), "third");
}

TEST_F(OverlappingBatchesTest, BatchesAfterATornOneNeverReturn) {
  write_overlapping_batches();
  cut_power();
  ASSERT_EQ(disk.corrupt_pattern("first"), 1);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
    EXPECT_EQ(get_attributes(), "initial");
  }
}

TEST_F(OverlappingBatchesTest, TornPayloadDiscardsItsSuccessors) {
  disk.get_options().sync_latency = 5ms;
  ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {{0, kBlockSize}}, 1),
                                  wire::TRAFFIC_CLASS_WRITEBACK));
  simulation.run_for(100us);
  ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {{0, kBlockSize}}, 2),
                                  wire::TRAFFIC_CLASS_GUEST));
  simulation.run_for(100us);
  cut_power();
  corrupt_data(1);
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  EXPECT_TRUE(engine->find_log(kLogId)->tail.empty());
}

TEST_F(OverlappingBatchesTest, ReportsTheAcknowledgedSuccessorOfACorruptPayloadAsDropped) {
  write_acknowledged_overlapping_records();
  corrupt_data(1);
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  ASSERT_TRUE(engine->find_log(kOtherLogId)->tail.empty());
  EXPECT_TRUE(engine->has_dropped_mutation(kLogId));
  EXPECT_TRUE(engine->has_dropped_mutation(kOtherLogId));
}

TEST_F(OverlappingBatchesTest, ReportsTheAcknowledgedSuccessorOfACorruptOperationListAsDroppedOnce) {
  write_acknowledged_overlapping_records();
  ASSERT_EQ(disk.corrupt_pattern("first"), 1);
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  ASSERT_TRUE(engine->find_log(kOtherLogId)->tail.empty());
  EXPECT_TRUE(engine->has_dropped_mutation(kOtherLogId));
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  EXPECT_FALSE(engine->has_dropped_mutation(kOtherLogId));
}

TEST_F(OverlappingBatchesTest, ReportsTheLogsOfAnAcknowledgedBatchWithACorruptOperationListAsDroppedOnce) {
  write_acknowledged_overlapping_records();
  ASSERT_EQ(disk.corrupt_pattern("first"), 1);
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  ASSERT_TRUE(engine->find_log(kLogId)->tail.empty());
  EXPECT_TRUE(engine->has_dropped_mutation(kLogId));
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  EXPECT_FALSE(engine->has_dropped_mutation(kLogId));
}

TEST_F(OverlappingBatchesTest, DoesNotReportTheIntactPredecessorOfADroppedBatch) {
  write_acknowledged_overlapping_records();
  corrupt_data(2);
  ASSERT_OK(restart_engine(sim::PowerLossMode::kKeepUnsynced));
  EXPECT_EQ(get_attributes(), "first");
  EXPECT_FALSE(engine->has_dropped_mutation(kLogId));
  EXPECT_TRUE(engine->has_dropped_mutation(kOtherLogId));
}

TEST_F(OverlappingBatchesTest, RaisedBacklogSharesItsClassWithOtherLogs) {
  disk.get_options().bytes_per_second = 4 * kMiB;
  for (uint64_t index = 0; index < 32; ++index) {
    ASSERT_OK(engine->append_record(kOtherLogId,
                                    make_next_record(*engine, kOtherLogId, {{index * kMiB, 128 * kKiB}}),
                                    wire::TRAFFIC_CLASS_WRITEBACK));
  }
  // The call raises the class.
  std::ignore = engine->wait_until_durable(kOtherLogId, wire::TRAFFIC_CLASS_GUEST);
  ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {{0, kBlockSize}}),
                                  wire::TRAFFIC_CLASS_GUEST));
  ASSERT_OK(node.run(engine->wait_until_durable(kLogId, wire::TRAFFIC_CLASS_GUEST)));
  EXPECT_LT(engine->find_durable_log(kOtherLogId)->tail.size(), 8);
}

TEST_F(OverlappingBatchesTest, RefusesToOpenIfASealedBatchIsUnreadable) {
  write_overlapping_batches();
  simulation.run_for(50ms);
  ASSERT_EQ(disk.corrupt_pattern("first"), 1);
  EXPECT_ERROR(restart_engine(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace handoff::engine
