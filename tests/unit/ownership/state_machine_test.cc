#include "ownership/state_machine.h"

#include <gtest/gtest.h>

namespace handoff::ownership {
namespace {

constexpr Epoch kEpoch{3};
constexpr MigrationId kMigrationId{7};
constexpr TimePoint kStartTime{10s};

class StateMachineTest : public testing::Test {
 protected:
  void acquire_ownership() {
    machine.start_election();
    machine.start_recovered_epoch(kEpoch);
    machine.start_serving();
  }

  void acquire_and_release() {
    acquire_ownership();
    machine.start_drain();
    machine.record_release(kMigrationId);
  }

  // Its last record has committed.
  static wire::ReplicaState create_replica(Epoch epoch, wire::OwnershipState state,
                                           MigrationId migration_id = MigrationId(0)) {
    wire::OwnershipRecord record;
    record.set_state(state);
    record.set_migration_id(migration_id);
    wire::ReplicaState replica;
    replica.set_metadata(record.SerializeAsString());
    replica.set_promised_epoch(epoch);
    replica.mutable_last()->set_epoch(epoch);
    replica.mutable_last()->set_sequence(2);
    *replica.mutable_committed() = replica.last();
    return replica;
  }

  static wire::ReplicaState create_uncommitted_replica(Epoch epoch, wire::OwnershipState state) {
    wire::ReplicaState replica = create_replica(epoch, state);
    replica.mutable_committed()->set_epoch(kEpoch);
    replica.mutable_committed()->set_sequence(1);
    return replica;
  }

  std::optional<Ended::Cause> find_end_cause(Epoch epoch, wire::OwnershipState state,
                                             MigrationId migration_id = MigrationId(0)) const {
    const wire::ReplicaState replica = create_replica(epoch, state, migration_id);
    if (machine.get_displacement(replica) == Displacement::kNone) {
      return std::nullopt;
    }
    return machine.make_displacement_end(replica).cause;
  }

