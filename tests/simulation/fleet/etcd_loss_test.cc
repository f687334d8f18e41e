// A total loss of etcd beside other faults.

#include "controller/state/record_keys.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

TEST(EtcdLossTest, HostsStoreNoClusterIdThatOnlyEtcdHas) {
  Simulation simulation(1);
  SimulatedControllers controllers(simulation, 2, true);
  SimulatedStorage storage(simulation,
                           {.has_identities = true, .controller_addresses = controllers.get_addresses()});
  const SimulatedHost host(
      simulation, 1,
      {.name = "host-0",
       .controller_addresses = controllers.get_addresses(),
       .cache = {.capacity_bytes = 4 * kMiB},
       .create_hypervisors = [](Runtime&, size_t) { return attachment::Hypervisors(); }});
  const auto has_cluster_id = [&] {
    stored::Cluster cluster;
    return cluster.ParseFromString(
               controllers.get_store().create_backup()[controller::format_key(cluster)]) &&
           cluster.cluster_id() != 0;
  };
  ASSERT_FALSE(has_cluster_id());
  ASSERT_TRUE(simulation.run_until(has_cluster_id, 10s));
  simulation.get_topology().partition_nodes(controllers.get_nodes(), storage.get_nodes());
  simulation.run_for(2s);
  controllers.get_store().restore_backup({});
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(5s);
  simulation.get_topology().heal_partitions();
  simulation.run_for(30s);

  EXPECT_TRUE(controllers.is_catalog_writable());
  v1::NameRequest request;
  request.set_name("host-0");
  ASSERT_OK_AND_ASSIGN(const auto status,
                       simulation.run(controllers.call_unary<v1::Host>("GetHost", request)));
  EXPECT_EQ(status.state(), v1::NODE_STATE_UP);
  rpc::Client& client = storage.get_admin_pool().get_client({host.get_address(), 0, {Role::kHost, "host-0"}});
  ASSERT_OK_AND_ASSIGN(const auto reply,
                       storage.get_admin_node().run(client.call(wire::kGetHostStatus, {}, 1s)));
  EXPECT_NE(reply.message.cluster_id(), 0);
}

TEST(EtcdLossTest, HostsRestoreTheClusterIdThatEveryServerHasLost) {
  TestFleet fleet;
  fleet.simulation.run_for(10s);
  const uint64_t cluster_id = fleet.fetch_status(fleet.source).cluster_id();
  ASSERT_NE(cluster_id, 0);
  for (Node* node : fleet.storage.get_nodes()) {
    node->kill();
    ASSERT_OK(node->get_disk().corrupt_byte("/storage/identity", 0));
  }
  fleet.restore_backup({});
  fleet.end_faults();
  fleet.simulation.run_for(30s);

  EXPECT_EQ(fleet.run(fleet.call_with_name<v1::Host>("GetHost", fleet.source.get_name())).value().state(),
            v1::NODE_STATE_UP);
  EXPECT_EQ(fleet.run(fleet.call_with_name<v1::StorageServer>("GetStorageServer", "storage-0"))
                .value()
                .status()
                .cluster_id(),
            cluster_id);
}

// Server 0 reboots, server 2 is absent, and etcd is empty. All three have the catalog.
class EtcdLossWithoutQuorumTest : public testing::Test {
 protected:
  void SetUp() override {
    fleet.create_disk(kDiskName, kMiB, /*has_base_image=*/false);
    ASSERT_OK(fleet.connect(fleet.attach_disk(fleet.source)).write_blocks(0, 'a'));
    ASSERT_OK(fleet.run(fleet.call_with_name("DetachDisk", kDiskName)));
    fleet.simulation.run_for(5s);
    fleet.storage.get_node(0).cut_power();
    absent_node.cut_power();
    fleet.restore_backup({});
    fleet.storage.get_node(0).restart();
    fleet.simulation.run_for(10s);
  }
  void declare_server_lost() {
    ASSERT_OK(fleet.run(fleet.accept_loss_of_server(absent_node.get_name())));
    fleet.simulation.run_for(1min);
  }
  void expect_recovered_disk() {
    v1::RecoverStorageRequest request;
    request.set_accepts_data_loss(true);
    ASSERT_OK(fleet.run(fleet.call_api("RecoverStorage", request)));
    EXPECT_EQ(fleet.connect(fleet.attach_disk(fleet.destination)).read_block(0).value(), 'a');
  }

  TestFleet fleet{{.storage = {.shard_count = 1}}};
  Node& absent_node = fleet.storage.get_node(2);
};

TEST_F(EtcdLossWithoutQuorumTest, DiskIsUsableOnceTheAbsentServerIsDeclaredLost) {
  declare_server_lost();
  ASSERT_OK(fleet.run(fleet.call_with_name("GetDisk", kDiskName)));
  expect_recovered_disk();
}

TEST_F(EtcdLossWithoutQuorumTest, DiskIsUsableBesideAServerWhoseShardsAreAllDamaged) {
  ASSERT_OK(absent_node.get_disk().corrupt_byte(
      fmt::format("/storage/{:016x}/shard-0/index/entries", fleet.storage.get_server(2).server_id()), 0));
  absent_node.restart();
  fleet.simulation.run_for(1min);
  declare_server_lost();
  EXPECT_EQ(fleet.connect(fleet.attach_disk(fleet.destination)).read_block(0).value(), 'a');
}

TEST_F(EtcdLossWithoutQuorumTest, ImageKeepsItsNameBesideAnEmptiedServer) {
  absent_node.get_disk().wipe();
  absent_node.restart();
  fleet.simulation.run_for(1min);
  declare_server_lost();

  EXPECT_OK(fleet.run(fleet.call_with_name("GetImage", kImageName)));
  expect_recovered_disk();
  EXPECT_OK(fleet.run(fleet.call_api("VerifyStorage")));
}

TEST_F(EtcdLossWithoutQuorumTest, ImageIsUsableIfALostServerReturns) {
  declare_server_lost();
  absent_node.restart();
  fleet.simulation.run_for(1min);
  EXPECT_OK(fleet.run(fleet.call_with_name("GetImage", kImageName)));
  EXPECT_OK(check_recovery(fleet));
}

}  // namespace
}  // namespace handoff::sim
