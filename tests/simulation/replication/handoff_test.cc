#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class OwnershipHandoffTest : public AttachedGroupTest {
 protected:
  InDoubtOutcome resolve_in_doubt(Duration timeout) {
    return first_host.node.run(first_host.group->get_source().resolve_in_doubt(), {.timeout = timeout});
  }
};

TEST_F(OwnershipHandoffTest, DestinationServesOnlyAfterResumeAndReadsFinalWrites) {
  first_host.start_write(0, 2);
  first_host.start_write(kBlocksPerSegment, 3);
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  EXPECT_FALSE(first_host.can_serve() || second_host.can_serve());
  EXPECT_ERROR(second_host.write_block(0, 4), ErrorCode::kNotOwner);

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release)));
  EXPECT_TRUE(second_host.can_serve());
  EXPECT_EQ(second_host.group->get_epoch(), first_host.group->get_epoch() + 1);
  EXPECT_EQ(second_host.read_block(0).value(), 2);
  EXPECT_EQ(second_host.read_block(kBlocksPerSegment).value(), 3);
}

TEST_F(OwnershipHandoffTest, HandoffTakesOneRoundTrip) {
  first_host.start_write(0, 2);
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  ASSERT_OK(second_host.run(second_host.group->connect_logs()));
  simulation.run_for(10ms);
  simulation.get_topology().set_default_link_options({.delay = 5ms});

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release), 12ms));
  EXPECT_TRUE(second_host.can_serve());
  EXPECT_EQ(second_host.read_block(0).value(), 2);
  EXPECT_OK(second_host.write_block(0, 3, 12ms));
  EXPECT_EQ(resolve_in_doubt(50ms), InDoubtOutcome::kDestinationResumed);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtRejectsLateHandoff) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  ASSERT_OK(second_host.run(second_host.group->connect_logs()));

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kReacquired);
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release)),
               ErrorCode::kNotOwner);
  EXPECT_OK(first_host.write_block(0, 2));
  expect_identical_replicas();
}

TEST_F(OwnershipHandoffTest, AbortFencesDestination) {
  const Epoch epoch = first_host.group->get_epoch();
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  const auto deferred_commit = first_host.start_write(0, 2);
  simulation.run_for(1s);
  EXPECT_FALSE(deferred_commit.is_ready());

  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release(), 10ms));
  EXPECT_EQ(first_host.group->get_epoch(), epoch + 2);
  EXPECT_TRUE(first_host.can_serve());
  EXPECT_OK(first_host.run(deferred_commit.wait()));
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release)),
               ErrorCode::kNotOwner);
  expect_identical_replicas();
}

TEST_F(OwnershipHandoffTest, PinThatIsSetDuringTheResumeIsRecorded) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  const auto resumed = second_host.start(second_host.group->get_destination().resume_released(release));
  ASSERT_TRUE(simulation.run_until([&] { return second_host.group->get_epoch() != 0; }, 1s));
  ASSERT_FALSE(resumed.is_ready());
  second_host.node.call([&] { second_host.group->set_pin({.host_name = "second", .is_exclusive = true}); });
  ASSERT_OK(second_host.run(resumed.wait()));
  simulation.run_for(10ms);

  EXPECT_TRUE(ownership::decode_ownership_record(get_replica_state(0, layout.ownership_log())).is_pinned());
  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kDestinationResumed);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtWaitsForTheLeaseOfAPreparedDestination) {
  ASSERT_OK(prepare_handoff(first_host, second_host));
  simulation.get_topology().isolate_node(second_host.node);

  EXPECT_GT(measure_time([&] { EXPECT_EQ(resolve_in_doubt(3100ms), InDoubtOutcome::kReacquired); }), 2900ms);
  simulation.get_topology().heal_partitions();
  EXPECT_FALSE(
      second_host.run(second_host.two_step_destination->commit_record(wire::OWNERSHIP_STATE_RESUMED), 5s));
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, TakeoverContinuesAfterAPreparedRecord) {
  ASSERT_OK(prepare_handoff(first_host, second_host));
  crash_host(first_host);
  crash_host(second_host);

  EXPECT_ERROR(acquire_group(third_host), ErrorCode::kFailedPrecondition);
  ASSERT_OK(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(third_host.read_block(0).value(), 1);
}

TEST_F(OwnershipHandoffTest, AbortSucceedsAfterDestinationFencedMinorityAndDied) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  partition_servers(second_host, {1, 2});
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release), 100ms),
               ErrorCode::kTimeout);
  second_host.restart_process();
  partition_servers(first_host, {2});
  first_host.group->get_source().record_commit_revocation();

  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release(), 10ms));
  ASSERT_OK(first_host.write_block(0, 2));
  simulation.get_topology().heal_partitions();
  expect_identical_replicas();
  EXPECT_EQ(first_host.read_block(0).value(), 2);
}

TEST_F(OwnershipHandoffTest, AbortIsValidAfterCancellationAtAnyPoint) {
  for (uint64_t version = 2; version < 60; ++version) {
    const auto commit = first_host.start_write(0, version);
    std::ignore = first_host.run(
        first_host.group->get_source().release_ownership(MigrationId(version), "host-2"), version * 25us);
    std::ignore = first_host.run(first_host.group->get_source().abort_release(), version % 7 * 400us);
    ASSERT_OK(first_host.run(first_host.group->get_source().abort_release(), 10ms));
    ASSERT_TRUE(first_host.can_serve());
    ASSERT_OK(first_host.run(commit.wait()));
    ASSERT_EQ(first_host.read_block(0).value(), version);
  }
}

