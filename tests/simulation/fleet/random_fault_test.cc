// The quick set of test-bin/fault_simulation, and the evidence that it can fail.

#include "tests/simulation/random_faults/random_run.h"
#include "tests/support/guards/removable_guards.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::sim {
namespace {

constexpr uint64_t kQuickSeedCount = 32;

RunConfig generate_short_config(uint64_t seed) {
  RunConfig config = generate_run_config(seed);
  config.duration = 15s;
  return config;
}

class FleetFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FleetFaultTest, KeepsEveryPromiseAndRecovers) {
  RunReport report = run_random_faults(generate_run_config(GetParam()));
  EXPECT_OK(report.verdict);
  EXPECT_GT(report.counts["faults.all"], 0);
  EXPECT_GT(report.counts["guests.requests"], 0);
}

INSTANTIATE_TEST_SUITE_P(QuickSet, FleetFaultTest, testing::ValuesIn(list_seeds(kQuickSeedCount)));

TEST(FleetReplayTest, SeedDeterminesTheTraceWithEveryFaultKind) {
  const auto run_seed = [](uint64_t seed) {
    RunConfig config = generate_short_config(seed);
    config.fault_kinds = list_fault_kinds();
    config.max_concurrent_fault_count = 4;
    config.max_fault_interval = 200ms;
    return run_random_faults(config);
  };
  const RunReport first = run_seed(get_seed());
  const RunReport other = run_seed(get_seed() + 1);
  const RunReport replay = run_seed(get_seed());

  EXPECT_EQ(replay.trace_hash, first.trace_hash);
  EXPECT_EQ(replay.counts, first.counts);
  EXPECT_NE(other.trace_hash, first.trace_hash);
}

RunConfig generate_config_with_faults(uint64_t seed, const std::set<std::string_view>& fault_names) {
  RunConfig config = generate_short_config(seed);
  config.fault_kinds = list_fault_kinds();
  std::erase_if(config.fault_kinds, [&](const FaultKind& kind) { return !fault_names.contains(kind.name); });
  return config;
}

class EtcdRestoreFaultTest : public testing::TestWithParam<uint64_t> {};

// Even seeds add faults that take the catalog's quorum away.
TEST_P(EtcdRestoreFaultTest, RestoreOrLossOfEtcdEqualsAFailover) {
  std::set<std::string_view> fault_names{"etcd_restore", "etcd_loss"};
  if (GetParam() % 2 == 0) {
    fault_names.insert({"storage_kill", "all_storage_power_loss"});
  }
  RunConfig config = generate_config_with_faults(GetParam(), fault_names);
  config.command_operator = config.vms.front();
  RunReport report = run_random_faults(config);
  EXPECT_OK(report.verdict);
  EXPECT_GT(report.counts["faults.all"], 0);
  EXPECT_GT(report.counts["commands.queries"], 0);
}

INSTANTIATE_TEST_SUITE_P(QuickSet, EtcdRestoreFaultTest, testing::ValuesIn(list_seeds(16)));

// Returns whether one of the first seeds has a violation, and prints that.
bool find_violation(const std::function<RunConfig(uint64_t seed)>& generate_config) {
  constexpr uint64_t kMaxSeedCount = 400;
  for (const uint64_t seed : list_seeds(kMaxSeedCount)) {
    const Result<> verdict = run_random_faults(generate_config(seed)).verdict;
    if (!verdict && verdict.error().code == ErrorCode::kCorruption) {
      fmt::print("seed={} {}\n", seed, verdict.error().message);
      return true;
    }
  }
  return false;
}

TEST(PlantedFaultTest, OracleDetectsARestoreWithoutTheReplay) {
  const ScopedGuardRemoval removal("catalog_replay");
  EXPECT_TRUE(find_violation([](uint64_t seed) {
    RunConfig config = generate_config_with_faults(seed, {"etcd_restore"});
    config.command_operator = config.vms.front();
    return config;
  }));
}

