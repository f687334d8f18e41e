// Clocks that differ in rate by less than the 10% that leases tolerate.

#include "tests/simulation/fleet/test_fleet.h"
#include "tests/support/known_bug.h"

namespace handoff::sim {
namespace {

// No storage machine reboots, but one is down. The VM's host crashes during an outage of the controllers.
testing::AssertionResult check_vm_restarts_after_outage(int64_t drift_ppm) {
  TestFleet fleet({.storage = {.server_count = 3}});
  VmOracle& vm = fleet.create_vm(0, kIdleGuest);
  fleet.simulation.run_for(10s);
  fleet.storage.get_node(0).get_clock().set_drift(-drift_ppm);
  fleet.storage.get_node(2).kill();
  fleet.source.get_node().kill();
  std::ranges::for_each(fleet.controllers.get_nodes(), &Node::kill);
  fleet.simulation.run_for(1min);
  std::ranges::for_each(fleet.controllers.get_nodes(), &Node::restart);
  if (fleet.wait_until([&] { return vm.get_boot_count() == 2; }, 150s)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << TestFleet::get_value(fleet.run(fleet.call_with_name<v1::Vm>("GetVm", vm.name))).reason();
}

TEST(ClockDriftTest, DriftOfOnePercentDoesNotPreventATakeoverBesideAServerThatIsDown) {
  EXPECT_TRUE(check_vm_restarts_after_outage(/*drift_ppm=*/10'000));
}

TEST(ClockDriftTest, DriftThatLeasesTolerateDoesNotPreventATakeoverBesideAServerThatIsDown) {
  EXPECT_KNOWN_BUG("clock_drift_blocks_takeover", "storage-0: unconfirmed",
                   EXPECT_TRUE(check_vm_restarts_after_outage(/*drift_ppm=*/90'000)));
}

}  // namespace
}  // namespace handoff::sim
