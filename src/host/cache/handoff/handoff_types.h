#pragma once

#include "base/common/clock.h"
#include "base/common/sizes.h"
#include "base/memory/buffer.h"
#include "protocol/cache.pb.h"

namespace handoff::cache {

// The limit on the total length of CacheUpdate.base_offered.
inline constexpr uint64_t kMaxBaseOfferSize = 64 * kMiB;

// The writes whose replies the convergence throttle has delayed since the disk was opened.
struct ThrottleTotals {
  uint64_t write_count = 0;
  Duration total_delay{};
  // The time in which at least one of them waited.
  Duration duration{};
};

struct WritebackStatus {
  // Both include writeback in flight. Each dirty block counts as one extent.
  uint64_t dirty_bytes = 0;
  uint64_t dirty_extent_count = 0;
  double dirty_bytes_per_second = 0;
  // The data that writeback has committed since the disk was opened.
  uint64_t committed_bytes = 0;
  // Measured over the time in which writeback was active; 0 before the first commit.
  double writeback_bytes_per_second = 0;
  // The same without a migration's bandwidth limit, which does not apply to the final flush.
  double flush_bytes_per_second = 0;
  // Applies to background writeback, not to a flush.
  bool has_bandwidth_limit = false;
  Duration estimated_flush_duration{};
  // The part of that estimate for data beyond what is in flight during one commit latency. Disks that share a
  // link add these durations, and overlap the rest.
  Duration queueing_duration{};
  // For how long the throttle has been holding replies without releasing one.
  Duration held_reply_duration{};
  // Only of a single disk.
  ThrottleTotals throttle_totals;
  bool is_converged = true;
  // The guest outruns the disk's share of writeback, so its convergence waits for that of the host's other
  // disks.
  bool is_queued = false;
  // Why storage refuses the dirty data, or an empty string.
  std::string blocking_reason;
};

// The writes that were answered while writeback had a bandwidth limit.
struct LimitedWriteTotals {
  uint64_t count = 0;
  uint64_t byte_count = 0;
  // Without the delay of the convergence throttle.
  Duration duration{};
};

struct OutgoingUpdate {
  wire::CacheUpdate update;
  BufferList payload;
  // Another round would send more of the hot set.
  bool has_more = false;
};

}  // namespace handoff::cache
