// What the NBD clients of a standalone disk observe across transfers, takeovers and host restarts.

#include "tests/simulation/fleet/test_fleet.h"
#include "tests/support/guards/removable_guards.h"

namespace handoff::sim {
namespace {

class ExportTest : public testing::Test, protected TestFleet {
 protected:
  void SetUp() override {
    ASSERT_OK(owner.write_blocks(0, 'a', 4));
    ASSERT_OK(owner.flush());
    // An incoming export reads only what the replicas know to be committed.
    simulation.run_for(100ms);
  }
  void TearDown() override { EXPECT_OK(check_recovery(*this)); }

  v1::Attachment create_and_attach_disk() {
    create_disk(kDiskName, kMiB, /*has_base_image=*/true);
    return attach_disk(source);
  }

  DiskClient take_over_and_write(char value) {
    const Duration start_time = simulation.get_elapsed_time();
    DiskClient client = connect(attach_disk(destination, v1::ATTACH_MODE_TAKEOVER));
    EXPECT_OK(client.write_blocks(0, value));
    EXPECT_OK(client.flush());
    EXPECT_LT(to_seconds(simulation.get_elapsed_time() - start_time), 5);
    return client;
  }

  // Returns when the transfer has entered `phase`, in which it waits for `duration`.
  Future<Result<v1::Migration>> hold_transfer(wire::MigrationPhase phase, Duration duration = 100ms) {
    wire::MigrationOptions options;
    options.set_hold_phase(phase);
    options.set_hold_duration_ns(duration.count());
    Future<Result<v1::Migration>> result;
    get_operator_node().spawn([=, this](Runtime&) -> Task<> {
      result.set_value(co_await start_transfer(kDiskName, destination.get_name(), options));
    });
    wait_for_phase(phase);
    return result;
  }

  void set_disks_stalled(bool is_stalled) {
    for (Node* server : storage.get_nodes()) {
      server->get_disk().set_stalled(is_stalled);
    }
  }

  v1::Attachment attachment = create_and_attach_disk();
  DiskClient owner = connect(attachment);
};

TEST_F(ExportTest, TheLastWriteBeforeThePauseIsCachedOnTheDestination) {
  DiskClient incoming = connect(attach_disk(destination, v1::ATTACH_MODE_INCOMING));
  // The hold ends before the next round of cache updates.
  const auto transfer = hold_transfer(wire::MIGRATION_PHASE_ADMIT, 20ms);
  ASSERT_OK(owner.write_blocks(1, 'b'));
  ASSERT_OK(simulation.run(transfer.wait()));
  simulation.run_for(1s);

  const uint64_t miss_count = fetch_status(destination).cache().read_miss_count();
  EXPECT_EQ(get_value(incoming.read_block(1)), 'b');
  EXPECT_EQ(fetch_status(destination).cache().read_miss_count(), miss_count);
}

TEST_F(ExportTest, IncomingExportIsFreshAfterATransferAndAfterTheReturn) {
  DiskClient incoming = connect(attach_disk(destination, v1::ATTACH_MODE_INCOMING));
  EXPECT_EQ(get_value(incoming.read_block(0)), 'a');
  // The base image's bytes vary.
  EXPECT_ERROR(incoming.read_block(5), ErrorCode::kCorruption);
  EXPECT_ERROR(incoming.write_blocks(0, 'x'), ErrorCode::kPermissionDenied);
  ASSERT_OK(owner.write_blocks(0, 'b', 6));

  transfer_disk(destination);
  EXPECT_EQ(get_value(incoming.read_block(0)), 'b');
  EXPECT_EQ(get_value(incoming.read_block(5)), 'b');
  EXPECT_ERROR(owner.read_block(0), ErrorCode::kUnavailable);
  ASSERT_OK(incoming.write_blocks(0, 'c'));

  EXPECT_EQ(get_value(connect(transfer_disk(source)).read_block(0)), 'c');
  EXPECT_ERROR(try_connect(attachment), ErrorCode::kNotFound);
}

TEST_F(ExportTest, IncomingExportSurvivesAnAbortAfterItsHostAcquired) {
  DiskClient incoming = connect(attach_disk(destination, v1::ATTACH_MODE_INCOMING));
  const auto transfer = hold_transfer(wire::MIGRATION_PHASE_COMMIT);
  ASSERT_OK(run(call_with_id("CancelMigration", fetch_status(source).migrations(0).migration_id())));
  EXPECT_THAT(get_value(run(transfer.wait())).status(), has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));

