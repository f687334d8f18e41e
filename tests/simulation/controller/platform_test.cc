// What the controller does on virtual servers, and that no clock affects the trust in a replica.

#include "tests/simulation/controller/storage_pool_test.h"
#include "tests/support/cluster/machine_snapshot.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class PlatformTest : public StoragePoolTest {
 protected:
  explicit PlatformTest(wire::Platform platform = wire::PLATFORM_PHYSICAL, size_t server_count = 3)
      : StoragePoolTest(
            {.host_count = 2, .server_count = server_count, .shard_count = 2, .platform = platform}) {}

  Result<v1::Attachment> take_over_disk() {
    return try_call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  }
  [[nodiscard]] bool wait_for_takeover(Duration timeout) {
    return wait_until([&] { return take_over_disk().has_value(); }, timeout);
  }
  void expect_last_block() {
    call("DetachDisk", "name: 'data'");
    EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, block}})) << "expected " << block.front();
  }
  void stop_clock(Node& node, Duration duration) {
    node.get_clock().set_drift(-999'999);
    simulation.run_for(duration);
    node.get_clock().set_drift(0);
  }
  std::vector<Node*> list_nodes() {
    std::vector<Node*> nodes = storage.get_nodes();
    std::ranges::copy(controllers.get_nodes(), std::back_inserter(nodes));
    nodes.insert(nodes.end(), {&hosts[0].get_node(), &hosts[1].get_node()});
    return nodes;
  }
  std::vector<uint64_t> list_start_ids() {
    std::vector<uint64_t> start_ids;
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      const wire::StorageStatus status = storage.get_status(index);
      std::ranges::transform(status.witnesses(), std::back_inserter(start_ids),
                             &wire::ServerWitness::start_id);
      EXPECT_EQ(status.untrusted_replica_count(), 0);
    }
    return start_ids;
  }
  wire::Membership get_data_membership() {
    return call<v1::Disk>("GetDisk", "name: 'data'").layout().disks(0).overlay().logs(0).membership();
  }
};

// The parameter is the name of the nodes whose clocks differ from all others, and the platform of all.
class ClockFaultTest : public PlatformTest,
                       public testing::WithParamInterface<std::tuple<std::string, wire::Platform>> {
 protected:
  ClockFaultTest() : PlatformTest(std::get<wire::Platform>(GetParam())) {}

  static bool is_selected(const Node& node) {
    return node.get_name().starts_with(std::get<std::string>(GetParam()));
  }
  void set_selected_drift(int64_t drift_ppm, Duration duration) {
    for (const int64_t value : {drift_ppm, int64_t{0}}) {
      for (Node* node : list_nodes()) {
        node->get_clock().set_drift(is_selected(*node) ? value : 0);
      }
      simulation.run_for(value != 0 ? duration : 20s);
    }
  }
  void expect_takeover_without_restarts() {
    write_block('b');
    hosts[0].get_node().cut_power();
    ASSERT_TRUE(wait_for_takeover(30s));
    expect_last_block();
    EXPECT_EQ(list_start_ids(), start_ids);
  }

  const std::vector<uint64_t> start_ids = list_start_ids();
};

TEST_P(ClockFaultTest, DriftThatLeasesTolerateRestartsNoShard) {
  for (Node* node : list_nodes()) {
    node->get_clock().set_drift(is_selected(*node) ? 47'500 : -47'500);
  }
  restart_leader();
  simulation.run_for(90s);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  simulation.run_for(3min);
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(10s);

  expect_takeover_without_restarts();
}

TEST_P(ClockFaultTest, JumpRestartsNoShard) {
  set_selected_drift(999'000'000, 2ms);
  expect_takeover_without_restarts();
}

TEST_P(ClockFaultTest, LostTimeRestartsNoShard) {
  set_selected_drift(-999'999, 5s);
  expect_takeover_without_restarts();
}

INSTANTIATE_TEST_SUITE_P(, ClockFaultTest,
                         testing::Combine(testing::Values("storage-0", "host-0", "controller"),
                                          testing::Values(wire::PLATFORM_PHYSICAL, wire::PLATFORM_VIRTUAL)));

TEST_F(PlatformTest, OutagesAndWallClockStepsLeaveReplicasConfirmed) {
  call("DetachDisk", "name: 'data'");
  const uint64_t membership_number = get_data_membership().number();
  for (size_t index = 0; index < 3; ++index) {
    Node& server = storage.get_node(index);
    server.get_clock().step_wall_time(1h);
    server.freeze();
    simulation.run_for(5min);
    server.thaw();
    simulation.run_for(5s);
    server.kill();
    simulation.run_for(5min);
    restart_leader();
    storage.restart_server(index);
    simulation.run_for(10s);
  }

  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_data_membership().number(), membership_number);
}

