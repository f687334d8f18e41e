// P4 for a failure of each participant in each phase of a handoff.

#include "protocol/enum_names.h"
#include "protocol/limits.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::Combine;
using testing::Values;

constexpr Duration kPhaseHoldDuration = 20ms;
constexpr Duration kFinalMemoryDuration = 5ms;
constexpr Duration kMaxAbortedPause = kPhaseHoldDuration + 300ms;
// Longer than the lease and every timeout of a handoff.
constexpr Duration kOutageDuration = 20s;
constexpr GuestOptions kGuest{
    .disk_count = 2, .logs_per_disk = 2, .region_size = 128 * kKiB, .max_request_interval = 100ms};

const auto kPhases =
    Values(wire::MIGRATION_PHASE_PREPARE, wire::MIGRATION_PHASE_CONVERGE, wire::MIGRATION_PHASE_ADMIT,
           wire::MIGRATION_PHASE_RELEASE, wire::MIGRATION_PHASE_ACQUIRE, wire::MIGRATION_PHASE_COMMIT);
const auto kFailures = Values("kill", "freeze", "partition");

class HandoffTest : public testing::Test, protected TestFleet {
 protected:
  explicit HandoffTest(const FleetConfig& config = {}) : TestFleet(config) { simulation.run_for(1s); }

  void TearDown() override { EXPECT_OK(check_recovery(*this, restarts)); }

  void fail_node(Node& node, std::string_view failure) {
    if (failure == "kill") {
      node.kill();
    } else if (failure == "freeze") {
      node.freeze();
    } else {
      topology.isolate_node(node);
    }
  }

  VmOracle& vm = create_vm(0, kGuest);
  VmRestarts restarts = VmRestarts::kForbidden;
};

class PhaseFailureTest
    : public HandoffTest,
      public testing::WithParamInterface<std::tuple<wire::MigrationPhase, const char*, std::string>> {
 protected:
  PhaseFailureTest() {
    const std::string& variant = std::get<2>(GetParam());
    vm.options.final_memory_duration = variant == "_without_memory" ? 0ms : kFinalMemoryDuration;
    migration_id = MigrationId(hold_migration(vm, phase, kPhaseHoldDuration, variant == "_external"));
  }

  wire::MigrationPhase phase = std::get<0>(GetParam());
  std::string_view failure = std::get<1>(GetParam());
  MigrationId migration_id;
};

TEST_P(PhaseFailureTest, SourceFailureRestartsTheVmOnOneOtherHost) {
  restarts = VmRestarts::kAllowed;
  fail_node(source.get_node(), failure);

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_FAILED));
  ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 10s));
  EXPECT_NE(is_served_on(vm, destination), is_served_on(vm, hosts[2]));
}

TEST_P(PhaseFailureTest, DestinationFailureLeavesTheVmRunningOnTheSource) {
  fail_node(destination.get_node(), failure);

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_TRUE(is_served_on(vm, source));
  EXPECT_LT(status.pause_ns(), kMaxAbortedPause.count());
}

TEST_P(PhaseFailureTest, StorageQuorumFailureCompletesNoHandoffAndKeepsTheVm) {
  fail_node(storage.get_node(0), failure);
  fail_node(storage.get_node(1), failure);
  simulation.run_for(kMaxAbortedPause);
  EXPECT_TRUE(vm.guests.front()->is_running());
  simulation.run_for(kOutageDuration);

  for (const Guest* guest : vm.guests) {
    const bool is_source = guest->get_host_name() == source.get_name();
    EXPECT_EQ(guest->is_running(), is_source);
    EXPECT_FALSE(guest->was_fenced());
  }
}

TEST_P(PhaseFailureTest, OneServerFailureDelaysTheHandoffByLessThan100Ms) {
  fail_node(storage.get_node(0), failure);

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(status.pause_ns(), Duration(100ms).count());
  EXPECT_TRUE(is_served_on(vm, destination));
}

