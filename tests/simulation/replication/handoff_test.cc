#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class OwnershipHandoffTest : public AttachedGroupTest {
 protected:
  InDoubtOutcome resolve_in_doubt(Duration timeout) {
    return first.node.run(first.group->resolve_in_doubt(), {.timeout = timeout});
  }
};

TEST_F(OwnershipHandoffTest, DestinationServesOnlyAfterResumeAndReadsFinalWrites) {
  first.start_write(0, 2);
  first.start_write(kBlocksPerSegment, 3);
  ASSERT_OK(prepare_handoff(first, second));
  EXPECT_FALSE(first.can_serve() || second.can_serve());
  EXPECT_ERROR(second.write_block(0, 4), ErrorCode::kNotOwner);

  ASSERT_OK(second.run(second.group->record_resumed()));
  EXPECT_TRUE(second.can_serve());
  EXPECT_EQ(second.group->get_epoch(), first.group->get_epoch() + 1);
  EXPECT_EQ(second.read_block(0).value(), 2);
  EXPECT_EQ(second.read_block(kBlocksPerSegment).value(), 3);
}

TEST_F(OwnershipHandoffTest, EachStepTakesOneRoundTrip) {
  second.open_group(layout);
  ASSERT_OK(second.run(second.group->connect()));
  simulation.run_for(10ms);
  simulation.get_topology().set_default_link_options({.delay = 5ms});

  ASSERT_OK_AND_ASSIGN(const auto release, first.run(first.group->release(kMigrationId, "host-2"), 12ms));
  ASSERT_OK(second.run(second.group->acquire_released(release), 12ms));
  EXPECT_OK(second.run(second.group->record_resumed(), 12ms));
  EXPECT_OK(second.write_block(0, 2, 12ms));
}

TEST_F(OwnershipHandoffTest, HandoffInOneStepTakesOneRoundTrip) {
  first.start_write(0, 2);
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first, second));
  ASSERT_OK(second.run(second.group->connect()));
  simulation.run_for(10ms);
  simulation.get_topology().set_default_link_options({.delay = 5ms});

  ASSERT_OK(second.run(second.group->resume_released(release), 12ms));
  EXPECT_TRUE(second.can_serve());
  EXPECT_EQ(second.read_block(0).value(), 2);
  EXPECT_OK(second.write_block(0, 3, 12ms));
  EXPECT_EQ(resolve_in_doubt(50ms), InDoubtOutcome::kDestinationResumed);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtRejectsLateHandoffInOneStep) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first, second));
  ASSERT_OK(second.run(second.group->connect()));

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kReacquired);
  EXPECT_ERROR(second.run(second.group->resume_released(release)), ErrorCode::kNotOwner);
  EXPECT_OK(first.write_block(0, 2));
  expect_identical_replicas();
}

TEST_F(OwnershipHandoffTest, AbortFencesPreparedDestination) {
  const uint64_t epoch = first.group->get_epoch();
  ASSERT_OK(prepare_handoff(first, second));
  const auto deferred_commit = first.start_write(0, 2);
  simulation.run_for(1s);
  EXPECT_FALSE(deferred_commit.is_ready());

  ASSERT_OK(first.run(first.group->abort_release(), 10ms));
  EXPECT_EQ(first.group->get_epoch(), epoch + 2);
  EXPECT_TRUE(first.can_serve());
  EXPECT_OK(first.run(deferred_commit.wait()));
  EXPECT_ERROR(second.run(second.group->record_resumed()), ErrorCode::kNotOwner);
  expect_identical_replicas();
}

TEST_F(OwnershipHandoffTest, AbortSucceedsAfterDestinationFencedMinorityAndDied) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first, second));
  partition_servers(second, {1, 2});
  EXPECT_ERROR(second.run(second.group->acquire_released(release), 100ms), ErrorCode::kTimeout);
  second.restart_process();
  partition_servers(first, {2});

  ASSERT_OK(first.run(first.group->abort_release(), 10ms));
  ASSERT_OK(first.write_block(0, 2));
  simulation.get_topology().heal_partitions();
  expect_identical_replicas();
  EXPECT_EQ(first.read_block(0).value(), 2);
}

TEST_F(OwnershipHandoffTest, AbortIsValidAfterCancellationAtAnyPoint) {
  for (uint64_t version = 2; version < 60; ++version) {
    const auto commit = first.start_write(0, version);
    std::ignore = first.run(first.group->release(version, "host-2"), version * 25us);
    std::ignore = first.run(first.group->abort_release(), version % 7 * 400us);
    ASSERT_OK(first.run(first.group->abort_release(), 10ms));
    ASSERT_TRUE(first.can_serve());
    ASSERT_OK(first.run(commit.wait()));
    ASSERT_EQ(first.read_block(0).value(), version);
  }
}

