#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

// The parameter is whether a second restore also loses the record of the ownership log that is in use.
class UnusedOwnershipLogTest : public testing::TestWithParam<bool> {};

TEST_P(UnusedOwnershipLogTest, IsDeletedWhenItsDiskHasAnother) {
  TestFleet fleet;
  VmOracle& vm = fleet.create_vm(0, kIdleGuest);
  ASSERT_OK(fleet.run(fleet.stop_vm(vm, "DeleteVm")));
  fleet.simulation.run_for(2s);
  const auto backup = fleet.controllers.get_store().create_backup();
  const auto set_devices_stalled = [&](bool is_stalled) {
    for (Node* node : fleet.storage.get_nodes()) {
      node->get_disk().set_stalled(is_stalled);
    }
  };
  const auto start_vm = [&](Runtime&) -> Task<> { std::ignore = co_await fleet.start_vm(vm); };

  // Both creations reach the servers before either of them is durable.
  set_devices_stalled(true);
  fleet.get_operator_node().spawn(start_vm);
  fleet.simulation.run_for(500ms);
  fleet.restore_backup(backup);
  fleet.get_operator_node().spawn(start_vm);
  fleet.simulation.run_for(3s);
  set_devices_stalled(false);
  ASSERT_TRUE(fleet.wait_until([&] { return vm.get_boot_count() == 2; }, 20s));
  if (GetParam()) {
    ASSERT_OK(fleet.run(fleet.stop_vm(vm, "StopVm")));
    fleet.restore_backup(backup);
  }
  fleet.simulation.run_for(1min);

  EXPECT_OK(fleet.run(fleet.call_api("VerifyStorage")));
  EXPECT_OK(check_recovery(fleet, VmRestarts::kAllowed));
}

INSTANTIATE_TEST_SUITE_P(, UnusedOwnershipLogTest, testing::Bool());

}  // namespace
}  // namespace handoff::sim
