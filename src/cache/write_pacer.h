#pragma once

#include "cache/writeback_meter.h"

namespace handoff::cache {

// Spaces a disk's writes, so that its backlog grows at a multiple of the measured writeback rate.
class WritePacer {
 public:
  // Above 1, so that an underestimated rate corrects itself.
  static constexpr double kInitialRateFactor = 2;

  explicit WritePacer(const WritebackMeter& meter) : meter_(meter) {}

  // Interpolates from kInitialRateFactor at usage <= threshold to final_factor at usage >= 1.
  static double compute_rate_factor(double usage, double threshold, double final_factor);

  double get_blocks_per_second() const;
  // When the charge of the previous write has elapsed.
  TimePoint get_paced_time(double rate_factor) const;
  // A write that was due at paced_time proceeds now. Later writes may make up for burst_duration of lateness.
  void start_write(TimePoint paced_time, TimePoint now, Duration burst_duration = {});
  // Charges that write for the blocks that it adds to the backlog, which delays the next one.
  void charge_blocks(int64_t block_count) { charged_block_count_ += block_count; }
  int64_t get_charged_block_count() const { return charged_block_count_; }

 private:
  const WritebackMeter& meter_;
  TimePoint start_time_;
  int64_t charged_block_count_ = 0;
};

}  // namespace handoff::cache
