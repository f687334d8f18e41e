#pragma once

#include <algorithm>
#include <optional>

#include "base/flow/constants.h"

namespace handoff::storage_client {

// Estimates the bandwidth of a host's link from the bursts of payloads that a pool sends on all of its paths.
class LinkMeter {
 public:
  // Returns the size of the payload's burst: the bytes in flight, including `size`.
  uint64_t add_payload(uint64_t size) { return in_flight_bytes_ += size; }
  void remove_payload(uint64_t size) { in_flight_bytes_ -= size; }
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }

  // network_delay is the time that the last payload of the burst spent in the network, beyond the base delay.
  void record_burst(uint64_t burst_size, Duration network_delay) {
    if (burst_size >= flow::kQueueBudget / 2) {
      mean_burst_size_ += (static_cast<double>(burst_size) - mean_burst_size_) / 16;
      mean_delay_ += (std::max<Duration>(network_delay - flow::kTargetDelay, 0s) - mean_delay_) / 16;
    }
  }

  // Returns nullopt until the first burst.
  std::optional<Duration> estimate_transfer_time(uint64_t size) const {
    if (mean_burst_size_ == 0) {
      return std::nullopt;
    }
    return std::chrono::duration_cast<Duration>(mean_delay_ * (static_cast<double>(size) / mean_burst_size_));
  }

 private:
  uint64_t in_flight_bytes_ = 0;
  // In the ratio of these moving averages, large bursts outweigh the jitter of small ones.
  double mean_burst_size_ = 0;
  Duration mean_delay_{};
};

}  // namespace handoff::storage_client
