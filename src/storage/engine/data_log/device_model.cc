#include "storage/engine/data_log/device_model.h"

#include <algorithm>
#include <span>

#include "base/io/executor.h"

#include "storage/engine/trace.h"
namespace handoff::engine {
static const long kSync = get_switch("SYNC", 100);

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
  if (write.size_ == kBlockSize && write.concurrent_count_ == 1) {
    idle_latencies_.add_sample(latency);
    round_count_ = 0;
    probe_deadline_ = kNoDeadline;
  } else if (sync_latency) {
    round_count_ += 1.0 / write.concurrent_count_;
    last_batch_latency_ = latency;
    sync_latencies_.add_sample(*sync_latency);
    const Duration fixed_cost = std::max(idle_latencies_.get_minimum(), *sync_latency);
    record_transfer(write.size_, std::max<Duration>(latency - fixed_cost, 1us));
  }
  update_batch_size();
}

void DeviceModel::update_batch_size() {
  batch_size_ = std::clamp<uint64_t>(bytes_per_second_ * to_seconds(get_transfer_time()),
                                     flow::kMinTransferSize, flow::kMaxBatchSize);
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
  // A sync may write the data of every batch, so a multiple of its latency would grow without bound.
  return std::max({has_urgent_writes ? flow::kBatchTransferTime : flow::kUrgentTargetDelay,
                   flow::kAmortizationFactor * idle_latencies_.get_minimum(), sync_latencies_.get_median() * kSync / 100});
}

}  // namespace handoff::engine
