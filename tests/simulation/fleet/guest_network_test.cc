// A guest resumes only on a destination that passes its packets.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class GuestNetworkTest : public testing::Test, protected TestFleet {
 protected:
  void set_fault(const SimulatedHost& host, ErrorCode code) {
    vm.network_faults[host.get_name()] = {code, "the injected fault of the bridge"};
  }

  uint64_t start_migration_to_destination() {
    return get_value(run(start_migration(vm, destination.get_name(), {}))).id();
  }

  wire::MigrationStatus expect_failure(uint64_t migration_id, wire::MigrationOutcome outcome) {
    wire::MigrationStatus status = finish_migration(migration_id);
    EXPECT_THAT(status, has_outcome(outcome));
    EXPECT_THAT(status.reason(), HasSubstr("the injected fault of the bridge"));
    EXPECT_TRUE(is_served_on(vm, source));
    EXPECT_OK(get_verdict());
    return status;
  }

  VmOracle& vm = create_vm(0, kIdleGuest);
};

TEST_F(GuestNetworkTest, MigrationWaitsForAPortBeyondTheConvergeTimeout) {
  set_fault(destination, ErrorCode::kUnavailable);
  const uint64_t migration_id = start_migration_to_destination();
  simulation.run_for(60s);
  EXPECT_THAT(fetch_status(source).migrations(0).reason(), HasSubstr("the injected fault of the bridge"));
  EXPECT_TRUE(is_served_on(vm, source));

  vm.network_faults.clear();
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_TRUE(is_served_on(vm, destination));
}

TEST_F(GuestNetworkTest, PortThatNeverForwardsEndsTheMigrationWithoutAPause) {
  set_fault(destination, ErrorCode::kUnavailable);
  const uint64_t migration_id = start_migration_to_destination();
  simulation.run_for(80s);
  EXPECT_EQ(expect_failure(migration_id, wire::MIGRATION_OUTCOME_ABORTED).pause_ns(), 0);
}

TEST_F(GuestNetworkTest, LastingFaultEndsTheWaitForAPort) {
  set_fault(destination, ErrorCode::kUnavailable);
  const uint64_t migration_id = start_migration_to_destination();
  simulation.run_for(1s);
  set_fault(destination, ErrorCode::kFailedPrecondition);
  simulation.run_for(1s);
  EXPECT_EQ(fetch_status(source).migrations_size(), 0);
  EXPECT_EQ(expect_failure(migration_id, wire::MIGRATION_OUTCOME_ABORTED).pause_ns(), 0);
}

TEST_F(GuestNetworkTest, FaultDuringTheMemoryCopyPreventsTheStop) {
  vm.options.memory_size = 500 * 64 * kKiB;
  const uint64_t migration_id = start_migration_to_destination();
  simulation.run_for(2s);
  set_fault(destination, ErrorCode::kFailedPrecondition);
  simulation.run_for(35s);
  EXPECT_EQ(expect_failure(migration_id, wire::MIGRATION_OUTCOME_REFUSED).pause_ns(), 0);
}

TEST_F(GuestNetworkTest, FaultDuringThePauseAbortsTheHandoff) {
  for (const auto phase : {wire::MIGRATION_PHASE_ACQUIRE, wire::MIGRATION_PHASE_COMMIT}) {
    vm.network_faults.clear();
    const uint64_t migration_id = hold_migration(vm, phase, 100ms);
    set_fault(destination, ErrorCode::kUnavailable);
    expect_failure(migration_id, wire::MIGRATION_OUTCOME_ABORTED);
  }
}

TEST_F(GuestNetworkTest, GuestCanLeaveAHostThatDropsItsPackets) {
  set_fault(source, ErrorCode::kFailedPrecondition);
  EXPECT_THAT(migrate_to(vm, destination), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

}  // namespace
}  // namespace handoff::sim
