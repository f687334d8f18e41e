// Drains whose source is silent or restarts.

#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

constexpr size_t kDrainedVmCount = 3;

class DrainOutageTest : public OwnershipTest {
 protected:
  DrainOutageTest() { create_vms("host-0", kDrainedVmCount); }

  void expect_completion_without_reboot(const v1::Drain& drain) {
    EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED) << drain.DebugString();
    for (size_t index = 0; index < kDrainedVmCount; ++index) {
      expect_running(fmt::format("host-0.{}", index), 1);
    }
  }
};

TEST_F(DrainOutageTest, WaitsForASourceThatIsCutOffFromTheControllers) {
  disconnect_from_controllers({&hosts[0].get_node()});
  call("StartDrain", "hosts: 'host-0'");
  simulation.run_for(25s);
  topology.heal_partitions();
  expect_completion_without_reboot(wait_for_drain(DrainId(1)));
}

TEST_F(DrainOutageTest, WaitsForAGracefulRestartOfTheSource) {
  stop_host(0);
  call("StartDrain", "hosts: 'host-0'");
  simulation.run_for(40s);
  hosts[0].get_node().restart();
  expect_completion_without_reboot(wait_for_drain(DrainId(1)));
}

TEST_F(DrainOutageTest, WaitsForASourceThatWasFrozenWithOtherHosts) {
  guests.precopy_duration = 1s;
  call("StartDrain", "hosts: 'host-0' max_per_source: 1");
  simulation.run_for(500ms);
  for (SimulatedHost& host : hosts) {
    host.get_node().freeze();
  }
  simulation.run_for(25s);
  for (SimulatedHost& host : hosts) {
    host.get_node().thaw();
    simulation.run_for(2s);
  }
  expect_completion_without_reboot(wait_for_drain(DrainId(1)));
}

TEST_F(DrainOutageTest, OutageOfTheSourceRestartsTheWaitForADestination) {
  disconnect_from_controllers({&hosts[1].get_node()});
  wait_until_down("host-1");
  call("StartDrain", "hosts: 'host-0' allowed_destinations: 'host-1'");
  disconnect_from_controllers({&hosts[0].get_node()});
  simulation.run_for(25s);
  topology.heal_partitions();
  disconnect_from_controllers({&hosts[1].get_node()});
  simulation.run_for(8s);
  topology.heal_partitions();
  expect_completion_without_reboot(wait_for_drain(DrainId(1)));
}

TEST_F(DrainOutageTest, EndsIfTheSourceNeverReturns) {
  disconnect_from_controllers({&hosts[0].get_node()});
  call("StartDrain", "hosts: 'host-0'");
  simulation.run_for(1min);
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_INCOMPLETE);
  EXPECT_EQ(drain.remaining_vm_count(), kDrainedVmCount);
}

TEST_F(DrainOutageTest, StartsNoMigrationOfAVmThatACrashHasEnded) {
  stop_host(0);
  call("StartDrain", "hosts: 'host-0'");
  hosts[0].get_node().get_disk().wipe();
  guests.simulation = nullptr;
  hosts[0].get_node().restart();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(drain.migrations().refused(), 0);
}

TEST_F(DrainOutageTest, UsesNoAttemptWhileARestartedSourceReacquiresItsDisks) {
  stop_host(0);
  call("StartDrain", "hosts: 'host-0' max_attempts: 2");
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  topology.heal_partitions();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  expect_completion_without_reboot(drain);
  EXPECT_EQ(drain.migrations().refused(), 0);
}

}  // namespace
}  // namespace handoff::sim
