// A running owner and the minimum epoch of a forced recovery.

#include "protocol/min_epoch.h"

#include "replication/repair/forced_recovery.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

constexpr uint64_t kMinEpoch = 5 * wire::kMinEpochStride;

// The parameter selects the log that is recovered: 0 for the ownership log, and 1 for the data log
// of block 0. Only that log is on servers 3 to 5.
class MinEpochTest : public testing::TestWithParam<size_t>, protected ReplicationCluster {
 protected:
  MinEpochTest() : ReplicationCluster(1, {.server_count = 9}) { get_log() = storage.create_log({3, 4, 5}); }

  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
    ASSERT_OK(first_host.write_block(0, 1));
    simulation.run_for(1s);
  }

  wire::LogLayout& get_log() {
    return GetParam() == 0 ? *layout.mutable_ownership_log()
                           : *layout.mutable_disks(0)->mutable_overlay()->mutable_logs(0);
  }

  void kill_two_members() {
    storage.get_node(3).kill();
    storage.get_node(4).kill();
  }

  Task<> update_owner_layout() { co_return first_host.group->update_layout(layout); }

  void recover_without_layout_update(wire::LogLayout& log) {
    const repair::ForcedRecovery recovery{
        .members = {storage.get_server(5), storage.get_server(6), storage.get_server(7)},
        .min_membership_number = kMinEpoch};
    ASSERT_OK(storage.get_admin_node().run(
        repair::force_recovery(storage.get_admin_pool(), log, recovery, create_membership_store(log))));
  }

  void recover_log() {
    recover_without_layout_update(get_log());
    first_host.node.run(update_owner_layout());
  }

  void expect_block_after_takeover(uint64_t version) {
    ASSERT_OK(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER));
    EXPECT_EQ(third_host.read_block(0).value(), version);
  }
};

TEST_P(MinEpochTest, OwnerCommitsItsPendingWriteAboveTheMinimum) {
  storage.get_node(5).freeze();
  kill_two_members();
  const Future<Result<>> write = first_host.start_write(0, 2);
  simulation.run_for(10s);
  storage.get_node(5).thaw();
  recover_log();
  simulation.run_for(2s);

  ASSERT_TRUE(write.is_ready());
  EXPECT_OK(first_host.run(write.wait()));
  EXPECT_TRUE(first_host.can_serve());
  EXPECT_GT(first_host.group->get_epoch(), kMinEpoch);
  expect_block_after_takeover(2);
}

TEST_P(MinEpochTest, PendingDetachCompletes) {
  kill_two_members();
  first_host.start_write(0, 2);
  const Future<Result<>> detachment = first_host.start(first_host.group->detach_disks());
  simulation.run_for(10s);
  recover_log();

  EXPECT_OK(first_host.run(detachment.wait(), 2s));
  EXPECT_GT(get_replica_state(6, get_log()).last().epoch(), kMinEpoch);
  ASSERT_OK(acquire_group(second_host));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_P(MinEpochTest, AbortOfAnEarlierReleaseCompletes) {
  ASSERT_OK(prepare_handoff(first_host, second_host));
  kill_two_members();
  const Future<Result<>> abort = first_host.start(first_host.group->get_source().abort_release());
  simulation.run_for(10s);
  recover_log();

  EXPECT_OK(first_host.run(abort.wait(), 10s));
  EXPECT_OK(first_host.write_block(0, 2));
  EXPECT_GT(first_host.group->get_epoch(), kMinEpoch);
  expect_block_after_takeover(2);
}

TEST_P(MinEpochTest, DestinationOfAnEarlierReleaseResumes) {
  const wire::Release release = release_group(first_host, second_host).value();
  kill_two_members();
  recover_log();

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release), 1s));
  EXPECT_OK(second_host.write_block(0, 2));
  simulation.run_for(100ms);
  EXPECT_GT(second_host.group->get_epoch(), kMinEpoch);
  EXPECT_EQ(first_host.node.run(first_host.group->get_source().resolve_in_doubt()),
            InDoubtOutcome::kDestinationResumed);
  expect_block_after_takeover(2);
}

TEST_P(MinEpochTest, DestinationResumesAndWritesWithoutDelay) {
  const wire::Release release = release_group(first_host, second_host).value();
  kill_two_members();
  recover_log();
  ASSERT_OK(second_host.run(second_host.group->connect_logs(), 1s));
  simulation.run_for(700ms);

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release), 50ms));
  // A write to a log without a minimum can commit before the new epoch starts.
  const Future<Result<>> write = second_host.start_write(0, 2);
  ASSERT_TRUE(simulation.run_until(
      [&] { return write.is_ready() && second_host.group->get_epoch() > kMinEpoch; }, 100ms));
  EXPECT_OK(second_host.run(write.wait()));
}

TEST_P(MinEpochTest, SurrenderEndsTheDoubtOfTheSource) {
  const wire::Release release = release_group(first_host, second_host).value();
  kill_two_members();
  recover_log();
  ASSERT_OK(second_host.run(second_host.group->connect_logs(), 1s));
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release), 1us),
               ErrorCode::kTimeout);

  ASSERT_OK(second_host.run(second_host.group->get_destination().abort_acquisition(), 100ms));
  EXPECT_EQ(first_host.node.run(first_host.group->get_source().resolve_in_doubt()),
            InDoubtOutcome::kReacquired);
  EXPECT_OK(first_host.write_block(0, 2));
  expect_block_after_takeover(2);
}