  EXPECT_EQ(get_value(incoming.read_block(0)), 'a');
  EXPECT_ERROR(incoming.write_blocks(0, 'x'), ErrorCode::kPermissionDenied);
  ASSERT_OK(owner.write_blocks(0, 'b'));
  transfer_disk(destination);
  EXPECT_EQ(get_value(incoming.read_block(0)), 'b');
}

TEST_F(ExportTest, TakeoverDiscardsTheCacheOfAnIncomingExport) {
  DiskClient incoming = connect(attach_disk(destination, v1::ATTACH_MODE_INCOMING));
  EXPECT_EQ(get_value(incoming.read_block(1)), 'a');
  ASSERT_OK(owner.write_blocks(1, 'b'));
  ASSERT_OK(owner.flush());
  source.get_node().cut_power();

  EXPECT_EQ(get_value(take_over_and_write('c').read_block(1)), 'b');
}

TEST_F(ExportTest, BlockRewrittenDuringItsWritebackKeepsTheNewerData) {
  const auto transfer = hold_transfer(wire::MIGRATION_PHASE_ADMIT);
  const uint64_t initial_appended_bytes = storage.get_status(0).appended_bytes();
  set_disks_stalled(true);
  ASSERT_OK(owner.write_blocks(0, 'b'));
  simulation.run_for(50ms);
  ASSERT_EQ(storage.get_status(0).appended_bytes(), initial_appended_bytes + kBlockSize);
  ASSERT_OK(owner.write_blocks(0, 'c'));
  set_disks_stalled(false);

  EXPECT_THAT(get_value(run(transfer.wait())).status(), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  destination.get_node().cut_power();
  EXPECT_EQ(get_value(connect(attach_disk(hosts[2], v1::ATTACH_MODE_TAKEOVER)).read_block(0)), 'c');
}

TEST_F(ExportTest, PartitionedFormerOwnerServesNoCacheHit) {
  topology.isolate_node(source.get_node());
  ASSERT_EQ(get_value(owner.read_block(0)), 'a');
  take_over_and_write('b');

  EXPECT_ERROR(owner.read_block(0), ErrorCode::kTimeout);
  topology.heal_partitions();
  EXPECT_ERROR(owner.read_block(0), ErrorCode::kUnavailable);
}

TEST_F(ExportTest, FrozenFormerOwnerServesNoCacheHit) {
  source.get_node().freeze();
  take_over_and_write('b');
  source.get_node().thaw();

  EXPECT_ERROR(owner.read_block(0), ErrorCode::kUnavailable);
}

TEST_F(ExportTest, DelayedWritebackOfTheFormerOwnerIsRejected) {
  ASSERT_OK(owner.write_blocks(0, 'x', 2));
  topology.isolate_node(source.get_node());
  EXPECT_ERROR(owner.flush(), ErrorCode::kTimeout);
  source.get_node().freeze();
  take_over_and_write('b');
  topology.heal_partitions();
  simulation.run_for(1s);

  EXPECT_GT(storage.get_status(0).stale_epoch_rejection_count(), 0);
  DiskClient reader = connect(attach_disk(hosts[2], v1::ATTACH_MODE_TAKEOVER));
  EXPECT_EQ(get_value(reader.read_block(0)), 'b');
  EXPECT_EQ(get_value(reader.read_block(1)), 'a');
}

TEST_F(ExportTest, DeadHostsDiskIsWritableWithinFiveSecondsDespiteAFrozenServer) {
  source.get_node().cut_power();
  storage.get_node(0).freeze();

  EXPECT_EQ(get_value(take_over_and_write('b').read_block(1)), 'a');
}

TEST_F(ExportTest, CrashedHostRefusesItsOldExport) {
  ASSERT_OK(owner.write_blocks(0, 'b'));
  source.get_node().restart();
  simulation.run_for(2s);

  EXPECT_EQ(get_value(connect(attach_disk(source)).read_block(0)), 'a');
  EXPECT_ERROR(try_connect(attachment), ErrorCode::kNotFound);
}

TEST_F(ExportTest, GracefulRestartKeepsTheExportAndUnflushedWritesButALaterCrashDoesNot) {
  ASSERT_OK(owner.write_blocks(0, 'b'));
  stop_gracefully(source);
  simulation.run_for(20s);
  source.get_node().restart();
  simulation.run_for(10ms);
  EXPECT_EQ(get_value(connect(attachment).read_block(0)), 'b');

  source.get_node().cut_power(PowerLossMode::kDropUnsynced);
  source.get_node().restart();
  simulation.run_for(10ms);
  EXPECT_ERROR(try_connect(attachment), ErrorCode::kNotFound);
}

TEST_F(ExportTest, GracefulRestartRefusesTheExportAfterAnInterveningEpoch) {
  stop_gracefully(source);
  take_over_and_write('b');
  ASSERT_OK(run(call_with_name("DetachDisk", "disk")));
  source.get_node().restart();
  simulation.run_for(2s);

  EXPECT_ERROR(try_connect(attachment), ErrorCode::kNotFound);
  EXPECT_EQ(get_value(connect(attach_disk(source)).read_block(0)), 'b');
}

TEST_F(ExportTest, GracefulStopWaitsForStorageWhileDataIsDirty) {
  ASSERT_OK(owner.write_blocks(0, 'b'));
  set_disks_stalled(true);
  const Future<bool> exited = source.request_stop();
  simulation.run_for(30s);
  EXPECT_FALSE(exited.is_ready());
  set_disks_stalled(false);
  run(exited.wait());
  source.get_node().restart();
  simulation.run_for(10ms);

  EXPECT_EQ(get_value(connect(attachment).read_block(0)), 'b');
}

TEST_F(ExportTest, GracefulRestartDuringAStorageOutageKeepsTheExport) {
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    stop_gracefully(source);
    source.get_node().restart();
    simulation.run_for(40s);
  }
  topology.heal_partitions();
  simulation.run_for(5s);

  EXPECT_EQ(get_value(connect(attachment).read_block(0)), 'a');
}

TEST(UnansweredAttachTest, DetachFindsTheOwnerBeforeItsHostHasReportedIt) {
  TestFleet fleet;
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  Node& host = fleet.source.get_node();
  host.freeze();
  ASSERT_FALSE(fleet.run(fleet.start_attach(kDiskName, fleet.source.get_name(), v1::ATTACH_MODE_ACQUIRE)));
  host.thaw();
  fleet.simulation.run_for(20ms);
  ASSERT_EQ(fleet.fetch_status(fleet.source).groups_size(), 1);

  ASSERT_OK(fleet.run(fleet.call_with_name("DetachDisk", kDiskName)));
  EXPECT_EQ(fleet.fetch_status(fleet.source).groups_size(), 0);
}

}  // namespace
}  // namespace handoff::sim
