#pragma once

#include "storage/engine/reclamation/garbage_collector.h"

namespace handoff::engine {

// Decides when new data must wait, and when it is refused.
class SpaceAdmission {
 public:
  SpaceAdmission(EngineState& engine, const Checkpointer& checkpointer, const GarbageCollector& collector)
      : engine_(engine), checkpointer_(checkpointer), collector_(collector) {}

  bool has_capacity(wire::TrafficClass traffic_class, uint64_t slack_bytes = 0) const;
  // Waiters with the same limits proceed in arrival order.
  Task<Result<>> wait_for_capacity(wire::TrafficClass traffic_class);
  bool is_full() const;
  // Returns kNoSpace if data_size bytes would leave less free space than `level`. Otherwise counts them as
  // appended. The deletion of a disk needs a record in the catalog, so that log may exceed the configured
  // capacity, and use half of the last reserve.
  Result<> admit_data(LogId log_id, uint64_t data_size, SpaceLevel level);

 private:
  bool is_catalog_reserve_exhausted(uint64_t added_bytes) const;
  bool is_space_below(SpaceLevel level, uint64_t added_bytes) const;

  EngineState& engine_;
  const Checkpointer& checkpointer_;
  const GarbageCollector& collector_;
  std::map<wire::TrafficClass, Semaphore> wait_queues_;
};

}  // namespace handoff::engine
