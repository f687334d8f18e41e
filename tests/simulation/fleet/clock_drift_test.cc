// Clocks that differ in rate by less than the 10% that leases tolerate.

#include "tests/simulation/fleet/test_fleet.h"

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
  EXPECT_TRUE(check_vm_restarts_after_outage(/*drift_ppm=*/90'000));
}

// The controllers stay up. The fast host runs a VM that has nothing to do with the disk.
Result<v1::Attachment> take_over_disk_beside_fast_host(int64_t drift_ppm) {
  TestFleet fleet({.storage = {.server_count = 3, .shard_count = 1}});
  fleet.create_vm(2, {.max_request_interval = 200ms});
  fleet.create_disk(kDiskName, kMiB, /*has_base_image=*/false);
  fleet.attach_disk(fleet.source);
  fleet.simulation.run_for(10s);
  fleet.hosts.at(2).get_node().get_clock().set_drift(drift_ppm);
  fleet.storage.get_node(2).kill();
  fleet.source.get_node().kill();
  fleet.simulation.run_for(90s);
  return fleet.run(fleet.start_attach(kDiskName, fleet.destination.get_name(), v1::ATTACH_MODE_TAKEOVER));
}

TEST(ClockDriftTest, HostThatIsOnePercentFastDoesNotPreventTheTakeoverOfAnotherHostsDisk) {
  EXPECT_OK(take_over_disk_beside_fast_host(/*drift_ppm=*/10'000));
}

TEST(ClockDriftTest, HostThatIsFivePercentFastDoesNotPreventTheTakeoverOfAnotherHostsDisk) {
  EXPECT_OK(take_over_disk_beside_fast_host(/*drift_ppm=*/50'000));
}

}  // namespace
}  // namespace handoff::sim
