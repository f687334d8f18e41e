#include "tests/unit/rollout/transitions_test.h"

namespace handoff::rollout {
namespace {

// host-0 and host-1 are done, and host-2 and host-3 are pending. All but host-2 are in the zone "a".
class ZoneLossTest : public TransitionsTest {
 protected:
  ZoneLossTest() {
    add_hosts(2, v1::ROLLOUT_HOST_STATE_DONE, true);
    add_hosts(2, v1::ROLLOUT_HOST_STATE_PENDING);
    for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
      controller.hosts[host.name()].set_zone(host.name() == "host-2" ? "b" : "a");
      host.set_command_start_time_ns(host.has_soaked() ? 1 : 0);
    }
    controller.cluster_status.add_zones()->set_name("a");
    rollout.set_command("true");
    rollout.set_wave_size(3);
  }

  void set_zone_lost(bool is_lost) {
    controller.cluster_status.mutable_zones(0)->set_is_lost(is_lost);
    controller.cluster_status.clear_lost_zones();
    if (is_lost) {
      controller.cluster_status.add_lost_zones("a");
    }
  }
  void cut_power(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      controller.hosts[name].set_state(v1::NODE_STATE_DOWN);
    }
    set_zone_lost(true);
  }
  void restore_power(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      v1::Host& host = controller.hosts[name];
      host.set_state(v1::NODE_STATE_UP);
      host.set_incarnation(host.incarnation() + 1);
      host.set_crash_count(host.crash_count() + 1);
    }
    set_zone_lost(false);
  }
};

TEST_F(ZoneLossTest, WaitsForTheZoneAndThenContinuesWithoutAFailedHost) {
  cut_power({"host-0", "host-1", "host-3"});
  run_steps(20, 1h);
  EXPECT_THAT(list_states(), ElementsAre("unhealthy", "unhealthy", "pending", "pending"));
  EXPECT_TRUE(has_remaining_work(rollout));
  restore_power({"host-0", "host-1", "host-3"});
  run_steps(2);
  EXPECT_THAT(list_states(), ElementsAre("done", "done", "draining", "draining"));
}

TEST_F(ZoneLossTest, StartsNoDrainAndNoCommandAlthoughASlotIsFree) {
  rollout.mutable_hosts(2)->set_state(v1::ROLLOUT_HOST_STATE_DRAINING);
  controller.hosts["host-2"].add_cordon_owners("night");
  rollout.mutable_hosts(3)->set_state(v1::ROLLOUT_HOST_STATE_SKIPPED);
  run_steps(1);
  rollout.mutable_hosts(3)->set_state(v1::ROLLOUT_HOST_STATE_PENDING);
  set_zone_lost(true);
  controller.completes_drains = true;
  run_steps(10, 1h);
  EXPECT_THAT(list_states(), ElementsAre("done", "done", "draining", "pending"));
  EXPECT_EQ(rollout.reason(), "zone a is lost");
  EXPECT_THAT(rollout.hosts(2).reason(), HasSubstr("zone a is lost"));
  set_zone_lost(false);
  run_steps(1);
  EXPECT_THAT(list_states(), ElementsAre("done", "done", "executing", "draining"));
}

TEST_F(ZoneLossTest, AHostThatDoesNotReturnWithItsZoneFailsAfterTheHealthTimeout) {
  cut_power({"host-0", "host-1", "host-3"});
  run_steps(3);
  restore_power({"host-1", "host-3"});
  run_steps(50);
  EXPECT_EQ(list_states()[0], "unhealthy");
  run_steps(15);
  EXPECT_EQ(list_states()[0], "failed");
  EXPECT_EQ(list_states()[1], "done");
}

TEST_F(ZoneLossTest, PatchedControllersAndEtcdMembersWaitAlthoughTheyReportNoZone) {
  // The status omits a controller that is down.
  for (const char* name : {"controller/a", "etcd/a"}) {
    v1::RolloutHost& entry = *rollout.add_hosts();
    entry.set_name(name);
    entry.set_state(v1::ROLLOUT_HOST_STATE_DONE);
    entry.set_command_start_time_ns(1);
  }
  v1::Node& member = *controller.cluster_status.add_nodes();
  member.set_role("etcd");
  member.set_name("a");
  member.set_state(v1::NODE_STATE_DOWN);
  cut_power({"host-0", "host-1", "host-3"});
  run_steps(20, 1h);
  EXPECT_THAT(list_states(),
              ElementsAre("unhealthy", "unhealthy", "pending", "pending", "unhealthy", "unhealthy"));
  restore_power({"host-0", "host-1", "host-3"});
  member.set_state(v1::NODE_STATE_UP);
  run_steps(65);
  EXPECT_EQ(list_states()[4], "failed");
  EXPECT_EQ(list_states()[5], "done");
}

TEST_F(ZoneLossTest, APausedRolloutFailsNoHostOfASiteThatIsShutDown) {
  rollout.set_is_paused(true);
  controller.cluster_status.set_marked_vm_count(1);
  for (auto& [name, host] : controller.hosts) {
    host.clear_zone();
    host.set_state(v1::NODE_STATE_DOWN);
  }
  run_steps(20, 1h);
  EXPECT_THAT(list_states(), ElementsAre("unhealthy", "unhealthy", "pending", "pending"));
  restore_power({"host-1", "host-2", "host-3"});
  controller.cluster_status.clear_marked_vm_count();
  run_steps(65);
  EXPECT_THAT(list_states(), ElementsAre("failed", "done", "pending", "pending"));
}

TEST_F(ZoneLossTest, APatchThatStopsMostOfAZoneFailsItsHosts) {
  cut_power({"host-0", "host-1"});
  run_steps(15);
  EXPECT_THAT(list_states(), ElementsAre("failed", "failed", "pending", "pending"));
}

}  // namespace
}  // namespace handoff::rollout
