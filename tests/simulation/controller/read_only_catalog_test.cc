// What a leader does without a writable catalog, and how it gets one.

#include "controller/state/record_keys.h"
#include "protocol/methods/external_migration_methods.h"
#include "protocol/witnesses.h"
#include "tests/simulation/controller/storage_pool_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class ReadOnlyCatalogTest : public ControllerTest {
 protected:
  ReadOnlyCatalogTest() : ControllerTest({.host_count = 2}) {
    guests.simulation = &simulation;
    create_vm("web", "host-0");
  }

  void kill_quorum() {
    storage.get_node(0).kill();
    storage.get_node(1).kill();
  }
  testing::AssertionResult is_read_only() {
    return is_refused("CordonHost", "name: 'host-1'", ErrorCode::kFailedPrecondition,
                      "the catalog is read-only");
  }
  Duration get_remaining_run_lease() {
    return guests.run_deadlines.at("web").rbegin()->second - simulation.get_elapsed_time();
  }
};

TEST_F(ReadOnlyCatalogTest, CommandRightAfterTheLossOfTheQuorumHasNoEffect) {
  kill_quorum();
  EXPECT_TRUE(is_read_only());
  storage.restart_server(0);
  controllers.wait_for_catalog();
  EXPECT_FALSE(get_host("host-1").is_cordoned());
  EXPECT_TRUE(call<v1::Host>("CordonHost", "name: 'host-1'").is_cordoned());
}

TEST_F(ReadOnlyCatalogTest, NewLeaderAnswersQueriesAndKeepsGuestsRunningDuringAStorageOutage) {
  call("CordonHost", "name: 'host-0'");
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  restart_leader();
  simulation.run_for(2s);
  EXPECT_FALSE(wait_until([&] { return get_remaining_run_lease() <= 0s; }, 2min));
  EXPECT_TRUE(is_read_only());
  EXPECT_EQ(get_vm("web").host(), "host-0");
  EXPECT_TRUE(get_host("host-0").is_cordoned());
  EXPECT_TRUE(is_refused("ExportVolume", "disk: 'web'", ErrorCode::kFailedPrecondition, "--volume-id"));
  EXPECT_TRUE(call<v1::ClusterStatus>("GetClusterStatus").catalog().is_read_only());

  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  controllers.wait_for_catalog();
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
  EXPECT_EQ(guests.boot_counts.at("web"), 1);
}

TEST_F(ReadOnlyCatalogTest, MigrationThatLibvirtRequestsIsRefused) {
  kill_quorum();
  wire::ExternalMigrationRequest request;
  request.set_vm_name("web");
  request.set_destination_host("host-1");
  const size_t leader_index = controllers.find_leader().value();
  const Result<> result = hosts[1].get_node().run([&](Runtime& runtime) -> Task<Result<>> {
    rpc::Client client(runtime, {controllers.get_addresses()[leader_index],
                                 0,
                                 {Role::kController, controllers.get_node(leader_index).get_name()}});
    CO_RETURN_IF_ERROR(co_await client.call(wire::kRequestExternalMigration, request, 10s));
    co_return {};
  });
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("the catalog is read-only"));
  EXPECT_THAT(call<v1::MigrationList>("ListMigrations").migrations(), testing::IsEmpty());
}

TEST_F(ReadOnlyCatalogTest, GrantsOnlyShortRunLeases) {
  controllers.get_options().node_timeout = 1min;
  restart_leader();
  simulation.run_for(3s);
  ASSERT_GT(get_remaining_run_lease(), 50s);
  kill_quorum();
  simulation.run_for(2min);
  EXPECT_THAT(get_remaining_run_lease(), testing::AllOf(testing::Gt(0s), testing::Le(5s)));
}

// The backup says that the VM is stopped, so a leader that trusted it would close the VM.
TEST_F(ReadOnlyCatalogTest, LeaderNeitherActsOnABackupNorAnswersFromIt) {
  call("StopVm", "name: 'web'");
  const auto backup = controllers.get_store().create_backup();
  call("StartVm", "name: 'web'");
  simulation.run_for(2s);
  for (Node* server : storage.get_nodes()) {
    for (Node* controller : controllers.get_nodes()) {
      simulation.get_topology().block_link(*controller, *server);
    }
  }
  restore_backup(backup);
  simulation.run_for(2min);
  EXPECT_TRUE(is_refused("GetVm", "name: 'web'", ErrorCode::kFailedPrecondition, "etcd may lack"));
  EXPECT_EQ(guests.running_guests.count("web"), 1);

  simulation.get_topology().heal_partitions();
  controllers.wait_for_catalog();
  EXPECT_TRUE(is_running_as_recorded("web"));
  EXPECT_EQ(guests.boot_counts.at("web"), 2);
}

