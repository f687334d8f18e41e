#include "cli/rollout/selection.h"
#include "tests/unit/rollout/transitions_test.h"

namespace handoff::rollout {
namespace {

class DaemonTest : public TransitionsTest {
 protected:
  DaemonTest() {
    rollout.set_command("true");
    rollout.set_wait_for(v1::ROLLOUT_CONDITION_REBOOT);
  }

  // Its machine has the address 192.0.2.`machine`. Nothing connects to it.
  v1::Node& add_node(const std::string& role, const std::string& name, int machine) {
    v1::Node& node = *controller.cluster_status.add_nodes();
    node.set_role(role);
    node.set_name(name);
    node.set_state(v1::NODE_STATE_UP);
    node.set_address(fmt::format("192.0.2.{}:1", machine));
    node.set_boot_id(role == "etcd" ? "" : std::to_string(machine));
    if (role == "host") {
      controller.hosts[name].set_name(name);
    }
    return node;
  }
  v1::Node& add_entry(const std::string& role, const std::string& name, int machine) {
    rollout.add_hosts()->set_name(role + "/" + name);
    return add_node(role, name, machine);
  }

  static void reboot_machine(v1::Node& node) {
    node.set_state(v1::NODE_STATE_UP);
    node.set_incarnation(node.incarnation() + 1);
    node.set_boot_id(node.boot_id() + "'");
  }

  // Runs until no command does. Each check of the quorums is repeated in that time.
  void run_commands() {
    for (int count = 0; count < 6 || count_hosts(rollout, v1::ROLLOUT_HOST_STATE_EXECUTING) > 0; ++count) {
      run_steps(1, count < 6 ? 1s : 1ms);
      std::this_thread::sleep_for(5ms);
    }
  }

  Result<std::vector<std::string>> select_roles(const std::set<std::string>& roles,
                                                v1::RolloutCondition wait_for) {
    return select_nodes(get_client(), roles, {}, wait_for);
  }
};

TEST_F(DaemonTest, EachRoleWaitsForTheRebootOfThePreviousOne) {
  v1::Node& first = add_entry("controller", "a", 1);
  add_node("controller", "b", 2);
  v1::Node& server = add_entry("storage", "a", 3);
  add_hosts(1, v1::ROLLOUT_HOST_STATE_PENDING);
  rollout.set_wave_size(5);
  run_commands();
  first.set_incarnation(1);
  run_commands();
  EXPECT_THAT(list_states(), ElementsAre("waiting_for_health", "pending", "pending"));
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("has not rebooted"));
  reboot_machine(first);
  run_commands();
  EXPECT_THAT(list_states(), ElementsAre("done", "waiting_for_health", "pending"));
  reboot_machine(server);
  controller.cluster_status.mutable_replica_health()->set_unhealthy_log_count(1);
  run_commands();
  EXPECT_THAT(list_states(), ElementsAre("done", "soaking", "pending"));
  controller.cluster_status.clear_replica_health();
  run_commands();
  EXPECT_THAT(list_states(), ElementsAre("done", "done", "draining"));
}

TEST_F(DaemonTest, TheOnlyControllerIsBlockedAndStopsTheLaterRoles) {
  add_entry("controller", "a", 1);
  add_entry("storage", "a", 2);
  run_steps(70);
  EXPECT_THAT(list_states(), ElementsAre("blocked", "pending"));
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("no controller would be up"));
  EXPECT_FALSE(has_remaining_work(rollout));
}

TEST_F(DaemonTest, AnEtcdMemberNeedsAQuorumAndMustHaveBeenDown) {
  v1::Node& member = add_entry("etcd", "a", 1);
  v1::Node& other = add_node("etcd", "b", 2);
  add_node("etcd", "c", 3);
  other.set_state(v1::NODE_STATE_DOWN);
  run_commands();
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("etcd would lose its quorum"));
  other.set_state(v1::NODE_STATE_UP);
  run_commands();
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("has not rebooted"));
  member.set_state(v1::NODE_STATE_DOWN);
  run_steps(1);
  member.set_state(v1::NODE_STATE_UP);
  run_steps(3);
  EXPECT_TRUE(is_completed(rollout));
}

TEST_F(DaemonTest, ServersGoTogetherOnlyWhileStorageCanSpareThem) {
  std::vector<v1::Node*> servers;
  servers.reserve(5);
  for (int index = 0; index < 5; ++index) {
    servers.push_back(&add_entry("storage", std::to_string(index), index));
  }
  rollout.set_storage_wave_size(3);
  rollout.mutable_hosts(0)->set_state(v1::ROLLOUT_HOST_STATE_DONE);
  rollout.mutable_hosts(1)->set_state(v1::ROLLOUT_HOST_STATE_DONE);
  run_commands();
  EXPECT_THAT(list_states(), ElementsAre("done", "done", "waiting_for_health", "draining", "draining"));
  servers[2]->set_state(v1::NODE_STATE_DOWN);
  controller.cluster_status.mutable_replica_health()->set_unhealthy_log_count(1);
  controller.spare_server_count = 2;
  // The outage of a server that is not rebooting stops the wave.
  v1::Node& other = add_node("storage", "other", 9);
  other.set_state(v1::NODE_STATE_DOWN);
  run_commands();
  EXPECT_EQ(list_states()[3], "draining");
  other.set_state(v1::NODE_STATE_UP);
  run_commands();
  EXPECT_THAT(list_states(),
              ElementsAre("done", "done", "waiting_for_health", "waiting_for_health", "draining"));
}

TEST_F(DaemonTest, ARestartDuringTheSoakFailsTheServerAndStopsTheRollout) {
  v1::Node& server = add_entry("storage", "a", 1);
  add_entry("storage", "b", 2);
  rollout.set_soak_duration_ns(Duration(1min).count());
  run_commands();
  reboot_machine(server);
  run_steps(5);
  server.set_incarnation(9);
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending"));
  EXPECT_FALSE(has_remaining_work(rollout));
}

TEST_F(DaemonTest, TheMachineOfAHostIsNeverRebootedForItsServer) {
  add_entry("storage", "a", 1);
  add_node("storage", "b", 2);
  // It advertises another address of that machine.
  add_node("host", "h", 3).set_boot_id("1");
  EXPECT_THAT(select_roles({"storage"}, v1::ROLLOUT_CONDITION_REBOOT).error().message,
              HasSubstr("machine of host h"));
  run_commands();
  EXPECT_THAT(list_states(), ElementsAre("blocked"));
}

TEST_F(DaemonTest, ARebootCoversEachMachineOnceAndARestartEachDaemon) {
  add_node("storage", "s10", 1);
  add_node("storage", "s2", 2);
  add_node("controller", "leader", 3).set_is_leader(true);
  add_node("controller", "standby", 4);
  add_node("controller", "shared", 2);
  add_node("etcd", "e0", 3);
  add_node("etcd", "e1", 5);
  const std::set<std::string> roles{"controller", "etcd", "storage"};
  EXPECT_THAT(require_success(select_roles(roles, v1::ROLLOUT_CONDITION_REBOOT)),
              ElementsAre("controller/standby", "controller/leader", "etcd/e1", "storage/s2", "storage/s10"));
  EXPECT_EQ(require_success(select_roles(roles, v1::ROLLOUT_CONDITION_RESTART)).size(), 7);
}

}  // namespace
}  // namespace handoff::rollout
