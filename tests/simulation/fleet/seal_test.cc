// Snapshots of running disks: the owner's seal, with a fault at each of its steps.

#include "protocol/layers.h"
#include "tests/simulation/fleet/test_fleet.h"
#include "tests/simulation/random_faults/checked_snapshot.h"
#include "tests/support/guards/removable_guards.h"

namespace handoff::sim {
namespace {

// It never flushes, so a snapshot needs the host's dirty data.
constexpr GuestOptions kUnflushedGuest{.disk_count = 2,
                                       .logs_per_disk = 2,
                                       .region_size = 128 * kKiB,
                                       .max_request_interval = 40ms,
                                       .flush_share = 0,
                                       .read_share = 0.3,
                                       .fua_share = 0};
// Shorter than any request to storage.
constexpr Duration kSealStepDuration = 90us;

class SealFleet : public TestFleet {
 public:
  explicit SealFleet(const GuestOptions& options = kUnflushedGuest,
                     const FleetConfig& config = {.controller_count = 1, .has_launchers = true})
      : TestFleet(config), vm(create_vm(0, options)) {
    simulation.run_for(500ms);
  }

  SimulatedHost& find_owner() {
    return *std::ranges::find(hosts, vm.last_host_name, &SimulatedHost::get_name);
  }

  // The snapshot is snapshots.back().
  Future<Result<>> start_snapshot() {
    CheckedSnapshot& snapshot =
        snapshots.emplace_back(*this, vm, fmt::format("snapshot-{}", ++snapshot_count_));
    snapshot.require_instant();
    Future<Result<>> answer;
    get_operator_node().spawn([answer, &snapshot](Runtime& /*runtime*/) -> Task<> {
      answer.set_value(co_await snapshot.create_snapshot());
    });
    return answer;
  }

  // Waits for the command's outcome, checks the snapshot, and returns whether it exists.
  bool finish_snapshot(const Future<Result<>>& answer) {
    if (!run(answer.wait())) {
      controllers.wait_for_command("CreateSnapshot", 5min);
    }
    const Result<> checked = run(snapshots.back().check_contents());
    EXPECT_TRUE(checked || checked.error().code == ErrorCode::kNotFound) << checked.error().message;
    return checked.has_value();
  }

  // Returns when the owner has received the request, or is about to.
  void wait_for_intent() {
    const auto has_sealing_layer = [&] {
      const auto disk = get_value(run(call_with_name<v1::Disk>("GetDisk", get_disk_name(vm, 0))));
      return wire::has_sealing_layer(disk.layout());
    };
    ASSERT_TRUE(wait_until(has_sealing_layer, 1min, 10us));
  }

  // Calls inject_fault(host) ever later in a seal, until that has ended first. Returns how many snapshots
  // exist.
  int inject_at_each_step(Duration step_duration, const std::function<void(SimulatedHost&)>& inject_fault) {
    int whole_count = 0;
    for (bool has_ended = false; !has_ended && get_verdict(); ++fault_count) {
      SimulatedHost& host = find_owner();
      const auto answer = start_snapshot();
      wait_for_intent();
      simulation.run_for(fault_count * step_duration);
      has_ended = answer.is_ready();
      inject_fault(host);
      if (finish_snapshot(answer)) {
        ++whole_count;
        EXPECT_OK(run(call_with_name("DeleteSnapshot", snapshots.back().get_name())));
      }
      EXPECT_OK(run(wait_until_vm_runs(*this, vm)));
      simulation.run_for(500ms);
    }
    EXPECT_GT(fault_count, 5);
    return whole_count;
  }

  VmOracle& vm;
  std::deque<CheckedSnapshot> snapshots;
  int fault_count = 0;

