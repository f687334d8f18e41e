// Crashes of a host's daemon, whose launcher keeps the cache region. The oracle checks every request.

#include "tests/simulation/fleet/test_fleet.h"
#include "tests/support/cluster/machine_snapshot.h"
#include "tests/support/guards/removable_guards.h"

namespace handoff::sim {
namespace {

// Its dirty data stays in the cache, and is often overwritten.
constexpr GuestOptions kCrashGuest{.logs_per_disk = 2,
                                   .region_size = 64 * kKiB,
                                   .max_request_interval = 100ms,
                                   .flush_share = 0.03,
                                   .read_share = 0.4,
                                   .discard_share = 0.2};

// Most of its requests replace dirty sectors.
constexpr GuestOptions kOverwritingGuest{.logs_per_disk = 2,
                                         .region_size = 16 * kKiB,
                                         .max_request_interval = 100ms,
                                         .flush_share = 0,
                                         .read_share = 0,
                                         .discard_share = 0.2,
                                         .fua_share = 0};

class DaemonCrashFleet : public TestFleet {
 public:
  explicit DaemonCrashFleet(const GuestOptions& options = kCrashGuest)
      : TestFleet({.controller_count = 1,
                   .host_count = 2,
                   .cache = {.capacity_bytes = 512 * kKiB},
                   .has_launchers = true}),
        vm(create_vm(0, options)) {
    simulation.run_for(1s);
  }

  SimulatedHost& find_owner() { return vm.last_host_name == source.get_name() ? source : destination; }

  void restart_daemon(SimulatedHost& host) {
    simulation.run_for(10ms);
    host.get_node().restart();
  }

  // Returns whether the guest reads all of its data again. It does not flush.
  bool reads_all_data(Duration timeout = 500ms) {
    const auto guest = std::ranges::find_if(vm.guests, &Guest::is_running);
    if (guest == vm.guests.end()) {
      return false;
    }
    const Future<bool> has_read = (*guest)->spawn([](GuestDisk& disk, const VmOracle& oracle) -> Task<> {
      co_await disk.read(oracle.get_region(0));
      co_await disk.read(oracle.get_region(1));
    }((*guest)->get_disk(0), vm));
    return simulation.run_until([&] { return has_read.is_ready(); }, timeout);
  }

  // Crashes the owner at each of its next steps in turn, and stops at the first violation. A guest that
  // survives repeats its interrupted writes, which hides their partial effects.
  void crash_during_requests(int crash_count, bool should_end_guest) {
    vm.on_boot = [this](auto&&...) { vm.require_acknowledged_writes(); };
    for (int index = 0; index < crash_count && get_verdict(); ++index) {
      SimulatedHost& host = find_owner();
      host.get_launcher().crash_after_steps(1 + index % 37);
      ASSERT_TRUE(simulation.run_until([&] { return host.has_daemon_crashed(); }, 1min));
      if (should_end_guest) {
        vm.guests.front()->exit();
      }
      restart_daemon(host);
      ASSERT_TRUE(
          wait_until([&] { return std::ranges::any_of(vm.guests, &Guest::is_running); }, 10min, 100ms));
      ASSERT_TRUE(reads_all_data()) << "index=" << index;
      simulation.run_for(should_end_guest ? 1s : 0s);
    }
  }