TEST_P(PhaseFailureTest, HandoffCompletesWithoutControllersAndEtcd) {
  for (Node* controller : controllers.get_nodes()) {
    fail_node(*controller, failure);
  }
  controllers.get_store().is_available = false;
  simulation.run_for(kOutageDuration);

  EXPECT_TRUE(is_served_on(vm, destination));
  end_faults();
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

INSTANTIATE_TEST_SUITE_P(, PhaseFailureTest,
                         Combine(kPhases, kFailures, Values("", "_without_memory", "_external")),
                         [](const auto& parameter) {
                           return wire::get_enum_name(std::get<0>(parameter.param)) + "_" +
                                  std::get<1>(parameter.param) + std::get<2>(parameter.param);
                         });

class PhaseTest : public HandoffTest, public testing::WithParamInterface<wire::MigrationPhase> {
 protected:
  static constexpr Duration kRebuildTimeout = 10s;

  void wipe_server() {
    storage.get_node(0).kill();
    storage.get_node(0).get_disk().wipe();
    storage.restart_server(0);
  }

  // While this holds, the wiped server cannot copy any data.
  void partition_wiped_server() {
    topology.partition_nodes({&storage.get_node(0)}, {&storage.get_node(1), &storage.get_node(2)});
  }

  bool has_rebuild_started() { return storage.get_status(0).log_count() > 0; }

  bool has_rebuild_ended() {
    const auto health = get_value(run(call_api<v1::ClusterStatus>("GetClusterStatus"))).replica_health();
    return has_rebuild_started() && health.degraded_log_count() + health.repairing_log_count() == 0;
  }

  void expect_completion_from_phase(MigrationId migration_id) {
    ASSERT_EQ(fetch_status(source).migrations_size(), 1);
    EXPECT_EQ(fetch_status(source).migrations(0).phase(), GetParam());
    EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  }

  void expect_rebuilt_server_in_quorum() {
    ASSERT_TRUE(wait_until([&] { return has_rebuild_ended(); }, 60s));
    storage.get_node(1).kill();
    simulation.run_for(2 * wire::kLeaseDuration);
    EXPECT_TRUE(is_served_on(vm, destination));
  }
};

TEST_P(PhaseTest, CancellationLeavesTheVmRunningOnTheSource) {
  const MigrationId migration_id{hold_migration(vm, GetParam(), kPhaseHoldDuration)};
  ASSERT_OK(run(call_with_id("CancelMigration", migration_id)));

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));
  EXPECT_LT(status.pause_ns(), kPhaseHoldDuration.count());
  EXPECT_TRUE(is_served_on(vm, source));
  EXPECT_TRUE(wait_until([&] { return fetch_status(destination).groups().empty(); }, 100ms));
}

TEST_P(PhaseTest, CrashOfTheIncomingGuestAbortsTheHandoff) {
  const MigrationId migration_id{hold_migration(vm, GetParam(), kPhaseHoldDuration)};
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.size() == 2; }));
  vm.guests.back()->exit();

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_LT(status.pause_ns(), kMaxAbortedPause.count());
}

TEST_P(PhaseTest, GuestThatShutsDownIsFlushedAndNotRestarted) {
  hold_migration(vm, GetParam(), kPhaseHoldDuration);
  vm.guests.front()->exit(/*is_guest_shutdown=*/true);
  simulation.run_for(kOutageDuration);

  EXPECT_EQ(get_value(run(call_with_name<v1::Vm>("GetVm", vm.name))).state(), v1::VM_STATE_STOPPED);
  // From here on, the oracle requires every acknowledged write.
  for (DiskOracle& disk : vm.disks) {
    disk.complete_flush(disk.begin_flush());
  }
  restarts = VmRestarts::kAllowed;
  EXPECT_OK(run(call_with_name("StartVm", vm.name)));
}

TEST_P(PhaseTest, GracefulRestartOfTheSourceKeepsTheVmThere) {
  hold_migration(vm, GetParam(), kPhaseHoldDuration);
  stop_gracefully(source);
  source.get_node().restart();

  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_P(PhaseTest, GracefulStopOfTheDestinationAbortsTheHandoff) {
  const MigrationId migration_id{hold_migration(vm, GetParam(), kPhaseHoldDuration)};
  stop_gracefully(destination);

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_LT(status.pause_ns(), kMaxAbortedPause.count());
}

TEST_P(PhaseTest, HandoffCompletesIfARebuildStarts) {
  const MigrationId migration_id{hold_migration(vm, GetParam(), kRebuildTimeout)};
  partition_wiped_server();
  wipe_server();
  ASSERT_TRUE(wait_until([&] { return has_rebuild_started(); }, kRebuildTimeout));

  expect_completion_from_phase(migration_id);
  EXPECT_FALSE(has_rebuild_ended());
  topology.heal_partitions();
  expect_rebuilt_server_in_quorum();
}

TEST_P(PhaseTest, HandoffCompletesIfARebuildEnds) {
  partition_wiped_server();
  wipe_server();
  ASSERT_TRUE(wait_until([&] { return has_rebuild_started(); }, kRebuildTimeout));
  const MigrationId migration_id{hold_migration(vm, GetParam(), kRebuildTimeout)};
  EXPECT_FALSE(has_rebuild_ended());
  topology.heal_partitions();
  ASSERT_TRUE(wait_until([&] { return has_rebuild_ended(); }, kRebuildTimeout));

  expect_completion_from_phase(migration_id);
  expect_rebuilt_server_in_quorum();
}

INSTANTIATE_TEST_SUITE_P(, PhaseTest, kPhases,
                         [](const auto& parameter) { return wire::get_enum_name(parameter.param); });

TEST_F(HandoffTest, DestinationThatLosesStorageAfterPrepareIsNeverAdmitted) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_ADMIT, kPhaseHoldDuration)};
  topology.partition_nodes({&destination.get_node()}, storage.get_nodes());

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(status.reason(), testing::HasSubstr("the destination's check of its storage servers"));
  EXPECT_EQ(status.pause_ns(), 0);
}

