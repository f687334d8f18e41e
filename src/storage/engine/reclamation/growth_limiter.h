#pragma once

#include "storage/engine/reclamation/garbage_collector.h"

namespace handoff::engine {

// Selects the logs whose clients must stop before the device is full. From the start of a shortage, each log
// may grow by half of the space that is left above SpaceLevel::kFull. The fastest log reaches that first, and
// leaves the rest to the others. A log that only overwrites never does.
class GrowthLimiter {
 public:
  GrowthLimiter(EngineState& engine, const GarbageCollector& collector)
      : engine_(engine), collector_(collector) {}

  // For each record with data.
  void record_append(LogId log_id);
  // In descending order of growth.
  std::vector<LogId> list_refused_logs();
  // Returns nullopt without a shortage.
  std::optional<int64_t> get_growth_allowance() const;

 private:
  struct Growth {
    int64_t byte_count;
    LogId log_id;
  };

  void update_growth();

  EngineState& engine_;
  const GarbageCollector& collector_;
  // The live bytes of each log at its first append in the shortage.
  std::map<LogId, uint64_t> initial_sizes_;
  // The highest values, in descending order, as of checkpoint_count_.
  std::vector<Growth> highest_growth_;
  uint64_t checkpoint_count_ = 0;
};

}  // namespace handoff::engine
