#pragma once

#include <map>
#include <random>

#include "storage/engine/engine.h"

namespace handoff::engine {

struct ModelCoverage {
  size_t read_count = 0;
  size_t export_count = 0;
  size_t install_count = 0;
  size_t repaired_bytes = 0;
  size_t lost_mutation_count = 0;
};

// Applies random operations to one log, and compares the engine's results with a model.
// Every position gets an epoch of its own, which identifies the log's contents at that position.
class LogModel {
 public:
  LogModel(LogId log_id, uint64_t seed, ModelCoverage& coverage);

  // Checks that the log is in one of the states since the last durable one, and continues from it.
  Task<> verify_recovered_state(Engine& engine);
  // These three run concurrently until they are cancelled.
  Task<> run_mutations(Engine& engine);
  Task<> run_reads(Engine& engine);
  Task<> run_exports(Engine& engine);

 private:
  struct Sector {
    ExtentKind kind = ExtentKind::kUnallocated;
    Sequence sequence;
    // The value of each 8 bytes of a data sector.
    uint64_t value = 0;

    friend bool operator==(const Sector&, const Sector&) = default;
  };
  using Sectors = std::vector<Sector>;

  static void apply_data(const ExtentData& data, Sectors& sectors);

  uint64_t generate_below(uint64_t limit) { return random_() % limit; }
  ByteRange generate_range();
  ExtentData generate_data(Sequence sequence);
  Record generate_record(wire::Position previous);
  Task<> apply_random_mutation(Engine& engine);
  void drop_data(Engine& engine);
  // Whether each sector is that of the epoch, or of an import that began there. A merged extent has the
  // highest sequence of its sectors.
  bool matches_contents(const Sectors& sectors, Epoch epoch, bool has_merged_extents = false) const;
  Task<> import_random_data(Engine& engine);
  Task<> verify_tail(Engine& engine);
  Task<> verify_export(Engine& engine);
  void verify_record(const Record& record, const RecordHeader& expected_header) const;
  void advance_commit(Sequence sequence);

  LogId log_id_;
  std::mt19937_64 random_;
  ModelCoverage& coverage_;
  LogState state_;
  // The state after the last mutation that is known to be durable, and after each later one.
  std::vector<LogState> recoverable_states_{1};
  // Both are indexed by epoch.
  std::vector<Sectors> contents_;
  std::map<uint64_t, Buffer> payloads_;
  // The contents after each page of an import, by the epoch at which it began.
  std::multimap<uint64_t, Sectors> imported_sectors_;
  // The history of state_.applied.epoch.
  std::vector<Epoch> applied_epochs_{Epoch(0)};
  size_t drop_count_ = 0;
};

}  // namespace handoff::engine
