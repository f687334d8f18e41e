#pragma once

#include "storage/engine/engine.h"
#include "tests/support/index/simulated_store.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::engine {

inline constexpr LogId kLogId{1};
inline constexpr LogId kOtherLogId{2};

// Opens an engine whose index is next to options.directory.
Task<Result<std::unique_ptr<Engine>>> open_test_engine(Runtime& runtime, EngineOptions options,
                                                       KeyValueStoreOpener open_store = open_simulated_store);

// Returns the log's next record, with one extent. The payload is generate_test_data(range.length, seed).
Record make_next_record(const Engine& engine, LogId log_id, Extent extent, uint64_t seed = 0);
// Appends that record, waits until it is durable, and applies it.
Task<Result<>> commit_extent(Engine& engine, LogId log_id, Extent extent, uint64_t seed = 0);

// An engine with two empty logs on a simulated disk.
class EngineFixture : public testing::Test {
 protected:
  void SetUp() override;

  // Cuts the power and opens the engine again.
  Result<> restart_engine(sim::PowerLossMode mode = sim::PowerLossMode::kDropUnsynced);
  Result<> write_data(ByteRange range, uint64_t seed, LogId log_id = kLogId);
  Result<> wait_until_durable(LogId log_id = kLogId);
  testing::AssertionResult has_data(ByteRange range, uint64_t seed, LogId log_id = kLogId);
  // Inverts a bit in the first block of every stored copy of the data with this seed.
  void corrupt_data(uint64_t seed);

  sim::Simulation simulation;
  sim::Node& node = simulation.get_default_node();
  sim::Disk& disk = node.get_disk();
  EngineOptions options{.directory = "/data"};
  std::unique_ptr<Engine> engine;
};

}  // namespace handoff::engine
