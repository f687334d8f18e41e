// A source that cannot learn the outcome of its commit, but still answers the controller.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

// The destination has resumed the guest, and then crashed.
class InDoubtSourceTest : public testing::Test, protected TestFleet {
 protected:
  explicit InDoubtSourceTest(const FleetConfig& config = {}) : TestFleet(config) {}

  void SetUp() override {
    hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 20ms);
    topology.partition_nodes({&source.get_node()}, storage.get_nodes());
    topology.block_link(destination.get_node(), source.get_node());
    simulation.run_for(15s);
    ASSERT_EQ(vm.guests.back()->get_host_name(), destination.get_name());
    ASSERT_TRUE(vm.guests.back()->is_executing());
    destination.get_node().kill();
  }
  void TearDown() override { EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed)); }

  bool wait_for_restart() {
    return wait_until([&] { return vm.get_boot_count() == 2; }, 5min, 1s);
  }

  VmOracle& vm = create_vm(0, kIdleGuest);
};

TEST_F(InDoubtSourceTest, VmRestartsDuringThePartition) {
  EXPECT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 65s, 1s));
  EXPECT_OK(get_verdict());
}

// The two failed hosts are most of the three, so only an operator restarts the VM.
TEST_F(InDoubtSourceTest, OperatorRestartsTheVmOnceTheSourceIsPoweredOff) {
  source.get_node().cut_power();
  EXPECT_FALSE(wait_for_restart());
  EXPECT_OK(run(start_vm(vm)));
  EXPECT_EQ(vm.get_boot_count(), 2);
}

class InDoubtSourceOfFourHostsTest : public InDoubtSourceTest {
 protected:
  InDoubtSourceOfFourHostsTest() : InDoubtSourceTest({.host_count = 4}) {}
};

TEST_F(InDoubtSourceOfFourHostsTest, VmRestartsOnceTheSourceIsPoweredOff) {
  source.get_node().cut_power();
  EXPECT_TRUE(wait_for_restart());
}

}  // namespace
}  // namespace handoff::sim