// The remaining member has accepted the pending write, so no append shows the new membership.
TEST_P(MinEpochTest, PendingDetachCompletesWithoutALayoutUpdate) {
  kill_two_members();
  first_host.start_write(0, 2);
  const Future<Result<>> detachment = first_host.start(first_host.group->detach_disks());
  simulation.run_for(10s);
  recover_without_layout_update(get_log());

  ASSERT_OK(first_host.run(detachment.wait(), 5s));
  ASSERT_OK(acquire_group(second_host));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_P(MinEpochTest, IdleLogNeedsNoLayoutUpdate) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  wire::LogLayout& idle_log = *layout.mutable_disks(0)->mutable_overlay()->mutable_logs(1);
  idle_log = storage.create_log({3, 4, 5});
  ASSERT_OK(acquire_group(second_host));
  simulation.run_for(2s);
  kill_two_members();
  recover_without_layout_update(get_log());
  recover_without_layout_update(idle_log);
  simulation.run_for(5s);

  ASSERT_OK(second_host.write_block(0, 2, 5s));
  EXPECT_GT(second_host.group->get_epoch(), kMinEpoch);
  expect_block_after_takeover(2);
}

TEST_P(MinEpochTest, RestartedOwnerReacquiresAboveTheMinimum) {
  const Epoch epoch = first_host.group->get_epoch();
  const wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
  const wire::GroupLayout old_layout = layout;
  first_host.restart_process();
  first_host.open_group(old_layout);
  kill_two_members();
  recover_log();

  ASSERT_OK(first_host.run(first_host.group->reacquire_after_restart(epoch, checkpoints), 1s));
  EXPECT_GT(first_host.group->get_epoch(), kMinEpoch);
  EXPECT_EQ(first_host.read_block(0).value(), 1);
}

// The reacquisition needs a quorum of the other logs.
TEST_P(MinEpochTest, OwnerSendsNoRecordBelowTheMinimum) {
  kill_two_members();
  recover_log();
  partition_servers(first_host, {0, 1});
  const uint64_t last_sequence = get_replica_state(5, get_log()).last().sequence();
  first_host.start_write(0, 2);
  const Future<Result<>> detachment = first_host.start(first_host.group->detach_disks());
  simulation.run_for(20s);
  EXPECT_EQ(get_replica_state(5, get_log()).last().sequence(), last_sequence);

  heal_and_drop_traffic(first_host);
  EXPECT_OK(first_host.run(detachment.wait()));
  expect_block_after_takeover(2);
}

TEST_P(MinEpochTest, LaterReplacementKeepsTheEpoch) {
  kill_two_members();
  recover_log();
  ASSERT_OK(first_host.write_block(0, 2));
  simulation.run_for(2s);
  const Epoch epoch = first_host.group->get_epoch();
  for (const auto& [old_index, new_index] : {std::pair(5, 8), std::pair(6, 0), std::pair(7, 1)}) {
    ASSERT_OK(storage.get_admin_node().run(replace_server(get_log(), old_index, new_index)));
    ASSERT_OK(first_host.write_block(0, 3));
    simulation.run_for(2s);
  }

  EXPECT_GT(get_log().membership().number(), epoch);
  EXPECT_EQ(first_host.group->get_epoch(), epoch);
}

// The recovery runs while the takeover waits for the end of the owner's lease.
TEST_P(MinEpochTest, TakeoverCompletesAfterARecoveryThatFollowsItsFence) {
  first_host.restart_process();
  third_host.open_group(layout);
  const Future<Result<>> takeover =
      third_host.start(third_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER));
  simulation.run_for(500ms);
  ASSERT_FALSE(takeover.is_ready());
  kill_two_members();
  recover_without_layout_update(get_log());

  ASSERT_OK(third_host.run(takeover.wait(), 10s));
  EXPECT_GT(third_host.group->get_epoch(), kMinEpoch);
  EXPECT_EQ(third_host.read_block(0).value(), 1);
  ASSERT_OK(third_host.write_block(0, 2));
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

// The attach has probed the log, and its later requests to the one remaining member are delayed.
TEST_P(MinEpochTest, AttachCompletesAfterARecoveryThatFollowsItsElection) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  third_host.open_group(layout);
  const Future<Result<>> attach =
      third_host.start(third_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE));
  ASSERT_TRUE(simulation.run_until([&] { return third_host.group->get_epoch() != 0; }, 1s));
  partition_servers(third_host, {5});
  kill_two_members();
  recover_without_layout_update(get_log());
  heal_and_drop_traffic(third_host);

  ASSERT_OK(third_host.run(attach.wait(), 10s));
  EXPECT_GT(third_host.group->get_epoch(), kMinEpoch);
  EXPECT_EQ(third_host.read_block(0).value(), 1);
}

INSTANTIATE_TEST_SUITE_P(, MinEpochTest, testing::Values(0, 1));

}  // namespace
}  // namespace handoff::replication