 private:
  int snapshot_count_ = 0;
};

TEST(SealFleetTest, SnapshotsHaveOneInstantAndOutliveMigrationsAndDeletions) {
  SealFleet fleet;
  for (int index = 0; index < 6; ++index) {
    ASSERT_TRUE(fleet.finish_snapshot(fleet.start_snapshot()));
    ASSERT_THAT(fleet.migrate_to(fleet.vm, fleet.hosts[(index + 1) % 3]),
                has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
    fleet.simulation.run_for(200ms);
  }
  while (!fleet.snapshots.empty()) {
    ASSERT_OK(fleet.run(fleet.call_with_name("DeleteSnapshot", fleet.snapshots.front().get_name())));
    fleet.snapshots.pop_front();
    fleet.simulation.run_for(2s);
    // The next daemon must not read the logs that the merge has deleted.
    fleet.find_owner().get_launcher().crash_daemon();
    fleet.simulation.run_for(1ms);
    fleet.find_owner().get_node().restart();
    for (CheckedSnapshot& snapshot : fleet.snapshots) {
      EXPECT_OK(fleet.run(snapshot.check_contents()));
    }
  }
  EXPECT_OK(check_recovery(fleet));
}

TEST(SealFleetTest, OracleDetectsASealWithoutTheTakeoverMark) {
  const ScopedGuardRemoval removal("takeover_mark");
  SealFleet fleet;
  const auto answer = fleet.start_snapshot();
  fleet.wait_for_intent();
  fleet.source.get_node().kill();
  std::ignore = fleet.run(fleet.take_over_vm(fleet.vm, fleet.destination));
  std::ignore = fleet.run(answer.wait());
  fleet.controllers.wait_for_command("CreateSnapshot", 5min);
  EXPECT_ERROR(fleet.run(fleet.snapshots.back().check_contents()), ErrorCode::kCorruption);
}

TEST(SealFleetTest, SnapshotIsWholeAfterACrashOfTheDaemonAtAnyTime) {
  SealFleet fleet;
  const int whole_count = fleet.inject_at_each_step(2 * kSealStepDuration, [&](SimulatedHost& host) {
    host.get_launcher().crash_daemon();
    fleet.simulation.run_for(1ms);
    host.get_node().restart();
  });
  EXPECT_EQ(whole_count, fleet.fault_count);
  EXPECT_OK(check_recovery(fleet));
}

TEST(SealFleetTest, SnapshotIsWholeAfterACrashAtEachStoreToTheRegion) {
  GuestOptions options = kUnflushedGuest;
  options.disk_count = options.logs_per_disk = 1;
  options.max_request_size = 4 * kKiB;
  options.max_request_interval = 500ms;
  SealFleet fleet(options);
  SimulatedLauncher& launcher = fleet.source.get_launcher();
  uint64_t step_count = 0;
  for (bool has_crashed = true; has_crashed;) {
    const auto answer = fleet.start_snapshot();
    fleet.wait_for_intent();
    launcher.crash_after_steps(++step_count);
    ASSERT_TRUE(
        fleet.simulation.run_until([&] { return answer.is_ready() || launcher.has_crashed(); }, 1min));
    launcher.crash_after_steps(0);
    if (has_crashed = launcher.has_crashed(); has_crashed) {
      fleet.simulation.run_for(1ms);
      fleet.source.get_node().restart();
    }
    ASSERT_TRUE(fleet.finish_snapshot(answer)) << "step_count=" << step_count;
    ASSERT_OK(fleet.run(fleet.call_with_name("DeleteSnapshot", fleet.snapshots.back().get_name())));
    ASSERT_OK(fleet.run(wait_until_vm_runs(fleet, fleet.vm)));
    // The deletion causes a seal of its own.
    fleet.simulation.run_for(500ms);
  }
  EXPECT_GT(step_count, 20);
  EXPECT_OK(check_recovery(fleet));
}

TEST(SealFleetTest, SnapshotIsWholeOrAbsentAfterACrashOfTheHostAtAnyTime) {
  SealFleet fleet;
  const int whole_count = fleet.inject_at_each_step(4 * kSealStepDuration,
                                                    [](SimulatedHost& host) { host.get_node().restart(); });
  EXPECT_GT(whole_count, 0);
  EXPECT_LT(whole_count, fleet.fault_count);
  EXPECT_OK(check_recovery(fleet, VmRestarts::kAllowed));
}

TEST(SealFleetTest, SnapshotIsWholeAfterAGracefulRestartAtAnyTime) {
  SealFleet fleet;
  const int whole_count = fleet.inject_at_each_step(4 * kSealStepDuration, [&](SimulatedHost& host) {
    fleet.stop_gracefully(host);
    host.get_node().restart();
  });
  EXPECT_EQ(whole_count, fleet.fault_count);
  EXPECT_OK(check_recovery(fleet));
}

TEST(SealFleetTest, SnapshotIsWholeAfterAPowerLossOfAllStorageAtAnyTime) {
  SealFleet fleet;
  const int whole_count = fleet.inject_at_each_step(4 * kSealStepDuration, [&](SimulatedHost& /*host*/) {
    for (Node* server : fleet.storage.get_nodes()) {
      server->cut_power();
    }
    fleet.end_faults();
  });
  EXPECT_EQ(whole_count, fleet.fault_count);
  EXPECT_OK(check_recovery(fleet));
}

TEST(SealFleetTest, StallDoesNotDependOnTheDirtyData) {
  constexpr uint64_t kRate = 100 * kMiB;
  GuestOptions options = kUnflushedGuest;
  options.disk_count = options.logs_per_disk = 1;
  options.region_size = 32 * kMiB;
  options.min_request_size = options.max_request_size = 64 * kKiB;
  options.queue_depth = 1;
  options.max_request_interval = 1ms;
  options.read_share = options.discard_share = 0;
  SealFleet fleet(options, {.controller_count = 1,
                            .host_network_bytes_per_second = kRate,
                            .cache = {.capacity_bytes = 128 * kMiB}});
  fleet.simulation.run_for(500ms);
  // Its flush would take more than 200 ms.
  ASSERT_GT(fleet.fetch_status(fleet.source).cache().dirty_bytes(), kRate / 5);

  fleet.vm.max_request_latency = 0s;
  const auto answer = fleet.start_snapshot();
  ASSERT_OK(fleet.run(answer.wait()));
  fleet.simulation.run_for(10ms);
  EXPECT_LT(fleet.vm.max_request_latency, 50ms);
  EXPECT_OK(fleet.get_verdict());
}

TEST(SealFleetTest, PauseOfAHandoffDoesNotDependOnTheLayers) {
  SealFleet fleet({.logs_per_disk = 2, .max_request_interval = 100ms});
  const uint64_t pause_ns = fleet.migrate_to(fleet.vm, fleet.destination).pause_ns();
  for (int index = 0; index < 30; ++index) {
    fleet.simulation.run_for(100ms);
    ASSERT_OK(fleet.run(fleet.start_snapshot().wait()));
  }

  const wire::MigrationStatus status = fleet.migrate_to(fleet.vm, fleet.hosts[2]);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(status.pause_ns(), 2 * pause_ns);
  EXPECT_TRUE(fleet.is_served_on(fleet.vm, fleet.hosts[2]));
  EXPECT_OK(fleet.get_verdict());
}

TEST(SealFleetTest, DiskDependsOnNoMoreServersForItsSnapshots) {
  SealFleet fleet(kIdleGuest, {.controller_count = 1, .storage = {.server_count = 9}});
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(fleet.run(fleet.start_snapshot().wait()));
  }

  ASSERT_OK_AND_ASSIGN(const auto disk, fleet.run(fleet.call_with_name<v1::Disk>(
                                            "GetDisk", Fleet::get_disk_name(fleet.vm, 0))));
  const wire::DiskLayout& layout = disk.layout().disks(0);
  ASSERT_EQ(layout.layers_size(), 4);
  for (const wire::VolumeLayout& layer : layout.layers()) {
    EXPECT_EQ(layer.logs(0).membership().ShortDebugString(),
              layout.overlay().logs(0).membership().ShortDebugString());
  }
}

class StandaloneSealTest : public testing::Test, protected TestFleet {
 protected:
  StandaloneSealTest() : TestFleet({.controller_count = 1, .has_launchers = true}) {
    create_disk(kDiskName, kMiB, /*has_base_image=*/false);
  }

