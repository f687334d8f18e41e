// What a leader says and does while it cannot write the catalog.

#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

class CatalogCurrencyTest : public SeparateCatalogTest {
 protected:
  CatalogCurrencyTest() : SeparateCatalogTest(3, 3) { create_vm("web", "host-0"); }

  std::vector<Node*> list_catalog_nodes(size_t count) {
    std::vector<Node*> nodes;
    std::ranges::transform(std::span(catalog_indexes).first(count), std::back_inserter(nodes),
                           [&](size_t index) { return &storage.get_node(index); });
    return nodes;
  }
  std::vector<Node*> list_servers_and_hosts() {
    std::vector<Node*> nodes = storage.get_nodes();
    nodes.insert(nodes.end(), {&hosts[0].get_node(), &hosts[1].get_node()});
    return nodes;
  }
};

TEST_F(CatalogCurrencyTest, LeaderThatReachesNoNodeAnswersNoQueryFromABackup) {
  simulation.run_for(10s);
  const Backup backup = create_backup();
  call("CreateDisk", "name: 'new' size: 4096");
  std::ranges::for_each(list_servers_and_hosts(), [](Node* node) { node->cut_power(); });
  restore_backup(backup);
  simulation.run_for(10s);

  EXPECT_TRUE(is_refused("GetDisk", "name: 'new'", ErrorCode::kFailedPrecondition, "etcd may lack"));

  std::ranges::for_each(list_servers_and_hosts(), &Node::restart);
  controllers.wait_for_catalog();
  EXPECT_OK(try_call("GetDisk", "name: 'new'"));
}

TEST_F(CatalogCurrencyTest, LeaderWithoutAQuorumYieldsToAStandbyThatHasOne) {
  const size_t leader_index = controllers.find_leader().value();
  simulation.get_topology().partition_nodes({&controllers.get_node(leader_index)}, list_catalog_nodes(2));
  simulation.run_for(30s);

  EXPECT_NE(controllers.find_leader().value(), leader_index);
  EXPECT_OK(try_call("CordonHost", "name: 'host-1'"));
}

TEST_F(CatalogCurrencyTest, LeaderStaysIfNoControllerHasAQuorum) {
  const size_t leader_index = controllers.find_leader().value();
  simulation.get_topology().partition_nodes(controllers.get_nodes(), list_catalog_nodes(2));

  EXPECT_FALSE(wait_until([&] { return controllers.find_leader() != leader_index; }, 2min));
}

// The parameter tells whether the data servers return after the catalog.
class UnstoredOutcomeTest : public CatalogCurrencyTest, public testing::WithParamInterface<bool> {};

TEST_P(UnstoredOutcomeTest, CompletedMigrationStaysCompletedAfterAPowerLoss) {
  const auto migration = call<v1::Migration>(
      "MigrateVm",
      "name: 'web' destination_host: 'host-1' options { hold_phase: MIGRATION_PHASE_CONVERGE "
      "hold_duration_ns: 3000000000 }");
  const auto get_outcome = [&] {
    return call<v1::Migration>("GetMigration", fmt::format("id: {}", migration.id())).status().outcome();
  };
  simulation.run_for(1s);
  std::ranges::for_each(list_catalog_nodes(3), [](Node* node) { node->cut_power(); });
  ASSERT_TRUE(wait_until([&] { return get_outcome() == wire::MIGRATION_OUTCOME_COMPLETED; }));
  for (const auto& nodes : {list_servers_and_hosts(), controllers.get_nodes()}) {
    std::ranges::for_each(nodes, [](Node* node) { node->cut_power(); });
    std::ranges::for_each(nodes, &Node::restart);
  }
  if (GetParam()) {
    kill_servers({0, 1, 2});
    simulation.run_for(1min);
    restart_servers({0, 1, 2});
  }
  simulation.run_for(1min);

  EXPECT_EQ(get_outcome(), wire::MIGRATION_OUTCOME_COMPLETED);
  EXPECT_TRUE(is_running_as_recorded("web"));
}

INSTANTIATE_TEST_SUITE_P(, UnstoredOutcomeTest, testing::Bool());

using PartialCopyTest = CatalogCurrencyTest;

// Two servers are rolled back while the third has copied some of the writes that this erases.
TEST_F(PartialCopyTest, RecoveryListsALogWhoseMembersAreAllPartlyCopied) {
  create_disk("large");
  const v1::Attachment owner = attach_disk("large");
  simulation.run_for(7s);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  const std::array snapshots{storage.get_node(0).get_disk().take_snapshot(),
                             storage.get_node(1).get_disk().take_snapshot()};
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(write_disk(owner, 0, std::string(kBlockSize, 'a')));
  }
  simulation.run_for(300ms);
  storage.get_node(2).kill();
  for (uint64_t offset = 0; offset < 96 * kMiB; offset += kMiB) {
    ASSERT_OK(write_disk(owner, offset, std::string(kMiB, 'b')));
  }
  set_device_bandwidth(2, 4 * kMiB);
  storage.restart_server(2);
  // The copied pages become durable within 2 s, and the witnesses of the rollback only after 5 s.
  for (int index = 0; index < 40; ++index) {
    ASSERT_OK(write_disk(owner, 0, std::string(kBlockSize, 'b')));
    simulation.run_for(100ms);
  }
  hosts[0].get_node().cut_power();
  for (const size_t index : {0, 1, 2}) {
    storage.get_node(index).cut_power();
  }
  for (const size_t index : {0, 1}) {
    storage.get_node(index).get_disk().restore_snapshot(snapshots[index]);
  }
  set_device_bandwidth(2, kGiB);
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  restart_servers({0, 1, 2});
  simulation.run_for(30s);
  ASSERT_EQ(get_health().unavailable_log_count(), 0);
  const std::string takeover = "name: 'large' host: 'host-1' mode: ATTACH_MODE_TAKEOVER";
  ASSERT_FALSE(try_call("AttachDisk", takeover));

  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", "disk: 'large'").lossy_log_count(), 1);
  call("RecoverStorage", "disk: 'large' accepts_data_loss: true");

  EXPECT_TRUE(wait_until([&] { return try_call("AttachDisk", takeover).has_value(); }));
}

}  // namespace
}  // namespace handoff::sim