// The nodes have not heard of the command, but the remaining replica has it.
TEST_F(ReadOnlyCatalogTest, OneReplicaShowsThatABackupIsOutdated) {
  simulation.run_for(2s);
  const auto backup = controllers.get_store().create_backup();
  call("CreateDisk", "name: 'data' size: 4096");
  kill_quorum();
  restore_backup(backup);
  EXPECT_TRUE(is_refused("GetDisk", "name: 'data'", ErrorCode::kFailedPrecondition, "etcd may lack"));
}

TEST_F(ReadOnlyCatalogTest, EmptyEtcdAnswersNoQueryWhileEveryNodeIsSilent) {
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  for (SimulatedHost& host : hosts) {
    host.get_node().kill();
  }
  restore_backup({});
  EXPECT_TRUE(is_refused("ListVms", "", ErrorCode::kFailedPrecondition, "etcd may lack"));
}

TEST_F(ReadOnlyCatalogTest, HostsKeepEmptyServersFromFormingANewCluster) {
  simulation.run_for(2s);
  std::vector<DiskSnapshot> snapshots;
  for (Node* node : storage.get_nodes()) {
    node->kill();
    snapshots.push_back(node->get_disk().take_snapshot());
    node->get_disk().wipe();
  }
  restore_backup({});
  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  simulation.run_for(1min);
  EXPECT_TRUE(is_refused("ListVms", "", ErrorCode::kFailedPrecondition, "a host belongs to a cluster"));

  for (size_t index = 0; index < snapshots.size(); ++index) {
    storage.get_node(index).kill();
    storage.get_node(index).get_disk().restore_snapshot(snapshots[index]);
    storage.get_node(index).restart();
  }
  controllers.wait_for_catalog();
  EXPECT_EQ(get_vm("web").host(), "host-0");
}

TEST_F(ReadOnlyCatalogTest, FindsMembersThatHaveMovedWhileItWasReadOnly) {
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  restart_leader();
  for (const size_t index : {0, 1}) {
    storage.get_options(index).listen_address = fmt::format("storage-{}:7001", index);
    storage.restart_server(index);
  }
  controllers.wait_for_catalog();
  EXPECT_OK(try_call("StopVm", "name: 'web'"));
}

TEST_F(ReadOnlyCatalogTest, TwoRebootedMembersContinueBesideADeadOne) {
  for (const bool has_failover : {false, true}) {
    std::ranges::for_each(storage.get_nodes(), [](Node* node) { node->cut_power(); });
    if (has_failover) {
      restart_leader();
    }
    simulation.run_for(10s);
    storage.restart_server(0);
    storage.restart_server(1);
    controllers.wait_for_catalog();
    EXPECT_OK(try_call("CordonHost", "name: 'host-1'"));
  }
}

using ReadOnlyWitnessTest = StoragePoolTest;

// The last flush is on storage-0 and storage-1, and only the host has seen their counters.
TEST_F(ReadOnlyWitnessTest, NextLeaderProvesARollbackWithTheWitnessesOfAStoppedHost) {
  storage.get_node(2).kill();
  simulation.run_for(wire::kWitnessSaveInterval + 1s);
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  simulation.get_topology().partition_nodes(storage.get_nodes(), controllers.get_nodes());
  simulation.get_topology().partition_nodes({&storage.get_node(0)}, {&storage.get_node(1)});
  write_block('b');
  simulation.run(hosts[0].request_stop().wait());
  simulation.run_for(wire::kWitnessSaveInterval + 1s);
  restart_leader();
  simulation.run_for(10s);

  storage.get_node(1).kill();
  restore_server(0, snapshot);
  storage.get_node(2).restart();
  simulation.get_topology().heal_partitions();
  simulation.run_for(3s);
  EXPECT_GT(wire::get_generation(storage.get_status(0).durable_counters(0)), 0);
}

// No server has stored the cluster's ID or the catalog's location yet.
TEST_F(ControllerTest, EmptyEtcdRightAfterTheCreationOfTheCatalogLosesNoCommand) {
  call("CordonHost", "name: 'host-0'");
  ASSERT_EQ(storage.get_status(1).cluster_id(), 0);
  restore_backup({});
  EXPECT_TRUE(get_host("host-0").is_cordoned());
}