TEST_F(HandoffTest, PauseTakesTwoRoundTripsBesideTheMemory) {
  constexpr Duration kRoundTripTime = 4ms;
  VmOracle& idle_vm = create_vm(0, kIdleGuest);
  topology.set_default_link_options({.delay = kRoundTripTime / 2});

  for (const Duration memory_duration : {0ms, 20ms}) {
    idle_vm.options.final_memory_duration = memory_duration;
    const wire::MigrationStatus status =
        finish_migration(MigrationId(get_value(run(start_migration(idle_vm, ""))).id()));
    EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
    EXPECT_EQ((Duration(status.pause_ns()) - 2 * memory_duration) / kRoundTripTime, 2);
    const wire::PauseBreakdown& parts = status.pause_breakdown();
    EXPECT_EQ(Duration(parts.peer_round_trip_ns()) / kRoundTripTime, 1);
    EXPECT_EQ(Duration(parts.storage_round_trip_ns()) / kRoundTripTime, 1);
    EXPECT_EQ(Duration(parts.transfer_ns()) / 1ms, memory_duration / 1ms);
    EXPECT_EQ(Duration(parts.load_ns()) / 1ms, memory_duration / 1ms);
    EXPECT_EQ(parts.stop_ns() + parts.flush_ns() + parts.transfer_ns() + parts.peer_round_trip_ns() +
                  parts.load_ns() + parts.storage_round_trip_ns() + parts.storage_queue_ns() +
                  parts.storage_sync_ns() + parts.resume_ns(),
              status.pause_ns());
  }
}

// The destination has the commit request and loads the guest's state, so the source is in doubt.
class LoadFailureTest : public HandoffTest {
 protected:
  LoadFailureTest() {
    vm.options.final_memory_duration = 50ms;
    migration_id = MigrationId(hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration));
    simulation.run_for(2 * kPhaseHoldDuration);
  }

  MigrationId migration_id;
};

class DestinationLoadFailureTest : public LoadFailureTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(, DestinationLoadFailureTest, kFailures);

TEST_P(DestinationLoadFailureTest, SourceResumesByThePauseDeadline) {
  fail_node(destination.get_node(), GetParam());

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_LT(status.pause_ns(), kMaxAbortedPause.count());
  end_faults();
  simulation.run_for(1s);
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_F(LoadFailureTest, SourceResumesWithoutStorageAfterAFailedLoad) {
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  vm.guests.back()->exit();
  simulation.run_for(5ms);
  EXPECT_TRUE(vm.guests.front()->is_running());
  end_faults();

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_THAT(status.reason(), testing::HasSubstr("the incoming VM exited"));
}

// The parameter is whether memory remains to be sent in the pause.
class CommitFailureTest : public HandoffTest, public testing::WithParamInterface<bool> {
 protected:
  CommitFailureTest() { vm.options.final_memory_duration = GetParam() ? kFinalMemoryDuration : 0ms; }
};

INSTANTIATE_TEST_SUITE_P(, CommitFailureTest, testing::Bool());

TEST_P(CommitFailureTest, LostCommitAbortsAndItsLateDeliveryResumesNothing) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration)};
  topology.block_link(source.get_node(), destination.get_node());

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  topology.heal_partitions();
  simulation.run_for(1s);
  EXPECT_TRUE(is_served_on(vm, source));
  EXPECT_EQ(vm.guests.size(), 1);
}

TEST_P(CommitFailureTest, LostCommitReplyIsResolvedAsCompletedByStorage) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration)};
  topology.block_link(destination.get_node(), source.get_node());

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_TRUE(is_served_on(vm, destination));
  EXPECT_EQ(vm.guests.size(), 1);
}

TEST_P(CommitFailureTest, DestinationThatCannotStoreItsResumedRecordNeverRuns) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration)};
  topology.partition_nodes({&destination.get_node()}, storage.get_nodes());

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_P(CommitFailureTest, VmSurvivesACrashOfTheSourceAfterCommitArrived) {
  hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration);
  topology.partition_nodes({&destination.get_node()}, storage.get_nodes());
  simulation.run_for(2 * kPhaseHoldDuration);
  source.get_node().kill();
  topology.heal_partitions();
  simulation.run_for(kOutageDuration);

  EXPECT_TRUE(is_served_on(vm, destination));
}

