// A log whose reachable replicas may lack its last record continues only with an operator's consent.

#include "base/memory/checksum.h"
#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr char kConsentCommand[] = "'handoff storage declare-lost storage-1 --accept-data-loss'";

// storage-2 is down, so storage-0 and storage-1 have the only copies of every later write.
class UnprovenEndTest : public RepairTest {
 protected:
  UnprovenEndTest() : RepairTest(3) {
    simulation.run_for(7s);
    storage.get_node(2).cut_power();
    simulation.run_for(12s);
  }

  std::vector<Node*> list_nodes() {
    std::vector<Node*> nodes = storage.get_nodes();
    std::ranges::copy(controllers.get_nodes(), std::back_inserter(nodes));
    nodes.insert(nodes.end(), {&hosts[0].get_node(), &hosts[1].get_node()});
    return nodes;
  }
  void cut_site_power() {
    std::ranges::for_each(list_nodes(), [](Node* node) { node->cut_power(); });
  }
  void boot_site_without_second_server() {
    for (Node* node : list_nodes()) {
      if (node != &storage.get_node(1)) {
        node->restart();
      }
    }
    simulation.run_for(30s);
  }
  v1::StorageServer declare_second_server_lost(const std::string& options = "") {
    auto server = call<v1::StorageServer>("DeclareStorageServerLost", "name: 'storage-1' " + options);
    simulation.run_for(1min);
    return server;
  }
  std::vector<std::string> list_warnings() {
    const auto status = call<v1::ClusterStatus>("GetClusterStatus");
    return {status.warnings().begin(), status.warnings().end()};
  }
  bool can_attach() {
    return try_call("AttachDisk", "name: 'data' host: 'host-0' mode: ATTACH_MODE_TAKEOVER").has_value();
  }
  void expect_disk_has(char value) {
    ASSERT_TRUE(wait_until([&] { return can_attach(); }));
    detach_disk("data");
    EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, std::string(kBlockSize, value)}}));
  }
  void lose_write_in_rollback() {
    const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
    write_block('b');
    cut_site_power();
    storage.get_node(0).get_disk().restore_snapshot(snapshot);
    boot_site_without_second_server();
  }
};

// The catalog keeps its end, because the snapshot of storage-0 has its last transaction.
TEST_F(UnprovenEndTest, DeclarationKeepsAWriteThatARollbackHasErased) {
  lose_write_in_rollback();

  EXPECT_THAT(declare_second_server_lost().warning(),
              AllOf(HasSubstr("disk data"), HasSubstr(kConsentCommand)));

  EXPECT_THAT(list_warnings(), Contains(AllOf(HasSubstr("disk data"), HasSubstr(kConsentCommand))));
  EXPECT_FALSE(can_attach());
  storage.restart_server(1);
  expect_disk_has('b');
}

TEST_F(UnprovenEndTest, ConsentContinuesTheLogAndTheStatusNamesItsDisk) {
  lose_write_in_rollback();
  declare_second_server_lost();

  EXPECT_EQ(declare_second_server_lost("accepts_data_loss: true").warning(), "");

  expect_disk_has('a');
  EXPECT_THAT(list_warnings(), Contains(HasSubstr("lack any writes that only it had: disk data")));
}

TEST_F(UnprovenEndTest, DeclarationKeepsAWriteWhoseOperationListIsCorrupt) {
  write_block('b');
  cut_site_power();
  // Only the operation list has the checksum of the block.
  const uint32_t checksum = compute_crc32c(std::as_bytes(std::span(block)));
  const std::string pattern(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(pattern), 0);
  boot_site_without_second_server();

  declare_second_server_lost();

  EXPECT_FALSE(can_attach());
  storage.restart_server(1);
  expect_disk_has('b');
}

// No reachable node has heard of the attach that follows the backup.
class RestoredEtcdTest : public UnprovenEndTest {
 protected:
  RestoredEtcdTest() {
    detach_disk("data");
    simulation.run_for(12s);
    const MemoryMetadataStore::Backup backup = controllers.get_store().create_backup();
    std::vector<DiskSnapshot> snapshots;
    const std::vector<Node*> nodes{&storage.get_node(0), &hosts[0].get_node(), &hosts[1].get_node()};
    std::ranges::transform(nodes, std::back_inserter(snapshots),
                           [](Node* node) { return node->get_disk().take_snapshot(); });
    attachment = attach_disk("data");
    write_block('b');
    cut_site_power();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->get_disk().restore_snapshot(snapshots[index]);
    }
    controllers.get_store().restore_backup(backup);
    boot_site_without_second_server();
  }
};

TEST_F(RestoredEtcdTest, CatalogWaitsForItsThirdMemberAcrossFailovers) {
  EXPECT_THAT(declare_second_server_lost().warning(),
              AllOf(HasSubstr("etcd was restored"), HasSubstr("declare-lost --accept-data-loss")));
  // The new Raft log passes the index of the old one.
  for (int index = 0; index < 500; ++index) {
    ASSERT_OK(simulation.run(controllers.get_store().commit({.guard_key = "/unused"})));
  }
  restart_leader();
  simulation.run_for(1min);

  EXPECT_FALSE(controllers.is_catalog_writable());
  storage.restart_server(1);
  expect_disk_has('b');
}

TEST_F(RestoredEtcdTest, OneCommandContinuesTheCatalog) {
  declare_second_server_lost("accepts_data_loss: true");

  EXPECT_TRUE(controllers.is_catalog_writable());
  EXPECT_THAT(list_warnings(), Not(Contains(HasSubstr("etcd was restored"))));
  expect_disk_has('a');
}

}  // namespace
}  // namespace handoff::sim
