#pragma once

#include "protocol/pool_clock.h"
#include "repair/replica_calls.h"

namespace handoff::repair {

// Compares the pool times in the responses to concurrent probes, and must be created before those are sent. A
// machine that was reverted with its memory claims to be confirmed until a controller's answer or a host's
// request reveals its lost time.
class LostTimeCheck {
 public:
  // Must be called when the response arrives.
  void add_response(const Result<wire::LogResponse>& response) {
    if (response) {
      pool_clock_.raise_times(response->stamp());
    }
  }

  void unconfirm_lagging_replicas(ReplicaReplies& replies) const {
    const Duration elapsed = get_time() - start_time_;
    const auto is_lagging = [&](const wire::PoolTimeBounds& bounds) {
      const Duration max_lag =
          wire::kMaxPoolClockLag + elapsed + wire::get_max_pool_time_drift(bounds.pool_clock_id(), elapsed);
      return pool_clock_.get_min_time(bounds.pool_clock_id()).time - max_lag >
             Duration(bounds.max_pool_time_ns());
    };
    for (ReplicaReply& reply : replies) {
      if (reply.has_replica() && reply.response->state().trust() == wire::REPLICA_TRUST_CONFIRMED &&
          std::ranges::any_of(reply.response->stamp().pool_times(), is_lagging)) {
        reply.response->mutable_state()->set_trust(wire::REPLICA_TRUST_UNCONFIRMED);
      }
    }
  }

 private:
  const TimePoint start_time_ = get_time();
  wire::PoolClock pool_clock_;
};

}  // namespace handoff::repair
