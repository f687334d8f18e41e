#include "ownership/state_machine.h"

#include <gtest/gtest.h>

namespace handoff::ownership {
namespace {

constexpr Epoch kEpoch{3};
constexpr MigrationId kMigrationId{7};

class StateMachineTest : public testing::Test {
 protected:
  void acquire_and_release() {
    machine.start_election();
    machine.start_recovered_epoch(kEpoch);
    machine.start_serving();
    machine.start_drain();
    machine.record_release(kMigrationId);
  }

  std::optional<Ended::Cause> find_end_cause(Epoch epoch, wire::OwnershipState state,
                                             MigrationId migration_id = MigrationId(0)) const {
    wire::OwnershipRecord record;
    record.set_epoch(epoch);
    record.set_state(state);
    record.set_migration_id(migration_id);
    const std::optional<Ended> end = machine.find_displacement(record);
    return end ? std::optional(end->cause) : std::nullopt;
  }

  StateMachine machine{"host-1", GroupId(1), [] {}};
};

TEST_F(StateMachineTest, SourceDistinguishesItsDestinationFromATakeover) {
  acquire_and_release();
  EXPECT_EQ(find_end_cause(kEpoch, wire::OWNERSHIP_STATE_OWNED), std::nullopt);
  EXPECT_EQ(find_end_cause(kEpoch + 1, wire::OWNERSHIP_STATE_SURRENDERED), std::nullopt);
  EXPECT_EQ(find_end_cause(kEpoch + 1, wire::OWNERSHIP_STATE_RESUMED), Ended::kHandedOff);
  EXPECT_EQ(find_end_cause(kEpoch + 2, wire::OWNERSHIP_STATE_SURRENDERED), Ended::kHandedOff);
  EXPECT_EQ(find_end_cause(kEpoch + 5, wire::OWNERSHIP_STATE_OWNED, kMigrationId), Ended::kHandedOff);
  EXPECT_EQ(find_end_cause(kEpoch + 3, wire::OWNERSHIP_STATE_OWNED), Ended::kLost);
}

TEST_F(StateMachineTest, RevocationLastsThroughTheAbortButNotIntoTheNextHandoff) {
  acquire_and_release();
  machine.record_commit_revocation();
  machine.start_reacquisition();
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
  machine.start_reacquisition();
  EXPECT_EQ(machine.start_recovered_epoch(kEpoch + 5).migration_id(), kMigrationId);
}

using StateMachineDeathTest = StateMachineTest;

TEST_F(StateMachineDeathTest, ReleasedSourceCannotServeWithoutANewEpoch) {
  acquire_and_release();
  EXPECT_DEATH(machine.start_serving(), "from=released to=owned");
  machine.start_reacquisition();
  EXPECT_DEATH(machine.start_serving(), "from=reacquiring to=owned");
  EXPECT_DEATH(machine.start_recovered_epoch(kEpoch), "the epoch did not increase");
}

}  // namespace
}  // namespace handoff::ownership
