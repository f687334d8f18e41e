// Faults that the catalog must survive without an operator.

#include "controller/state/records.pb.h"
#include "tests/simulation/controller/catalog_loss_test.h"

namespace handoff::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

class CatalogAvailabilityTest : public CatalogLossTest, public testing::WithParamInterface<wire::Platform> {
 protected:
  explicit CatalogAvailabilityTest(size_t server_count = 3)
      : CatalogLossTest({.host_count = 2, .server_count = server_count}) {}

  void SetUp() override {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.get_options(index).platform = GetParam();
      storage.restart_server(index);
      simulation.run_for(3s);
    }
    ASSERT_TRUE(wait_until_healthy());
  }

  void cut_site_power() {
    for (const auto& nodes : {storage.get_nodes(), controllers.get_nodes()}) {
      for (Node* node : nodes) {
        node->cut_power();
      }
    }
    for (SimulatedHost& host : hosts) {
      host.get_node().cut_power();
    }
  }
  void start_site_without(size_t dead_index) {
    for (Node* node : controllers.get_nodes()) {
      node->restart();
    }
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      if (index != dead_index) {
        storage.get_node(index).restart();
      }
    }
    for (SimulatedHost& host : hosts) {
      host.get_node().restart();
    }
  }
};

TEST_P(CatalogAvailabilityTest, OneDeadServerDoesNotStopTheSiteAfterAPowerLoss) {
  call("CordonHost", "name: 'host-0'");
  cut_site_power();
  start_site_without(2);
  ASSERT_TRUE(wait_until_writable());
  EXPECT_TRUE(get_host("host-0").is_cordoned());
  call("UncordonHost", "name: 'host-0'");

  cut_site_power();
  start_site_without(2);
  ASSERT_TRUE(wait_until_writable());
  EXPECT_FALSE(get_host("host-0").is_cordoned());
}

TEST_P(CatalogAvailabilityTest, WitnessesLocateTheCatalogForAnEmptyEtcdButDoNotProveItsEnd) {
  call("CordonHost", "name: 'host-0'");
  simulation.run_for(2s);
  cut_site_power();
  controllers.get_store().restore_backup({});
  start_site_without(2);
  simulation.run_for(1min);
  EXPECT_THAT(get_catalog().reason(), HasSubstr("declare-lost --accept-data-loss"));

  call("DeclareStorageServerLost", "name: 'storage-2' accepts_data_loss: true");
  ASSERT_TRUE(wait_until_writable());
  EXPECT_TRUE(get_host("host-0").is_cordoned());
}

// Only the hosts and the dead server know that the two others and etcd are behind.
TEST_P(CatalogAvailabilityTest, WitnessOnAHostRevealsARollbackBesideARestore) {
  storage.get_node(0).kill();
  simulation.run_for(7s);
  const auto backup = create_backup();
  const DiskSnapshot snapshot = storage.get_node(1).get_disk().take_snapshot();
  call("CordonHost", "name: 'host-0'");
  simulation.run_for(7s);
  cut_site_power();
  storage.get_node(1).get_disk().restore_snapshot(snapshot);
  controllers.get_store().restore_backup(backup);
  start_site_without(2);
  simulation.run_for(20min);
  EXPECT_TRUE(get_catalog().is_read_only());
  EXPECT_TRUE(is_refused("GetHost", "name: 'host-0'", ErrorCode::kFailedPrecondition, "read-only"));

  storage.restart_server(2);
  simulation.run_for(10s);
  // The rolled-back member is quarantined, so it does not vote.
  call("DeclareStorageServerLost", "name: 'storage-1' accepts_data_loss: true");
  ASSERT_TRUE(wait_until_writable());
  EXPECT_TRUE(get_host("host-0").is_cordoned());
  EXPECT_EQ(get_catalog().unconfirmed_count(), 0);
}

TEST_P(CatalogAvailabilityTest, EmptyEtcdShowsNoServerAsEmptyAndNoPoolAsHealthy) {
  storage.get_node(1).kill();
  storage.get_node(2).kill();
  restore_backup({});
  simulation.run_for(1500ms);
  EXPECT_GT(get_health().degraded_log_count(), 0);
  EXPECT_TRUE(is_refused("GetStorageServer", "name: 'storage-0'", ErrorCode::kFailedPrecondition,
                         "the latest records"));
  EXPECT_TRUE(is_refused("ListStorageServers", "", ErrorCode::kFailedPrecondition, "the latest records"));
}

TEST_P(CatalogAvailabilityTest, RebootCheckNamesTheCatalog) {
  EXPECT_THAT(
      call<v1::StorageRebootCheck>("CheckStorageReboot", "names: ['storage-0', 'storage-1']").reasons(),
      Contains(HasSubstr("of the catalog")));
}

class CatalogReplacementTest : public CatalogAvailabilityTest {
 protected:
  CatalogReplacementTest() : CatalogAvailabilityTest(5) {}