// The servers start only when a test restarts them.
class CatalogCreationTest : public testing::Test {
 protected:
  CatalogCreationTest() { std::ranges::for_each(storage.get_nodes(), &Node::kill); }

  void start_server(size_t index) {
    storage.get_options(index).controller_addresses = controllers.get_addresses();
    storage.get_node(index).restart();
  }
  Result<v1::Host> call_for_host(const std::string& method_name) {
    v1::NameRequest request;
    request.set_name("host-0");
    return simulation.run(controllers.call_unary<v1::Host>(method_name, request));
  }
  void restore_format_1() {
    stored::Cluster cluster;
    cluster.set_format_version(1);
    cluster.set_cluster_id(77);
    stored::Host host;
    host.set_name("host-0");
    host.set_is_cordoned(true);
    restore_backup({{controller::format_key(cluster), cluster.SerializeAsString()},
                    {controller::format_key(host), host.SerializeAsString()}});
  }
  void restore_backup(const MemoryMetadataStore::Backup& backup) {
    controllers.get_store().restore_backup(backup);
    controllers.get_node(0).restart();
  }
  uint32_t read_format_version() {
    stored::Cluster cluster;
    cluster.ParseFromString(controllers.get_store().create_backup()[controller::format_key(cluster)]);
    return cluster.format_version();
  }

  Simulation simulation;
  SimulatedControllers controllers{simulation, 1};
  SimulatedStorage storage{simulation, {.shard_count = 1}};
};

TEST_F(CatalogCreationTest, NewClusterIsReadOnlyUntilItHasThreeServers) {
  start_server(0);
  start_server(1);
  simulation.run_for(1min);
  EXPECT_THAT(call_for_host("CordonHost").error().message, HasSubstr("needs 3 storage servers"));
  EXPECT_THAT(call_for_host("GetHost").error().message, HasSubstr("needs 3 storage servers"));
  start_server(2);
  controllers.wait_for_catalog();
  EXPECT_EQ(read_format_version(), 2);
}

TEST_F(CatalogCreationTest, NewClusterNamesTheServerThatDoesNotAnswerAtItsAddress) {
  storage.get_options(2).advertise_address = "storage-2:1";
  for (const size_t index : {0, 1, 2}) {
    start_server(index);
  }
  simulation.run_for(1min);
  EXPECT_THAT(call_for_host("CordonHost").error().message,
              HasSubstr("does not answer at its address storage-2:1"));
  storage.get_options(2).advertise_address.clear();
  start_server(2);
  controllers.wait_for_catalog();
}

TEST_F(CatalogCreationTest, ClusterThatIsDeclaredNewWaitsForNoOtherServer) {
  controllers.get_options().is_new_cluster = true;
  controllers.get_node(0).restart();
  simulation.run_for(100ms);
  for (const size_t index : {0, 1, 2}) {
    start_server(index);
  }
  EXPECT_TRUE(simulation.run_until([&] { return controllers.is_catalog_writable(); }, 1s));
}

TEST_F(CatalogCreationTest, RecordsOfFormat1AreKeptWhileNoCatalogCanBeCreated) {
  restore_format_1();
  start_server(0);
  simulation.run_for(1min);
  EXPECT_TRUE(call_for_host("GetHost").value().is_cordoned());
  EXPECT_EQ(read_format_version(), 1);
}

// The parameter is the time from the first write of format 2 to the crash.
class InterruptedCatalogCreationTest : public CatalogCreationTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedCatalogCreationTest, KeepsTheRecordsOfFormat1AndOutranksTheirBackup) {
  restore_format_1();
  for (const size_t index : {0, 1, 2}) {
    start_server(index);
  }
  ASSERT_TRUE(simulation.run_until([&] { return read_format_version() == 2; }));
  simulation.run_for(GetParam() * 1us);
  controllers.get_node(0).restart();
  controllers.wait_for_catalog();
  EXPECT_TRUE(call_for_host("GetHost").value().is_cordoned());
  ASSERT_OK(call_for_host("UncordonHost"));

  restore_format_1();
  controllers.wait_for_catalog();
  EXPECT_FALSE(call_for_host("GetHost").value().is_cordoned());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(storage.get_status(index).log_count(), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, InterruptedCatalogCreationTest, testing::Range(0, 8000, 500));

}  // namespace
}  // namespace handoff::sim
