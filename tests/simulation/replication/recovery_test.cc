#include "replication/repair/forced_recovery.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

using testing::HasSubstr;

class RecoveryTest : public AttachedGroupTest {
 protected:
  // The owner crashes after version 2 of block 0 has reached only server 0.
  void leave_unacknowledged_tail() {
    partition_servers(first_host, {1, 2});
    for (int count = 0; count < 3; ++count) {
      first_host.start_write(0, 2);
    }
    simulation.run_for(10ms);
    crash_host(first_host);
    ASSERT_EQ(get_last_sequence(0), get_last_sequence(1) + 3);
    ASSERT_EQ(get_last_sequence(1), get_last_sequence(2));
  }

  // The owner crashes after version 2 of block 0 has committed on servers 0 and 1, which do not know that.
  void leave_acknowledged_tail() {
    partition_servers(first_host, {2});
    ASSERT_OK(first_host.write_block(0, 2));
    crash_host(first_host);
    ASSERT_EQ(get_last_sequence(1), get_last_sequence(2) + 1);
  }

  Sequence get_last_sequence(size_t server_index) {
    return Sequence(get_replica_state(server_index, get_data_log()).last().sequence());
  }

  uint64_t take_over_and_read(Host& host, size_t unreachable_server_index) {
    partition_servers(host, {unreachable_server_index});
    EXPECT_OK(acquire_group(host, wire::OPEN_MODE_TAKEOVER));
    return host.read_block(0).value();
  }
};

// To the new owner, this equals a committed tail whose second copy was lost in an undetected rollback.
TEST_F(RecoveryTest, TakeoverKeepsATailThatOnlyTheSlowestReplicaHas) {
  leave_unacknowledged_tail();
  simulation.get_topology().set_link_options(storage.get_node(0), second_host.node,
                                             sim::LinkOptions{.delay = 50ms});

  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(RecoveryTest, AttachRefusalNamesTheOwner) {
  const Result<> result = acquire_group(second_host);

  EXPECT_ERROR(result, ErrorCode::kFailedPrecondition);
  EXPECT_THAT(result.error().message, HasSubstr("host-1"));
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(RecoveryTest, AttachAfterDetachWaitsForNoLease) {
  first_host.start_write(0, 2);
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  EXPECT_ERROR(first_host.write_block(0, 3), ErrorCode::kNotOwner);

  EXPECT_LT(measure_time([&] { EXPECT_OK(acquire_group(second_host)); }), 10ms);
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(RecoveryTest, RefusesSecondGroupOfOneHolder) {
  auto duplicate = first_host.node.call([&] { return OwnershipGroup(*first_host.pool, layout); });
  EXPECT_ERROR(first_host.run(duplicate.acquire_ownership(wire::OPEN_MODE_TAKEOVER)),
               ErrorCode::kFailedPrecondition);
}

TEST_F(RecoveryTest, ErrorWithoutQuorumNamesTheServers) {
  storage.get_node(1).kill();
  storage.get_node(2).freeze();
  second_host.open_group(layout);
  const Result<> result = second_host.run(second_host.group->connect_logs());

  EXPECT_ERROR(result, ErrorCode::kUnavailable);
  EXPECT_THAT(result.error().message, testing::AllOf(HasSubstr("storage-1"), HasSubstr("storage-2")));
  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kUnavailable);
}

TEST_F(RecoveryTest, KeepsAcknowledgedRecordThatOneSurvivorHas) {
  leave_acknowledged_tail();
  EXPECT_EQ(take_over_and_read(second_host, 0), 2);
}

TEST_F(RecoveryTest, CorruptTailRecordIsRecoveredFromItsOtherCopyAndRepaired) {
  constexpr uint64_t kVersion = 0x0101010101010101 * 'v';
  storage.get_node(2).kill();
  ASSERT_OK(first_host.write_block(0, kVersion));
  crash_host(first_host);
  ASSERT_LT(get_replica_state(0, get_data_log()).committed().sequence(), get_last_sequence(0));
  ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(std::string(256, 'v')), 0);
  simulation.get_topology().set_link_options(second_host.node, storage.get_node(1),
                                             sim::LinkOptions{.delay = 1ms});
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), kVersion);

  simulation.run_for(2min);
  EXPECT_EQ(storage.get_status(0).repaired_range_count(), 1);
}