  bool is_replaced(size_t index) {
    const std::vector<size_t> indexes = list_catalog_servers();
    return indexes.size() == 3 && std::ranges::count(indexes, index) == 0;
  }
};

TEST_P(CatalogReplacementTest, DeadMemberIsReplacedAfterTheNodeTimeout) {
  const std::vector<size_t> members = list_catalog_servers();
  for (const size_t index : {members[0], members[1]}) {
    storage.get_node(index).kill();
    ASSERT_TRUE(wait_until([&] { return is_replaced(index); }, 30s));
  }
  restore_backup({});
  ASSERT_TRUE(wait_until_writable());
  call("CordonHost", "name: 'host-0'");
}

TEST_P(CatalogReplacementTest, ShortRestartMovesNothing) {
  const std::vector<size_t> members = list_catalog_servers();
  storage.restart_server(members[0]);
  restart_leader();
  simulation.run_for(1min);
  EXPECT_EQ(list_catalog_servers(), members);
}

TEST_P(CatalogReplacementTest, DecommissionMovesItsReplica) {
  const size_t index = list_catalog_servers()[0];
  call("DecommissionStorageServer", fmt::format("name: 'storage-{}'", index));
  EXPECT_TRUE(wait_until([&] { return get_server(index).replica_count() == 0 && is_replaced(index); }));
}

// The joint membership then has a quorum only with the learner.
TEST_P(CatalogReplacementTest, ReadOnlyLeaderPromotesTheLearner) {
  const std::vector<size_t> members = list_catalog_servers();
  start_call("DecommissionStorageServer", fmt::format("name: 'storage-{}'", members[0]));
  stored::Log log;
  ASSERT_TRUE(simulation.run_until([&] {
    return std::ranges::any_of(create_backup(), [&](const auto& entry) {
      return entry.first.starts_with("/handoff/logs/") && log.ParseFromString(entry.second) &&
             log.is_catalog() && !log.next_member_ids().empty();
    });
  }));
  size_t learner_index = 0;
  while (std::ranges::count(members, learner_index) > 0 ||
         std::ranges::count(log.next_member_ids(), storage.get_server(learner_index).server_id()) == 0) {
    ++learner_index;
  }
  storage.get_node(learner_index).freeze();
  simulation.run_for(200ms);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  storage.get_node(members[1]).kill();
  storage.get_node(learner_index).kill();
  storage.get_node(learner_index).restart();
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  EXPECT_TRUE(wait_until_writable());
}

TEST_P(CatalogReplacementTest, FailoverAndADeadMemberAtAnyTimeOfAMoveLeaveItWritable) {
  for (Duration delay = 0ms; delay < 60ms; delay += 2ms) {
    SCOPED_TRACE(delay.count());
    const std::vector<size_t> members = list_catalog_servers();
    const std::string request_text = fmt::format("name: 'storage-{}'", members[0]);
    call("DecommissionStorageServer", request_text);
    simulation.run_for(delay);
    storage.get_node(members[1]).kill();
    restart_leader();
    ASSERT_TRUE(wait_until_writable());
    call("RecommissionStorageServer", request_text);
    storage.restart_server(members[1]);
    simulation.run_for(3s);
    ASSERT_TRUE(wait_until_healthy(2min));
  }
}

INSTANTIATE_TEST_SUITE_P(Platforms, CatalogAvailabilityTest,
                         testing::Values(wire::PLATFORM_PHYSICAL, wire::PLATFORM_VIRTUAL));
INSTANTIATE_TEST_SUITE_P(Platforms, CatalogReplacementTest,
                         testing::Values(wire::PLATFORM_PHYSICAL, wire::PLATFORM_VIRTUAL));

using FullPoolCatalogTest = CatalogLossTest;

// The leader keeps writing the servers' records, so the reserve lasts only if compaction returns it.
TEST_F(FullPoolCatalogTest, DiskCanBeDeletedFromAPoolThatHasBeenFullForHours) {
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.get_options(index).capacity_bytes = 64 * kMiB;
    storage.restart_server(index);
    simulation.run_for(3s);
  }
  call("CreateDisk", "name: 'large' size: 1073741824");
  const auto large = call<v1::Attachment>("AttachDisk", "name: 'large' host: 'host-0'");
  for (uint64_t offset = 0; write_disk(large, offset, std::string(kMiB, 'x')); offset += kMiB) {
    ASSERT_LT(offset, 64 * kMiB);
  }
  simulation.run_for(2h);
  ASSERT_TRUE(get_server(0).status().is_full());

  restart_leader();
  call("DetachDisk", "name: 'large' discard_unflushed: true");
  call("DeleteDisk", "name: 'large'");
  EXPECT_TRUE(wait_until([&] { return !get_server(0).status().is_full(); }));
  write_block('b');
}

}  // namespace
}  // namespace handoff::sim
