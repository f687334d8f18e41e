#pragma once

#include <vector>

#include "base/common/token_bucket.h"
#include "host/attachment/request_timer.h"
#include "protocol/disk_limits.h"

namespace handoff::attachment {

// Moving averages over the reads and writes of a disk that has limits, without the delay by those limits.
struct RequestCost {
  Duration latency{};
  // A read counts as 0.
  double written_bytes = 0;
};

// Computes when the requests of one disk may be answered. A limit delays the reply and not the request, so
// the writes that a stopped guest waits for have already been written back. It has no timer.
class DiskLimiter {
 public:
  // Returns false, without any effect, unless limits.version() is higher than that of the last call. The disk
  // then has its whole burst credit. Precondition: the limits passed wire::validate_disk_limits.
  bool set_limits(const wire::VersionedDiskLimits& limits);
  // For a disk whose use of its credit on another host, or under another process, is unknown.
  void clear_burst_credit();

  bool has_limits() const { return !buckets_.empty(); }
  // Counts a read or write that has just completed after `latency`, and returns the time of its reply.
  TimePoint charge_request(RequestKind kind, uint64_t size, Duration latency);
  // Undoes that for a request that was answered before its time.
  void refund_request(RequestKind kind, uint64_t size);

  // Returns nullopt unless a limit has delayed a reply until after `time`.
  std::optional<RequestCost> find_cost_if_limited_since(TimePoint time) const;

 private:
  struct Bucket {
    wire::DiskRateKind kind;
    TokenBucket tokens;
    // The part of its capacity that is for bursts.
    double burst_credit = 0;

    double count_tokens(RequestKind request_kind, uint64_t size) const;
  };

  void add_bucket(const wire::DiskRateKind& kind, double rate, double burst_credit);
  void create_buckets();
  RequestCost get_recent_cost() const;

  wire::VersionedDiskLimits limits_;
  std::vector<Bucket> buckets_;
  RequestCost mean_cost_;
  TimePoint last_request_time_ = TimePoint::min();
  TimePoint last_delayed_reply_time_ = TimePoint::min();
};

}  // namespace handoff::attachment
