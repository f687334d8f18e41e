#include "repair/repair.h"
#include "repair/replica_calls.h"
#include "storage/pool_time.h"
#include "tests/simulation/replication/replication_cluster.h"
#include "tests/support/known_bug.h"

namespace handoff::replication {
namespace {

class RebootedReplicaTest : public AttachedGroupTest {
 protected:
  void reboot_server(size_t server_index) {
    storage.get_node(server_index).cut_power();
    simulation.run_for(5s);
    storage.restart_server(server_index);
  }

  // Stands in for a controller that records `host` as the owner.
  static void start_controller_confirmations(Host& host) {
    host.node.spawn([&host](Runtime&) -> Task<> {
      while (true) {
        host.group->record_controller_confirmation(get_time());
        co_await sleep_for(wire::kReportInterval);
      }
    });
  }

  // Server 0 forgets that `second` has become the owner and written version 2. It then reaches only `first`
  // and server 2, which have missed that.
  void roll_back_change_of_owner(const std::function<Result<>()>& change_owner) {
    sim::Topology& topology = simulation.get_topology();
    sim::Node& server = storage.get_node(0);
    topology.isolate_node(first.node);
    topology.isolate_node(storage.get_node(2));
    const sim::DiskSnapshot snapshot = server.get_disk().take_snapshot();
    ASSERT_OK(change_owner());
    ASSERT_OK(second.write_block(0, 2));
    server.cut_power();
    server.get_disk().restore_snapshot(snapshot);
    reset_connections(first.node);
    reset_connections(second.node);
    reset_connections(storage.get_node(2));
    topology.heal_partitions();
    topology.partition_nodes({&first.node, &server, &storage.get_node(2)},
                             {&second.node, &storage.get_node(1)});
    storage.restart_server(0);
  }

  void expect_unconfirmed_replicas(size_t server_index) {
    reset_connections(storage.get_admin_node());
    simulation.run_for(10ms);
    for (const wire::LogLayout* log : list_logs()) {
      EXPECT_EQ(get_replica_state(server_index, *log).trust(), wire::REPLICA_TRUST_UNCONFIRMED);
    }
  }
};

TEST_F(RebootedReplicaTest, DeposedOwnerNeitherServesNorCommitsAfterARollback) {
  roll_back_change_of_owner([&] { return acquire_group(second, wire::OPEN_MODE_TAKEOVER); });
  const auto stale_commit = first.start_write(0, 3);

  EXPECT_FALSE(simulation.run_until([&] { return first.can_serve() || stale_commit.is_ready(); }, 30s));
  expect_unconfirmed_replicas(0);
  heal_and_drop_traffic(first);
  EXPECT_ERROR(first.run(stale_commit.wait()), ErrorCode::kNotOwner);
  EXPECT_EQ(second.read_block(0).value(), 2);
}

// The controller may not know yet that the handoff has completed.
TEST_F(RebootedReplicaTest, SourceInDoubtDoesNotReacquireAfterARollback) {
  start_controller_confirmations(first);
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first, second));
  roll_back_change_of_owner([&] { return second.run(second.group->resume_released(release)); });
  const auto outcome = first.start(first.group->resolve_in_doubt());

  EXPECT_FALSE(simulation.run_until([&] { return outcome.is_ready(); }, 1min));
  expect_unconfirmed_replicas(0);
}

TEST_F(RebootedReplicaTest, OwnerNeedsAConfirmationThatIsNewerThanTheReboot) {
  first.node.call([&] { first.group->record_controller_confirmation(get_time()); });
  storage.get_node(2).kill();
  reboot_server(1);
  EXPECT_FALSE(simulation.run_until([&] { return first.can_serve(); }, 20s));

  start_controller_confirmations(first);
  ASSERT_OK(first.run(first.group->wait_until_serving(), 2s));
  EXPECT_OK(first.write_block(0, 2, 2s));
}

TEST_F(RebootedReplicaTest, OwnerNeedsNoControllerIfAllMembersReturn) {
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).cut_power();
  }
  simulation.run_for(5s);
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).restart();
  }

  ASSERT_OK(first.run(first.group->wait_until_serving(), 3s));
  EXPECT_OK(first.write_block(0, 2, 2s));
}