class VirtualPoolTest : public PlatformTest {
 protected:
  explicit VirtualPoolTest(size_t server_count = 3) : PlatformTest(wire::PLATFORM_VIRTUAL, server_count) {}

  // Only servers 0 and 1 get a write, and nobody who has witnessed that answers afterwards.
  void hide_last_write() {
    storage.get_node(2).kill();
    std::ranges::for_each(controllers.get_nodes(), &Node::kill);
    const MachineSnapshot snapshot(storage, 0);
    write_block('b');
    hosts[0].get_node().cut_power();
    storage.get_node(1).freeze();
    storage.get_node(0).kill();
    storage.get_node(2).restart();
    std::ranges::for_each(controllers.get_nodes(), &Node::restart);
    snapshot.revert_machine();
    simulation.run_for(10s);
    ASSERT_EQ(storage.get_status(0).untrusted_replica_count(), 0);
  }
  size_t get_member_index(int member_index) {
    return storage.get_server_index(get_data_membership().members(member_index));
  }
};

TEST_F(VirtualPoolTest, StatusShowsEachNodesPlatform) {
  storage.get_options(1).platform = wire::PLATFORM_PHYSICAL;
  storage.restart_server(1);
  simulation.run_for(2s);

  std::map<std::string, std::string> platforms;
  const auto status = call<v1::ClusterStatus>("GetClusterStatus");
  for (const v1::Node& node : status.nodes()) {
    platforms[node.name()] = node.platform();
  }
  EXPECT_EQ(platforms["storage-0"], "virtual");
  EXPECT_EQ(platforms["storage-1"], "physical");
  EXPECT_EQ(platforms["host-0"], "virtual");
}

TEST_F(VirtualPoolTest, TakeoverAndExportAfterARevertWaitForTheServerThatHasAFlushedWrite) {
  hide_last_write();
  // Neither time nor failovers end the wait.
  for (int failover_count = 0; failover_count < 3; ++failover_count) {
    EXPECT_FALSE(wait_for_takeover(20s));
    EXPECT_ANY_THROW(export_volume("disk: 'data'"));
    simulation.run_for(4min);
    restart_leader();
  }

  storage.get_node(1).thaw();
  ASSERT_TRUE(wait_for_takeover(2min));
  expect_last_block();
}

TEST_F(VirtualPoolTest, FlushedWriteThatARevertLeftOnOneServerSurvivesItsLossOnceThePoolIsHealthy) {
  hide_last_write();
  storage.get_node(1).thaw();
  simulation.run_for(2min);
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_TRUE(call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-1'").is_safe());

  storage.get_node(1).cut_power();
  simulation.run_for(1min);
  call("DeclareStorageServerLost", "name: 'storage-1' accepts_data_loss: true");
  ASSERT_TRUE(wait_for_takeover(1min));
  expect_last_block();
}

TEST_F(VirtualPoolTest, TakeoverOnTwoServersWaitsForTheDeclarationThatItsErrorNames) {
  storage.get_node(2).cut_power();
  hosts[0].get_node().cut_power();
  simulation.run_for(10s);
  const auto refused = take_over_disk();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("handoff storage declare-lost"));

  call("DeclareStorageServerLost", "name: 'storage-2' accepts_data_loss: true");
  ASSERT_TRUE(wait_for_takeover(1min));
  expect_last_block();
}

TEST_F(VirtualPoolTest, OwnerContinuesOnTwoServersAfterAPauseOfOne) {
  storage.get_node(2).kill();
  storage.get_node(0).freeze();
  stop_clock(storage.get_node(0), 5s);
  storage.get_node(0).thaw();
  simulation.run_for(3s);

  write_block('b');
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
  expect_last_block();
}

