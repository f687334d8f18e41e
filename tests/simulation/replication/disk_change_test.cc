// An owner that replaces its group to resize or add a disk, and the size record.

#include "protocol/min_epoch.h"
#include "protocol/size_record.h"
#include "replication/repair/forced_recovery.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

using testing::HasSubstr;

constexpr uint64_t kResizedSize = 2 * kGiB;

// The data logs are on servers 0 to 2, and the ownership log is on servers 3 to 5.
class DiskChangeTest : public AttachedGroupTest {
 protected:
  explicit DiskChangeTest(wire::Platform platform = wire::PLATFORM_PHYSICAL)
      : AttachedGroupTest(1, {.server_count = 8, .platform = platform}) {
    *layout.mutable_ownership_log() = storage.create_log({3, 4, 5});
  }

  // Appends a detached disk to `layout`. Its block 0 has version 5, written in a higher epoch than the
  // group's.
  void add_used_disk() {
    const wire::GroupLayout disk_group = create_group();
    for (int count = 0; count < 5; ++count) {
      second_host.open_group(disk_group);
      ASSERT_OK(second_host.run(second_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
      ASSERT_OK(second_host.write_block(0, 5));
      ASSERT_OK(second_host.run(second_host.group->detach_disks()));
    }
    ASSERT_GT(second_host.group->get_epoch(), first_host.group->get_epoch() + 3);
    *layout.add_disks() = disk_group.disks(0);
  }

  Result<Epoch> probe_layout() {
    auto group =
        first_host.node.call([&] { return std::make_unique<OwnershipGroup>(*first_host.pool, layout); });
    const Result<Epoch> epoch =
        first_host.run(group->probe_promised_epoch(first_host.group->list_checkpoints()));
    first_host.node.call([&] { group.reset(); });
    return epoch;
  }

  // Replaces the group of first_host with one that has `layout`, and returns its reacquisition.
  Task<Result<>> replace_group(Epoch promised_epoch) {
    const Epoch epoch = first_host.group->get_epoch();
    wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
    first_host.open_group(layout);
    return first_host.group->reacquire_after_restart(epoch, std::move(checkpoints), promised_epoch);
  }

  Result<> apply_layout() {
    ASSIGN_OR_RETURN(const Epoch promised_epoch, probe_layout());
    return first_host.run(replace_group(promised_epoch), 10s);
  }

  Result<uint64_t> read_added_disk() {
    return first_host.run(read_version(first_host.group->get_disk(1), 0));
  }

  uint64_t read_stored_size(size_t server_index) {
    reset_connections(storage.get_admin_node());
    simulation.run_for(10ms);
    return wire::decode_size_record(get_replica_state(server_index, get_data_log()).metadata()).size();
  }

  // The data logs continue from server 2, which the owner must not bring up to date meanwhile.
  void recover_from_server_2() {
    first_host.node.freeze();
    storage.restart_server(2);
    storage.get_node(0).kill();
    storage.get_node(1).kill();
    reset_connections(storage.get_admin_node());
    const repair::ForcedRecovery recovery{
        .members = {storage.get_server(2), storage.get_server(6), storage.get_server(7)},
        .min_membership_number = wire::kMinEpochStride};
    for (wire::LogLayout& log : *layout.mutable_disks(0)->mutable_overlay()->mutable_logs()) {
      ASSERT_OK(storage.get_admin_node().run(
          repair::force_recovery(storage.get_admin_pool(), log, recovery, create_membership_store(log))));
    }
    heal_and_drop_traffic(first_host);
    first_host.node.thaw();
  }
};

TEST_F(DiskChangeTest, ResizeCommitsItsSizeRecordBeforeTheOwnerServes) {
  resize_disk(kResizedSize);
  ASSERT_OK(apply_layout());
  crash_host(first_host);

  resize_disk(kGiB);
  const Result<> refused = acquire_group(second_host, wire::OPEN_MODE_TAKEOVER);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr(fmt::format("stored_size={}", kResizedSize)));
}

TEST_F(DiskChangeTest, ProbeRefusesALayoutThatPredatesAResizeAndKeepsTheOwner) {
  resize_disk(kResizedSize);
  ASSERT_OK(apply_layout());
  resize_disk(kGiB);

  EXPECT_ERROR(probe_layout(), ErrorCode::kFailedPrecondition);
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(DiskChangeTest, ResizeFailsAfterALossyRecovery) {
  storage.get_node(2).kill();
  ASSERT_OK(first_host.write_block(0, 2));
  resize_disk(kResizedSize);
  ASSERT_OK_AND_ASSIGN(const Epoch promised_epoch, probe_layout());
  recover_from_server_2();

  EXPECT_ERROR(first_host.run(replace_group(promised_epoch)), ErrorCode::kNotOwner);
  EXPECT_EQ(read_stored_size(2), 0);
}

TEST_F(DiskChangeTest, ResizeContinuesAboveTheMinimumEpochOfARecovery) {
  resize_disk(kResizedSize);
  ASSERT_OK_AND_ASSIGN(const Epoch promised_epoch, probe_layout());
  recover_from_server_2();

  ASSERT_OK(first_host.run(replace_group(promised_epoch), 1s));
  EXPECT_GT(first_host.group->get_epoch(), wire::kMinEpochStride);
  EXPECT_EQ(first_host.read_block(0).value(), 1);
  EXPECT_EQ(read_stored_size(6), kResizedSize);
}

TEST_F(DiskChangeTest, RecoveryCopiesTheSizeRecord) {
  resize_disk(kResizedSize);
  ASSERT_OK(apply_layout());
  simulation.run_for(1s);
  crash_host(first_host);
  recover_from_server_2();

  EXPECT_EQ(read_stored_size(6), kResizedSize);
  EXPECT_EQ(read_stored_size(7), kResizedSize);
}

TEST_F(DiskChangeTest, NextOwnerRewritesASizeRecordThatARecoveryHasLost) {
  storage.get_node(2).kill();
  resize_disk(kResizedSize);
  ASSERT_OK(apply_layout());
  crash_host(first_host);
  recover_from_server_2();
  ASSERT_EQ(read_stored_size(6), 0);

  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(read_stored_size(6), kResizedSize);
}

TEST_F(DiskChangeTest, AddedDiskMayHaveRecordsOfAHigherEpoch) {
  add_used_disk();

  ASSERT_OK(apply_layout());
  EXPECT_EQ(first_host.read_block(0).value(), 1);
  EXPECT_EQ(read_added_disk().value(), 5);
}

TEST_F(DiskChangeTest, AddedDiskThatWasAcquiredAfterTheProbeKeepsItsOwner) {
  add_used_disk();
  ASSERT_OK_AND_ASSIGN(const Epoch promised_epoch, probe_layout());
  third_host.open_group(second_host.group->get_layout());
  ASSERT_OK(third_host.run(third_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));

  EXPECT_ERROR(first_host.run(replace_group(promised_epoch)), ErrorCode::kNotOwner);
  EXPECT_OK(third_host.write_block(0, 6));
}

TEST_F(DiskChangeTest, RestartContinuesAnAdditionThatWasInterruptedAtAnyStep) {
  add_used_disk();
  ASSERT_OK_AND_ASSIGN(const Epoch promised_epoch, probe_layout());
  EXPECT_ERROR(first_host.run(replace_group(promised_epoch), 1us), ErrorCode::kTimeout);
  for (Duration timeout = 10us; timeout < 10ms; timeout += 50us) {
    std::ignore = first_host.run(replace_group(Epoch()), timeout);
  }

  ASSERT_OK(first_host.run(replace_group(Epoch())));
  EXPECT_EQ(read_added_disk().value(), 5);
}

// Two virtual servers are a quorum only for a holder that knows where the log ends.
class VirtualDiskChangeTest : public DiskChangeTest {
 protected:
  VirtualDiskChangeTest() : DiskChangeTest(wire::PLATFORM_VIRTUAL) {}

  void record_known_ends(int disk_index) {
    for (wire::LogLayout& log : *layout.mutable_disks(disk_index)->mutable_overlay()->mutable_logs()) {
      *log.mutable_known_end() = get_replica_state(0, log).last();
    }
  }
};

TEST_F(VirtualDiskChangeTest, OwnerResizesOnTwoServers) {
  storage.get_node(2).kill();
  storage.get_node(5).kill();
  resize_disk(kResizedSize);

  ASSERT_OK(apply_layout());
  EXPECT_EQ(read_stored_size(0), kResizedSize);
}

TEST_F(VirtualDiskChangeTest, AdditionOnTwoServersNeedsTheKnownEndOfThatDisk) {
  add_used_disk();
  storage.get_node(2).kill();
  EXPECT_ERROR(probe_layout(), ErrorCode::kUnavailable);

  record_known_ends(1);
  ASSERT_OK(apply_layout());
  EXPECT_EQ(read_added_disk().value(), 5);
}

TEST_F(VirtualDiskChangeTest, CheckpointsOfOtherDisksGiveAnAddedDiskNoKnownEnd) {
  add_used_disk();
  ASSERT_OK_AND_ASSIGN(const Epoch promised_epoch, probe_layout());
  storage.get_node(2).kill();
  EXPECT_ERROR(first_host.run(replace_group(promised_epoch), 10s), ErrorCode::kTimeout);
  EXPECT_ERROR(first_host.run(replace_group(Epoch()), 10s), ErrorCode::kTimeout);

  storage.restart_server(2);
  ASSERT_OK(first_host.run(replace_group(Epoch())));
  EXPECT_EQ(read_added_disk().value(), 5);
}

TEST_F(VirtualDiskChangeTest, FinalPositionsIncludeTheSizeRecord) {
  storage.get_node(2).kill();
  resize_disk(kResizedSize);
  ASSERT_OK(apply_layout());
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  for (int index = 0; wire::LogLayout * log : list_logs()) {
    *log->mutable_known_end() = first_host.group->get_final_positions()[index++].position();
  }
  EXPECT_EQ(wire::decode_position(get_data_log().known_end()),
            wire::decode_position(get_replica_state(0, get_data_log()).last()));

  resize_disk(kGiB);
  const Result<> refused = acquire_group(second_host);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("stored_size"));
}

}  // namespace
}  // namespace handoff::replication
