#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class ReachabilityTest : public ControllerTest {
 protected:
  ReachabilityTest() : ControllerTest({.host_count = 3, .server_count = 4}) {}

  void restart_host(size_t index, const std::string& advertise_address) {
    hosts[index].get_node().kill();
    hosts[index].get_options().advertise_address = advertise_address;
    hosts[index].get_node().restart();
  }

  void restart_server(size_t index, const std::string& advertise_address) {
    storage.get_node(index).kill();
    storage.get_options(index).advertise_address = advertise_address;
    storage.restart_server(index);
  }

  v1::Node get_node(const std::string& name) {
    const auto nodes = call<v1::ClusterStatus>("GetClusterStatus").nodes();
    return *std::find_if(nodes.begin(), nodes.end(), [&](const auto& node) { return node.name() == name; });
  }

  bool wait_for_state(const std::string& name, v1::NodeState state) {
    return wait_until([&] { return get_node(name).state() == state; }, 20s);
  }
};

TEST_F(ReachabilityTest, HostThatRefusesConnectionsReceivesNoVm) {
  create_vms("host-0", 2);
  create_vms("host-1", 2);
  restart_host(2, "host-2:1");
  ASSERT_TRUE(wait_until([&] { return get_host("host-2").address() == "host-2:1"; }));
  EXPECT_EQ(get_host("host-2").state(), v1::NODE_STATE_UNHEALTHY);
  EXPECT_THAT(get_host("host-2").reason(), HasSubstr("does not answer at its address host-2:1"));
  EXPECT_NE(create_vm("new", "").host(), "host-2");
  EXPECT_TRUE(is_refused("MigrateVm", "name: 'new' destination_host: 'host-2'",
                         ErrorCode::kFailedPrecondition, "does not answer at its address"));

  hosts[0].get_node().cut_power();
  for (const std::string name : {"host-0.0", "host-0.1"}) {
    EXPECT_TRUE(wait_until([&] { return get_vm(name).host() == "host-1" && is_running_as_recorded(name); }));
  }
  restart_host(2, "");
  EXPECT_TRUE(wait_for_state("host-2", v1::NODE_STATE_UP));
}

TEST_F(ReachabilityTest, DrainOfAnUnreachableHostIsNotFeasible) {
  create_vm("vm", "host-0");
  const auto plan_drain = [&] { return call<v1::DrainPlan>("PlanDrain", "hosts: 'host-0'"); };
  EXPECT_TRUE(plan_drain().is_feasible());
  simulation.run(hosts[0].request_stop().wait());
  restart_host(0, "host-0:1");
  ASSERT_TRUE(wait_for_state("host-0", v1::NODE_STATE_UNHEALTHY));
  const v1::DrainPlan plan = plan_drain();
  ASSERT_FALSE(plan.is_feasible());
  EXPECT_THAT(plan.hosts(0).blockers(0).reason(), HasSubstr("does not answer at its address host-0:1"));
}

TEST_F(ReachabilityTest, HostWithTheAddressOfAnotherIsUnhealthyUnderEveryLeader) {
  restart_host(2, hosts[1].get_address());
  ASSERT_TRUE(wait_for_state("host-2", v1::NODE_STATE_UNHEALTHY));
  restart_leader();
  simulation.run_for(10s);
  EXPECT_EQ(get_host("host-2").state(), v1::NODE_STATE_UNHEALTHY);
  EXPECT_EQ(get_host("host-1").state(), v1::NODE_STATE_UP);
}

TEST_F(ReachabilityTest, ServerThatRefusesConnectionsIsDownAndItsReplicasAreReplaced) {
  const auto create_disks = [&](const std::string& prefix) {
    for (int index = 0; index < 8; ++index) {
      call("CreateDisk", fmt::format("name: '{}-{}' size: {}", prefix, index, kGiB));
      call("AttachDisk", fmt::format("name: '{}-{}' host: 'host-0'", prefix, index));
    }
  };
  const auto get_degraded_count = [&] {
    return call<v1::ClusterStatus>("GetClusterStatus").replica_health().degraded_log_count();
  };
  create_disks("before");
  restart_server(3, "storage-3:1");
  ASSERT_TRUE(wait_for_state("storage-3", v1::NODE_STATE_DOWN));
  EXPECT_THAT(get_node("storage-3").reason(), HasSubstr("does not answer at its address storage-3:1"));
  const uint64_t degraded_count = get_degraded_count();
  EXPECT_GT(degraded_count, 0);
  create_disks("after");
  EXPECT_EQ(get_degraded_count(), degraded_count);

  call("DeclareStorageServerLost", "name: 'storage-3'");
  EXPECT_TRUE(wait_until([&] { return get_degraded_count() == 0; }));
  restart_server(3, "");
  EXPECT_TRUE(wait_for_state("storage-3", v1::NODE_STATE_UP));
}

TEST_F(ReachabilityTest, VmIsUnknownWhileTheStoppedDaemonOfItsHostIsSilent) {
  create_vm("vm", "host-0");
  simulation.run(hosts[0].request_stop().wait());
  EXPECT_EQ(get_vm("vm").state(), v1::VM_STATE_RUNNING);
  simulation.run_for(6s);
  EXPECT_EQ(get_vm("vm").state(), v1::VM_STATE_UNKNOWN);
  EXPECT_THAT(get_vm("vm").reason(), HasSubstr("the daemon of host host-0 has stopped"));
  restart_leader();
  simulation.run_for(6s);
  EXPECT_THAT(get_vm("vm").reason(), HasSubstr("the daemon of host host-0 has stopped"));

  hosts[0].get_node().restart();
  ASSERT_TRUE(wait_until([&] { return get_vm("vm").state() == v1::VM_STATE_RUNNING; }));
  EXPECT_EQ(get_vm("vm").reason(), "");
}

}  // namespace
}  // namespace handoff::sim
