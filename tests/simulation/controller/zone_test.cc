#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kZoneCount = 3;

// Each zone has four hosts for 6 VMs each, and three servers.
class ZoneTest : public OwnershipTest {
 protected:
  ZoneTest()
      : OwnershipTest({.host_count = 12, .server_count = 9, .max_vm_count = 6, .zone_count = kZoneCount}) {}

  void create_vms_on_all_hosts(size_t vm_count) {
    for (const SimulatedHost& host : hosts) {
      create_vms(host.get_name(), vm_count);
    }
  }
  std::vector<Node*> list_zone_nodes(size_t zone_index) {
    std::vector<Node*> nodes;
    for (size_t index = zone_index; index < hosts.size(); index += kZoneCount) {
      nodes.push_back(&hosts[index].get_node());
    }
    for (size_t index = zone_index; index < storage.get_server_count(); index += kZoneCount) {
      nodes.push_back(&storage.get_node(index));
    }
    return nodes;
  }
  // No packet of the zone arrives, not even the end of a connection.
  void fail_zone(size_t zone_index, bool includes_leader = false) {
    std::vector<Node*> nodes = list_zone_nodes(zone_index);
    if (includes_leader) {
      nodes.push_back(&controllers.get_node(controllers.find_leader().value()));
    }
    for (Node* node : nodes) {
      topology.isolate_node(*node);
      node->cut_power();
    }
  }
  void restore_zone(size_t zone_index) {
    topology.heal_partitions();
    std::ranges::for_each(list_zone_nodes(zone_index), &Node::restart);
  }
  v1::ClusterStatus get_status() { return call<v1::ClusterStatus>("GetClusterStatus"); }
  std::vector<v1::Vm> list_vms() {
    const auto list = call<v1::VmList>("ListVms");
    return {list.vms().begin(), list.vms().end()};
  }
  // Also for the name of a VM of create_vms, which starts with that of its first host.
  static size_t get_zone_index(const std::string& name) {
    return std::stoul(name.substr(name.find('-') + 1)) % kZoneCount;
  }
  size_t count_running_vms() { return std::ranges::count(list_vms(), v1::VM_STATE_RUNNING, &v1::Vm::state); }
  std::vector<uint64_t> list_replica_counts() {
    std::vector<uint64_t> counts;
    for (const auto list = call<v1::StorageServerList>("ListStorageServers");
         const auto& server : list.servers()) {
      counts.push_back(server.replica_count());
    }
    return counts;
  }
  void expect_a_replica_in_each_zone(const std::string& disk_name) {
    const auto disk = call<v1::Disk>("GetDisk", fmt::format("name: '{}'", disk_name));
    std::set<std::string> zones;
    for (const auto& member : disk.layout().disks(0).overlay().logs(0).membership().members()) {
      zones.insert(member.zone());
    }
    EXPECT_THAT(zones, ElementsAre("zone-0", "zone-1", "zone-2")) << disk_name;
  }
  // Returns the bytes that the servers of each zone have read for it.
  std::vector<uint64_t> read_disk(const v1::Attachment& attachment, uint64_t offset, uint64_t size) {
    const auto add_read_bytes = [&](std::vector<uint64_t>& byte_counts, int sign) {
      for (size_t index = 0; index < storage.get_server_count(); ++index) {
        byte_counts[index % kZoneCount] +=
            storage.get_node(index).is_running() ? sign * storage.get_status(index).read_bytes() : 0;
      }
    };
    std::vector<uint64_t> byte_counts(kZoneCount);
    add_read_bytes(byte_counts, -1);
    EXPECT_OK(topology.find_node(attachment.host())->run([&](Runtime& runtime) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const auto device,
                          co_await nbd::connect_to_uri(runtime.get_network(), attachment.nbd_uri()));
      for (uint64_t position = offset; position < offset + size; position += 64 * kKiB) {
        CO_RETURN_IF_ERROR(co_await device->read({position, 64 * kKiB}));
      }
      co_return {};
    }));
    add_read_bytes(byte_counts, 1);
    return byte_counts;
  }
};

TEST_F(ZoneTest, EachLogHasAReplicaInEachZoneEvenWhileOneIsLost) {
  create_vms_on_all_hosts(1);
  fail_zone(2);
  simulation.run_for(10s);
  create_vm("new", "host-0");
  for (const v1::Vm& vm : list_vms()) {
    expect_a_replica_in_each_zone(vm.name());
  }
}

TEST_F(ZoneTest, ReplicasMoveWhenServersGetOtherZones) {
  create_vms_on_all_hosts(1);
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.get_options(index).zone = get_zone_name(index / kZoneCount, kZoneCount);
    storage.restart_server(index);
  }
  simulation.run_for(1min);
  EXPECT_EQ(get_status().replica_health().degraded_log_count(), 0);
  for (const v1::Vm& vm : list_vms()) {
    expect_a_replica_in_each_zone(vm.name());
  }
}