TEST_F(VirtualPoolTest, CommandsSucceedOnTwoServersAfterAFailover) {
  import_image("base", kMiB, {{0, block}});
  create_vm("vm", "host-0", "base");
  storage.get_node(2).kill();
  restart_leader();
  simulation.run_for(10s);

  call("DetachDisk", "name: 'data'");
  attachment = call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1'");
  write_block('b');
  expect_last_block();
  call("DeleteDisk", "name: 'data'");
  call("StopVm", "name: 'vm'");
  call("StartVm", "name: 'vm'");
  EXPECT_TRUE(is_running_as_recorded("vm"));
  run_drain(fmt::format("hosts: '{}'", get_vm("vm").host()));
  EXPECT_TRUE(is_running_as_recorded("vm"));
  EXPECT_EQ(export_volume("image: 'base'").size(), 1);
  EXPECT_EQ(get_health().unavailable_log_count(), 0);
}

TEST_F(VirtualPoolTest, FailedBootOnTwoServersBlocksNoLaterCommand) {
  create_vm("vm", "host-0");
  call("StopVm", "name: 'vm'");
  storage.get_node(2).kill();
  guests.broken_host = "host-1";
  ASSERT_FALSE(try_call("StartVm", "name: 'vm' host: 'host-1'"));
  simulation.run_for(1s);
  EXPECT_NO_THROW(export_volume("disk: 'vm'"));

  // The second host gets the VM without a pause for the background probe.
  call("CreateDisk", "name: 'web' size: 1048576");
  guests.broken_host = "host-0";
  EXPECT_OK(try_call("CreateVm", "spec { name: 'web' workload {} } disks: 'web'"));
  EXPECT_TRUE(is_running_as_recorded("web"));
  EXPECT_OK(try_call("StartVm", "name: 'vm' host: 'host-1'"));
}

TEST_F(VirtualPoolTest, VmStartsOnTwoServersAfterItsHostFailedWithTheAnswerToAStop) {
  create_vm("vm", "host-0");
  storage.get_node(2).kill();
  start_call("StopVm", "name: 'vm'");
  ASSERT_TRUE(simulation.run_until([&] { return guests.running_guests.empty(); }, 10s));
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  simulation.run_for(1s);
  hosts[0].get_node().cut_power();
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(2min);

  EXPECT_OK(try_call("StartVm", "name: 'vm'"));
  EXPECT_TRUE(is_running_as_recorded("vm"));
}

TEST_F(VirtualPoolTest, DetachmentBeforeTheLastStartOfAVmIsNoEndAfterARevert) {
  create_vm("vm", "host-0");
  call("StopVm", "name: 'vm'");
  simulation.run_for(7s);
  // Server 2 gets the catalog's records of the start, but not the host's.
  simulation.get_topology().partition_nodes(
      {&storage.get_node(2)}, {&hosts[0].get_node(), &storage.get_node(0), &storage.get_node(1)});
  const MachineSnapshot snapshot(storage, 0);
  call("StartVm", "name: 'vm' host: 'host-0'");
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  hosts[0].get_node().cut_power();
  storage.get_node(1).freeze();
  storage.get_node(0).kill();
  simulation.get_topology().reset_connections(hosts[0].get_node(), storage.get_node(2));
  simulation.get_topology().heal_partitions();
  simulation.get_topology().isolate_node(hosts[0].get_node());
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  snapshot.revert_machine();
  simulation.run_for(3min);
  ASSERT_EQ(storage.get_status(0).untrusted_replica_count(), 0);
  EXPECT_EQ(guests.boot_counts["vm"], 2);

  storage.get_node(1).thaw();
  EXPECT_TRUE(wait_until([&] { return guests.boot_counts["vm"] == 3; }, 2min));
}

TEST_F(VirtualPoolTest, QuarantinedReplicaIsReinstatedAtTheEndThatItsOwnerKnows) {
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(7s);
  restore_server(0, snapshot);

  expect_intact_disk();
}

TEST_F(VirtualPoolTest, QuarantinedReplicaOfACrashedOwnersLogWaitsForTheDeclarationThatTheStatusNames) {
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(7s);
  hosts[0].get_node().cut_power();
  restore_server(0, snapshot);
  simulation.run_for(1min);
  EXPECT_FALSE(take_over_disk());
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(),
              testing::Contains(HasSubstr("handoff storage declare-lost storage-0")));

  call("DeclareStorageServerLost", "name: 'storage-0' accepts_data_loss: true");
  ASSERT_TRUE(wait_for_takeover(1min));
  expect_intact_disk();
}

