#pragma once

#include "replication/shard_client.h"

namespace handoff::replication {

// A holder's bulk credit on one storage shard, which all of its logs share. One request pays for several
// records. While the shard grants without queueing, the requests grow and precede the need, so that pacing
// adds no round trip.
class CreditAccount {
 public:
  CreditAccount(ShardClient& shard, const wire::Holder& holder) : shard_(shard), holder_(holder) {}

  // Returns false, and spends nothing, if the caller would have to wait.
  bool try_spend_credit(uint64_t cost);
  // Callers proceed in arrival order. Returns false if the shard did not answer.
  Task<bool> spend_credit(uint64_t cost);

  // Whether bulk traffic waits for this shard even if a quorum has granted credit.
  bool is_pacing() const { return shard_.is_responsive() && get_time() >= pacing_resume_time_; }
  void suspend_pacing();

 private:
  static constexpr uint64_t kMinRequestSize = 256 * kKiB;

  void withdraw_credit(uint64_t cost);
  void start_request(uint64_t size);
  Task<> request_credit(uint64_t size);

  ShardClient& shard_;
  const wire::Holder& holder_;
  uint64_t balance_ = 0;
  uint64_t waiting_cost_ = 0;
  uint64_t request_size_ = kMinRequestSize;
  uint64_t failure_count_ = 0;
  TimePoint use_time_ = TimePoint::min();
  TimePoint grant_time_ = TimePoint::min();
  TimePoint pacing_resume_time_ = TimePoint::min();
  Semaphore queue_{1};
  Condition answered_;
  TaskScope request_;
};

}  // namespace handoff::replication
