#include "base/common/threshold.h"
#include "base/runtime/shard_group.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/engine/engine_model.h"

namespace handoff::engine {
namespace {

struct CrashResult {
  uint64_t trace_hash = 0;
  uint64_t defragmented_bytes = 0;
};

CrashResult simulate_crashes(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  sim::Simulation simulation(seed);
  EngineModel model(seed, "/data", open_simulated_store);
  sim::Node& node = simulation.add_node("storage");
  node.start_process([&](Runtime& runtime) { return model.run_engine(runtime, 1h); });
  std::mt19937_64 random(seed);
  for (int crash_count = 0;
       crash_count < (model.has_covered_all_paths() ? 30 : 300) && !testing::Test::HasFailure();
       ++crash_count) {
    // The short runs end during recovery.
    simulation.run_for(random() % (random() % 3 == 0 ? 6'000 : 80'000) * 1us);
    if (random() % 4 != 0) {
      node.cut_power();
    }
    node.restart();
  }
  node.kill();
  EXPECT_TRUE(model.has_covered_all_paths());
  return {simulation.get_trace_hash(), model.get_defragmented_bytes()};
}

TEST(EngineModelTest, RecoversAPrefixAfterEveryCrash) {
  for (const uint64_t seed : sim::list_seeds(12)) {
    simulate_crashes(seed);
  }
}

// With small thresholds, the examination after each start rewrites data that is being overwritten.
TEST(EngineModelTest, RecoversAPrefixAfterCrashesDuringDefragmentation) {
  uint64_t defragmented_bytes = 0;
  for (int run_count = 0; const uint64_t seed : sim::list_seeds(64)) {
    const ScopedThresholdSeed threshold_seed(seed);
    defragmented_bytes += simulate_crashes(seed).defragmented_bytes;
    if (++run_count >= 4 && defragmented_bytes > 0) {
      break;
    }
  }
  EXPECT_GT(defragmented_bytes, 0);
}

TEST(EngineModelTest, ReplaysBySeed) {
  EXPECT_EQ(simulate_crashes(sim::get_seed()).trace_hash, simulate_crashes(sim::get_seed()).trace_hash);
}

TEST(EngineModelTest, MatchesTheModelOnRealFilesWithRocksDb) {
  const ScopedThresholdSeed threshold_seed(1);
  const test::TemporaryDirectory directory;
  EngineModel model(1, directory.get_child_path("data"), open_rocksdb_store);
  for (int run_count = 0; (run_count < 8 || !model.has_covered_all_paths()) && !HasFailure(); ++run_count) {
    ASSERT_LT(run_count, 100);
    const auto shards = test::require_success(ShardGroup::start({}));
    shards->run_and_wait(0, [&] { return model.run_engine(shards->get_runtime(0), (run_count + 1) * 40ms); });
  }
}

}  // namespace
}  // namespace handoff::engine