TEST_F(OwnershipHandoffTest, AbortSupersedesFailedTakeoverThatBlocksItsQuorum) {
  ASSERT_OK(release_group(first_host, second_host));
  fence_replica(0, first_host.group->get_epoch() + 3);
  storage.get_node(1).kill();

  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release(), 6s));
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, AbortFailsAfterTakeover) {
  ASSERT_OK(release_group(first_host, second_host));
  ASSERT_OK(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER));

  EXPECT_ERROR(first_host.run(first_host.group->get_source().abort_release()), ErrorCode::kNotOwner);
  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kLost);
  EXPECT_OK(third_host.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, SourceCannotReacquireAfterResume) {
  ASSERT_OK(complete_handoff(first_host, second_host));
  EXPECT_ERROR(first_host.run(first_host.group->get_source().abort_release()), ErrorCode::kNotOwner);
}

TEST_F(OwnershipHandoffTest, DestinationDetachesAfterTheFenceOfAFailedAbort) {
  ASSERT_OK(complete_handoff(first_host, second_host));
  EXPECT_ERROR(first_host.run(first_host.group->get_source().abort_release()), ErrorCode::kNotOwner);
  simulation.run_for(1s);

  EXPECT_OK(second_host.run(second_host.group->detach_disks(), 6s));
}

TEST_F(OwnershipHandoffTest, TwoHostsServeWithoutTheReacquisitionCheck) {
  const ScopedGuardRemoval removal("reacquisition_check");
  ASSERT_OK(complete_handoff(first_host, second_host));
  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release()));
  EXPECT_TRUE(first_host.can_serve() && second_host.can_serve());
}

TEST_F(OwnershipHandoffTest, SourceInDoubtNeverFencesLiveDestinationWhoseRecordMayCommit) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  storage.get_node(2).freeze();
  partition_servers(second_host, {1});
  second_host.node.spawn([&](Runtime&) -> Task<> {
    EXPECT_OK(co_await second_host.group->get_destination().resume_released(release));
  });
  simulation.run_for(10ms);
  const Future<InDoubtOutcome> outcome;
  first_host.node.spawn([&](Runtime&) -> Task<> {
    outcome.set_value(co_await first_host.group->get_source().resolve_in_doubt());
  });
  simulation.run_for(10s);
  EXPECT_FALSE(outcome.is_ready());
  simulation.get_topology().heal_partitions();

  EXPECT_EQ(first_host.node.run(outcome.wait(), {.timeout = 2s}), InDoubtOutcome::kDestinationResumed);
  simulation.run_for(5s);
  EXPECT_TRUE(second_host.can_serve());
  EXPECT_EQ(second_host.group->get_epoch(), release.epoch() + 1);
  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtReacquiresAfterSurrender) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release), 1us),
               ErrorCode::kTimeout);
  ASSERT_OK(second_host.run(second_host.group->get_destination().abort_acquisition()));

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kReacquired);
  EXPECT_ERROR(second_host.run(second_host.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST_F(OwnershipHandoffTest, SourceInDoubtWaitsForNoLeaseOfAnIsolatedDestination) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  partition_servers(second_host, {1, 2});
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release), 10ms),
               ErrorCode::kTimeout);
  simulation.get_topology().isolate_node(second_host.node);

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kReacquired);
  simulation.get_topology().heal_partitions();
  EXPECT_ERROR(second_host.run(second_host.group->wait_until_serving()), ErrorCode::kNotOwner);
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, SourceInDoubtRecognizesResumeAfterFurtherHandoff) {
  ASSERT_OK(complete_handoff(first_host, second_host));
  ASSERT_OK(complete_handoff(second_host, third_host));

  EXPECT_EQ(resolve_in_doubt(10ms), InDoubtOutcome::kDestinationResumed);
  EXPECT_OK(third_host.write_block(0, 2));
}

TEST_F(OwnershipHandoffTest, RestartedDestinationCannotReuseItsEpoch) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release)));
  second_host.restart_process();
  second_host.open_group(layout);

  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release)),
               ErrorCode::kStaleEpoch);
}

TEST_F(OwnershipHandoffTest, SealedPositionsInALayoutDoNotChangeTheRelease) {
  wire::GroupLayout sealed_layout = layout;
  sealed_layout.mutable_disks(0)->mutable_overlay()->add_sealed_positions()->set_epoch(1'000);
  first_host.group->update_layout(sealed_layout);
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  EXPECT_EQ(release.final_positions(1).position().epoch(), release.epoch());
}

TEST_F(OwnershipHandoffTest, RejectsReleaseThatEndsBeforeTheReadFloor) {
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  second_host.group->get_disk(0).raise_read_floor(0, {Epoch(release.epoch() + 2), Sequence(1)});
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release)),
               ErrorCode::kStaleEpoch);
  EXPECT_FALSE(second_host.can_serve());
}

TEST_F(OwnershipHandoffTest, RejectsReleaseForAnotherHostOrGroup) {
  ASSERT_OK_AND_ASSIGN(auto release, release_group(first_host, second_host));
  third_host.open_group(layout);
  EXPECT_ERROR(third_host.run(third_host.group->get_destination().resume_released(release)),
               ErrorCode::kInvalidArgument);
  release.mutable_final_positions()->RemoveLast();
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release)),
               ErrorCode::kInvalidArgument);
  EXPECT_FALSE(second_host.can_serve() || third_host.can_serve());
}

}  // namespace
}  // namespace handoff::replication
