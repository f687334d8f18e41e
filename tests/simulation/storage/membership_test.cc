#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

class MembershipTest : public StorageTest {
 protected:
  // A compare-and-swap on `log`. An error from on_joint is that of a controller that crashes after the store.
  repair::StoreMembership make_store(std::function<Result<>()> on_joint = [] { return Result<>(); }) {
    return [this, on_joint](wire::Membership next) -> Task<Result<>> {
      if (next.number() != log.membership().number() + 1) {
        co_return make_error(ErrorCode::kFailedPrecondition, "compare-and-swap failed");
      }
      *log.mutable_membership() = next;
      co_return next.next_members().empty() ? Result<>() : on_joint();
    };
  }

  // Replaces server 2 by server 3.
  Result<wire::Membership> replace_member(repair::StoreMembership store) {
    return admin.run(repair::replace_member(pool, log, ServerId(storage.get_server(2).server_id()),
                                            storage.get_server(3), std::move(store)));
  }

  void stop_after_storing_joint_membership() {
    EXPECT_ERROR(
        replace_member(make_store([]() -> Result<> { return make_error(ErrorCode::kCancelled, "crash"); })),
        ErrorCode::kCancelled);
  }

  repair::ReplicaCaller caller{pool, LogId(log.log_id())};
};

TEST_F(MembershipTest, ReplacementCarriesDataEpochAndLeaseToNewMember) {
  const TestWrite last = write_records({0, 2}, 6);
  second_host.fence_replica(1, Epoch(6));
  second_host.fence_replica(2, Epoch(6));
  storage.get_node(2).cut_power();
  simulation.run_for(10s);
  ASSERT_OK(replace_member(make_store()));

  EXPECT_EQ(log.membership().number(), 3U);
  EXPECT_GT(Duration(get_state(3).previous_leases_remaining_ns()), 2s);
  EXPECT_TRUE(first_host.check_data(3, last));
  first_host.log = log;
  EXPECT_EQ(first_host.append_record(3, {.previous = last.get_position()}), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_OK(admin.run(repair::synchronize_log(pool, log)));
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(MembershipTest, OldMembershipLosesItsQuorum) {
  first_host.replicate_record({0, 1, 2}, {});
  ASSERT_OK(replace_member(make_store()));

  const wire::LogResponse rejection = second_host.fence_replica(0, Epoch(6));
  EXPECT_EQ(rejection.status(), wire::LOG_STATUS_STALE_MEMBERSHIP);
  EXPECT_EQ(rejection.state().membership().number(), 3U);
  EXPECT_EQ(first_host.append_record(1, {.previous = {Epoch(3), Sequence(1)}}),
            wire::LOG_STATUS_STALE_MEMBERSHIP);
  // A delayed creation must not bring the removed replica back empty.
  restart_server(2);
  EXPECT_EQ(
      admin.run(caller.create_replica(storage.get_server(2), first_host.log.membership())).value().status(),
      wire::LOG_STATUS_STALE_MEMBERSHIP);
  EXPECT_EQ(first_host.append_record(2, {}), wire::LOG_STATUS_UNKNOWN_LOG);
}

TEST_F(MembershipTest, LearnerNeitherVotesNorServesReads) {
  const TestWrite last = write_records({0, 1, 2}, 2);
  stop_after_storing_joint_membership();
  ASSERT_EQ(get_state(3).last().sequence(), 2U);
  first_host.log = log;
  EXPECT_EQ(first_host.fence_replica(3, Epoch(6)).status(), wire::LOG_STATUS_UNKNOWN_LOG);
  EXPECT_EQ(first_host.append_record(3, {.previous = last.get_position()}), wire::LOG_STATUS_UNKNOWN_LOG);
  EXPECT_EQ(first_host.call(3, wire::kRead, TestHost::make_read({})).status(), wire::LOG_STATUS_UNKNOWN_LOG);
}

TEST_F(MembershipTest, ResumedReplacementIncludesRecordsCommittedUnderOldMembership) {
  stop_after_storing_joint_membership();
  const TestWrite last = write_records({0, 2}, 2);
  storage.get_node(0).kill();
  ASSERT_OK(admin.run(repair::finish_replacement(pool, log, make_store())));
  EXPECT_TRUE(first_host.check_data(1, last));
  EXPECT_TRUE(first_host.check_data(3, last));
}

TEST_F(MembershipTest, ResumedReplacementCreatesTheMissingReplicaThatItsQuorumNeeds) {
  storage.get_node(1).kill();
  first_host.log = log = storage.create_log({0, 1, 2});
  const TestWrite last = write_records({0, 2}, 2);
  stop_after_storing_joint_membership();
  storage.get_node(2).kill();
  restart_server(1);
  ASSERT_EQ(storage.probe_replica(1, LogId(log.log_id())).value().status(), wire::LOG_STATUS_UNKNOWN_LOG);

  ASSERT_OK(admin.run(repair::finish_replacement(pool, log, make_store())));
  EXPECT_TRUE(first_host.check_data(1, last));
  EXPECT_TRUE(first_host.check_data(3, last));
}

TEST_F(MembershipTest, LoserOfElectionGainsNoVoteFromNewMember) {
  ASSERT_EQ(second_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_OK);
  first_host.fence_replica(1, Epoch(3));
  first_host.fence_replica(2, Epoch(3));
  ASSERT_OK(replace_member(make_store()));
  second_host.log = log;
  EXPECT_EQ(second_host.fence_replica(3, Epoch(3)).status(), wire::LOG_STATUS_STALE_EPOCH);
}

TEST_F(MembershipTest, RollsBackWhenNewServerDiesAndCanTryAgain) {
  const TestWrite last = write_records({0, 1, 2}, 2);
  EXPECT_ERROR(replace_member(make_store([&] {
                 storage.get_node(3).cut_power();
                 return Result<>();
               })),
               ErrorCode::kUnavailable);
  EXPECT_EQ(log.membership().number(), 3U);
  EXPECT_TRUE(log.membership().next_members().empty());
  first_host.log = log;
  write_records({0, 1, 2}, 1, last.get_position());

  restart_server(3);
  simulation.run_for(1s);
  ASSERT_OK(replace_member(make_store()));
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(MembershipTest, RemovedServerCanBecomeMemberAgain) {
  write_records({0, 1, 2}, 3);
  ASSERT_OK(replace_member(make_store()));
  ASSERT_OK(admin.run(repair::replace_member(pool, log, ServerId(storage.get_server(0).server_id()),
                                             storage.get_server(2), make_store())));
  // A delayed copy of the first removal.
  EXPECT_ERROR(admin.run(repair::remove_replica(pool, storage.get_server(2), LogId(log.log_id()), 3)),
               ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(MembershipTest, ReplacementNeedsQuorumOfOldMembers) {
  storage.get_node(1).kill();
  storage.get_node(2).kill();
  EXPECT_ERROR(replace_member(make_store()), ErrorCode::kUnavailable);
  EXPECT_EQ(log.membership().number(), 1U);
  EXPECT_TRUE(admin.run(repair::list_logs(pool, storage.get_server(3))).value().empty());
}

TEST_F(MembershipTest, SynchronizationCreatesReplicaThatWasDownAtCreation) {
  storage.get_node(2).kill();
  first_host.log = log = storage.create_log({0, 1, 2});
  write_records({0, 1}, 2);
  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().failed_server_ids.size(), 1U);
  restart_server(2);
  simulation.run_for(1s);
  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().catch_up_count, 1U);
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(MembershipTest, DeletedLogStaysDeleted) {
  const wire::LogLayout other_log = storage.create_log({0, 1, 2});
  write_records({0, 1, 2}, 1);
  ASSERT_OK(admin.run(repair::delete_log(pool, log)));
  storage.get_node(0).cut_power();
  restart_server(0);

  EXPECT_ERROR(admin.run(repair::create_log(pool, log)), ErrorCode::kUnavailable);
  EXPECT_EQ(first_host.append_record(0, {}), wire::LOG_STATUS_DELETED);
  ASSERT_OK_AND_ASSIGN(const auto logs, admin.run(repair::list_logs(pool, storage.get_server(0))));
  ASSERT_EQ(logs.size(), 1U);
  EXPECT_EQ(logs[0].log_id, other_log.log_id());
}

}  // namespace
}  // namespace handoff::storage
