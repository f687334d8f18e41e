// A daemon that replaces another one knows each lease and decision that its predecessor has made known.

#include "protocol/limits.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class RepeatedRestartTest : public testing::Test, protected TestFleet {
 protected:
  RepeatedRestartTest() : TestFleet({.controller_count = 1, .host_count = 2, .has_launchers = true}) {
    simulation.run_for(2 * wire::kReportInterval);
  }

  void restart_after_crash(SimulatedHost& host) {
    host.get_launcher().crash_daemon();
    simulation.run_for(10ms);
    host.get_node().restart();
  }

  void reload_host(SimulatedHost& host) {
    run(host.request_reload().wait());
    restart_after_crash(host);
  }

  VmOracle& vm = create_vm(0, {.max_request_interval = 200ms});
  const Guest& guest = *vm.guests.front();
};

TEST_F(RepeatedRestartTest, CrashDoesNotReviveTheLeaseOfAnEarlierReload) {
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  reload_host(source);
  simulation.run_for(2s);
  topology.partition_nodes({&source.get_node()}, controllers.get_nodes());
  ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 40s));
  restart_after_crash(source);
  EXPECT_FALSE(wait_until([&] { return guest.is_executing(); }, 5s));
  EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed));
}

TEST_F(RepeatedRestartTest, SecondCrashInAStorageOutageStopsNoGuest) {
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  for (int count = 0; count < 2; ++count) {
    restart_after_crash(source);
    simulation.run_for(8s);
  }
  EXPECT_FALSE(guest.was_fenced());
  EXPECT_OK(check_recovery(*this, VmRestarts::kForbidden));
}

}  // namespace
}  // namespace handoff::sim
