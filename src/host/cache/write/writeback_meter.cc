#include "host/cache/write/writeback_meter.h"

#include <cmath>

namespace handoff::cache {
namespace {

constexpr Duration kTimeConstant = 250ms;
constexpr int kLatencySmoothingDivisor = 4;

}  // namespace

void ThroughputMeter::update_active_time() {
  const TimePoint previous_time = std::exchange(update_time_, get_time());
  if (active_count_ > 0) {
    active_time_ += update_time_ - previous_time;
  }
}

void ThroughputMeter::begin_operation() {
  update_active_time();
  ++active_count_;
}

void ThroughputMeter::end_operation() {
  update_active_time();
  --active_count_;
}

void ThroughputMeter::record_completion(Backlog amount) {
  const double seconds = to_seconds(std::exchange(active_time_, {}));
  const double decay = std::exp(-seconds / to_seconds(kTimeConstant));
  seconds_ = seconds_ * decay + seconds;
  block_count_ = block_count_ * decay + amount.block_count;
  byte_count_ = byte_count_ * decay + amount.byte_count;
}

Duration compute_duration(double amount, double rate_per_second) {
  const std::chrono::duration<double> duration(std::min(amount / rate_per_second, to_seconds(24h)));
  return std::chrono::duration_cast<Duration>(duration);
}

void WritebackMeter::begin_record(bool is_flush) {
  sustained.begin_operation();
  in_flight.begin_operation();
  if (is_flush) {
    burst.begin_operation();
  }
}

void WritebackMeter::commit_record(Backlog amount, Duration latency, bool is_flush) {
  for (ThroughputMeter* meter : {&sustained, &in_flight}) {
    meter->end_operation();
    meter->record_completion(amount);
  }
  if (is_flush) {
    burst.end_operation();
    burst.record_completion(amount);
  }
  last_commit_time = get_time();
  committed_bytes += amount.byte_count;
  smoothed_latency += (latency - smoothed_latency) / (smoothed_latency == 0s ? 1 : kLatencySmoothingDivisor);
  min_latency = std::min(latency, min_latency.value_or(latency));
}

void WritebackMeter::update_peak_rate() {
  if (in_flight.get_bytes_per_second() > peak_bytes_per_second) {
    peak_bytes_per_second = in_flight.get_bytes_per_second();
    peak_latency = smoothed_latency;
  }
}

// A bandwidth limit keeps the records few and small, so only the peak shows the throughput of storage. A
// higher latency shows that storage has become slower since.
double WritebackMeter::estimate_flush_rate() const {
  const double factor =
      smoothed_latency > peak_latency ? to_seconds(peak_latency) / to_seconds(smoothed_latency) : 1;
  return std::max(sustained.get_bytes_per_second(), peak_bytes_per_second * factor);
}

}  // namespace handoff::cache
