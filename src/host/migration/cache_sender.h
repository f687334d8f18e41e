#pragma once

#include "base/common/link_priority.h"
#include "base/flow/window.h"
#include "host/attachment/disk_set.h"
#include "host/migration/destination_client.h"

namespace handoff::migration {

// Sends deltas and the hot set to the destination in rounds, so that the last delta is small.
// The rounds also show each side that the other is alive.
class CacheSender {
 public:
  // The hot set waits for `limiter`; deltas do not.
  CacheSender(attachment::DiskSet& disks, DestinationClient& destination, BandwidthLimiter& limiter)
      : disks_(disks), destination_(destination), limiter_(limiter) {}

  // Sends rounds until stop_rounds is called or a round fails.
  Task<Result<>> send_rounds(const LinkPriority& link_priority);
  // Returns when a round that started after this call has left no hot block unsent.
  // A guest can write faster than a limited link warms, so it also returns after `timeout`.
  Task<> wait_until_warm(Duration timeout);
  // Starts no further update.
  void stop_rounds();
  // Waits for the update in flight, then adds the last update of each disk to `request`.
  // Precondition: the rounds are stopped, and no further record will commit.
  Task<> add_final_updates(wire::AcquireRequest& request);

  bool is_update_in_flight() const { return is_update_in_flight_; }
  // The duration of the last update, or of the one in flight if that has already taken longer.
  Duration get_round_trip_time() const;
  Duration get_min_round_trip_time() const { return std::min(min_update_duration_, last_update_duration_); }

 private:
  // Returns whether hot blocks remain.
  Task<Result<bool>> send_round();
  TimePoint get_next_warm_time() const;

  attachment::DiskSet& disks_;
  DestinationClient& destination_;
  BandwidthLimiter& limiter_;
  // Until then, updates have no warm data.
  TimePoint next_warm_time_ = TimePoint::min();
  // The same while the migration waits for writeback, which then gets most of the bandwidth limit.
  TimePoint next_shared_warm_time_ = TimePoint::min();
  flow::Window window_{flow::kRepairShare};
  uint64_t started_round_count_ = 0;
  uint64_t last_warm_round_ = 0;
  uint64_t requested_round_ = 0;
  bool is_stopped_ = false;
  bool is_update_in_flight_ = false;
  TimePoint update_start_time_;
  Duration last_update_duration_{};
  Duration min_update_duration_ = Duration::max();
  Condition round_requested_;
  Condition update_ended_;
};

}  // namespace handoff::migration
