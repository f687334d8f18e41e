#pragma once

#include "replication/shard_client.h"

namespace handoff::replication {

// A holder's bulk credit on one storage shard. While the shard grants credit without queueing, a bounded
// amount may be spent before it is granted, so that pacing adds no round trip to uncontended traffic.
class CreditAccount {
 public:
  explicit CreditAccount(ShardClient& shard) : shard_(shard) {}

  // Returns whether the caller may proceed at once. If so, the request is sent in the background.
  bool try_spend_in_advance(const wire::CreditRequest& request);
  // Returns whether the shard granted the credit.
  Task<bool> request_credit(wire::CreditRequest request);

  // Whether bulk traffic waits for this shard even if a quorum has granted credit.
  bool is_pacing() const { return shard_.is_responsive() && get_time() >= pacing_resume_time_; }
  void suspend_pacing();

 private:
  ShardClient& shard_;
  uint64_t advance_bytes_ = 0;
  TimePoint advance_deadline_ = TimePoint::min();
  TimePoint pacing_resume_time_ = TimePoint::min();
  TaskScope background_requests_;
};

}  // namespace handoff::replication