TEST_F(ZoneTest, TwoZonesStillGetReplicaSetsAndAWarning) {
  for (size_t index = 2; index < storage.get_server_count(); index += kZoneCount) {
    storage.get_options(index).zone = "zone-0";
    storage.restart_server(index);
  }
  simulation.run_for(2s);
  create_vm("web", "host-0");
  EXPECT_THAT(get_status().warnings(), ElementsAre(HasSubstr("in 2 of the 3 zones")));
}

TEST_F(ZoneTest, ReadsUseTheLocalReplicaWhileItAnswers) {
  import_image("base", 4 * kMiB, {{0, std::string(kMiB, 'a')}, {2 * kMiB, std::string(kMiB, 'b')}});
  call("CreateDisk", "name: 'clone' size: 4194304 base_image: 'base'");
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'clone' host: 'host-1'");
  simulation.run_for(2s);
  EXPECT_THAT(read_disk(attachment, 0, kMiB), ElementsAre(0, testing::Ge(kMiB), 0));
  for (size_t index = 1; index < storage.get_server_count(); index += kZoneCount) {
    storage.get_node(index).kill();
  }
  const std::vector<uint64_t> byte_counts = read_disk(attachment, 2 * kMiB, kMiB);
  EXPECT_GE(byte_counts[0] + byte_counts[2], kMiB);
}

