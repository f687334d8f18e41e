// P4 for vCPUs. The oracle reports any instant at which two copies execute.

#include "protocol/limits.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

constexpr Duration kLongOutage = 30s;

class RunLeaseTest : public testing::Test, protected TestFleet {
 protected:
  RunLeaseTest() { simulation.run_for(2 * wire::kReportInterval); }
  void TearDown() override { EXPECT_OK(check_recovery(*this, restarts)); }

  void expect_replacement_beside_stopped_copy() {
    restarts = VmRestarts::kAllowed;
    ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 2min));
    ASSERT_EQ(vm.guests.size(), 2);
    EXPECT_FALSE(vm.guests.front()->is_executing());
    EXPECT_TRUE(vm.guests.back()->is_executing());
  }

  void partition_source(const std::vector<Node*>& nodes) {
    topology.partition_nodes({&source.get_node()}, nodes);
  }

  VmOracle& vm = create_vm(0, {.max_request_interval = 200ms});
  const Guest& guest = *vm.guests.front();
  VmRestarts restarts = VmRestarts::kForbidden;
};

TEST_F(RunLeaseTest, IsolatedHostStopsItsCopyBeforeTheReplacementBoots) {
  topology.isolate_node(source.get_node());
  expect_replacement_beside_stopped_copy();
}

TEST_F(RunLeaseTest, FrozenHostStopsItsCopyBeforeTheReplacementBoots) {
  source.get_node().freeze();
  expect_replacement_beside_stopped_copy();
}

TEST_F(RunLeaseTest, GracefulStopKeepsTheCopyRunningOnlyForTheRestartTimeout) {
  stop_gracefully(source);
  simulation.run_for(kLongOutage);
  EXPECT_FALSE(guest.was_fenced());
  expect_replacement_beside_stopped_copy();
}

TEST_F(RunLeaseTest, GracefulStopThatTheControllerDidNotHearOfKeepsTheStorageLease) {
  partition_source(controllers.get_nodes());
  simulation.run_for(kLongOutage);
  const Future<bool> exited = source.request_stop();
  simulation.run_for(kLongOutage);
  ASSERT_FALSE(exited.is_ready());
  EXPECT_TRUE(is_served_on(vm, source));
  partition_source(storage.get_nodes());
  expect_replacement_beside_stopped_copy();
}

TEST_F(RunLeaseTest, RestartedHostDoesNotKeepTheLeaseOfItsRestart) {
  stop_gracefully(source);
  partition_source(storage.get_nodes());
  source.get_node().restart();
  simulation.run_for(2 * wire::kLeaseDuration);
  EXPECT_FALSE(guest.was_fenced());
  partition_source(controllers.get_nodes());
  expect_replacement_beside_stopped_copy();
}

TEST_F(RunLeaseTest, StorageOutageAloneStopsNoGuest) {
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  simulation.run_for(kLongOutage);
  EXPECT_FALSE(guest.was_fenced());
}

TEST_F(RunLeaseTest, ControlPlaneOutageAloneStopsNoGuest) {
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  simulation.run_for(kLongOutage);
  EXPECT_FALSE(guest.was_fenced());
}

TEST_F(RunLeaseTest, StoppedCopyContinuesOnlyOnceItsHostRegainsTheDisks) {
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  partition_source(controllers.get_nodes());
  simulation.run_for(kLongOutage);
  topology.heal_partitions();
  simulation.run_for(kLongOutage);
  EXPECT_FALSE(guest.is_executing());

  std::ranges::for_each(storage.get_nodes(), &Node::thaw);
  EXPECT_TRUE(wait_until([&] { return guest.is_executing(); }, wire::kLeaseDuration));
}

}  // namespace
}  // namespace handoff::sim
