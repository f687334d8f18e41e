#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::HasSubstr;

class HostHealthTest : public ControllerTest {
 protected:
  void partition_from_servers(size_t host_index, const std::vector<size_t>& server_indexes) {
    for (const size_t index : server_indexes) {
      simulation.get_topology().partition_nodes({&hosts[host_index].get_node()}, {&storage.get_node(index)});
    }
  }

  bool are_all_hosts_up() {
    const auto list = call<v1::HostList>("ListHosts").hosts();
    return std::all_of(list.begin(), list.end(),
                       [](const auto& host) { return host.state() == v1::NODE_STATE_UP; });
  }

  // Ends every guest process on the host, or on all hosts, once a second.
  void crash_guests(const std::string& host_name, Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      simulation.run_for(1s);
      for (const auto& [name, guest] : guests.running_guests) {
        if (host_name.empty() || guest.host_name == host_name) {
          guest.exit.set_value({.reason = "killed by signal 9"});
        }
      }
    }
  }
};

TEST_F(HostHealthTest, EmptyHostWithoutStorageReceivesNoVm) {
  create_vm("first", "host-1");
  partition_from_servers(0, {0, 2});
  ASSERT_TRUE(wait_until([&] { return get_host("host-0").state() == v1::NODE_STATE_UNHEALTHY; }, 10s));
  EXPECT_THAT(get_host("host-0").reason(), HasSubstr("storage-0, storage-2"));
  const MetricsSnapshot metrics = controllers.get_controller(*controllers.find_leader()).collect_metrics();
  EXPECT_TRUE(metrics.get_families()
                  .at("handoff_controller_host_unhealthy")
                  .samples.contains({{"host", "host-0"}, {"cause", "storage"}}));

  EXPECT_EQ(create_vm("second", "").host(), "host-2");
  EXPECT_TRUE(is_refused("MigrateVm", "name: 'first' destination_host: 'host-0'", kFailedPrecondition,
                         "cannot reach storage"));
  EXPECT_FALSE(
      call<v1::DrainPlan>("PlanDrain", "hosts: 'host-1' allowed_destinations: 'host-0'").is_feasible());
  EXPECT_EQ(run_drain("hosts: 'host-1' preferred_destinations: 'host-0'").migrations().completed(), 1);
  EXPECT_EQ(get_vm("first").host(), "host-3");

  simulation.get_topology().heal_partitions();
  EXPECT_TRUE(wait_until([&] { return are_all_hosts_up(); }, 5s));
}

TEST_F(HostHealthTest, VmOfAHostWithoutStorageIsStalledAndContinuesLater) {
  create_vm("vm", "host-0");
  partition_from_servers(0, {0, 1, 2});
  simulation.run_for(1min);
  EXPECT_EQ(get_vm("vm").state(), v1::VM_STATE_STALLED);
  EXPECT_THAT(get_vm("vm").reason(), HasSubstr("storage-1"));
  const auto plan = call<v1::DrainPlan>("PlanDrain", "hosts: 'host-0'");
  EXPECT_THAT(plan.hosts(0).blockers().at(0).reason(), HasSubstr("stalled"));

  simulation.get_topology().heal_partitions();
  ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }, 5s));
  EXPECT_EQ(get_vm("vm").reason(), "");
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

TEST_F(HostHealthTest, OneUnreachableServerMattersOnlyWhileAnotherIsDown) {
  partition_from_servers(0, {0});
  simulation.run_for(20s);
  EXPECT_TRUE(are_all_hosts_up());
  storage.get_node(1).cut_power();
  simulation.run_for(10s);
  EXPECT_EQ(get_host("host-0").state(), v1::NODE_STATE_UNHEALTHY);
  EXPECT_EQ(get_host("host-1").state(), v1::NODE_STATE_UP);
}

TEST_F(HostHealthTest, StorageOutageStallsVmsAndBlamesNoHost) {
  create_vm("vm", "host-0");
  const auto has_unhealthy_host = [&] { return !are_all_hosts_up(); };
  std::ranges::for_each(storage.get_nodes(), [](Node* node) { node->cut_power(); });
  EXPECT_FALSE(wait_until(has_unhealthy_host, 20s));
  EXPECT_EQ(get_vm("vm").state(), v1::VM_STATE_STALLED);
  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  EXPECT_FALSE(wait_until(has_unhealthy_host, 20s));
  EXPECT_TRUE(is_running_as_recorded("vm"));
}