  VmOracle& vm;
};

TEST(DaemonCrashTest, GuestKeepsItsWritesThroughCrashesDuringRequests) {
  DaemonCrashFleet fleet;
  fleet.crash_during_requests(111, /*should_end_guest=*/false);
  EXPECT_EQ(fleet.vm.get_boot_count(), 1);
  EXPECT_OK(check_recovery(fleet));
}

TEST(DaemonCrashTest, NextBootFindsEveryAcknowledgedWriteOfAGuestThatEndsInTheCrash) {
  DaemonCrashFleet fleet(kOverwritingGuest);
  fleet.crash_during_requests(20, /*should_end_guest=*/true);
  EXPECT_EQ(fleet.vm.get_boot_count(), 21);
  EXPECT_OK(check_recovery(fleet, VmRestarts::kAllowed));
}

TEST(DaemonCrashTest, OracleDetectsTheRemovedPublicationOrder) {
  const ScopedGuardRemoval removal("publication_order");
  DaemonCrashFleet fleet(kOverwritingGuest);
  fleet.crash_during_requests(1000, /*should_end_guest=*/true);
  EXPECT_ERROR(fleet.get_verdict(), ErrorCode::kCorruption);
}

TEST(DaemonCrashTest, GuestSurvivesACrashAtEachStepOfTheRestart) {
  DaemonCrashFleet fleet;
  SimulatedLauncher& launcher = fleet.source.get_launcher();
  uint64_t step_count = 0;
  for (bool has_crashed = true; has_crashed;) {
    launcher.crash_daemon();
    launcher.crash_after_steps(++step_count);
    fleet.restart_daemon(fleet.source);
    fleet.simulation.run_for(20ms);
    launcher.crash_after_steps(0);
    has_crashed = launcher.has_crashed();
    if (has_crashed) {
      fleet.restart_daemon(fleet.source);
    }
    ASSERT_TRUE(fleet.reads_all_data()) << "step_count=" << step_count;
  }
  EXPECT_GT(step_count, 30);
  EXPECT_EQ(fleet.vm.get_boot_count(), 1);
  EXPECT_OK(check_recovery(fleet));
}

TEST(DaemonCrashTest, RestartNeedsNoControllerNoLeaseWaitAndOnlyAQuorum) {
  DaemonCrashFleet fleet;
  const uint64_t epoch = fleet.fetch_status(fleet.source).groups(0).epoch();
  fleet.controllers.get_nodes().front()->kill();
  fleet.storage.get_node(0).freeze();
  fleet.source.get_launcher().crash_daemon();
  fleet.restart_daemon(fleet.source);
  EXPECT_TRUE(fleet.reads_all_data(200ms));
  EXPECT_GT(fleet.fetch_status(fleet.source).groups(0).epoch(), epoch);
  EXPECT_OK(check_recovery(fleet));
}

TEST(DaemonCrashTest, ReloadKeepsDirtyDataAndTheBaseImageWithoutAFlush) {
  DaemonCrashFleet fleet({.queue_depth = 0, .reads_while_stopped = false});
  Guest& guest = *fleet.vm.guests.front();
  const auto run_request = [&](Task<> request) {
    const Future<bool> completed = guest.spawn(std::move(request));
    return fleet.simulation.run_until([&] { return completed.is_ready(); }, 1s);
  };
  ASSERT_TRUE(run_request(guest.get_disk(0).write({0, 8 * kKiB}, false, false)));
  ASSERT_TRUE(run_request(guest.get_disk(0).read(fleet.vm.get_region(0))));
  const wire::CacheStats before = fleet.fetch_status(fleet.source).cache();
  ASSERT_GT(before.base_cached_bytes(), 0);

  fleet.run(fleet.source.request_reload().wait());
  fleet.restart_daemon(fleet.source);
  ASSERT_TRUE(run_request(guest.get_disk(0).read(fleet.vm.get_region(0))));
  const wire::CacheStats after = fleet.fetch_status(fleet.source).cache();
  EXPECT_EQ(after.storage_write_bytes(), 8 * kKiB);
  EXPECT_EQ(after.base_cached_bytes(), before.base_cached_bytes());
  EXPECT_EQ(after.storage_read_bytes(), 0);
  EXPECT_OK(check_recovery(fleet));
}

TEST(DaemonCrashTest, GracefulStopDirectlyAfterACrashFlushesTheRecoveredData) {
  DaemonCrashFleet fleet;
  for (Duration delay = 1us; delay < 10ms; delay *= 2) {
    fleet.source.get_launcher().crash_daemon();
    fleet.restart_daemon(fleet.source);
    fleet.simulation.run_for(delay);
    fleet.stop_gracefully(fleet.source);
    fleet.restart_daemon(fleet.source);
    ASSERT_TRUE(fleet.reads_all_data());
    fleet.simulation.run_for(1s);
  }
  EXPECT_OK(check_recovery(fleet));
}

TEST(DaemonCrashTest, StopOfAVmFlushesItsWritesAfterACrashAtEachStep) {
  DaemonCrashFleet fleet;
  fleet.vm.on_boot = [&](auto&&...) { fleet.vm.require_acknowledged_writes(); };
  SimulatedLauncher& launcher = fleet.source.get_launcher();
  uint64_t step_count = 1;
  for (bool has_crashed = true; has_crashed; step_count += 3) {
    launcher.crash_after_steps(step_count);
    Future<bool> stopped;
    fleet.get_operator_node().spawn([&, stopped](Runtime&) -> Task<> {
      while (!co_await fleet.stop_vm(fleet.vm, "StopVm")) {
        co_await sleep_for(100ms);
      }
      stopped.set_value(true);
    });
    ASSERT_TRUE(
        fleet.simulation.run_until([&] { return launcher.has_crashed() || stopped.is_ready(); }, 1min));
    launcher.crash_after_steps(0);
    has_crashed = launcher.has_crashed();
    if (has_crashed) {
      fleet.restart_daemon(fleet.source);
    }
    ASSERT_TRUE(fleet.simulation.run_until([&] { return stopped.is_ready(); }, 1min));
    ASSERT_OK(fleet.run(fleet.start_vm(fleet.vm)));
    ASSERT_TRUE(fleet.reads_all_data());
    ASSERT_OK(fleet.get_verdict()) << "step_count=" << step_count;
    if (&fleet.find_owner() != &fleet.source) {
      ASSERT_THAT(fleet.migrate_to(fleet.vm, fleet.source), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
    }
    fleet.simulation.run_for(300ms);
  }
  EXPECT_GT(step_count, 20);
  EXPECT_OK(check_recovery(fleet, VmRestarts::kAllowed));
}

// Another host takes the VM over, and writes, while the daemon is down. Only storage can tell the next
// daemon.
void restart_after_takeover(DaemonCrashFleet& fleet) {
  fleet.source.get_launcher().crash_daemon();
  ASSERT_TRUE(fleet.wait_until([&] { return fleet.vm.get_boot_count() == 2; }, 2min));
  fleet.simulation.run_for(2s);
  fleet.controllers.get_nodes().front()->kill();
  ASSERT_TRUE(fleet.is_served_on(fleet.vm, fleet.destination));
  fleet.restart_daemon(fleet.source);
  fleet.simulation.run_for(2s);
}

TEST(DaemonCrashTest, DiscardsTheCacheAndTheGuestAfterATakeover) {
  DaemonCrashFleet fleet;
  restart_after_takeover(fleet);
  const wire::HostStatus status = fleet.fetch_status(fleet.source);
  EXPECT_THAT(status.groups(), testing::IsEmpty());
  EXPECT_EQ(status.cache().cached_bytes(), status.cache().base_cached_bytes());
  EXPECT_EQ(fleet.vm.guests.size(), 1);
  EXPECT_TRUE(fleet.is_served_on(fleet.vm, fleet.destination));
  EXPECT_OK(fleet.get_verdict());
}

TEST(DaemonCrashTest, OracleDetectsTheRemovedEpochCheck) {
  const ScopedGuardRemoval removal("restart_epoch_check");
  DaemonCrashFleet fleet;
  restart_after_takeover(fleet);
  EXPECT_ERROR(fleet.get_verdict(), ErrorCode::kCorruption);
}

// All servers are reverted while the daemon is down.
TEST(DaemonCrashTest, StopsTheGuestIfStorageHasLostAFlushedWrite) {
  DaemonCrashFleet fleet({.queue_depth = 0, .reads_while_stopped = false});
  fleet.controllers.get_nodes().front()->kill();
  std::vector<MachineSnapshot> snapshots;
  for (size_t index = 0; index < fleet.storage.get_nodes().size(); ++index) {
    snapshots.emplace_back(fleet.storage, index);
  }
  Guest& guest = *fleet.vm.guests.front();
  const Future<bool> has_written = guest.spawn(guest.get_disk(0).write({0, 8 * kKiB}, false, true));
  ASSERT_TRUE(fleet.simulation.run_until([&] { return has_written.is_ready(); }, 1s));
  fleet.source.get_launcher().crash_daemon();
  for (MachineSnapshot& snapshot : snapshots) {
    snapshot.revert_machine();
  }
  fleet.restart_daemon(fleet.source);
  fleet.simulation.run_for(10s);
  EXPECT_THAT(fleet.fetch_status(fleet.source).groups(), testing::IsEmpty());
  EXPECT_THAT(fleet.vm.guests, testing::IsEmpty());
}

// The second crash loses the outcome, which the controller has not fetched.
TEST(DaemonCrashTest, MigrationIsAbortedIfItsSourceHasLostTheOutcomeAndIsStillReacquiring) {
  DaemonCrashFleet fleet;
  const uint64_t migration_id = fleet.hold_migration(fleet.vm, wire::MIGRATION_PHASE_CONVERGE, 1min);
  Node& controller = *fleet.controllers.get_nodes().front();
  controller.freeze();
  fleet.source.get_launcher().crash_daemon();
  fleet.restart_daemon(fleet.source);
  fleet.simulation.run_for(200ms);
  fleet.topology.partition_nodes({&fleet.source.get_node()}, fleet.storage.get_nodes());
  fleet.source.get_launcher().crash_daemon();
  fleet.restart_daemon(fleet.source);
  controller.thaw();
  fleet.simulation.run_for(1s);
  fleet.topology.heal_partitions();
  EXPECT_THAT(fleet.finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_TRUE(fleet.is_served_on(fleet.vm, fleet.source));
  EXPECT_OK(check_recovery(fleet));
}

enum class CrashedSide { kSource, kDestination, kBoth };
enum class CrashStep { kStore, kIteration };

class HandoffCrashTest : public testing::TestWithParam<std::tuple<CrashedSide, CrashStep>> {};

// Each handoff crashes one step later than the previous one, until several in a row end first. Their lengths
// vary.
TEST_P(HandoffCrashTest, HandoffCompletesOrAbortsAfterACrashAtEachStep) {
  const auto [side, step] = GetParam();
  GuestOptions options = kCrashGuest;
  options.region_size = 16 * kKiB;
  options.queue_depth = 1;
  options.max_request_interval = 500ms;
  options.reads_while_stopped = false;
  DaemonCrashFleet fleet(options);
  std::map<wire::MigrationOutcome, int> outcome_counts;
  // A source stores nothing between its release and the end of the handoff.
  const bool must_complete = side == CrashedSide::kDestination || step == CrashStep::kIteration;
  int handoff_count = 0;
  const SimulatedHost* previous_owner = &fleet.source;
  for (uint64_t step_count = 1, missed_count = 0; missed_count < 8; ++step_count) {
    ASSERT_LT(++handoff_count, 1000);
    SCOPED_TRACE(fmt::format("step_count={}", step_count));
    SimulatedHost& from = fleet.find_owner();
    if (&from != std::exchange(previous_owner, &from)) {
      // A handoff between daemons that have already connected would have fewer steps.
      for (SimulatedHost& host : fleet.hosts) {
        host.get_launcher().crash_daemon();
        fleet.restart_daemon(host);
      }
      ASSERT_OK(fleet.run(wait_until_vm_runs(fleet, fleet.vm)));
      fleet.simulation.run_for(200ms);
    }
    SimulatedHost& to = &from == &fleet.source ? fleet.destination : fleet.source;
    SimulatedHost& host = side == CrashedSide::kDestination ? to : from;
    const uint64_t last_iteration = host.get_node().iteration_count + step_count;
    host.get_launcher().crash_after_steps(step == CrashStep::kStore ? step_count : 0);
    Future<Result<v1::Migration>> migration;
    fleet.get_operator_node().spawn([&, migration](Runtime&) -> Task<> {
      migration.set_value(co_await fleet.migrate_vm(fleet.vm, to.get_name()));
    });
    ASSERT_TRUE(fleet.simulation.run_until([&] {
      if (step == CrashStep::kIteration && host.get_node().iteration_count >= last_iteration) {
        host.get_launcher().crash_daemon();
      }
      return host.get_launcher().has_crashed() || migration.is_ready();
    }));
    host.get_launcher().crash_after_steps(0);
    if (!host.get_launcher().has_crashed()) {
      if (&fleet.find_owner() != &to) {
        // The source or the controller has not yet reconnected to the restarted daemon.
        fleet.simulation.run_for(200ms);
        --step_count;
        continue;
      }
      ++missed_count;
      if (must_complete && outcome_counts[wire::MIGRATION_OUTCOME_COMPLETED] == 0) {
        // This handoff was shorter than the previous ones, so the crashes have skipped its last steps.
        step_count -= std::min<uint64_t>(step_count, 4);
        missed_count = 0;
      }
      continue;
    }
    missed_count = 0;
    if (side == CrashedSide::kBoth) {
      to.get_launcher().crash_daemon();
      fleet.restart_daemon(to);
    }
    fleet.restart_daemon(host);
    const Result<v1::Migration> result = fleet.run(migration.wait());
    const wire::MigrationOutcome outcome =
        result ? result->status().outcome() : wire::MIGRATION_OUTCOME_REFUSED;
    ++outcome_counts[outcome];
    const Result<std::string> host_name = fleet.run(wait_until_vm_runs(fleet, fleet.vm));
    ASSERT_OK(fleet.get_verdict());
    ASSERT_OK(host_name);
    ASSERT_EQ(fleet.vm.get_boot_count(), 1) << (result ? result->ShortDebugString() : result.error().message);
    EXPECT_EQ(*host_name, (outcome == wire::MIGRATION_OUTCOME_COMPLETED ? to : from).get_name())
        << (result ? result->ShortDebugString() : result.error().message);
  }
  EXPECT_GT(outcome_counts[wire::MIGRATION_OUTCOME_ABORTED], 0);
  EXPECT_EQ(outcome_counts[wire::MIGRATION_OUTCOME_FAILED], 0);
  EXPECT_OK(check_recovery(fleet));
}

INSTANTIATE_TEST_SUITE_P(
    , HandoffCrashTest,
    testing::Combine(testing::Values(CrashedSide::kSource, CrashedSide::kDestination, CrashedSide::kBoth),
                     testing::Values(CrashStep::kStore, CrashStep::kIteration)),
    [](const auto& info) {
      return fmt::format(
          "{}_{}", std::array{"source", "destination", "both"}[static_cast<int>(std::get<0>(info.param))],
          std::get<1>(info.param) == CrashStep::kStore ? "store" : "iteration");
    });

}  // namespace
}  // namespace handoff::sim
