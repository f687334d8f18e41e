#pragma once

#include "host/cache/write/dirty_blocks.h"

namespace handoff::cache {

// Measures throughput over the time in which at least one operation is active, so that an idle period does
// not lower the estimate. Both rates are 0 until the first completion.
class ThroughputMeter {
 public:
  void begin_operation();
  void end_operation();
  // Precondition: it follows end_operation without a suspension.
  void record_completion(Backlog amount);

  double get_blocks_per_second() const { return seconds_ > 0 ? block_count_ / seconds_ : 0; }
  double get_bytes_per_second() const { return seconds_ > 0 ? byte_count_ / seconds_ : 0; }

 private:
  void update_active_time();

  size_t active_count_ = 0;
  TimePoint update_time_;
  // Since the previous completion.
  Duration active_time_{};
  // Sums that decay with active time.
  double seconds_ = 0;
  double block_count_ = 0;
  double byte_count_ = 0;
};

// Returns the time to process `amount` at rate_per_second, at most one day. Precondition: the rate is
// positive.
Duration compute_duration(double amount, double rate_per_second);

struct WritebackMeter {
  // Includes the waits for capacity: the disk's share of storage.
  ThroughputMeter sustained;
  // Covers only the records of flushes.
  ThroughputMeter burst;
  // From append to commit.
  std::optional<Duration> min_latency;
  TimePoint last_commit_time;
  uint64_t committed_bytes = 0;
  // Covers all records in flight, without the waits for capacity or a bandwidth limit.
  ThroughputMeter in_flight;
  Duration smoothed_latency{};
  // The highest rate of in_flight at a call of update_peak_rate, and smoothed_latency at that time.
  double peak_bytes_per_second = 0;
  Duration peak_latency{};

  void begin_record(bool is_flush);
  void commit_record(Backlog amount, Duration latency, bool is_flush);
  void reset_peak_rate() { peak_bytes_per_second = 0; }
  void update_peak_rate();
  // In bytes per second, for a flush, to which no bandwidth limit applies.
  double estimate_flush_rate() const;
};

}  // namespace handoff::cache