TEST_F(HostHealthTest, VmThatKeepsCrashingMovesAndShowsTheCause) {
  create_vm("vm", "host-0");
  crash_guests("host-0", 20s);
  EXPECT_TRUE(is_running_as_recorded("vm"));
  EXPECT_NE(get_vm("vm").host(), "host-0");
  EXPECT_EQ(get_vm("vm").restart_count(), 2);
  EXPECT_THAT(get_vm("vm").reason(), HasSubstr("host host-0: the guest's process ended: killed by signal 9"));
  restart_leader();
  simulation.run_for(1min);
  EXPECT_EQ(get_vm("vm").reason(), "");
  EXPECT_EQ(get_vm("vm").last_crash(), "host host-0: the guest's process ended: killed by signal 9");
}

TEST_F(HostHealthTest, VmsThatCrashEverywhereBackOffAndBlameNoHost) {
  create_vms("host-0", 4);
  crash_guests("", 5min);
  EXPECT_THAT(guests.boot_counts["host-0.0"], testing::AllOf(testing::Ge(8), testing::Le(12)));
  EXPECT_THAT(get_vm("host-0.0").reason(), HasSubstr("killed by signal 9"));
  EXPECT_TRUE(are_all_hosts_up());
  EXPECT_EQ(call<v1::Vm>("StartVm", "name: 'host-0.0'").state(), v1::VM_STATE_RUNNING);
}

TEST_F(HostHealthTest, HostThatKillsMigratedVmsIsUnhealthyForAWhile) {
  create_vms("host-1", 3);
  run_drain("hosts: 'host-1' allowed_destinations: 'host-0'");
  crash_guests("host-0", 1s);
  simulation.run_for(5s);
  EXPECT_EQ(get_host("host-0").state(), v1::NODE_STATE_UNHEALTHY);
  EXPECT_THAT(get_host("host-0").reason(), HasSubstr("killed by signal 9"));
  EXPECT_EQ(run_drain("hosts: 'host-0'").state(), v1::DRAIN_STATE_COMPLETED);
  simulation.run_for(5min);
  EXPECT_TRUE(are_all_hosts_up());
}

TEST_F(HostHealthTest, UncordonReturnsARepairedHostToService) {
  create_vms("host-1", 3);
  run_drain("hosts: 'host-1' allowed_destinations: 'host-0'");
  crash_guests("host-0", 1s);
  ASSERT_TRUE(wait_until([&] { return get_host("host-0").state() == v1::NODE_STATE_UNHEALTHY; }));
  call("UncordonHost", "name: 'host-0'");
  simulation.run_for(2s);
  EXPECT_TRUE(are_all_hosts_up());
}

TEST_F(HostHealthTest, HostThatCannotStartVmsFailsNoCreationAndIsTheLastResort) {
  guests.broken_host = "host-0";
  for (const std::string name : {"a", "b", "c"}) {
    EXPECT_NE(create_vm(name, "").host(), "host-0");
  }
  simulation.run_for(2s);
  EXPECT_EQ(get_host("host-0").state(), v1::NODE_STATE_UNHEALTHY);
  EXPECT_THAT(get_host("host-0").reason(), HasSubstr("injected"));

  guests.broken_host.clear();
  EXPECT_NE(create_vm("d", "").host(), "host-0");
  for (const std::string name : {"host-1", "host-2", "host-3"}) {
    call("CordonHost", "name: '" + name + "'");
  }
  EXPECT_EQ(create_vm("e", "").host(), "host-0");
}

TEST_F(HostHealthTest, DeletedHostRejoinsCordonedAfterAFailover) {
  hosts[0].get_node().cut_power();
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteHost", "name: 'host-0'").has_value(); }));
  restart_leader();
  simulation.run_for(10s);
  EXPECT_EQ(call<v1::HostList>("ListHosts").hosts_size(), 3);
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  EXPECT_TRUE(get_host("host-0").is_cordoned());
  EXPECT_EQ(create_vm("first", "").host(), "host-1");
  call("UncordonHost", "name: 'host-0'");
  EXPECT_EQ(create_vm("second", "").host(), "host-0");
}

}  // namespace
}  // namespace handoff::sim
