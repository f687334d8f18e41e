#pragma once

#include <atomic>

#include "base/common/identifiers.h"
#include "base/flow/constants.h"

namespace handoff::engine {

// Whether guests have recently waited for one device on behalf of more than one log. Thread-safe; a race
// only changes the answer for one request.
class DeviceUsers {
 public:
  // For a guest's read, flush or switchover.
  void record_request(LogId log_id, TimePoint now) {
    if (last_log_id_.exchange(log_id, kOrder) != log_id &&
        last_request_time_.load(kOrder) > now - flow::kFlowIdleTimeout) {
      last_shared_time_.store(now, kOrder);
    }
    last_request_time_.store(now, kOrder);
  }

  bool is_shared(TimePoint now) const { return last_shared_time_.load(kOrder) > now - kSharingTimeout; }

 private:
  // Outlasts the gaps between the requests of a typical disk, a third of whose reads reach each replica.
  static constexpr Duration kSharingTimeout = 2s;
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;

  std::atomic<uint64_t> last_log_id_ = 0;
  std::atomic<TimePoint> last_request_time_ = TimePoint::min();
  std::atomic<TimePoint> last_shared_time_ = TimePoint::min();
};

}  // namespace handoff::engine
