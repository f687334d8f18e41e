#include <list>

#include "common/scope_exit.h"
#include "io/uring/shard_group.h"
#include "storage/engine/rocksdb_store.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/engine/engine_fixture.h"
#include "tests/unit/engine/log_model.h"

namespace handoff::engine {
namespace {

// Several modelled logs on one engine, across its restarts.
class EngineModel {
 public:
  EngineModel(uint64_t seed, std::string directory, KeyValueStoreOpener open_store)
      : random_(seed), open_store_(std::move(open_store)) {
    options_ = {.directory = std::move(directory),
                .capacity_bytes = random_() % 2 == 0 ? 0 : (2 + random_() % 3) * kMiB,
                .max_segment_size = 32 * kKiB << random_() % 4,
                .checkpoint_extent_count = size_t{1} << random_() % 9};
    for (uint64_t log_id = 1; log_id <= 3; ++log_id) {
      logs_.emplace_back(log_id, random_(), coverage_);
    }
  }

  // Recovers and verifies the engine, and runs the workload for `duration`.
  Task<> run_engine(Runtime& runtime, Duration duration) {
    CO_ASSERT_OK_AND_ASSIGN(const auto engine, co_await open_test_engine(runtime, options_, open_store_));
    CO_ASSERT_TRUE(engine->get_durable_counter() >= durable_counter_);
    const ScopeExit record_counters([&] {
      durable_counter_ = engine->get_durable_counter();
      relocated_bytes_ += engine->get_statistics().relocated_bytes;
    });
    for (LogModel& log : logs_) {
      co_await log.verify_recovered_state(*engine);
    }
    TaskScope scope;
    for (LogModel& log : logs_) {
      scope.spawn(log.run_mutations(*engine));
      scope.spawn(log.run_reads(*engine));
      scope.spawn(log.run_exports(*engine));
    }
    co_await sleep_for(duration);
  }

  bool has_covered_all_paths() const {
    return coverage_.read_count > 0 && coverage_.export_count > 0 && coverage_.install_count > 0 &&
           coverage_.repaired_bytes > 0 && coverage_.lost_mutation_count > 0 && relocated_bytes_ > 0;
  }

 private:
  std::mt19937_64 random_;
  KeyValueStoreOpener open_store_;
  EngineOptions options_;
  ModelCoverage coverage_;
  std::list<LogModel> logs_;
  uint64_t durable_counter_ = 0;
  uint64_t relocated_bytes_ = 0;
};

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
