#include "storage/engine/data_log/device_model.h"

#include <algorithm>
#include <span>

#include "base/io/executor.h"

namespace handoff::engine {

DeviceModel::Write::Write(DeviceModel& model, uint64_t size, bool is_urgent)
    : model_(model), size_(size), concurrent_count_(++model.write_count_) {
  if (is_urgent) {
    const std::lock_guard lock(model.mutex_);
    model.last_urgent_time_ = get_time();
    model.update_batch_size();
  }
}

Duration DeviceModel::get_fixed_cost() const {
  const std::lock_guard lock(mutex_);
  return idle_latencies_.get_median();
}

DeviceModel::BacklogAction DeviceModel::get_backlog_action(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (round_count_ < flow::kProbeIntervalRoundCount) {
    return {};
  }
  if (write_count_ == 0) {
    // The others wait for the probe too, because its sync may write their data.
    probe_deadline_ = now + last_batch_latency_;
    return {.should_probe = true};
  }
  // Urgent writes or a stalled shard may keep the device from draining.
  probe_deadline_ = std::min(probe_deadline_, now + 2 * last_batch_latency_);
  if (now >= probe_deadline_) {
    round_count_ = 0;
    probe_deadline_ = kNoDeadline;
    return {};
  }
  return {.delay = std::min(probe_deadline_ - now, get_transfer_time() / 4)};
}

void DeviceModel::LatencyHistory::add_sample(Duration latency) {
  samples_.at(sample_count_++ % samples_.size()) = latency;
  auto copy = samples_;
  const auto sorted = std::span(copy).first(std::min(sample_count_, copy.size()));
  std::ranges::sort(sorted);
  minimum_ = sorted.front();
  median_ = sorted[(sorted.size() - 1) / 2];
}

void DeviceModel::record_write(const Write& write, Duration latency, std::optional<Duration> sync_latency) {
  const std::lock_guard lock(mutex_);
  // Every write pays the fixed cost, so a faster one shows that the probes queued behind other programs.
  idle_latencies_.limit_minimum(latency);
  if (write.size_ == kBlockSize && write.concurrent_count_ == 1) {
    idle_latencies_.add_sample(latency);
    round_count_ = 0;
    probe_deadline_ = kNoDeadline;
  } else if (write.size_ >= flow::kMinTransferSize / 2) {
    round_count_ += 1.0 / write.concurrent_count_;
    last_batch_latency_ = latency;
    const Duration fixed_cost = std::max(idle_latencies_.get_minimum(), sync_latency.value_or(0s));
    const Duration transfer_time = std::max<Duration>(latency - fixed_cost, 1us);
    if (sync_latency) {
      sync_latencies_.add_sample(*sync_latency);
    }
    // Without sync_latency, transfer_time may include a slow sync, so the sample is only a lower bound.
    if (sync_latency || write.size_ / to_seconds(transfer_time) > bytes_per_second_) {
      record_transfer(write.size_, transfer_time);
    }
  }
  update_batch_size();
}

void DeviceModel::update_batch_size() {
  const auto get_size = [this](Duration transfer_time) {
    return std::clamp<uint64_t>(bytes_per_second_ * to_seconds(transfer_time), flow::kMinTransferSize,
                                flow::kMaxBatchSize);
  };
  batch_size_ = get_size(get_transfer_time());
  urgent_batch_size_ = get_size(std::max(get_transfer_time(), scale_sync_latency(kUrgentSyncFactor)));
  single_log_size_ = get_size(std::max(get_transfer_time(), scale_sync_latency(kSingleLogSyncFactor)));
}

Duration DeviceModel::scale_sync_latency(double factor) const {
  return std::chrono::duration_cast<Duration>(factor * sync_latencies_.get_median());
}

void DeviceModel::record_transfer(uint64_t size, Duration duration) {
  const double sample = size / to_seconds(duration);
  // A small batch waits for the other shards' large ones, so it understates the bandwidth.
  if (sample < bytes_per_second_ && size < get_batch_size() / 2 && duration < get_transfer_time()) {
    return;
  }
  bytes_per_second_ = std::min(
      std::clamp(sample, bytes_per_second_ / flow::kBandwidthStep, bytes_per_second_ * flow::kBandwidthStep),
      flow::kMaxBatchSize / to_seconds(flow::kBatchTransferTime));
}

Duration DeviceModel::get_transfer_time() const {
  const bool has_urgent_writes = last_urgent_time_ > get_time() - flow::kFlowIdleTimeout;
  return std::max({has_urgent_writes ? flow::kBatchTransferTime : flow::kUrgentTargetDelay,
                   flow::kAmortizationFactor * idle_latencies_.get_minimum(),
                   scale_sync_latency(kBulkSyncFactor)});
}

}  // namespace handoff::engine
