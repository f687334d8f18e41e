// Drains that compete for capacity or slots, and commands that arrive during a drain.

#include "protocol/methods/host_methods.h"
#include "protocol/methods/report_methods.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::HasSubstr;

class DrainContentionTest : public ControllerTest {
 protected:
  using ControllerTest::ControllerTest;

  // The VMs are named "<host_name>.<index>".
  void create_sized_vms(const std::string& host_name, const std::vector<uint64_t>& gibibytes) {
    for (size_t index = 0; index < gibibytes.size(); ++index) {
      const std::string name = fmt::format("{}.{}", host_name, index);
      call("CreateDisk", fmt::format("name: '{}' size: 4096", name));
      call("CreateVm",
           fmt::format("spec {{ name: '{0}' memory_bytes: {1} workload {{}} }} disks: '{0}' host: '{2}'",
                       name, gibibytes[index] * kGiB, host_name));
    }
  }

  // Makes drain 1 take all 8 slots of host-2 for 10 minutes, and gives host-1 a VM that migrates quickly.
  void fill_destination() {
    create_sized_vms("host-0", std::vector<uint64_t>(8, 1));
    create_sized_vms("host-1", {1});
    guests.precopy_duration = 10min;
    call("StartDrain",
         "hosts: 'host-0' allowed_destinations: 'host-2' options { converge_timeout_ns: 900000000000 }");
    simulation.run_for(2s);
    guests.precopy_duration = 100ms;
  }

  wire::MigrationStatus get_first_migration() {
    return call<v1::MigrationList>("ListMigrations").migrations().at(0).status();
  }
};

TEST_F(DrainContentionTest, UsesAnotherHostWhileThePreferredOneIsBusy) {
  fill_destination();
  const v1::Drain drain =
      run_drain("hosts: 'host-1' preferred_destinations: 'host-2' timeout_ns: 5000000000");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(get_vm("host-1.0").host(), "host-3");
}

TEST_F(DrainContentionTest, SharesItsOnlyDestinationWithASlowDrain) {
  fill_destination();
  EXPECT_EQ(run_drain("hosts: 'host-1' allowed_destinations: 'host-2' timeout_ns: 5000000000").state(),
            v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainContentionTest, KeepsAnExplicitLimitAndSaysWhyItWaited) {
  fill_destination();
  const v1::Drain drain = run_drain(
      "hosts: 'host-1' allowed_destinations: 'host-2' max_per_destination: 8 timeout_ns: 5000000000");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_TIMED_OUT);
  EXPECT_THAT(drain.hosts(0).blockers().at(0).reason(), HasSubstr("limit of incoming migrations"));
}

TEST_F(DrainContentionTest, RefusesARepetitionWithOtherOptions) {
  create_vms("host-0", 1);
  guests.precopy_duration = 20s;
  call("StartDrain", "hosts: 'host-0' allowed_destinations: ['host-1', 'host-2']");
  for (const std::string options : {"", "allowed_destinations: ['host-2', 'host-1'] options {}"}) {
    EXPECT_EQ(call<v1::Drain>("StartDrain", "hosts: 'host-0' " + options).id(), 1);
  }
  for (const std::string options : {"allowed_destinations: 'host-3'", "timeout_ns: 1", "max_attempts: 2",
                                    "options { pause_deadline_ns: 500000000 }"}) {
    EXPECT_TRUE(is_refused("StartDrain", "hosts: 'host-0' " + options, kFailedPrecondition, "other options"));
  }
}

TEST_F(DrainContentionTest, StopAndDeleteCancelTheMigration) {
  create_vms("host-0", 2);
  guests.precopy_duration = 1min;
  call("StartDrain", "hosts: 'host-0'");
  simulation.run_for(1s);
  EXPECT_EQ(call<v1::Vm>("StopVm", "name: 'host-0.0'").state(), v1::VM_STATE_STOPPED);
  call("DeleteVm", "name: 'host-0.1'");
  EXPECT_TRUE(guests.running_guests.empty());
  EXPECT_EQ(wait_for_drain(DrainId(1)).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(get_first_migration().reason(), "the VM is being stopped");
}

TEST_F(DrainContentionTest, StopTakesEffectAtAnyPointOfAMigrationAndAfterAFailover) {
  create_vm("vm", "host-0");
  guests.precopy_duration = 1ms;
  for (Duration delay = 0ms; delay < 12ms; delay += 250us) {
    for (const bool has_failover : {false, true}) {
      call("StartVm", "name: 'vm'");
      call("MigrateVm", "name: 'vm'");
      simulation.run_for(delay);
      start_call("StopVm", "name: 'vm'");
      if (has_failover) {
        // The stop is admitted after a probe of the catalog's log. The response shows that the log has it.
        simulation.run_for(200us);
        get_vm("vm");
        restart_leader();
      }
      ASSERT_TRUE(wait_until([&] { return get_vm("vm").state() == v1::VM_STATE_STOPPED; }, 10s))
          << to_milliseconds(delay);
      ASSERT_TRUE(guests.running_guests.empty()) << to_milliseconds(delay);
    }
  }
}

TEST_F(DrainContentionTest, DetachCancelsATransfer) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-0'");
  start_call("TransferDisk",
             "name: 'd' destination_host: 'host-1' options { hold_phase: MIGRATION_PHASE_CONVERGE "
             "hold_duration_ns: 20000000000 }");
  simulation.run_for(1s);
  EXPECT_FALSE(call<v1::Disk>("DetachDisk", "name: 'd'").has_owner());
  EXPECT_EQ(get_first_migration().outcome(), wire::MIGRATION_OUTCOME_CANCELLED);
}

