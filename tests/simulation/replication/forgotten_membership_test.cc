// A rollback erases a membership from a replica, and the owner has not heard of that membership.

#include "replication/repair/reinstatement.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The data logs are on servers 0 to 2, and the ownership log is on servers 4 to 6, which never fail.
class ForgottenMembershipTest : public testing::Test, protected ReplicationCluster {
 protected:
  ForgottenMembershipTest() : ReplicationCluster(1, {.server_count = 7}) {}

  void SetUp() override {
    *layout.mutable_ownership_log() = storage.create_log({4, 5, 6});
    ASSERT_OK(acquire_group(first_host));
    ASSERT_OK(first_host.write_block(0, 1));
    simulation.run_for(5s);
  }

  sim::DiskSnapshot take_snapshot(size_t server_index) {
    return storage.get_node(server_index).get_disk().take_snapshot();
  }

  void roll_back_server(size_t server_index, const sim::DiskSnapshot& snapshot) {
    storage.get_node(server_index).cut_power();
    storage.get_node(server_index).get_disk().restore_snapshot(snapshot);
    storage.restart_server(server_index);
    reset_connections(storage.get_admin_node());
    simulation.run_for(10ms);
  }

  // Servers 1 and 3 would witness the counters of server 0.
  void partition_peers() {
    simulation.get_topology().partition_nodes({&storage.get_node(0)},
                                              {&storage.get_node(1), &storage.get_node(3)});
  }

  // The owner crashes. If `commit` has succeeded, its successor must read version 2.
  void expect_no_lost_commit(const Future<Result<>>& commit, const std::vector<size_t>& absent_indexes) {
    simulation.run_for(20s);
    const uint64_t min_version = commit.is_ready() && first_host.run(commit.wait()) ? 2 : 1;
    crash_host(first_host);
    partition_servers(second_host, absent_indexes);
    // Only the first data log is under test.
    *layout.mutable_disks(0)->mutable_overlay()->mutable_logs(1) = storage.create_log({4, 5, 6});
    ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
    EXPECT_GE(second_host.read_block(0).value(), min_version);
  }

  // Repeats the owner's empty append on server 0, and returns the replica's trust afterwards.
  wire::ReplicaTrust send_confirming_append(uint64_t membership_number, uint64_t commit_sequence) {
    const wire::LogResponse probe = storage.probe_replica(0, LogId(get_data_log().log_id())).value();
    wire::AppendRequest request;
    request.set_membership_number(membership_number);
    request.set_epoch(probe.state().promised_epoch());
    *request.mutable_holder() = probe.state().holder();
    *request.mutable_previous() = probe.state().last();
    request.set_commit_sequence(commit_sequence);
    request.set_confirmed_start_id(probe.stamp().start_id());
    const repair::ReplicaCaller caller(storage.get_admin_pool(), get_data_log());
    const auto reply =
        storage.get_admin_node().run(caller.call(storage.get_server(0), wire::kAppend, request));
    EXPECT_EQ(reply.value().status(), wire::LOG_STATUS_OK);
    return get_replica_state(0, get_data_log()).trust();
  }

  wire::LogLayout& log = *list_logs()[1];
};

TEST_F(ForgottenMembershipTest, AcknowledgementFromBeforeAReinstatementCommitsNothing) {
  const sim::DiskSnapshot first_snapshot = take_snapshot(0);
  const sim::DiskSnapshot second_snapshot = take_snapshot(1);
  partition_servers(first_host, {0, 2});
  const auto commit = first_host.start_write(0, 2);
  simulation.run_for(100ms);
  partition_servers(first_host, {1});
  roll_back_server(1, second_snapshot);
  ASSERT_OK(storage.get_admin_node().run(
      repair::reinstate_replicas(storage.get_admin_pool(), log, create_membership_store(log))));
  roll_back_server(0, first_snapshot);
  heal_and_drop_traffic(first_host);
  partition_servers(first_host, {1, 2});

  expect_no_lost_commit(commit, {0});
}