TEST(PlantedFaultTest, OracleDetectsTheRevertOfAMachineThatIsDeclaredPhysical) {
  EXPECT_TRUE(find_violation([](uint64_t seed) {
    RunConfig config = generate_config_with_faults(seed, {"machine_revert"});
    config.fleet.storage.platform = wire::PLATFORM_PHYSICAL;
    return config;
  }));
}

RunConfig generate_disk_change_config(uint64_t seed) {
  RunConfig config = generate_config_with_faults(seed, {"cancel"});
  config.vms.resize(1);
  config.command_operator.reset();
  config.standalone_disk.reset();
  config.has_snapshots = config.has_resizes = config.has_data_loss = false;
  config.disk_operator = config.vms.front();
  return config;
}

TEST(FleetCoverageTest, EachDiskChangeCompletesAndARecoveryLosesFlushedWrites) {
  std::set<std::string> zero_count_names{"disks.resizes",     "disks.reverts",         "disks.clones",
                                         "disks.flattenings", "losses.recovered_logs", "losses.sectors"};
  for (const uint64_t seed : list_seeds(40)) {
    RunConfig config = generate_disk_change_config(seed);
    config.has_data_loss = true;
    RunReport report = run_random_faults(config);
    ASSERT_OK(report.verdict) << "seed=" << seed;
    std::erase_if(zero_count_names, [&](const std::string& name) { return report.counts[name] > 0; });
    if (zero_count_names.empty()) {
      break;
    }
  }
  EXPECT_EQ(zero_count_names, std::set<std::string>());
}

class DiskChangeMutationTest : public testing::TestWithParam<const char*> {};

TEST_P(DiskChangeMutationTest, OracleDetectsTheRemovedGuard) {
  const ScopedGuardRemoval removal(GetParam());
  EXPECT_TRUE(find_violation(generate_disk_change_config));
}

INSTANTIATE_TEST_SUITE_P(, DiskChangeMutationTest,
                         testing::Values("resized_export", "reverted_parent", "clone_parent",
                                         "flattened_data"));

// A guard, and the faults that make it necessary.
struct Mutation {
  std::string guard_name;
  std::set<std::string_view> fault_names;

  friend void PrintTo(const Mutation& mutation, std::ostream* output) { *output << mutation.guard_name; }
};

class FleetMutationTest : public testing::TestWithParam<Mutation> {};

TEST_P(FleetMutationTest, OracleDetectsTheRemovedGuard) {
  const ScopedGuardRemoval removal(GetParam().guard_name);
  EXPECT_TRUE(find_violation([](uint64_t seed) {
    RunConfig config = generate_config_with_faults(seed, GetParam().fault_names);
    // Their violations do not concern these guards.
    config.command_operator.reset();
    config.has_snapshots = config.has_resizes = config.has_data_loss = false;
    config.disk_operator.reset();
    config.max_concurrent_fault_count = 3;
    return config;
  }));
}

INSTANTIATE_TEST_SUITE_P(
    , FleetMutationTest,
    testing::Values(Mutation{"revalidation", {"cancel"}}, Mutation{"final_flush", {"cancel"}},
                    Mutation{"read_floor", {"delay"}}, Mutation{"commit_quorum", {"minority_partition"}},
                    Mutation{"tail_recovery", {"host_kill"}}, Mutation{"lease_check", {"isolation"}},
                    Mutation{"lease_wait", {"takeover"}}, Mutation{"lease_change_check", {"takeover"}},
                    Mutation{"run_deadline", {"isolation", "host_freeze"}},
                    Mutation{"resumed_record", {"host_power_loss", "isolation"}},
                    Mutation{"reacquisition_check", {"host_power_loss"}},
                    Mutation{"epoch_check", {"isolation", "request_duplication"}}));

}  // namespace
}  // namespace handoff::sim
