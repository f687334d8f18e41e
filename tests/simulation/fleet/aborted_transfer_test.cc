// The requests of both hosts' clients around a handoff that does not complete.

#include "host/nbd/client.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class AbortedTransferTest : public testing::Test, protected TestFleet {
 protected:
  AbortedTransferTest() { create_disk(kDiskName, kGiB, /*has_base_image=*/false); }

  // Returns the migration's ID when the transfer has entered `phase`.
  MigrationId hold_transfer(wire::MigrationPhase phase, Duration hold_duration) {
    wire::MigrationOptions options;
    options.set_hold_phase(phase);
    options.set_hold_duration_ns(hold_duration.count());
    get_operator_node().spawn([=, this](Runtime& /*runtime*/) -> Task<> {
      std::ignore = co_await start_transfer(kDiskName, destination.get_name(), options);
    });
    wait_for_phase(phase);
    return MigrationId(fetch_status(source).migrations(0).migration_id());
  }

  void set_disks_stalled(bool is_stalled) {
    for (Node* server : storage.get_nodes()) {
      server->get_disk().set_stalled(is_stalled);
    }
  }
};

// A pending read checks its log every 10 ms. Each step of the destination's event loop takes that long here,
// so the read sees every intermediate state of the abort.
TEST_F(AbortedTransferTest, PendingRequestOfAnIncomingExportDoesNotFail) {
  attach_disk(source);
  const std::string uri = attach_disk(destination, v1::ATTACH_MODE_INCOMING).nbd_uri();
  Node& node = destination.get_node();
  const auto device = get_value(node.run(nbd::connect_to_uri(node.get_runtime().get_network(), uri)));
  const MigrationId migration_id{hold_transfer(wire::MIGRATION_PHASE_ADMIT, 10s)};
  for (Node* server : storage.get_nodes()) {
    topology.block_link(*server, node);
  }
  const Future<Result<std::vector<Extent>>> extents;
  node.spawn([&](Runtime& /*runtime*/) -> Task<> {
    extents.set_value(co_await device->get_block_status({0, kBlockSize}, StatusScope::kAllExtents));
  });
  simulation.run_for(5ms);
  ASSERT_FALSE(extents.is_ready());
  node.freeze();
  ASSERT_OK(run(call_with_id("CancelMigration", migration_id)));
  for (int step = 0; step < 300; ++step) {
    simulation.run_for(10ms);
    for (size_t shard_index = 0; shard_index < node.get_runtimes().size(); ++shard_index) {
      node.get_executor(shard_index).run_ready_tasks(/*max_resume_count=*/1);
    }
  }
  node.thaw();
  topology.heal_partitions();

  EXPECT_OK(run(extents.wait()));
}

// Without the transfer, the read would be a cache hit.
TEST_F(AbortedTransferTest, StallThatStartsInThePauseDelaysACachedReadOnlyUntilTheDeadline) {
  DiskClient client = connect(attach_disk(source));
  ASSERT_OK(client.write_blocks(0, 'a'));
  const MigrationId migration_id{hold_transfer(wire::MIGRATION_PHASE_RELEASE, 10ms)};
  const Duration start_time = simulation.get_elapsed_time();
  set_disks_stalled(true);
  get_operator_node().spawn([this](Runtime& /*runtime*/) -> Task<> {
    co_await sleep_for(400ms);
    set_disks_stalled(false);
  });

  ASSERT_EQ(get_value(client.read_block(0)), 'a');
  const double read_delay_ms = to_milliseconds(simulation.get_elapsed_time() - start_time);
  ASSERT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_LT(read_delay_ms, 300);
}

// Only storage can tell this source that the destination has resumed.
TEST_F(AbortedTransferTest, SourceWithoutStorageServesNothingAfterAnUnansweredCommit) {
  DiskClient client = connect(attach_disk(source));
  ASSERT_OK(client.write_blocks(0, 'a'));
  const MigrationId migration_id = hold_transfer(wire::MIGRATION_PHASE_ACQUIRE, 50ms);
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  simulation.run_for(10ms);
  topology.block_link(destination.get_node(), source.get_node());
  simulation.run_for(300ms);
  EXPECT_ERROR(client.read_block(0), ErrorCode::kTimeout);

  topology.heal_partitions();
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_EQ(get_value(connect(attach_disk(destination)).read_block(0)), 'a');
}

// A transfer that aborts between its release and its commit, on a source that has just lost storage.
class AbortWithoutStorageTest : public AbortedTransferTest {
 protected:
  void SetUp() override {
    ASSERT_OK(client_.write_blocks(0, 'a'));
    const MigrationId migration_id = hold_transfer(wire::MIGRATION_PHASE_ACQUIRE, 50ms);
    topology.partition_nodes({&source.get_node()}, storage.get_nodes());
    simulation.run_for(10ms);
    topology.block_link(destination.get_node(), source.get_node());
    ASSERT_OK(run(call_with_id("CancelMigration", migration_id)));
    simulation.run_for(300ms);
  }

  DiskClient client_ = connect(attach_disk(source));
};

TEST_F(AbortWithoutStorageTest, WriteIsCachedAndBecomesDurableAfterTheReacquisition) {
  ASSERT_OK(client_.write_blocks(0, 'b'));
  EXPECT_EQ(get_value(client_.read_block(0)), 'b');
  EXPECT_ERROR(client_.flush(), ErrorCode::kTimeout);
  topology.heal_partitions();
  simulation.run_for(3s);
  ASSERT_OK(client_.flush());

  source.get_node().freeze();
  EXPECT_EQ(get_value(connect(attach_disk(destination, v1::ATTACH_MODE_TAKEOVER)).read_block(0)), 'b');
}

TEST_F(AbortWithoutStorageTest, CacheHitsAreServedOnlyUntilTheLeaseEnds) {
  EXPECT_EQ(get_value(client_.read_block(0)), 'a');
  simulation.run_for(2400ms);
  EXPECT_ERROR(client_.read_block(0), ErrorCode::kTimeout);
}

// The parameters are the phase at whose start all devices stall, and whether memory remains to be sent in the
// pause.
class StallInPauseTest : public testing::TestWithParam<std::tuple<wire::MigrationPhase, bool>> {};

TEST_P(StallInPauseTest, GuestRunsAgainAtTheDeadline) {
  const auto [phase, has_final_memory] = GetParam();
  TestFleet fleet;
  VmOracle& vm = fleet.create_vm(
      0, {.can_repeat_requests = true, .final_memory_duration = has_final_memory ? 5ms : 0ms});
  const MigrationId migration_id{fleet.hold_migration(vm, phase, 5ms)};
  for (const bool is_stalled : {true, false}) {
    for (Node* server : fleet.storage.get_nodes()) {
      server->get_disk().set_stalled(is_stalled);
    }
    fleet.simulation.run_for(2s);
  }

  const wire::MigrationStatus status = fleet.finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_NEAR(to_milliseconds(Duration(status.pause_ns())), 255, 5);
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.source));
  EXPECT_OK(fleet.get_verdict());
}

INSTANTIATE_TEST_SUITE_P(Phases, StallInPauseTest,
                         testing::Combine(testing::Values(wire::MIGRATION_PHASE_RELEASE,
                                                          wire::MIGRATION_PHASE_ACQUIRE,
                                                          wire::MIGRATION_PHASE_COMMIT),
                                          testing::Bool()));

}  // namespace
}  // namespace handoff::sim