TEST_F(ZoneTest, VmsStayInTheirZoneWhileItHasRoom) {
  for (const size_t index : {0, 3, 6, 9}) {
    create_vms(hosts[index].get_name(), 4);
  }
  const auto count_vms_in_other_zones = [&] {
    return std::ranges::count_if(list_vms(), [](const v1::Vm& vm) { return get_zone_index(vm.host()) != 0; });
  };
  EXPECT_EQ(get_zone_index(call<v1::Migration>("MigrateVm", "name: 'host-3.0'").destination_host()), 0);
  simulation.run_for(2s);
  hosts[0].get_node().cut_power();
  simulation.run_for(15s);
  EXPECT_EQ(count_running_vms(), 16);
  EXPECT_EQ(count_vms_in_other_zones(), 0);
  EXPECT_EQ(run_drain("hosts: 'host-3'").state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(count_vms_in_other_zones(), 16 - 2 * 6);
}

TEST_F(ZoneTest, BusyDestinationsOfOneZoneDelayNoOtherZone) {
  create_vms("host-0", 4);
  create_vms("host-1", 4);
  for (const char* name : {"host-6", "host-9"}) {
    call("CordonHost", fmt::format("name: '{}'", name));
  }
  guests.precopy_duration = 20s;
  call("StartDrain", "hosts: ['host-0', 'host-1'] max_per_source: 4 max_per_destination: 1");
  simulation.run_for(10s);
  EXPECT_EQ(get_status().active_migration_count(), 1 + 3);
}

TEST_F(ZoneTest, ZoneIsLostOnlyWhileMostOfItsNodesInServiceAreDown) {
  for (const size_t index : {0, 3, 6}) {
    call("CordonHost", fmt::format("name: 'host-{}'", index));
    hosts[index].get_node().cut_power();
  }
  storage.get_node(0).cut_power();
  simulation.run_for(10s);
  EXPECT_THAT(get_status().lost_zones(), IsEmpty());
  fail_zone(1);
  simulation.run_for(10s);
  EXPECT_THAT(get_status().lost_zones(), ElementsAre("zone-1"));
  EXPECT_THAT(get_status().warnings(),
              Contains("zone zone-1 is lost: 4 of 4 hosts and 3 of 3 storage servers are down"));
  restore_zone(1);
  simulation.run_for(10s);
  EXPECT_THAT(get_status().lost_zones(), IsEmpty());
}

TEST_F(ZoneTest, LostZoneIsNotRebuiltUntilMostOfItHasBeenBackForTheTimeout) {
  controllers.get_options().storage_down_timeout = 30s;
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  controllers.wait_for_catalog();
  create_vms("host-0", 6);
  create_vms("host-1", 6);
  const auto count_data_replicas = [&](size_t index) { return list_replica_counts()[index]; };
  const uint64_t replica_count = count_data_replicas(8);
  ASSERT_GT(replica_count, 1);
  fail_zone(2);
  simulation.run_for(1min);
  EXPECT_EQ(get_status().replica_health().repairing_log_count(), 0);

  // Only the catalog's replica may move at once.
  topology.heal_partitions();
  storage.restart_server(2);
  simulation.run_for(1min);
  storage.restart_server(5);
  simulation.run_for(20s);
  EXPECT_GE(count_data_replicas(8), replica_count - 1);
  EXPECT_TRUE(wait_until([&] { return count_data_replicas(8) == 0; }));
  for (const v1::Vm& vm : list_vms()) {
    expect_a_replica_in_each_zone(vm.name());
  }
}

TEST_F(ZoneTest, LossOfAZoneWithTheLeaderDuringAWaveRestartsItsVmsWithin30Seconds) {
  create_vms_on_all_hosts(3);
  guests.precopy_duration = 8s;
  const DrainId drain_id{
      call<v1::Drain>("StartDrain", "hosts: ['host-0', 'host-1', 'host-2'] max_per_source: 1").id()};
  simulation.run_for(4s);
  fail_zone(0, /*includes_leader=*/true);
  simulation.run_for(30s);
  for (const v1::Vm& vm : list_vms()) {
    EXPECT_EQ(guests.boot_counts[vm.name()], get_zone_index(vm.name()) == 0 ? 2 : 1) << vm.name();
  }
  simulation.run_for(2min);
  EXPECT_EQ(count_running_vms(), 36);
  for (const v1::Drain drain = wait_for_drain(drain_id); const v1::DrainHost& host : drain.hosts()) {
    EXPECT_EQ(host.is_safe_to_reboot(), host.name() != "host-0") << host.DebugString();
  }
}

TEST_F(ZoneTest, IsolationOfAZoneWithTheLeaderForUnder15SecondsRestartsNoVm) {
  create_vms_on_all_hosts(1);
  for (Duration outage = 3s; outage <= 15s; outage += 3s) {
    std::vector<Node*> nodes = list_zone_nodes(0);
    nodes.push_back(&controllers.get_node(controllers.find_leader().value()));
    std::ranges::for_each(nodes, [&](Node* node) { topology.isolate_node(*node); });
    simulation.run_for(outage);
    topology.heal_partitions();
    simulation.run_for(25s);
  }
  for (const v1::Vm& vm : list_vms()) {
    expect_running(vm.name(), 1);
  }
}

TEST_F(ZoneTest, IsolationOfAZoneWithOneHostInServiceForUnder15SecondsRestartsNoVm) {
  create_vm("web", "host-0");
  for (const char* name : {"host-3", "host-6", "host-9"}) {
    call("CordonHost", fmt::format("name: '{}'", name));
  }
  simulation.run_for(15s);
  std::ranges::for_each(list_zone_nodes(0), [&](Node* node) { topology.isolate_node(*node); });
  simulation.run_for(15s);
  topology.heal_partitions();
  simulation.run_for(15s);
  expect_running("web", 1);
}

TEST_F(ZoneTest, RebalanceRefillsAZoneThatHasReturned) {
  create_vms_on_all_hosts(3);
  EXPECT_THAT(call<v1::HostRebalancePlan>("PlanHostRebalance").moves(), IsEmpty());
  fail_zone(0);
  simulation.run_for(30s);
  restore_zone(0);
  simulation.run_for(10s);
  EXPECT_EQ(call<v1::HostRebalancePlan>("PlanHostRebalance", "max_move_count: 5").moves_size(), 5);
  EXPECT_THAT(call<v1::HostRebalancePlan>("PlanHostRebalance", "tolerance_percentage: 100").moves(),
              IsEmpty());
  const auto plan = call<v1::HostRebalancePlan>("PlanHostRebalance");
  EXPECT_EQ(plan.moves_size(), 12);
  EXPECT_EQ(plan.cross_zone_move_count(), 12);
  EXPECT_EQ(plan.max_load_after(), 3);
  for (const v1::PlannedMove& move : plan.moves()) {
    call("MigrateVm", fmt::format("name: '{}' destination_host: '{}'", move.vm(), move.destination_host()));
  }
  simulation.run_for(5s);
  for (const SimulatedHost& host : hosts) {
    EXPECT_EQ(get_host(host.get_name()).vm_count(), 3) << host.get_name();
  }
}

TEST_F(ZoneTest, RebalancePrefersTheOwnZoneAndIsRefusedDuringADrain) {
  create_vms("host-1", 4);
  const auto plan = call<v1::HostRebalancePlan>("PlanHostRebalance");
  EXPECT_EQ(plan.moves_size(), 3);
  EXPECT_EQ(plan.cross_zone_move_count(), 0);
  guests.precopy_duration = 20s;
  call("StartDrain", "hosts: 'host-1'");
  EXPECT_TRUE(is_refused("PlanHostRebalance", "", ErrorCode::kFailedPrecondition, "drain"));
}

}  // namespace
}  // namespace handoff::sim