// The last record is on servers 0 and 1. It is corrupt on 0, and 1 is down.
class CorruptTailTest : public RecoveryTest {
 protected:
  static constexpr uint64_t kVersion = 0x0101010101010101 * 'v';

  void SetUp() override {
    RecoveryTest::SetUp();
    ASSERT_OK(first_host.write_block(1, 5));
    storage.get_node(2).kill();
    ASSERT_OK(first_host.write_block(0, kVersion));
    crash_host(first_host);
    storage.get_node(1).kill();
    ASSERT_LT(get_replica_state(0, get_data_log()).committed().sequence(), get_last_sequence(0));
    ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(std::string(256, 'v')), 0);
    storage.restart_server(2);
  }
};

TEST_F(CorruptTailTest, TakeoverWaitsForTheOtherCopy) {
  ASSERT_OK(storage.get_admin_node().run(repair::synchronize_log(storage.get_admin_pool(), get_data_log())));
  EXPECT_LT(get_last_sequence(2), get_last_sequence(0));
  EXPECT_FALSE(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  storage.restart_server(1);
  ASSERT_OK(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(third_host.read_block(0).value(), kVersion);
}

TEST_F(CorruptTailTest, AcquiringHostLogsTheServerWithTheCorruptRecord) {
  testing::internal::CaptureStderr();
  EXPECT_FALSE(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_THAT(
      testing::internal::GetCapturedStderr(),
      testing::ContainsRegex("cannot recover a log yet: [^\n]*the last records on storage-0 are corrupt"));
}

TEST_F(CorruptTailTest, CostsOneBlockOnceTheOtherCopyIsReplaced) {
  for (wire::LogLayout* log : list_logs()) {
    ASSERT_OK(storage.get_admin_node().run(replace_server(*log, 1, 3)));
  }
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(1).value(), 5);
  EXPECT_ERROR(second_host.read_block(0), ErrorCode::kCorruption);
  ASSERT_OK(second_host.write_block(0, 6));
  EXPECT_EQ(second_host.read_block(0).value(), 6);
}

// The last write is corrupt on server 0, and the others have rebooted without it. The parameter says whether
// server 1 had acknowledged that write, and was rolled back. No node can tell the two cases apart.
class CorruptTailBesideRebootedReplicasTest : public RecoveryTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    RecoveryTest::SetUp();
    const bool was_acknowledged = GetParam();
    const sim::DiskSnapshot snapshot = storage.get_node(1).get_disk().take_snapshot();
    partition_servers(first_host, was_acknowledged ? std::vector<size_t>{2} : std::vector<size_t>{1, 2});
    const Future<Result<>> write = first_host.start_write(0, 0x0101010101010101 * 'v');
    ASSERT_EQ(simulation.run_until([&] { return write.is_ready(); }, 100ms), was_acknowledged);
    crash_host(first_host);
    ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(std::string(256, 'v')), 0);
    for (const size_t index : {1, 2}) {
      storage.get_node(index).cut_power();
    }
    storage.get_node(1).get_disk().restore_snapshot(snapshot);
    for (const size_t index : {1, 2}) {
      storage.restart_server(index);
    }
  }
};

TEST_P(CorruptTailBesideRebootedReplicasTest, TakeoverWaitsForAForcedRecovery) {
  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kTimeout);

  storage.get_node(0).kill();
  reset_connections(storage.get_admin_node());
  for (wire::LogLayout* log : list_logs()) {
    const repair::ForcedRecovery recovery{
        .members = {storage.get_server(1), storage.get_server(2), storage.get_server(3)}};
    ASSERT_OK(storage.get_admin_node().run(
        repair::force_recovery(storage.get_admin_pool(), *log, recovery, create_membership_store(*log))));
  }
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

INSTANTIATE_TEST_SUITE_P(, CorruptTailBesideRebootedReplicasTest, testing::Bool());

