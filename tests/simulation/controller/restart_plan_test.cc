#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// host-0 has 16 GiB, and the three others 8 GiB each.
class RestartPlanTest : public OwnershipTest {
 protected:
  RestartPlanTest() : OwnershipTest({.vm_memory_capacities = {16 * kGiB, 8 * kGiB, 8 * kGiB, 8 * kGiB}}) {}

  void add_vm(const std::string& name, const std::string& host_name, uint64_t memory_bytes,
              const std::string& spec_text = "") {
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, kGiB));
    call("CreateVm",
         fmt::format("spec {{ name: '{0}' memory_bytes: {1} {2} qemu {{}} }} disks: '{0}' host: '{3}'", name,
                     memory_bytes, spec_text, host_name));
    vm_names.push_back(name);
  }
  void add_small_vms(const std::string& host_name, size_t vm_count, uint64_t memory_bytes) {
    for (size_t index = 0; index < vm_count; ++index) {
      add_vm(fmt::format("{}.{}", host_name, index), host_name, memory_bytes);
    }
  }
  std::set<std::string> list_vms_not_running() {
    std::set<std::string> names;
    std::ranges::copy_if(vm_names, std::inserter(names, names.end()),
                         [&](const std::string& name) { return !is_running_as_recorded(name); });
    return names;
  }
  void fail_host(size_t index) {
    hosts[index].get_node().cut_power();
    simulation.run_for(15s);
  }

  std::vector<std::string> vm_names;
};

TEST_F(RestartPlanTest, SmallVmsDoNotStrandALargeOne) {
  call("CordonHost", "name: 'host-3'");
  add_small_vms("host-0", 32, 256 * kMiB);
  add_vm("large", "host-0", 8 * kGiB);
  fail_host(0);
  EXPECT_THAT(list_vms_not_running(), testing::IsEmpty());
}

TEST_F(RestartPlanTest, OnlyCompatibleHostIsKeptForAVmOfAnAntiAffinityGroup) {
  add_vm("db-1", "host-1", kGiB, "anti_affinity_groups: 'db'");
  add_vm("db-2", "host-2", kGiB, "anti_affinity_groups: 'db'");
  add_vm("other", "host-3", 5 * kGiB);
  add_small_vms("host-0", 14, kGiB);
  add_vm("db-0", "host-0", 2 * kGiB, "anti_affinity_groups: 'db'");
  fail_host(0);
  EXPECT_THAT(list_vms_not_running(), testing::IsEmpty());
  EXPECT_EQ(get_vm("db-0").host(), "host-3");
}

TEST_F(RestartPlanTest, PriorityDecidesWhichVmsFitAndTheOthersFollowWithNewCapacity) {
  for (const char* name : {"host-2", "host-3"}) {
    call("CordonHost", fmt::format("name: '{}'", name));
  }
  add_vm("low", "host-0", 4 * kGiB, "restart_priority: RESTART_PRIORITY_LOW");
  add_vm("normal", "host-0", 4 * kGiB);
  add_vm("high", "host-0", 3 * kGiB, "restart_priority: RESTART_PRIORITY_HIGH");
  add_vm("critical", "host-0", 3 * kGiB, "restart_priority: RESTART_PRIORITY_LOW");
  add_vm("small", "host-0", 2 * kGiB, "restart_priority: RESTART_PRIORITY_LOW");
  call("SetVmRestartPriority", "name: 'critical' priority: RESTART_PRIORITY_CRITICAL");
  fail_host(0);
  EXPECT_THAT(list_vms_not_running(), testing::ElementsAre("low", "normal"));
  EXPECT_THAT(get_vm("normal").reason(), HasSubstr("no destination host has capacity"));

  call("StopVm", "name: 'high'");
  call("StopVm", "name: 'small'");
  simulation.run_for(5s);
  EXPECT_TRUE(is_running_as_recorded("normal"));
  EXPECT_FALSE(is_running_as_recorded("low"));
  call("UncordonHost", "name: 'host-2'");
  simulation.run_for(5s);
  EXPECT_TRUE(is_running_as_recorded("low"));
}

