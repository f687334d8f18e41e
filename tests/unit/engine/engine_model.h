#pragma once

#include <list>

#include "base/common/scope_exit.h"
#include "tests/unit/engine/engine_fixture.h"
#include "tests/unit/engine/log_model.h"

namespace handoff::engine {

// Several modelled logs on one engine, across its restarts.
class EngineModel {
 public:
  EngineModel(uint64_t seed, std::string directory, KeyValueStoreOpener open_store)
      : random_(seed), open_store_(std::move(open_store)) {
    options_ = {.directory = std::move(directory),
                .capacity_bytes = random_() % 2 == 0 ? 0 : (2 + random_() % 3) * kMiB,
                .max_segment_size = 32 * kKiB << random_() % 4,
                .checkpoint_extent_count = size_t{1} << random_() % 9};
    options_.max_open_segment_count = seed % 2 == 0 ? 1 : 256;
    for (uint64_t log_id = 1; log_id <= 3; ++log_id) {
      logs_.emplace_back(LogId(log_id), random_(), coverage_);
    }
  }

  // Recovers and verifies the engine, and runs the workload for `duration`. Then it calls before_stop, and
  // stops the engine without observing anything that follows that call.
  Task<> run_engine(Runtime& runtime, Duration duration, std::function<void()> before_stop = [] {}) {
    CO_ASSERT_OK_AND_ASSIGN(const auto engine, co_await open_test_engine(runtime, options_, open_store_));
    CO_ASSERT_TRUE(engine->get_durable_counter() >= durable_counter_);
    const ScopeExit record_counters([&] {
      durable_counter_ = engine->get_durable_counter();
      relocated_bytes_ += engine->get_statistics().relocated_bytes;
      defragmented_bytes_ += engine->get_statistics().defragmented_bytes;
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
    before_stop();
  }

  bool has_covered_all_paths() const {
    return coverage_.read_count > 0 && coverage_.export_count > 0 && coverage_.install_count > 0 &&
           coverage_.repaired_bytes > 0 && coverage_.lost_mutation_count > 0 && relocated_bytes_ > 0;
  }

  uint64_t get_defragmented_bytes() const { return defragmented_bytes_; }

 private:
  std::mt19937_64 random_;
  KeyValueStoreOpener open_store_;
  EngineOptions options_;
  ModelCoverage coverage_;
  std::list<LogModel> logs_;
  uint64_t durable_counter_ = 0;
  uint64_t relocated_bytes_ = 0;
  uint64_t defragmented_bytes_ = 0;
};

}  // namespace handoff::engine
