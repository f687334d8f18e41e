#include <gmock/gmock.h>

#include "protocol/limits.h"
#include "storage/replica/lease_table.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

double convert_to_seconds(uint64_t nanoseconds) { return to_seconds(Duration(nanoseconds)); }

class LeaseTest : public StorageTest {
 protected:
  LeaseTest() {
    *heartbeat.mutable_generation() = send_heartbeat().generation();
    first_host.replicate_record({0}, {});
  }

  wire::HeartbeatResponse send_heartbeat() { return first_host.call(0, wire::kHeartbeat, heartbeat); }

  wire::HeartbeatRequest heartbeat;
};

TEST_F(LeaseTest, FenceStopsRenewalsAndReportsRemainingLease) {
  simulation.run_for(2s);
  send_heartbeat();
  simulation.run_for(1s);
  EXPECT_NEAR(
      convert_to_seconds(second_host.fence_replica(0, Epoch(6)).state().previous_leases_remaining_ns()), 2,
      0.01);
  simulation.run_for(1s);
  send_heartbeat();
  // A second takeover must still wait for the first holder.
  EXPECT_NEAR(
      convert_to_seconds(second_host.fence_replica(0, Epoch(9)).state().previous_leases_remaining_ns()), 1,
      0.01);
}

TEST_F(LeaseTest, ListsDisplacementUntilHolderAcknowledgesIt) {
  EXPECT_THAT(send_heartbeat().changed_log_ids(), IsEmpty());
  second_host.fence_replica(0, Epoch(6));
  EXPECT_THAT(send_heartbeat().changed_log_ids(), ElementsAre(log.log_id()));
  const wire::HeartbeatResponse repeated = send_heartbeat();
  EXPECT_THAT(repeated.changed_log_ids(), ElementsAre(log.log_id()));
  *heartbeat.mutable_generation() = repeated.generation();
  EXPECT_THAT(send_heartbeat().changed_log_ids(), IsEmpty());
  EXPECT_FALSE(send_heartbeat().all_logs_changed());
}

TEST_F(LeaseTest, RestartedServerAssumesFullLeaseAndReportsAllLogsChanged) {
  simulation.run_for(10s);
  ASSERT_EQ(get_state(0).lease_remaining_ns(), 0U);
  restart_server(0);
  EXPECT_NEAR(
      convert_to_seconds(second_host.fence_replica(0, Epoch(6)).state().previous_leases_remaining_ns()), 3,
      0.1);
  EXPECT_TRUE(send_heartbeat().all_logs_changed());
}

TEST_F(LeaseTest, DroppedLeaseExpiresDespiteHeartbeatsAndDelayedAppend) {
  wire::DroppedLease& dropped = *heartbeat.add_dropped_leases();
  dropped.set_log_id(log.log_id());
  dropped.set_epoch(3);
  send_heartbeat();
  heartbeat.clear_dropped_leases();
  first_host.replicate_record({0}, {});
  simulation.run_for(wire::kLeaseDuration);
  send_heartbeat();
  EXPECT_EQ(get_state(0).lease_remaining_ns(), 0U);
}

class LeaseTableTest : public testing::Test {
 protected:
  sim::Simulation simulation;
  LeaseTable table{simulation.get_default_node().get_runtime()};
  wire::Holder holder;
  wire::LeaseGeneration generation = table.process_heartbeat(holder, {})->generation();
};

TEST_F(LeaseTableTest, OverflowingChangeListReportsAllLogsChanged) {
  for (uint64_t log_id = 1; log_id <= LeaseTable::kMaxChangeCount; ++log_id) {
    table.record_change(holder, LogId(log_id));
  }
  EXPECT_FALSE(table.process_heartbeat(holder, generation)->all_logs_changed());
  table.record_change(holder, LogId(1));
  EXPECT_TRUE(table.process_heartbeat(holder, generation)->all_logs_changed());
}

TEST_F(LeaseTableTest, ForgottenHolderIsToldThatAllLogsChanged) {
  simulation.run_for(3 * LeaseTable::kIdlePeriod);
  wire::Holder other;
  other.set_incarnation(2);
  ASSERT_OK(table.renew_lease(other));
  EXPECT_EQ(table.get_holder_count(), 1U);
  EXPECT_TRUE(table.process_heartbeat(holder, generation)->all_logs_changed());
}

}  // namespace
}  // namespace handoff::storage
