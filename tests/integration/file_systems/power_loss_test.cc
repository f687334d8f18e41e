// The engine with RocksDB on journaling file systems. docs/internals/verification.md describes how to run
// more cuts.

#include "base/common/threshold.h"
#include "base/runtime/shard_group.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/integration/file_systems/loop_file_system.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/engine/engine_model.h"

namespace handoff::engine {
namespace {

class PowerLossTest : public test::LoopFileSystemTest {
 protected:
  void run_power_cuts();
};

class VolatileCacheTest : public PowerLossTest {
 protected:
  VolatileCacheTest() { has_volatile_cache = true; }
};

constexpr int kCutCountPerEngine = 10;

void PowerLossTest::run_power_cuts() {
  const uint64_t seed = sim::get_seed();
  std::mt19937_64 random(seed);
  // Small thresholds put more cuts inside flushes and compactions.
  for (const uint64_t threshold_seed : {uint64_t{0}, seed}) {
    const ScopedThresholdSeed scoped_seed(threshold_seed);
    EngineModel model(random(), fmt::format("{}/data-{}", mount_path, threshold_seed), open_rocksdb_store);
    for (int cut_count = 0; cut_count < kCutCountPerEngine && !HasFailure(); ++cut_count) {
      SCOPED_TRACE(fmt::format("seed={} threshold_seed={} cut_count={}", seed, threshold_seed, cut_count));
      auto group = test::require_success(ShardGroup::start({}));
      group->run_and_wait(0, [&]() -> Task<> {
        const Future<bool> finished;
        TaskScope scope;
        scope.spawn([&]() -> Task<> {
          co_await model.run_engine(group->get_runtime(0), random() % 100'000 * 1us, [&] { cut_power(); });
          finished.set_value(true);
        });
        // A third of the cuts interrupt the recovery.
        if (!co_await finished.wait_until(cut_count % 3 == 1 ? get_time() + Duration(random() % 40'000'000)
                                                             : kNoDeadline)) {
          cut_power();
        }
      });
      group.reset();
      remount();
    }
    const auto group = test::require_success(ShardGroup::start({}));
    group->run_and_wait(0, [&] { return model.run_engine(group->get_runtime(0), 0s); });
  }
}

TEST_P(PowerLossTest, EngineRecoversEveryAcknowledgedMutation) { run_power_cuts(); }

TEST_P(VolatileCacheTest, EngineRecoversEveryAcknowledgedMutation) { run_power_cuts(); }

INSTANTIATE_TEST_SUITE_P(, VolatileCacheTest, testing::Values("ext4", "xfs"),
                         [](const auto& info) { return info.param; });
INSTANTIATE_TEST_SUITE_P(, PowerLossTest, testing::Values("ext4", "xfs"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace handoff::engine
