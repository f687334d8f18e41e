#pragma once

#include "storage/engine/garbage_collector.h"

namespace handoff::engine {

// Decides when new data must wait, and when it is refused.
class Admission {
 public:
  Admission(Core& core, const Checkpointer& checkpointer, const GarbageCollector& collector)
      : core_(core), checkpointer_(checkpointer), collector_(collector) {}

  bool has_capacity(wire::TrafficClass traffic_class, uint64_t slack_bytes = 0) const;
  // Waiters with the same limits proceed in arrival order.
  Task<Result<>> wait_for_capacity(wire::TrafficClass traffic_class);
  bool is_full() const;
  // Returns kNoSpace if data_size bytes would leave less free space than `level`. Otherwise counts them as
  // appended. The catalog may use half of the last reserve, because the deletion of a disk needs a record.
  Result<> admit_data(uint64_t log_id, uint64_t data_size, SpaceLevel level);

 private:
  bool is_space_below(SpaceLevel level, int64_t added_bytes) const;

  Core& core_;
  const Checkpointer& checkpointer_;
  const GarbageCollector& collector_;
  std::map<wire::TrafficClass, Semaphore> wait_queues_;
};

}  // namespace handoff::engine
