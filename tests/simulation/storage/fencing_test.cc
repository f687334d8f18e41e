#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/storage/test_host.h"
#include "tests/support/guards/removable_guards.h"

namespace handoff::storage {
namespace {

using FencingTest = StorageTest;

constexpr TestWrite kOldWrite{.epoch = Epoch(3), .seed = 1};
constexpr TestWrite kNewWrite{.previous = {Epoch(3), Sequence(1)}, .epoch = Epoch(6), .seed = 2};
constexpr TestWrite kDelayedWrite{.previous = {Epoch(3), Sequence(1)}, .epoch = Epoch(3), .seed = 3};

TEST_F(FencingTest, RejectsStaleEpochWriteAfterPowerLoss) {
  first_host.replicate_record({0}, kOldWrite);
  ASSERT_EQ(second_host.fence_replica(0, Epoch(6)).status(), wire::LOG_STATUS_OK);
  storage.get_node(0).cut_power();
  restart_server(0);

  EXPECT_EQ(first_host.append_record(0, kDelayedWrite), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_EQ(get_state(0).last().sequence(), 1U);
  EXPECT_EQ(storage.get_status(0).stale_epoch_rejection_count(), 1U);
}

TEST_F(FencingTest, AppendOfHigherEpochFencesWritesAndOwnerReads) {
  first_host.replicate_record({0}, kOldWrite);
  second_host.replicate_record({0}, kNewWrite);

  EXPECT_EQ(first_host.append_record(0, kDelayedWrite), wire::LOG_STATUS_STALE_EPOCH);
  wire::ReadRequest read = TestHost::make_read({Epoch(3), Sequence(1)});
  read.set_epoch(3);
  EXPECT_EQ(first_host.call(0, wire::kRead, read).status(), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_TRUE(second_host.check_data(0, kNewWrite));
}

TEST_F(FencingTest, WithoutEpochCheckDelayedWriteOverwritesNewerData) {
  const ScopedGuardRemoval removal("epoch_check");
  first_host.replicate_record({0}, kOldWrite);
  second_host.replicate_record({0}, kNewWrite);
  ASSERT_TRUE(second_host.check_data(0, kNewWrite));

  EXPECT_EQ(first_host.append_record(0, kDelayedWrite), wire::LOG_STATUS_OK);
  EXPECT_TRUE(second_host.check_data(0, kDelayedWrite, kNewWrite.get_position()));
}

TEST_F(FencingTest, FenceReportsAppendThatWasAdmittedButNotYetDurable) {
  storage.get_node(0).get_disk().set_stalled(true);
  std::optional<wire::LogResponse> append_response;
  std::optional<wire::LogResponse> fence_response;
  first_host.node.spawn([&](Runtime&) -> Task<> {
    append_response = (co_await first_host.start_append(0, kOldWrite)).value().message;
  });
  simulation.run_for(10ms);
  second_host.node.spawn([&](Runtime&) -> Task<> {
    fence_response =
        (co_await second_host.start_call(0, wire::kFence, TestHost::make_fence(Epoch(6)))).value().message;
  });
  simulation.run_for(1s);
  ASSERT_FALSE(append_response || fence_response);

  storage.get_node(0).get_disk().set_stalled(false);
  ASSERT_TRUE(simulation.run_until([&] { return append_response && fence_response; }));
  EXPECT_EQ(append_response->status(), wire::LOG_STATUS_OK);
  EXPECT_EQ(fence_response->status(), wire::LOG_STATUS_OK);
  EXPECT_EQ(wire::decode_position(fence_response->state().last()), kOldWrite.get_position());
}

TEST_F(FencingTest, PromisesAnEpochToOneIncarnation) {
  EXPECT_EQ(first_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_OK);
  EXPECT_EQ(second_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_EQ(first_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_OK);
  first_host.holder.set_incarnation(2);
  EXPECT_EQ(first_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_STALE_EPOCH);
}

TEST_F(FencingTest, AppendOfElectionWinnerReplacesHolder) {
  ASSERT_EQ(second_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_OK);
  first_host.replicate_record({0}, kOldWrite);
  EXPECT_EQ(get_state(0).holder().host_name(), "host-0");
  EXPECT_EQ(second_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_STALE_EPOCH);
}

// The recovery of a data log accepts a promise of its own epoch, which a membership change may have copied.
wire::FenceRequest make_recovery_fence(Epoch epoch) {
  wire::FenceRequest request = TestHost::make_fence(epoch);
  request.set_max_promised_epoch(epoch);
  return request;
}

TEST_F(FencingTest, RecoveryFenceRejectsSecondHolderOfAnEpoch) {
  EXPECT_EQ(first_host.call(0, wire::kFence, make_recovery_fence(Epoch(3))).status(), wire::LOG_STATUS_OK);
  EXPECT_EQ(second_host.call(0, wire::kFence, make_recovery_fence(Epoch(3))).status(),
            wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_EQ(first_host.call(0, wire::kFence, make_recovery_fence(Epoch(3))).status(), wire::LOG_STATUS_OK);
}

TEST_F(FencingTest, CopiedPromiseAcceptsARecoveryFenceOnlyBeforeItsEpochHasARecord) {
  const repair::ReplicaCaller caller(pool, log);
  ASSERT_OK(admin.run(caller.set_membership(storage.get_server(0), log.membership(), Epoch(3))));
  EXPECT_EQ(first_host.call(0, wire::kFence, make_recovery_fence(Epoch(3))).status(), wire::LOG_STATUS_OK);

  first_host.replicate_record({0, 1}, kOldWrite);
  ASSERT_EQ(admin.run(repair::synchronize_log(pool, log)).value().catch_up_count, 1U);
  EXPECT_EQ(second_host.call(2, wire::kFence, make_recovery_fence(Epoch(3))).status(),
            wire::LOG_STATUS_STALE_EPOCH);
}

TEST_F(FencingTest, ReplicaThatVotedForTheLoserAcceptsTheWinnerAfterACatchUp) {
  ASSERT_EQ(second_host.fence_replica(2, Epoch(3)).status(), wire::LOG_STATUS_OK);
  first_host.replicate_record({0, 1}, kOldWrite);
  ASSERT_EQ(admin.run(repair::synchronize_log(pool, log)).value().catch_up_count, 1U);
  EXPECT_EQ(first_host.append_record(2, kDelayedWrite), wire::LOG_STATUS_OK);
}

TEST_F(FencingTest, RejectsSecondWriterOfAnEpochAfterPowerLoss) {
  ASSERT_EQ(first_host.fence_replica(0, Epoch(3)).status(), wire::LOG_STATUS_OK);
  first_host.replicate_record({0}, kOldWrite);
  storage.get_node(0).cut_power();
  restart_server(0);

  EXPECT_EQ(second_host.append_record(0, {.epoch = Epoch(3), .seed = 2}), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_EQ(second_host.append_record(0, kDelayedWrite), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_EQ(first_host.append_record(0, kDelayedWrite), wire::LOG_STATUS_OK);
}

class AuthenticatedFencingTest : public StorageTest {
 protected:
  AuthenticatedFencingTest() : StorageTest({.has_identities = true}) {}
};

TEST_F(AuthenticatedFencingTest, HostMayNameOnlyItselfAsHolder) {
  first_host.replicate_record({0}, kOldWrite);
  second_host.holder = first_host.holder;
  EXPECT_ERROR(second_host.try_call(0, wire::kFence, TestHost::make_fence(Epoch(6))),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(second_host.node.run(second_host.start_append(0, kNewWrite)), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(second_host.try_call(0, wire::kHeartbeat), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(second_host.try_call(0, wire::kDeleteLog), ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_state(0).promised_epoch(), 3U);
}

}  // namespace
}  // namespace handoff::storage