TEST_F(VirtualPoolTest, StatusNamesTheDeclarationForACrashedOwnersLogOnAnEmptiedServer) {
  hosts[0].get_node().cut_power();
  storage.get_node(2).kill();
  storage.get_node(2).get_disk().wipe();
  storage.restart_server(2);
  simulation.run_for(1min);
  const auto has_warning = testing::Contains(HasSubstr("handoff storage declare-lost storage-2"));
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(), has_warning);

  call("DeclareStorageServerLost", "name: 'storage-2' accepts_data_loss: true");
  ASSERT_TRUE(wait_for_takeover(1min));
  expect_intact_disk();
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(), testing::Not(has_warning));
}

// The parameter is whether the third server is emptied. Otherwise it is rolled back, and quarantined.
class FencedOwnerTest : public VirtualPoolTest, public testing::WithParamInterface<bool> {};

TEST_P(FencedOwnerTest, StatusNamesTheDeclarationThatEndsItsWaitAfterAFailedTakeover) {
  const DiskSnapshot snapshot = storage.get_node(2).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(7s);
  // The takeover has fenced all three, and waits for the owner's lease.
  start_call("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  simulation.run_for(500ms);
  if (GetParam()) {
    storage.get_node(2).kill();
    storage.get_node(2).get_disk().wipe();
    storage.restart_server(2);
  } else {
    restore_server(2, snapshot);
  }
  simulation.run_for(1min);
  ASSERT_EQ(call<v1::Disk>("GetDisk", "name: 'data'").owner().host(), "host-0");
  ASSERT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(),
              testing::Contains(HasSubstr("handoff storage declare-lost storage-2")));

  call("DeclareStorageServerLost", "name: 'storage-2' accepts_data_loss: true");
  simulation.run_for(30s);
  write_block('c');
  expect_intact_disk();
}

INSTANTIATE_TEST_SUITE_P(IsEmptied, FencedOwnerTest, testing::Bool());

TEST_F(VirtualPoolTest, ForcedRecoveryLeavesTheLogsOfTwoConfirmedServersAlone) {
  storage.get_node(2).cut_power();
  simulation.run_for(11min);

  EXPECT_THAT(call<v1::StorageRecovery>("RecoverStorage", "is_dry_run: true").logs(), testing::IsEmpty());
}

class VirtualPoolWithSpareTest : public VirtualPoolTest {
 protected:
  VirtualPoolWithSpareTest() : VirtualPoolTest(4) {}

  [[nodiscard]] bool wait_for_replacement(size_t server_index, Duration timeout) {
    return wait_until(
        [&] {
          const wire::Membership membership = get_data_membership();
          return std::ranges::none_of(membership.members(), [&](const wire::StorageServer& server) {
            return storage.get_server_index(server) == server_index;
          });
        },
        timeout);
  }
};

TEST_F(VirtualPoolWithSpareTest, DeadMemberIsReplacedBesideARunningOwner) {
  const size_t dead_index = get_member_index(0);
  storage.get_node(dead_index).cut_power();
  simulation.run_for(10min);

  ASSERT_TRUE(wait_for_replacement(dead_index, 1min));
  ASSERT_TRUE(wait_until_healthy());
  hosts[0].get_node().cut_power();
  ASSERT_TRUE(wait_for_takeover(30s));
  expect_last_block();
}

TEST_F(VirtualPoolWithSpareTest, DeadMemberOfACrashedOwnersLogIsReplacedOnlyOnceItIsDeclaredLost) {
  const size_t dead_index = get_member_index(0);
  hosts[0].get_node().cut_power();
  storage.get_node(dead_index).cut_power();
  simulation.run_for(10min);
  EXPECT_FALSE(wait_for_replacement(dead_index, 1min));

  call("DeclareStorageServerLost", fmt::format("name: 'storage-{}' accepts_data_loss: true", dead_index));
  ASSERT_TRUE(wait_for_replacement(dead_index, 2min));
  ASSERT_TRUE(wait_for_takeover(30s));
  expect_last_block();
}

}  // namespace
}  // namespace handoff::sim