TEST_F(RebootedReplicaTest, IdleOwnerConfirmsEveryLogForItsSuccessor) {
  start_controller_confirmations(first);
  storage.get_node(2).kill();
  reboot_server(1);
  simulation.run_for(7s);
  crash_host(first);

  ASSERT_OK(acquire_group(second, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second.read_block(0).value(), 1);
}

TEST_F(RebootedReplicaTest, AbortCompletesOnTwoServersAfterAReboot) {
  start_controller_confirmations(first);
  storage.get_node(2).kill();
  ASSERT_OK(prepare_handoff(first, second));
  second.restart_process();
  reboot_server(1);

  ASSERT_OK(first.run(first.group->abort_release(), 4s));
  EXPECT_EQ(first.read_block(0).value(), 1);
  EXPECT_OK(first.write_block(0, 2));
}

TEST_F(RebootedReplicaTest, ReleaseCarriesTheWitnessesOfTheFinalFlush) {
  second.open_group(layout);
  ASSERT_OK(second.run(second.group->connect()));
  sim::Node& server = storage.get_node(0);
  simulation.get_topology().partition_nodes({&server}, {&second.node, &storage.get_node(1)});
  storage.get_node(2).kill();
  const sim::DiskSnapshot snapshot = server.get_disk().take_snapshot();
  ASSERT_OK(first.write_block(0, 2));
  ASSERT_OK_AND_ASSIGN(const auto release, first.run(first.group->release(kMigrationId, "host-2")));
  first.restart_process();
  server.cut_power();
  server.get_disk().restore_snapshot(snapshot);
  storage.get_node(1).kill();
  heal_and_drop_traffic(second);
  storage.get_node(2).restart();
  storage.restart_server(0);

  second.start(second.group->resume_released(release));
  simulation.run_for(10s);
  reset_connections(storage.get_admin_node());
  simulation.run_for(10ms);
  EXPECT_EQ(storage.probe_replica(0, get_data_log().log_id()).value().status(), wire::LOG_STATUS_QUARANTINED);
}

class RevertedReplicaTest : public RebootedReplicaTest {
 protected:
  // In place of a controller. The argument has each server's clock ID.
  void synchronize_clocks(const std::vector<uint64_t>& clock_ids) {
    for (size_t index = 0; index < clock_ids.size(); ++index) {
      const auto open_record = storage.get_options(index).open_boot_record;
      const auto record =
          open_record(storage.get_server(index).server_id(), get_data_log().log_id() % 2).value();
      const wire::PoolTime pool_time{.clock_id = clock_ids[index], .time = 1s};
      storage.get_node(index).spawn([record, pool_time](Runtime&) -> Task<> {
        storage::synchronize_pool_time(*record, pool_time, get_time());
        co_return;
      });
    }
    simulation.run_for(5s);
  }

  // A snapshot of a machine's memory includes its boot records with all their metadata.
  void revert_first_server(Duration lost_time) {
    sim::Node& server = storage.get_node(0);
    storage.get_node(2).kill();
    const auto record = storage.get_options(0)
                            .open_boot_record(storage.get_server(0).server_id(), get_data_log().log_id() % 2)
                            .value();
    const uint64_t snapshot_counter = record->durable_counter;
    const sim::DiskSnapshot snapshot = server.get_disk().take_snapshot();
    ASSERT_OK(first.write_block(0, 2));
    crash_host(first);
    storage.get_node(1).freeze();
    server.kill();
    server.get_clock().set_drift(-999'999);
    simulation.run_for(lost_time);
    server.get_clock().set_drift(0);
    server.get_disk().restore_snapshot(snapshot);
    record->durable_counter = snapshot_counter;
    storage.get_node(2).restart();
    storage.restart_server(0);
    storage.wait_until_serving(2);
  }

  void take_over_after_revert(Duration lost_time) {
    revert_first_server(lost_time);
    if (!acquire_group(second, wire::OPEN_MODE_TAKEOVER)) {
      storage.get_node(1).thaw();
      ASSERT_OK(acquire_group(second, wire::OPEN_MODE_TAKEOVER));
    }
  }
};

TEST_F(RevertedReplicaTest, TakeoverAfterTheRollbackOfAMachineWithItsMemoryKeepsAFlushedWrite) {
  take_over_after_revert(0s);
  EXPECT_KNOWN_BUG("rollback_with_boot_record", "read_block", EXPECT_EQ(second.read_block(0).value(), 2));
}

TEST_F(RevertedReplicaTest, TakeoverCarriesThePoolTimeThatRevealsTheRollback) {
  synchronize_clocks({1, 1, 1});
  take_over_after_revert(3s);

  EXPECT_EQ(second.read_block(0).value(), 2);
}

TEST_F(RevertedReplicaTest, TakeoverComparesTheOldestClockThatTheServersRemember) {
  synchronize_clocks({1, 1, 1});
  for (uint64_t clock_id = 2; clock_id <= 16; ++clock_id) {
    synchronize_clocks({clock_id, 100 + clock_id, 100 + clock_id});
  }
  take_over_after_revert(5s);

  EXPECT_EQ(second.read_block(0).value(), 2);
}

// Exports and repairs begin with these probes, possibly before the servers have reported to the leader.
TEST_F(RevertedReplicaTest, ControllersProbesFindNoQuorumWithTheRevertedMachine) {
  synchronize_clocks({1, 1, 1});
  synchronize_clocks({2, 3, 3});
  revert_first_server(3s);
  storage.wait_until_serving(0);

  const repair::ReplicaCaller caller(storage.get_admin_pool(), get_data_log());
  const wire::Membership membership = get_data_log().membership();
  const auto quorum = storage.get_admin_node().run(caller.probe_members(membership, 100ms));
  ASSERT_FALSE(quorum);
  EXPECT_THAT(quorum.error().message, testing::HasSubstr("storage-0: unconfirmed"));
  const repair::ReplicaReplies replies = storage.get_admin_node().run(caller.probe_servers(membership));
  EXPECT_EQ(repair::find_reply(replies, storage.get_server(0)).get_contribution(),
            wire::Contribution::kUnconfirmedVote);
  EXPECT_EQ(repair::find_reply(replies, storage.get_server(2)).get_contribution(),
            wire::Contribution::kConfirmedVote);
}

TEST_F(RevertedReplicaTest, ReplacementWaitsForTheOutgoingMemberThatHasAFlushedWrite) {
  synchronize_clocks({1, 1, 1});
  revert_first_server(3s);
  storage.wait_until_serving(0);
  wire::LogLayout log = get_data_log();
  const repair::ReplicaCaller caller(storage.get_admin_pool(), log);
  sim::Node& admin = storage.get_admin_node();
  ASSERT_OK(admin.run(caller.create_replica(storage.get_server(3), log.membership())));
  log.mutable_membership()->set_number(log.membership().number() + 1);
  for (const size_t index : {0, 2, 3}) {
    *log.mutable_membership()->add_next_members() = storage.get_server(index);
  }
  const auto finish_replacement = [&] {
    return admin.run(repair::finish_replacement(storage.get_admin_pool(), log,
                                                [](wire::Membership) -> Task<Result<>> { co_return {}; }));
  };

  EXPECT_ERROR(finish_replacement(), ErrorCode::kUnavailable);
  storage.get_node(1).thaw();
  const wire::Position flushed =
      wire::decode_position(storage.probe_replica(1, log.log_id()).value().state().last());
  ASSERT_OK(finish_replacement());
  EXPECT_EQ(wire::decode_position(storage.probe_replica(3, log.log_id()).value().state().last()), flushed);
}

TEST_F(RevertedReplicaTest, TakeoverRevealsTheRollbackOfAMachineThatFollowsAnotherLeadersClock) {
  synchronize_clocks({1, 2, 2});
  take_over_after_revert(3s);

  EXPECT_KNOWN_BUG("rollback_with_boot_record", "read_block", EXPECT_EQ(second.read_block(0).value(), 2));
}

}  // namespace
}  // namespace handoff::replication