  StateMachine machine{"host-1", GroupId(1), [] {}};
};

TEST_F(StateMachineTest, SourceDistinguishesItsDestinationFromATakeover) {
  acquire_and_release();
  EXPECT_EQ(find_end_cause(kEpoch, wire::OWNERSHIP_STATE_OWNED), std::nullopt);
  EXPECT_EQ(find_end_cause(kEpoch + 1, wire::OWNERSHIP_STATE_PREPARED), std::nullopt);
  EXPECT_EQ(find_end_cause(kEpoch + 1, wire::OWNERSHIP_STATE_SURRENDERED), std::nullopt);
  EXPECT_EQ(find_end_cause(kEpoch + 1, wire::OWNERSHIP_STATE_RESUMED), Ended::kHandedOff);
  EXPECT_EQ(find_end_cause(kEpoch + 2, wire::OWNERSHIP_STATE_SURRENDERED), Ended::kHandedOff);
  EXPECT_EQ(find_end_cause(kEpoch + 5, wire::OWNERSHIP_STATE_OWNED, kMigrationId), Ended::kHandedOff);
  EXPECT_EQ(find_end_cause(kEpoch + 3, wire::OWNERSHIP_STATE_OWNED), Ended::kLost);
}

TEST_F(StateMachineTest, RevocationLastsThroughTheAbortButNotIntoTheNextHandoff) {
  acquire_and_release();
  machine.record_commit_revocation();
  machine.start_reacquisition(kStartTime);
  EXPECT_EQ(find_end_cause(kEpoch + 1, wire::OWNERSHIP_STATE_RESUMED), std::nullopt);

  machine.start_recovered_epoch(kEpoch + 2);
  machine.start_serving();
  machine.start_drain();
  machine.record_release(MigrationId(kMigrationId + 1));
  EXPECT_EQ(find_end_cause(kEpoch + 3, wire::OWNERSHIP_STATE_RESUMED), Ended::kHandedOff);
}

TEST_F(StateMachineTest, DestinationResumesOnlyFromItsOwnCurrentRelease) {
  machine.record_probed_epoch(kEpoch);
  wire::Release release;
  release.set_migration_id(kMigrationId);
  release.set_epoch(kEpoch - 1);
  release.set_destination_host("host-2");
  EXPECT_EQ(machine.start_resume(release).error().code, ErrorCode::kInvalidArgument);
  release.set_destination_host("host-1");
  EXPECT_EQ(machine.start_resume(release).error().code, ErrorCode::kStaleEpoch);
  EXPECT_TRUE(machine.is_in<Unowned>());

  release.set_epoch(kEpoch);
  const Result<wire::OwnershipRecord> record = machine.start_resume(release);
  ASSERT_TRUE(record);
  EXPECT_EQ(record->epoch(), kEpoch + 1);
  EXPECT_EQ(record->state(), wire::OWNERSHIP_STATE_RESUMED);
  machine.start_reacquisition(kStartTime);
  EXPECT_EQ(machine.start_recovered_epoch(kEpoch + 5).migration_id(), kMigrationId);
  EXPECT_TRUE(machine.is_incoming_handoff_undecided());
  machine.start_serving();
  EXPECT_FALSE(machine.is_incoming_handoff_undecided());
}

TEST_F(StateMachineTest, ResumedRecordThatAFencedReplicaHasCopiedDisplacesNobody) {
  const wire::ReplicaState resumed = create_uncommitted_replica(kEpoch + 1, wire::OWNERSHIP_STATE_RESUMED);
  acquire_and_release();
  machine.start_reacquisition(kStartTime);
  machine.record_fenced_replica(resumed, ServerId(1));
  machine.record_fenced_replica(create_replica(kEpoch, wire::OWNERSHIP_STATE_OWNED), ServerId(2));

  EXPECT_EQ(machine.get_displacement(resumed, ServerId(1)), Displacement::kUnconfirmed);
  EXPECT_EQ(machine.get_displacement(resumed, ServerId(2)), Displacement::kNone);
  EXPECT_EQ(machine.make_displacement_end(resumed).cause, Ended::kLost);
}

TEST_F(StateMachineTest, RetainedLeaseLastsThroughRepeatedReacquisitionsOnly) {
  acquire_and_release();
  machine.record_handoff_abort(kStartTime + 3s);
  machine.start_reacquisition(kStartTime);
  machine.start_recovered_epoch(kEpoch + 2);
  machine.start_reacquisition(kStartTime + 1s);
  EXPECT_EQ(machine.find_interruption()->start_time, kStartTime);
  EXPECT_EQ(machine.find_interruption()->retained_lease_end_time, kStartTime + 3s);

  machine.start_recovered_epoch(kEpoch + 5);
  machine.start_serving();
  machine.start_drain();
  machine.start_reacquisition(kStartTime + 2s);
  EXPECT_EQ(machine.find_interruption()->retained_lease_end_time, TimePoint::min());
}

TEST_F(StateMachineTest, OnlyACommittedOwnershipRecordInARejectionEndsAnOwner) {
  acquire_ownership();
  constexpr RejectingLog kFencedOwnershipLog{.is_ownership_log = true};
  wire::LogResponse rejection;
  *rejection.mutable_state() = create_uncommitted_replica(kEpoch + 3, wire::OWNERSHIP_STATE_OWNED);
  EXPECT_FALSE(machine.find_rejection_end(rejection, kFencedOwnershipLog));
  EXPECT_TRUE(machine.find_rejection_end(rejection, {.has_accepting_quorum = true}));

  *rejection.mutable_state() = create_replica(kEpoch + 3, wire::OWNERSHIP_STATE_OWNED);
  EXPECT_TRUE(machine.find_rejection_end(rejection, kFencedOwnershipLog));
}

using StateMachineDeathTest = StateMachineTest;

TEST_F(StateMachineDeathTest, ReleasedSourceCannotServeWithoutANewEpoch) {
  acquire_and_release();
  EXPECT_DEATH(machine.start_serving(), "from=released to=owned");
  machine.start_reacquisition(kStartTime);
  EXPECT_DEATH(machine.start_serving(), "from=reacquiring to=owned");
  EXPECT_DEATH(machine.start_recovered_epoch(kEpoch), "the epoch did not increase");
  EXPECT_DEATH(machine.start_recovered_epoch(kEpoch + 2), "the handoff is undecided");
  EXPECT_DEATH(machine.record_commit_revocation(), "revoked too late");
}

TEST_F(StateMachineDeathTest, AttachThatHasNotServedCannotReacquire) {
  machine.start_election();
  machine.start_recovered_epoch(kEpoch);
  EXPECT_DEATH(machine.start_reacquisition(kStartTime), "from=acquiring to=reacquiring");
}

}  // namespace
}  // namespace handoff::ownership
