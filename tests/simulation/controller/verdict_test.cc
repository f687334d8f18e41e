// What drains and rollouts rely on when they call a host safe or healthy.

#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

class VerdictTest : public ControllerTest {
 protected:
  static constexpr char kDrainRequest[] = "hosts: ['host-0', 'host-1']";

  // host-1 has a migration that keeps the drain running.
  void start_drain_and_refill_finished_host() {
    guests.precopy_duration = 20s;
    create_vm("slow", "host-1");
    call("StartDrain", kDrainRequest);
    ASSERT_TRUE(
        wait_until([&] { return call<v1::Drain>("GetDrain", "id: 1").hosts(0).is_safe_to_reboot(); }));
    simulation.run_for(1s);
    call("UncordonHost", "name: 'host-0'");
    create_vm("new", "host-0");
  }
};

TEST_F(VerdictTest, AnUncordonWithdrawsTheVerdictOfARunningDrain) {
  start_drain_and_refill_finished_host();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_INCOMPLETE);
  EXPECT_FALSE(drain.hosts(0).is_safe_to_reboot());
  EXPECT_TRUE(drain.hosts(1).is_safe_to_reboot());
}

TEST_F(VerdictTest, ARepeatedDrainEmptiesAnUncordonedHostAgain) {
  start_drain_and_refill_finished_host();
  restart_leader();
  call("CordonHost", "name: 'host-0'");
  const auto repeated = call<v1::Drain>("StartDrain", kDrainRequest);
  ASSERT_EQ(repeated.id(), 1);
  EXPECT_FALSE(repeated.hosts(0).is_safe_to_reboot());
  EXPECT_EQ(wait_for_drain(DrainId(1)).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_TRUE(get_host("host-0").is_safe_to_reboot());
}

TEST_F(VerdictTest, ALostVmCountsOnceAndBeforeItsDelayedRestart) {
  create_vm("web", "host-0");
  for (const auto& host : hosts) {
    call("CordonHost", fmt::format("name: '{}'", host.get_name()));
  }
  hosts[0].get_node().cut_power();
  simulation.run_for(90s);
  EXPECT_EQ(get_host("host-0").vm_crash_count(), 1);
  restart_leader();
  call("UncordonHost", "name: 'host-1'");
  ASSERT_TRUE(wait_until([&] { return get_vm("web").restart_count() == 1; }, 2min));
  EXPECT_EQ(get_host("host-0").vm_crash_count(), 1);
}

TEST_F(VerdictTest, ACrashCountsOnceAndOnlyForTheHostOnWhichItHappened) {
  create_vm("crashed", "host-0");
  create_vm("halted", "host-0");
  call("MigrateVm", "name: 'crashed' destination_host: 'host-1'");
  ASSERT_TRUE(wait_until([&] {
    return guests.running_guests.contains("crashed") &&
           guests.running_guests.find("crashed")->second.host_name == "host-1";
  }));
  guests.running_guests.find("crashed")->second.exit.set_value({});
  guests.running_guests.find("halted")->second.exit.set_value({.is_guest_shutdown = true});
  ASSERT_TRUE(wait_until([&] { return get_vm("crashed").restart_count() == 1; }));
  restart_leader();
  simulation.run_for(10s);
  EXPECT_EQ(get_host("host-0").vm_crash_count(), 0);
  EXPECT_EQ(get_host("host-1").vm_crash_count(), 1);
  EXPECT_EQ(get_host("host-1").last_crashed_vm(), "crashed");
}

TEST_F(VerdictTest, AFinishedDrainCallsOnlyCordonedAndEmptyHostsSafe) {
  const auto is_safe = [&] { return call<v1::Drain>("GetDrain", "id: 1").hosts(0).is_safe_to_reboot(); };
  call("StartDrain", kDrainRequest);
  ASSERT_EQ(wait_for_drain(DrainId(1)).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_TRUE(is_safe());
  call("UncordonHost", "name: 'host-0'");
  EXPECT_FALSE(is_safe());
  create_vm("new", "host-0");
  call("CordonHost", "name: 'host-0'");
  EXPECT_FALSE(is_safe());
  EXPECT_TRUE(call<v1::Drain>("GetDrain", "id: 1").hosts(1).is_safe_to_reboot());
}

}  // namespace
}  // namespace handoff::sim