TEST_P(CommitFailureTest, VmSurvivesAGracefulRestartOfTheDestinationAfterTheOutcomeWasLost) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration)};
  topology.partition_nodes({&source.get_node()}, controllers.get_nodes());
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.back()->is_running(); }));
  simulation.run_for(100ms);
  stop_gracefully(destination);
  source.get_node().restart();
  topology.heal_partitions();
  simulation.run_for(kOutageDuration);
  destination.get_node().restart();

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_TRUE(is_served_on(vm, destination));
}

// The destination loses power once its guest runs, and the source gets no reply to its commit.
class DestinationCrashTest : public CommitFailureTest {
 protected:
  void expect_restart(wire::MigrationOutcome expected_outcome, const std::function<void()>& before_crash) {
    restarts = VmRestarts::kAllowed;
    const uint64_t migration_id = hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration);
    topology.block_link(destination.get_node(), source.get_node());
    ASSERT_TRUE(simulation.run_until([&] { return vm.guests.back()->is_running(); }));
    before_crash();
    destination.get_node().cut_power();
    destination.get_node().restart();

    EXPECT_THAT(finish_migration(migration_id), has_outcome(expected_outcome));
    EXPECT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 5s));
  }
};

INSTANTIATE_TEST_SUITE_P(, DestinationCrashTest, testing::Bool());

TEST_P(DestinationCrashTest, VmRestartsAndTheAnnouncedCommitIsReported) {
  expect_restart(wire::MIGRATION_OUTCOME_COMPLETED, [&] { simulation.run_for(2ms); });
}

// Storage then looks as if the destination had crashed before it resumed.
TEST_P(DestinationCrashTest, VmRestartsAndALostAnnouncementIsReportedAsAFailure) {
  expect_restart(wire::MIGRATION_OUTCOME_FAILED, [&] {
    for (Node* server : storage.get_nodes()) {
      topology.reset_connections(destination.get_node(), *server);
    }
  });
}

TEST_F(HandoffTest, CompletionIsReportedAfterBothTheControllerAndTheSourceRestart) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, kPhaseHoldDuration)};
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  simulation.run_for(1s);
  source.get_node().kill();
  end_faults();

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

TEST_F(HandoffTest, StartFindsAnOwnerThatTheControllerDidNotRecord) {
  restarts = VmRestarts::kAllowed;
  get_operator_node().spawn([&](Runtime&) -> Task<> { EXPECT_OK(co_await take_over_vm(vm, destination)); });
  simulation.run_for(10ms);
  source.get_node().restart();
  simulation.run_for(10ms);

  EXPECT_EQ(get_value(run(call_with_name<v1::Vm>("StartVm", vm.name))).host(), destination.get_name());
  EXPECT_EQ(vm.get_boot_count(), 2);
}

TEST_F(HandoffTest, FailedStartKeepsAPendingAutomaticRestart) {
  restarts = VmRestarts::kAllowed;
  for (const SimulatedHost& host : hosts) {
    ASSERT_OK(run(call_with_name("CordonHost", host.get_name())));
  }
  vm.guests.front()->exit();
  simulation.run_for(5s);

  EXPECT_FALSE(run(call_with_name("StartVm", vm.name)));
  EXPECT_EQ(get_value(run(call_with_name<v1::Vm>("GetVm", vm.name))).state(), v1::VM_STATE_STARTING);
}

TEST_F(HandoffTest, ReplayedHandoffAndWritesChangeNothingAfterAStorageRestart) {
  std::vector<Node*> peers = storage.get_nodes();
  peers.push_back(&destination.get_node());
  for (Node* peer : peers) {
    topology.record_connections(source.get_node(), *peer);
    topology.reset_connections(source.get_node(), *peer);
  }
  for (const SimulatedHost* host : {&destination, &hosts[2]}) {
    simulation.run_for(2s);
    ASSERT_THAT(migrate_to(vm, *host), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  }
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.restart_server(index);
  }
  for (Node* peer : peers) {
    EXPECT_GT(topology.replay_connections(source.get_node(), *peer), 0);
  }
  simulation.run_for(1s);

  EXPECT_GT(storage.get_status(0).stale_epoch_rejection_count(), 0);
  EXPECT_TRUE(is_served_on(vm, hosts[2]));
  EXPECT_THAT(migrate_to(vm, destination), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

}  // namespace
}  // namespace handoff::sim
