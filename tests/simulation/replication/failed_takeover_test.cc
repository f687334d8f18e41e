#include "tests/simulation/replication/replication_cluster.h"
#include "tests/support/known_bug.h"

namespace handoff::replication {
namespace {

class FailedTakeoverTest : public AttachedGroupTest {
 protected:
  void fence_all_replicas(Epoch epoch) {
    for (size_t index = 0; index < 3; ++index) {
      fence_replica(index, epoch);
    }
  }

  // Returns while second_host waits for the lease of first_host.
  void start_takeover(std::function<Result<>()> check_request = {}) {
    second_host.open_group(layout);
    takeover = second_host.start(second_host.group->acquire_ownership(
        wire::OPEN_MODE_TAKEOVER, Epoch(UINT64_MAX), std::move(check_request)));
    simulation.run_for(1500ms);
    ASSERT_EQ(second_host.group->get_epoch(), 0);
  }

  void expect_first_serves() {
    ASSERT_OK(first_host.run(first_host.group->wait_until_serving(), 12s));
    ASSERT_OK(first_host.write_block(0, 9));
    EXPECT_FALSE(simulation.run_until([&] { return !first_host.can_serve(); }, 10s));
    expect_identical_replicas();
  }

  Future<Result<>> takeover;
};

TEST_F(FailedTakeoverTest, OwnerSurvivesTakeoverThatCrashesAfterItsFence) {
  start_takeover();
  crash_host(second_host);
  simulation.run_for(2s);

  EXPECT_FALSE(first_host.can_serve());
  expect_first_serves();
}

TEST_F(FailedTakeoverTest, OwnerSurvivesTakeoverWhoseRecordReachesOneReplica) {
  bool has_fenced = false;
  // The last call of check_request directly precedes the record.
  start_takeover([&]() -> Result<> {
    if (has_fenced) {
      partition_servers(second_host, {1, 2});
    }
    return {};
  });
  has_fenced = true;
  simulation.run_for(2s);
  ASSERT_GT(get_replica_state(0, layout.ownership_log()).last().epoch(), first_host.group->get_epoch());
  crash_host(second_host);

  expect_first_serves();
}

TEST_F(FailedTakeoverTest, OwnerSurvivesTakeoverThatIsClosedDuringTheLeaseWait) {
  Result<> status;
  start_takeover([&] { return status; });
  status = make_error(ErrorCode::kUnavailable, "a later request has closed the group");

  EXPECT_ERROR(second_host.run(takeover.wait()), ErrorCode::kUnavailable);
  expect_first_serves();
}

TEST_F(FailedTakeoverTest, LateFenceOfARejectedTakeoverDoesNotStallTheOwner) {
  fence_all_replicas(first_host.group->get_epoch() + 3);

  const bool has_owner_stalled = simulation.run_until([&] { return !first_host.can_serve(); }, 10s) &&
                                 !simulation.run_until([&] { return first_host.can_serve(); }, 1s);
  EXPECT_KNOWN_BUG("rejected_takeover_stalls_owner", "has_owner_stalled", EXPECT_FALSE(has_owner_stalled));
  expect_first_serves();
}

// Server 3 replaces server 0 in one data log, so that only this log needs two of the servers 1 to 3.
class DataLogOutageTest : public FailedTakeoverTest {
 protected:
  void SetUp() override {
    FailedTakeoverTest::SetUp();
    wire::LogLayout& log = *layout.mutable_disks(0)->mutable_overlay()->mutable_logs(0);
    ASSERT_OK(storage.get_admin_node().run(replace_server(log, 0, 3)));
    ASSERT_OK(first_host.write_block(0, 2));
  }
};

TEST_F(DataLogOutageTest, OwnerSurvivesTakeoverThatLosesAQuorumDuringTheLeaseWait) {
  start_takeover();
  partition_servers(second_host, {2, 3});

  EXPECT_FALSE(second_host.run(takeover.wait()));
  expect_first_serves();
}

TEST_F(DataLogOutageTest, TakeoverCompletesIfTheQuorumReturnsSoonAfterTheLeaseWait) {
  start_takeover();
  partition_servers(second_host, {2, 3});
  simulation.run_for(2s);
  simulation.get_topology().heal_partitions();

  ASSERT_OK(second_host.run(takeover.wait()));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(FailedTakeoverTest, RecordEndsTheOwnerAndLosesNoFlushedWriteIfTheTakeoverCrashes) {
  const Epoch epoch = first_host.group->get_epoch();
  ASSERT_OK(first_host.write_block(0, 7));
  start_takeover();
  ASSERT_TRUE(simulation.run_until([&] { return second_host.group->get_epoch() > epoch; }, 5s));
  second_host.node.freeze();
  simulation.run_for(100ms);
  second_host.node.kill();
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_GT(get_replica_state(index, layout.ownership_log()).last().epoch(), epoch);
    ASSERT_EQ(get_replica_state(index, get_data_log()).last().epoch(), epoch);
  }

  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving(), 12s), ErrorCode::kNotOwner);
  first_host.open_group(layout);
  ASSERT_OK(first_host.run(first_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER)));
  EXPECT_EQ(first_host.read_block(0).value(), 7);
}

