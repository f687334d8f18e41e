#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/common/identifiers.h"
#include "base/io/runtime.h"
#include "protocol/storage.pb.h"

namespace handoff::storage {

// The leases of one shard: one expiry time for each holder, and the changes that the holder has not yet
// acknowledged. It is not durable (journal/decisions/lease-generations.md) and has no timer.
class LeaseTable {
 public:
  // A holder with more unacknowledged changes is told that all logs changed.
  static constexpr size_t kMaxChangeCount = 1024;
  static constexpr size_t kMaxHolderCount = 262144;
  // A holder is forgotten between one and two of these periods after its lease has expired.
  static constexpr Duration kIdlePeriod = 30s;

  explicit LeaseTable(Runtime& runtime) : runtime_(runtime) {}

  // Both extend the holder's lease to kLeaseDuration from now. They fail only beyond kMaxHolderCount.
  Result<> renew_lease(const wire::Holder& holder);
  Result<wire::HeartbeatResponse> process_heartbeat(const wire::Holder& holder,
                                                    const wire::LeaseGeneration& generation);

  // Lists log_id in the holder's heartbeat responses until it acknowledges one of them.
  void record_change(const wire::Holder& holder, LogId log_id);
  // Returns a time in the past for an unknown holder.
  TimePoint get_expiry_time(const wire::Holder& holder) const;
  size_t get_holder_count() const { return entries_.size(); }

 private:
  struct Entry {
    uint64_t table_id = 0;
    // The number of changes so far. changed_log_ids holds the most recent ones.
    uint64_t counter = 0;
    std::vector<LogId> changed_log_ids;
    TimePoint expiry_time;
  };

  // Incarnation and host name.
  using Key = std::pair<Incarnation, std::string>;

  Result<Entry*> renew_entry(const wire::Holder& holder);

  Runtime& runtime_;
  std::map<Key, Entry> entries_;
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace handoff::storage