TEST_F(ForgottenMembershipTest, FormerMembersCommitNothingAfterAReplacement) {
  const sim::DiskSnapshot snapshot = take_snapshot(0);
  partition_servers(first_host, {0, 1, 2, 3});
  simulation.get_topology().isolate_node(storage.get_node(2));
  ASSERT_OK(storage.get_admin_node().run(replace_server(log, 0, 3)));
  reset_connections(storage.get_node(2));
  reset_connections(storage.get_admin_node());
  heal_and_drop_traffic(first_host);
  partition_peers();
  partition_servers(first_host, {1, 3});
  roll_back_server(0, snapshot);

  expect_no_lost_commit(first_host.start_write(0, 2), {0, 2});
}

TEST_F(ForgottenMembershipTest, OwnerLearnsTheMembershipFromTheThirdMemberAndContinues) {
  const sim::DiskSnapshot snapshot = take_snapshot(0);
  partition_servers(first_host, {0, 1, 2, 3});
  ASSERT_OK(storage.get_admin_node().run(replace_server(log, 0, 3)));
  roll_back_server(0, snapshot);
  heal_and_drop_traffic(first_host);

  EXPECT_OK(first_host.write_block(0, 2, 5s));
}

TEST_F(ForgottenMembershipTest, IdleOwnerConfirmsAReplicaThatMissedAMembershipBesideALostMember) {
  storage.get_node(2).cut_power();
  ASSERT_OK(storage.get_admin_node().run(replace_server(log, 1, 3)));
  ASSERT_OK(first_host.write_block(0, 2));
  storage.get_node(0).kill();
  storage.restart_server(2);
  // In place of a controller's answers.
  for (int count = 0; count < 15; ++count) {
    simulation.run_for(1s);
    first_host.node.spawn([this](Runtime&) -> Task<> {
      first_host.group->record_controller_confirmation(get_time());
      co_return;
    });
  }
  reset_connections(storage.get_admin_node());
  simulation.run_for(10ms);
  ASSERT_EQ(get_replica_state(2, log).last().sequence(), get_replica_state(3, log).last().sequence());
  ASSERT_EQ(get_replica_state(2, log).trust(), wire::REPLICA_TRUST_UNCONFIRMED);

  EXPECT_FALSE(storage.get_admin_node().run(
      repair::reinstate_replicas(storage.get_admin_pool(), log, create_membership_store(log))));
  simulation.run_for(3s);

  EXPECT_EQ(get_replica_state(2, log).membership().number(), log.membership().number());
  EXPECT_EQ(get_replica_state(2, log).trust(), wire::REPLICA_TRUST_CONFIRMED);
}

// A confirmed replica would vote for a host that has the same outdated membership.
TEST_F(ForgottenMembershipTest, AppendDoesNotConfirmAReplicaWithAnOlderMembership) {
  crash_host(first_host);
  roll_back_server(0, take_snapshot(0));
  const uint64_t last_sequence = get_replica_state(0, log).last().sequence();

  EXPECT_EQ(send_confirming_append(3, last_sequence), wire::REPLICA_TRUST_UNCONFIRMED);
  EXPECT_EQ(send_confirming_append(1, last_sequence), wire::REPLICA_TRUST_CONFIRMED);
}

// The owner has no witness of the records that a replacement or a reinstatement has copied.
TEST_F(ForgottenMembershipTest, AppendDoesNotConfirmAReplicaThatLacksCommittedRecords) {
  crash_host(first_host);
  roll_back_server(0, take_snapshot(0));
  const uint64_t last_sequence = get_replica_state(0, log).last().sequence();

  EXPECT_EQ(send_confirming_append(1, last_sequence + 1), wire::REPLICA_TRUST_UNCONFIRMED);
  EXPECT_EQ(send_confirming_append(1, last_sequence), wire::REPLICA_TRUST_CONFIRMED);
}

}  // namespace
}  // namespace handoff::replication