TEST_F(FailedTakeoverTest, FrozenTakeoverFailsAfterTheOwnerHasReacquired) {
  start_takeover();
  second_host.node.freeze();
  simulation.run_for(6s);
  second_host.node.thaw();

  EXPECT_FALSE(simulation.run_until([&] { return second_host.can_serve(); }, 5s));
  expect_first_serves();
}

TEST_F(FailedTakeoverTest, OwnerWaitsForTheReplicaThatMayHaveCommittedTheRecord) {
  start_takeover();
  partition_servers(first_host, {1});
  partition_servers(second_host, {2});
  ASSERT_TRUE(simulation.run_until([&] { return second_host.can_serve(); }, 3s));
  second_host.restart_process();

  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 1min));
  heal_and_drop_traffic(first_host);
  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving(), 2s), ErrorCode::kNotOwner);
}

TEST_F(FailedTakeoverTest, DetachCompletesAfterALateFence) {
  fence_all_replicas(first_host.group->get_epoch() + 3);

  ASSERT_OK(first_host.run(first_host.group->detach_disks(), 6s));
  ASSERT_OK(acquire_group(second_host));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

TEST_F(FailedTakeoverTest, AbortCompletesAfterALateFence) {
  ASSERT_OK(prepare_handoff(first_host, second_host));
  fence_all_replicas(first_host.group->get_epoch() + 4);

  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release(), 6s));
  expect_first_serves();
}

TEST_F(FailedTakeoverTest, AbortCompletesAfterALateFenceRejectsItsRecord) {
  ASSERT_OK(release_group(first_host, second_host));
  const Epoch epoch = first_host.group->get_epoch();
  for (size_t index = 0; index < 3; ++index) {
    simulation.get_topology().set_link_options(first_host.node, storage.get_node(index),
                                               sim::LinkOptions{.delay = 50ms});
  }
  const auto aborted = first_host.start(first_host.group->get_source().abort_release());
  ASSERT_TRUE(simulation.run_until([&] { return first_host.group->get_epoch() > epoch; }, 1s));
  fence_all_replicas(epoch + 5);

  ASSERT_OK(first_host.run(aborted.wait(), 7s));
  EXPECT_EQ(first_host.group->get_epoch(), epoch + 8);
  expect_first_serves();
}

TEST_F(FailedTakeoverTest, DestinationResumesAfterALateFence) {
  ASSERT_OK_AND_ASSIGN(const wire::Release release, release_group(first_host, second_host));
  fence_all_replicas(Epoch(release.epoch() + 4));

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release), 6s));
  EXPECT_OK(second_host.write_block(0, 2));
}

// The RESUMED record of a destination that has crashed is on server 0, and server 2 is down.
class UnconfirmedResumeTest : public HandoffProtocolTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK(start_handoff());
    storage.get_node(2).kill();
    partition_servers(second_host, {1});
    EXPECT_ERROR(second_host.run(resume_destination(), 100ms), ErrorCode::kTimeout);
    crash_host(second_host);
    outcome = first_host.start(first_host.group->get_source().resolve_in_doubt());
  }

  bool wait_for_outcome(Duration timeout) {
    return simulation.run_until([&] { return outcome.is_ready(); }, timeout);
  }

  Future<InDoubtOutcome> outcome;
};