TEST_F(RecoveryTest, CatchUpDoesNotReplaceTheOwnersRecordWithACorruptCopy) {
  constexpr uint64_t kVersion = 0x0101010101010101 * 'v';
  partition_servers(first_host, {1, 2});
  const auto commit = first_host.start_write(0, kVersion);
  simulation.run_for(100ms);
  ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(std::string(256, 'v')), 0);
  ASSERT_OK(storage.get_admin_node().run(repair::synchronize_log(storage.get_admin_pool(), get_data_log())));
  heal_and_drop_traffic(first_host);
  ASSERT_OK(first_host.run(commit.wait()));
  EXPECT_EQ(first_host.read_block(0).value(), kVersion);
}

TEST_F(RecoveryTest, LosesAcknowledgedRecordWithoutTailRecovery) {
  leave_acknowledged_tail();
  const ScopedGuardRemoval removal("tail_recovery");
  EXPECT_EQ(take_over_and_read(second_host, 0), 1);
}

TEST_F(RecoveryTest, AdoptedUnacknowledgedTailSurvivesNextRecovery) {
  leave_unacknowledged_tail();
  ASSERT_EQ(take_over_and_read(second_host, 2), 2);
  crash_host(second_host);

  EXPECT_EQ(take_over_and_read(third_host, 0), 2);
}

TEST_F(RecoveryTest, DiscardedTailDoesNotReturnInNextRecovery) {
  leave_unacknowledged_tail();
  ASSERT_EQ(take_over_and_read(second_host, 0), 1);
  crash_host(second_host);

  EXPECT_EQ(take_over_and_read(third_host, 2), 1);
  simulation.get_topology().heal_partitions();
  expect_identical_replicas();
}

TEST_F(RecoveryTest, TakesOverDeadHostWithinFiveSecondsDespiteFrozenServer) {
  first_host.restart_process();
  storage.get_node(1).freeze();

  EXPECT_LT(measure_time([&] { EXPECT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER)); }), 3100ms);
  EXPECT_OK(second_host.write_block(0, 2, 5ms));
}

TEST_F(RecoveryTest, RecoveryCountsNoUnfencedReplica) {
  second_host.open_group(layout);
  const Future<Result<>> takeover;
  TaskScope scope;
  second_host.node.call([&] {
    scope.spawn([&]() -> Task<> {
      takeover.set_value(co_await second_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER));
    });
  });
  // Servers 1 and 2 answer the probe, but the fence reaches only server 0.
  sim::Topology& topology = simulation.get_topology();
  for (const size_t index : {1, 2}) {
    topology.set_link_options(second_host.node, storage.get_node(index), sim::LinkOptions{.delay = 10ms});
  }
  while (!takeover.is_ready() &&
         get_replica_state(0, layout.ownership_log()).promised_epoch() == first_host.group->get_epoch()) {
    simulation.run_for(1ms);
  }
  partition_servers(second_host, {1, 2});
  simulation.run_for(2 * wire::kLeaseDuration);

  EXPECT_EQ(second_host.group->get_epoch(), 0);
  ASSERT_OK(first_host.write_block(0, 2));
  topology.heal_partitions();
  if (!second_host.run(takeover.wait())) {
    ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  }
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(RecoveryTest, RejectsDelayedWriteOfFormerOwner) {
  simulation.get_topology().isolate_node(first_host.node);
  const auto stale_commit = first_host.start_write(0, 2);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  ASSERT_OK(second_host.write_block(0, 3));
  simulation.get_topology().heal_partitions();

  EXPECT_ERROR(first_host.run(stale_commit.wait()), ErrorCode::kNotOwner);
  EXPECT_EQ(second_host.read_block(0).value(), 3);
  expect_identical_replicas();
}

TEST_F(RecoveryTest, OwnerRegainsReplicaThatFailedTakeoverFenced) {
  const Epoch failed_epoch = first_host.group->get_epoch() + 3;
  fence_replica(0, failed_epoch);
  for (uint64_t version = 2; version < 700; ++version) {
    ASSERT_OK(first_host.run(first_host.group->wait_until_serving(), 10ms));
    ASSERT_OK(first_host.write_block(0, version, 10ms));
    simulation.run_for(10ms);
  }
  EXPECT_GT(first_host.group->get_epoch(), failed_epoch);

  storage.get_node(1).kill();
  EXPECT_FALSE(simulation.run_until([&] { return !first_host.can_serve(); }, 10s));
}

