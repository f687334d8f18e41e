// The status and the reboot check count a replica as current only on evidence.

#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class ReplicaHealthTest : public RepairTest {
 protected:
  ReplicaHealthTest() : RepairTest(4, 2) {}

  bool is_safe_to_reboot(size_t index) {
    return call<v1::StorageRebootCheck>("CheckStorageReboot", fmt::format("names: 'storage-{}'", index))
        .is_safe();
  }
  // The server returns without the last write, and cannot copy it.
  void restart_as_lagging_member(size_t index) {
    storage.get_node(index).kill();
    write_block('b');
    hosts[0].get_node().kill();
    for (const size_t peer_index : members) {
      if (peer_index != index) {
        simulation.get_topology().partition_nodes({&storage.get_node(index)},
                                                  {&storage.get_node(peer_index)});
      }
    }
    storage.restart_server(index);
  }

  const Indexes members = list_members("data");
};

TEST_F(ReplicaHealthTest, HungDeviceDegradesItsLogsAndIsReplaced) {
  detach_disk("data");
  const uint64_t log_count = get_server(members[0]).replica_count();
  ASSERT_EQ(log_count, is_catalog_member(members[0]) ? 3 : 2);
  storage.get_node(members[0]).get_disk().set_stalled(true);
  attachment = attach_disk("data");
  write_block('b');
  EXPECT_TRUE(wait_until([&] { return get_health().degraded_log_count() == log_count; }, 45s));
  EXPECT_TRUE(wait_until([&] { return !is_member("data", members[0]); }, 11min));
  ASSERT_TRUE(wait_until_healthy());

  storage.get_node(members[0]).get_disk().set_stalled(false);
  EXPECT_TRUE(wait_until([&] { return get_server(members[0]).status().offline_shards().empty(); }));
  EXPECT_THAT(get_server(members[0]).status().damaged_directories(), testing::IsEmpty());
  expect_intact_disk();
}

TEST_F(ReplicaHealthTest, HungDeviceCanBeDeclaredLost) {
  storage.get_node(members[0]).get_disk().set_stalled(true);
  write_block('b');
  ASSERT_TRUE(wait_until([&] { return !get_server(members[0]).status().offline_shards().empty(); }, 35s));
  EXPECT_FALSE(get_server(members[0]).status().offline_shards(0).is_damaged());
  call_for_server("DeclareStorageServerLost", members[0]);
  EXPECT_TRUE(wait_until([&] { return !is_member("data", members[0]); }));
}

TEST_F(ReplicaHealthTest, RebootIsUnsafeWhileAnIdleMemberCannotWrite) {
  storage.get_node(members[1]).get_disk().set_stalled(true);
  EXPECT_FALSE(is_safe_to_reboot(members[0]));
  EXPECT_TRUE(is_safe_to_reboot(members[1]));
  storage.get_node(members[1]).get_disk().set_stalled(false);
  EXPECT_TRUE(wait_until([&] { return is_safe_to_reboot(members[0]); }));
}

TEST_F(ReplicaHealthTest, RebootOfAMemberAndOfTheSuccessorOfAnotherIsUnsafe) {
  const size_t learner_index = list_spares("data").front();
  detach_disk("data");
  fill_disk("data", kMiB, 'b');
  set_device_bandwidth(learner_index, 64 * kKiB);
  call_for_server("DecommissionStorageServer", members[0]);
  // The copy of the data log takes 16 s.
  simulation.run_for(8s);
  const auto check = call<v1::StorageRebootCheck>(
      "CheckStorageReboot", fmt::format("names: ['storage-{}', 'storage-{}']", members[1], learner_index));
  ASSERT_FALSE(is_member("data", learner_index));
  EXPECT_THAT(check.reasons(), testing::Contains(testing::StartsWith(
                                   fmt::format("log {} of disk data", get_data_log("data").log_id()))));
}

TEST_F(ReplicaHealthTest, NewLeaderNeverReportsALaggingReplicaAsCurrent) {
  restart_as_lagging_member(members[0]);
  ASSERT_TRUE(wait_until([&] { return get_health().degraded_log_count() > 0; }));
  for (Node* controller : controllers.get_nodes()) {
    simulation.get_topology().set_link_options(*controller, storage.get_node(members[0]),
                                               LinkOptions{.delay = 200ms});
  }
  restart_leader();
  EXPECT_FALSE(wait_until([&] { return get_health().degraded_log_count() == 0; }, 20s));
}

TEST_F(ReplicaHealthTest, ServerThatRestartsWithinTheNodeTimeoutIsScanned) {
  restart_as_lagging_member(members[0]);
  EXPECT_GT(get_health().degraded_log_count(), 0);
}

TEST_F(ReplicaHealthTest, LagOfAMisplacedLogIsCounted) {
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.get_options(index).failure_domain = "rack";
    storage.restart_server(index);
  }
  EXPECT_EQ(get_health().misplaced_log_count(), 3);
  EXPECT_TRUE(wait_until([&] { return get_health().unhealthy_log_count() == 0; }));
  restart_as_lagging_member(members[0]);
  EXPECT_EQ(get_health().degraded_log_count(), 3);
  EXPECT_GT(get_health().unhealthy_log_count(), 0);
}

TEST_F(ReplicaHealthTest, OnlineShardCatchesUpBesideAnOfflineOne) {
  const LogId log_id{get_data_log("data").log_id()};
  storage.get_node(members[0]).kill();
  write_block('b');
  detach_disk("data");
  simulation.run_for(10s);
  restart_with_offline_shard(members[0], (log_id + 1) % 2);
  const auto get_sequence = [&](size_t index) {
    return storage.probe_replica(index, log_id).value().state().last().sequence();
  };
  EXPECT_TRUE(wait_until([&] { return get_sequence(members[0]) == get_sequence(members[1]); }));
}

TEST_F(ReplicaHealthTest, LogInSeveralQueuesCountsAsOneRepair) {
  declare_servers_lost({members[0], members[1]});
  EXPECT_FALSE(wait_until([&] {
    const v1::ReplicaHealth health = get_health();
    return health.repairing_log_count() > health.log_count();
  }));
  // The disk's two logs, and the catalog.
  EXPECT_EQ(get_health().repairing_log_count(), 3);
}

}  // namespace
}  // namespace handoff::sim