TEST_P(UnconfirmedResumeTest, SourceReacquiresWhenTheThirdReplicaReturns) {
  EXPECT_FALSE(wait_for_outcome(20s));
  storage.restart_server(2);

  ASSERT_TRUE(wait_for_outcome(1s));
  EXPECT_EQ(first_host.node.run(outcome.wait()), InDoubtOutcome::kReacquired);
  EXPECT_OK(first_host.write_block(0, 2));
  expect_identical_replicas();
}

TEST_P(UnconfirmedResumeTest, SourceReacquiresAfterARepairCopiedTheRecordToAFencedReplica) {
  EXPECT_FALSE(wait_for_outcome(5s));
  ASSERT_OK(storage.get_admin_node().run(
      repair::synchronize_log(storage.get_admin_pool(), layout.ownership_log())));
  ASSERT_EQ(get_replica_state(1, layout.ownership_log()).metadata(),
            get_replica_state(0, layout.ownership_log()).metadata());
  EXPECT_FALSE(wait_for_outcome(5s));
  storage.restart_server(2);

  ASSERT_TRUE(wait_for_outcome(1s));
  EXPECT_EQ(first_host.node.run(outcome.wait()), InDoubtOutcome::kReacquired);
  EXPECT_OK(first_host.write_block(0, 2));
}

// The source sees the same as in SourceInDoubtTest.DoesNotResumeIfARollbackHasErasedTheSecondCopyOfTheRecord.
TEST_P(UnconfirmedResumeTest, SourceGivesUpWithoutLosingFlushedDataIfTheThirdReplicaReturnsAfterAReboot) {
  storage.get_node(2).cut_power();
  EXPECT_FALSE(wait_for_outcome(10s));
  storage.restart_server(2);

  ASSERT_TRUE(wait_for_outcome(23s));
  EXPECT_EQ(first_host.node.run(outcome.wait()), InDoubtOutcome::kLost);
  ASSERT_OK(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(third_host.read_block(0).value(), 1);
}

TEST_P(UnconfirmedResumeTest, SourceReportsNoCompletionAtItsTimeLimit) {
  EXPECT_FALSE(wait_for_outcome(29s));

  ASSERT_TRUE(wait_for_outcome(2s));
  EXPECT_EQ(first_host.node.run(outcome.wait()), InDoubtOutcome::kLost);
}

INSTANTIATE_FOR_HANDOFF_PROTOCOLS(UnconfirmedResumeTest);

using SourceInDoubtTest = HandoffProtocolTest;

TEST_P(SourceInDoubtTest, DoesNotResumeIfARollbackHasErasedTheSecondCopyOfTheRecord) {
  ASSERT_OK(start_handoff());
  sim::Node& server = storage.get_node(2);
  const sim::DiskSnapshot snapshot = server.get_disk().take_snapshot();
  partition_servers(first_host, {2});
  partition_servers(second_host, {1});
  const Future<Result<>> resumed = second_host.start(resume_destination());
  ASSERT_TRUE(simulation.run_until([&] { return resumed.is_ready(); }, 1s));
  partition_servers(second_host, {0});
  server.cut_power();
  crash_host(second_host);
  ASSERT_OK(first_host.run(resumed.wait()));
  server.get_disk().restore_snapshot(snapshot);
  const Future<InDoubtOutcome> outcome = first_host.start(first_host.group->get_source().resolve_in_doubt());
  simulation.run_for(10s);
  storage.restart_server(2);

  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 1min));
  EXPECT_EQ(first_host.node.run(outcome.wait()), InDoubtOutcome::kLost);
}

TEST_P(SourceInDoubtTest, ReportsNoCompletionIfTheDestinationNeverLearnedOfItsCommit) {
  ASSERT_OK(start_handoff());
  for (sim::Node* server : storage.get_nodes()) {
    simulation.get_topology().block_link(*server, second_host.node);
  }
  EXPECT_ERROR(second_host.run(resume_destination(), 100ms), ErrorCode::kTimeout);
  crash_host(second_host);

  EXPECT_EQ(first_host.node.run(first_host.group->get_source().resolve_in_doubt(), {.timeout = 4s}),
            InDoubtOutcome::kLost);
}

INSTANTIATE_FOR_HANDOFF_PROTOCOLS(SourceInDoubtTest);

}  // namespace
}  // namespace handoff::replication