TEST_F(RestartPlanTest, UnknownPriorityIsRefused) {
  add_vm("web", "host-0", kGiB);
  EXPECT_TRUE(
      is_refused("SetVmRestartPriority", "name: 'web' priority: 7", ErrorCode::kInvalidArgument, "value=7"));
  EXPECT_TRUE(is_refused("CreateVm", "spec { name: 'new' restart_priority: 7 workload {} } disks: 'web'",
                         ErrorCode::kInvalidArgument, "value=7"));
}

TEST_F(RestartPlanTest, VmWithALiveOwnerKeepsNoCapacityFromAnother) {
  add_vm("hidden", "host-1", 8 * kGiB, "restart_priority: RESTART_PRIORITY_CRITICAL");
  add_vm("failed", "host-2", 8 * kGiB);
  call("CordonHost", "name: 'host-0'");
  disconnect_from_controllers({&hosts[1].get_node()});
  simulation.run_for(30s);
  fail_host(2);
  expect_running("failed", 2);
  EXPECT_EQ(guests.boot_counts["hidden"], 1);
}

TEST_F(RestartPlanTest, OutageOfMostHostsKeepsNoCapacityFromAnotherVm) {
  add_vm("hidden", "host-0", 8 * kGiB, "restart_priority: RESTART_PRIORITY_HIGH");
  add_vm("failed", "host-3", 8 * kGiB);
  disconnect_from_controllers({&hosts[0].get_node(), &hosts[1].get_node(), &hosts[2].get_node()});
  simulation.run_for(30s);
  hosts[3].get_node().cut_power();
  hosts[3].get_node().restart();
  simulation.run_for(15s);
  expect_running("failed", 2);
  EXPECT_EQ(guests.boot_counts["hidden"], 1);
}

TEST_F(RestartPlanTest, PriorityDecidesAfterAnOutageOfMostHostsHasShrunk) {
  add_vm("low", "host-0", 8 * kGiB, "restart_priority: RESTART_PRIORITY_LOW");
  add_vm("critical", "host-1", 8 * kGiB, "restart_priority: RESTART_PRIORITY_CRITICAL");
  add_vm("running", "host-3", 8 * kGiB);
  for (const size_t index : {0, 1, 2}) {
    hosts[index].get_node().cut_power();
  }
  simulation.run_for(30s);
  hosts[2].get_node().restart();
  simulation.run_for(20s);
  EXPECT_THAT(list_vms_not_running(), testing::ElementsAre("low"));
}

TEST_F(RestartPlanTest, RunningDrainKeepsItsCapacity) {
  add_small_vms("host-0", 8, 2 * kGiB);
  add_small_vms("host-1", 4, 2 * kGiB);
  guests.precopy_duration = 10s;
  const DrainId drain_id{call<v1::Drain>("StartDrain", "hosts: 'host-1' max_per_source: 1").id()};
  fail_host(0);
  EXPECT_EQ(wait_for_drain(drain_id).state(), v1::DRAIN_STATE_COMPLETED);
  simulation.run_for(5s);
  EXPECT_EQ(list_vms_not_running().size(), 4);
}

TEST_F(RestartPlanTest, VmsOfRebootedHostsReturnToThem) {
  for (const SimulatedHost& host : hosts) {
    add_small_vms(host.get_name(), 3, 2 * kGiB);
  }
  for (const SimulatedHost& host : hosts) {
    host.get_node().cut_power();
    host.get_node().restart();
  }
  simulation.run_for(15s);
  for (const std::string& name : vm_names) {
    expect_running(name, 2);
    EXPECT_THAT(name, testing::StartsWith(get_vm(name).host()));
  }
}

TEST_F(RestartPlanTest, VmWithoutCapacityContinuesWhenItsHostReturns) {
  add_vm("large", "host-0", 16 * kGiB);
  topology.isolate_node(hosts[0].get_node());
  simulation.run_for(30s);
  EXPECT_THAT(get_vm("large").reason(), HasSubstr("no destination host has capacity"));
  topology.heal_partitions();
  simulation.run_for(10s);
  expect_running("large", 1);
  EXPECT_EQ(get_vm("large").reason(), "");
}

}  // namespace
}  // namespace handoff::sim
