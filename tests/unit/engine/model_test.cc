#include "common/threshold.h"
#include "io/uring/shard_group.h"
#include "storage/engine/rocksdb_store.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/engine/engine_model.h"

namespace handoff::engine {
namespace {

// Returns the trace hash.
uint64_t simulate_crashes(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  sim::Simulation simulation(seed);
  EngineModel model(seed, "/data", open_simulated_store);
  sim::Node& node = simulation.add_node("storage");
  node.start_process([&](Runtime& runtime) { return model.run_engine(runtime, 1h); });
  std::mt19937_64 random(seed);
  for (int crash_count = 0; crash_count < 30 && !testing::Test::HasFailure(); ++crash_count) {
    // The short runs end during recovery.
    simulation.run_for(random() % (random() % 3 == 0 ? 6'000 : 80'000) * 1us);
    if (random() % 4 != 0) {
      node.cut_power();
    }
    node.restart();
  }
  node.kill();
  EXPECT_TRUE(model.has_covered_all_paths());
  return simulation.get_trace_hash();
}

// --gtest_shuffle with --gtest_repeat runs other seeds.
TEST(EngineModelTest, RecoversAPrefixAfterEveryCrash) {
  constexpr uint64_t kSeedCount = 12;
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    simulate_crashes(seed);
  }
}

TEST(EngineModelTest, ReplaysBySeed) { EXPECT_EQ(simulate_crashes(100), simulate_crashes(100)); }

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