TEST_F(OwnershipHandoffTest, AbortSupersedesFailedTakeoverThatBlocksItsQuorum) {
  ASSERT_OK(release_group(first, second));
  fence_replica(0, first.group->get_epoch() + 3);
  storage.get_node(1).kill();

  ASSERT_OK(first.run(first.group->abort_release(), 6s));
  EXPECT_OK(first.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, AbortFailsAfterTakeover) {
  ASSERT_OK(release_group(first, second));
  ASSERT_OK(acquire_group(third, wire::OPEN_MODE_TAKEOVER));

  EXPECT_ERROR(first.run(first.group->abort_release()), ErrorCode::kNotOwner);
  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kLost);
  EXPECT_OK(third.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, SourceCannotReacquireAfterResume) {
  ASSERT_OK(complete_handoff(first, second));
  EXPECT_ERROR(first.run(first.group->abort_release()), ErrorCode::kNotOwner);
}

TEST_F(OwnershipHandoffTest, DestinationDetachesAfterTheFenceOfAFailedAbort) {
  ASSERT_OK(complete_handoff(first, second));
  EXPECT_ERROR(first.run(first.group->abort_release()), ErrorCode::kNotOwner);
  simulation.run_for(1s);

  EXPECT_OK(second.run(second.group->detach(), 6s));
}

TEST_F(OwnershipHandoffTest, TwoHostsServeWithoutTheReacquisitionCheck) {
  const ScopedGuardRemoval removal("reacquisition_check");
  ASSERT_OK(complete_handoff(first, second));
  ASSERT_OK(first.run(first.group->abort_release()));
  EXPECT_TRUE(first.can_serve() && second.can_serve());
}

TEST_F(OwnershipHandoffTest, SourceInDoubtNeverFencesLiveDestination) {
  ASSERT_OK(prepare_handoff(first, second));
  storage.get_node(2).freeze();
  second.node.spawn([&](Runtime&) -> Task<> {
    co_await sleep_for(10s);
    EXPECT_OK(co_await second.group->record_resumed());
  });

  EXPECT_EQ(resolve_in_doubt(10100ms), InDoubtOutcome::kDestinationResumed);
  simulation.run_for(5s);
  EXPECT_TRUE(second.can_serve());
  EXPECT_ERROR(first.run(first.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtReacquiresAfterSurrender) {
  ASSERT_OK(prepare_handoff(first, second));
  ASSERT_OK(second.run(second.group->surrender()));

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kReacquired);
  EXPECT_ERROR(second.run(second.group->record_resumed()), ErrorCode::kNotOwner);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtReacquiresAfterLeaseExpiryAndRejectsLateResume) {
  ASSERT_OK(prepare_handoff(first, second));
  simulation.get_topology().isolate_node(second.node);
  EXPECT_ERROR(second.run(second.group->record_resumed(), 10ms), ErrorCode::kTimeout);

  EXPECT_GT(measure_time([&] { EXPECT_EQ(resolve_in_doubt(3100ms), InDoubtOutcome::kReacquired); }), 2900ms);
  simulation.get_topology().heal_partitions();
  EXPECT_ERROR(second.run(second.group->record_resumed()), ErrorCode::kNotOwner);
  EXPECT_OK(first.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, SourceInDoubtRecognizesResumeAfterFurtherHandoff) {
  ASSERT_OK(complete_handoff(first, second));
  ASSERT_OK(complete_handoff(second, third));

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kDestinationResumed);
  EXPECT_OK(third.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, RestartedDestinationCannotReuseItsEpoch) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first, second));
  ASSERT_OK(second.run(second.group->acquire_released(release)));
  second.restart_process();
  second.open_group(layout);

  EXPECT_ERROR(second.run(second.group->acquire_released(release)), ErrorCode::kStaleEpoch);
}

TEST_F(OwnershipHandoffTest, RejectsReleaseForAnotherHostOrGroup) {
  ASSERT_OK_AND_ASSIGN(auto release, release_group(first, second));
  third.open_group(layout);
  EXPECT_ERROR(third.run(third.group->acquire_released(release)), ErrorCode::kInvalidArgument);
  release.mutable_final_positions()->RemoveLast();
  EXPECT_ERROR(second.run(second.group->acquire_released(release)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(second.run(second.group->record_resumed()), ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace handoff::replication