  Result<wire::Empty> create_snapshot() {
    v1::CreateSnapshotRequest request;
    request.set_name("snapshot");
    request.set_disk(kDiskName);
    return run(call_api("CreateSnapshot", request));
  }
};

TEST_F(StandaloneSealTest, ConnectionAndCachedBlocksOutliveASealAndACrashOfTheDaemon) {
  const v1::Attachment attachment = attach_disk(source);
  DiskClient client = connect(attachment);
  ASSERT_OK(client.write_blocks(0, 'a', 2));
  ASSERT_OK(create_snapshot());
  ASSERT_OK(client.write_blocks(1, 'b'));
  source.get_launcher().crash_daemon();
  simulation.run_for(1ms);
  source.get_node().restart();
  simulation.run_for(1s);

  DiskClient next_client = connect(attachment);
  EXPECT_EQ(get_value(next_client.read_block(0)), 'a');
  EXPECT_EQ(get_value(next_client.read_block(1)), 'b');
  EXPECT_EQ(fetch_status(source).cache().read_miss_count(), 0);
}

TEST_F(StandaloneSealTest, NoHostServesACachedBlockAfterARevert) {
  ASSERT_OK(connect(attach_disk(source)).write_blocks(0, 'a'));
  ASSERT_OK(create_snapshot());
  DiskClient moved = connect(transfer_disk(destination));
  ASSERT_OK(moved.write_blocks(0, 'b', 2));
  ASSERT_EQ(get_value(connect(transfer_disk(source)).read_block(0)), 'b');
  ASSERT_OK(run(call_with_name("DetachDisk", kDiskName)));
  v1::RevertDiskRequest request;
  request.set_name(kDiskName);
  request.set_snapshot("snapshot");
  ASSERT_OK(run(call_api("RevertDisk", request)));

  for (const SimulatedHost* host : {&source, &destination}) {
    DiskClient client = connect(attach_disk(*host));
    EXPECT_EQ(get_value(client.read_block(0)), 'a');
    EXPECT_EQ(get_value(client.read_block(1)), 0);
    ASSERT_OK(run(call_with_name("DetachDisk", kDiskName)));
  }
}

TEST_F(StandaloneSealTest, OnlyAnOwnerOpensASealingLayer) {
  attach_disk(source);
  ASSERT_OK(create_snapshot());
  wire::GroupLayout layout = get_value(run(call_with_name<v1::Disk>("GetDisk", kDiskName))).layout();
  layout.mutable_disks(0)->mutable_layers(0)->set_is_sealing(true);

  wire::OpenGroupRequest request;
  *request.mutable_layout() = layout;
  request.set_mode(wire::OPEN_MODE_INCOMING);
  EXPECT_ERROR(run(call_host(destination, wire::kOpenGroup, request)), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(fetch_status(destination).groups(), testing::IsEmpty());
}

}  // namespace
}  // namespace handoff::sim