TEST_F(DrainContentionTest, TimeoutIsTheReasonOfItsCancellations) {
  create_vms("host-0", 1);
  guests.precopy_duration = 1min;
  const v1::Drain drain = run_drain("hosts: 'host-0' timeout_ns: 2000000000");
  EXPECT_EQ(drain.hosts(0).blockers().at(0).reason(), "drain 1 reached its timeout of 2s");
  EXPECT_EQ(get_first_migration().reason(), "drain 1 reached its timeout of 2s");
}

TEST_F(DrainContentionTest, TimeoutEndsADrainWhoseMigrationHasNoOutcome) {
  create_vms("host-0", 1);
  guests.precopy_duration = 1min;
  call("StartDrain", "hosts: 'host-0' timeout_ns: 2000000000");
  simulation.run_for(1s);
  // The controller waits a minute for a host that has announced a restart.
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  // A stop ends the handoffs before its announcement, so the test sends the one that a handoff has overtaken.
  rpc::Client& host =
      storage.get_admin_pool().get_client({hosts[0].get_address(), 0, {Role::kHost, "host-0"}});
  wire::HostStatus status =
      get_value(storage.get_admin_node().run(host.call(wire::kGetHostStatus, {}, 1s))).message;
  status.set_is_restarting(true);
  ASSERT_OK(hosts[0].get_node().run([&](Runtime& runtime) -> Task<Result<wire::HostReportResponse>> {
    wire::ControllerClient client(runtime, controllers.get_addresses());
    co_return co_await client.call(wire::kReportHost, status, 1s);
  }));
  hosts[0].get_node().freeze();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_TIMED_OUT);
  EXPECT_LT(Duration(drain.elapsed_ns()), 21s);
  EXPECT_EQ(drain.migrations().active(), 1);
  EXPECT_FALSE(drain.hosts(0).is_safe_to_reboot());
  EXPECT_TRUE(wait_until([&] { return get_first_migration().outcome() != wire::MIGRATION_OUTCOME_PENDING; }));
}

// host-2 and host-3 have 8 and 6 GiB. The parameter is the seed, which decides the order of the VMs.
class DrainCapacityTest : public DrainContentionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  DrainCapacityTest()
      : DrainContentionTest({.seed = GetParam(), .vm_memory_capacities = {0, 0, 8 * kGiB, 6 * kGiB}}) {}

  void expect_complete_drain() {
    const std::string request = "hosts: ['host-0', 'host-1']";
    EXPECT_TRUE(call<v1::DrainPlan>("PlanDrain", request).is_feasible());
    EXPECT_EQ(run_drain(request).state(), v1::DRAIN_STATE_COMPLETED);
  }
};

TEST_P(DrainCapacityTest, SmallVmsLeaveRoomForALargeOneOnAnotherSource) {
  create_sized_vms("host-0", {1, 1, 1, 1});
  create_sized_vms("host-1", {1, 8});
  expect_complete_drain();
}

TEST_P(DrainCapacityTest, LargestVmLeavesTheEmptiestHostToOthers) {
  create_sized_vms("host-0", {6, 4, 4});
  expect_complete_drain();
}

TEST_P(DrainCapacityTest, SeparateDrainsShareTheReservations) {
  create_sized_vms("host-0", {1, 8});
  create_sized_vms("host-1", {1, 1, 1, 1});
  call("StartDrain", "hosts: 'host-0' allowed_destinations: ['host-2', 'host-3'] max_per_source: 1");
  EXPECT_EQ(run_drain("hosts: 'host-1'").state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(wait_for_drain(DrainId(1)).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_P(DrainCapacityTest, VmThatFitsNowhereBlocksNoOther) {
  create_sized_vms("host-0", {9, 8, 3, 3});
  const v1::Drain drain = run_drain("hosts: ['host-0', 'host-1']");
  ASSERT_EQ(drain.hosts(0).blockers_size(), 1);
  EXPECT_EQ(drain.hosts(0).blockers(0).name(), "host-0.0");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainCapacityTest, testing::ValuesIn(list_seeds(6)));

}  // namespace
}  // namespace handoff::sim