TEST_F(RecoveryTest, OwnerRegainsFencedReplicaThatItNeedsForQuorum) {
  storage.get_node(1).kill();
  fence_replica(0, first_host.group->get_epoch() + 3);
  ASSERT_TRUE(simulation.run_until([&] { return !first_host.can_serve(); }, 3s));

  EXPECT_OK(first_host.run(first_host.group->wait_until_serving(), 5s));
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(RecoveryTest, DeletionEndsOwnership) {
  ASSERT_OK(
      storage.get_admin_node().run(repair::delete_log(storage.get_admin_pool(), layout.ownership_log())));
  EXPECT_THAT(first_host.node.run(first_host.group->wait_until_lost(), {.timeout = 1s}).message,
              HasSubstr("deleted"));
}

TEST_F(RecoveryTest, OwnerFollowsMembershipChangesWithoutLosingItsLease) {
  for (wire::LogLayout* log : list_logs()) {
    ASSERT_OK(storage.get_admin_node().run(replace_server(*log, 2, 3)));
    ASSERT_OK(first_host.write_block(0, 2, 10ms));
    ASSERT_OK(first_host.write_block(kBlocksPerSegment, 2, 10ms));
  }
  expect_identical_replicas();
  EXPECT_EQ(first_host.group->get_layout().SerializeAsString(), layout.SerializeAsString());
  storage.get_node(2).kill();
  storage.get_node(0).kill();

  EXPECT_FALSE(simulation.run_until([&] { return !first_host.can_serve(); }, 5s));
  EXPECT_OK(first_host.write_block(0, 3, 10ms));
}

TEST_F(RecoveryTest, QuorumOfReplacedMembershipCommitsNothing) {
  simulation.get_topology().isolate_node(first_host.node);
  simulation.get_topology().isolate_node(storage.get_node(2));
  for (wire::LogLayout* log : list_logs()) {
    ASSERT_OK(storage.get_admin_node().run(replace_server(*log, 2, 3)));
  }
  simulation.get_topology().heal_partitions();
  // Servers 0 and 2 are a majority of the old members, and servers 1 and 3 of the new ones.
  partition_servers(first_host, {1, 3});
  partition_servers(second_host, {0, 2});
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));

  EXPECT_FALSE(first_host.can_serve());
  EXPECT_FALSE(first_host.write_block(0, 2, 2s));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

TEST(ElectionTest, ConcurrentAttachesYieldOneOwner) {
  for (const uint64_t seed : sim::list_seeds(20)) {
    ReplicationCluster cluster(seed);
    int owner_count = 0;
    for (Host* host : {&cluster.first_host, &cluster.second_host, &cluster.third_host}) {
      host->open_group(cluster.layout);
      host->node.spawn([&, host](Runtime&) -> Task<> {
        const Result<> result = co_await host->group->acquire_ownership(wire::OPEN_MODE_ACQUIRE);
        owner_count += result ? 1 : 0;
      });
    }
    cluster.simulation.run_for(10s);
    EXPECT_EQ(owner_count, 1) << "seed=" << seed;
    EXPECT_EQ(
        cluster.first_host.can_serve() + cluster.second_host.can_serve() + cluster.third_host.can_serve(), 1);
  }
}

TEST(ElectionTest, AttachYieldsToEveryNewPromise) {
  ReplicationCluster cluster;
  cluster.partition_servers(cluster.first_host, {2});
  cluster.fence_replica(0, Epoch(3));
  cluster.first_host.open_group(cluster.layout);
  cluster.first_host.node.spawn([&](Runtime&) -> Task<> {
    EXPECT_OK(co_await cluster.first_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE));
  });
  cluster.simulation.run_for(90ms);
  cluster.fence_replica(0, Epoch(6));

  // The second attempt starts within 200 ms, and the third after that.
  EXPECT_FALSE(
      cluster.simulation.run_until([&] { return cluster.first_host.group->get_epoch() > 0; }, 109ms));
  EXPECT_TRUE(cluster.simulation.run_until([&] { return cluster.first_host.can_serve(); }, 250ms));
}

}  // namespace
}  // namespace handoff::replication
