#include "storage/engine/data_log/device_model.h"

#include <algorithm>
#include <span>

#include "base/io/executor.h"
#include "storage/engine/trace.h"
namespace handoff::engine {
static const uint64_t kMinBatch = get_switch("MINB", 64) * 1024;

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
  return fixed_cost_;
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

void DeviceModel::record_write(const Write& write, Duration latency) {
  const std::lock_guard lock(mutex_);
  if (write.size_ == kBlockSize && write.concurrent_count_ == 1) {
    idle_latencies_.at(idle_write_count_++ % idle_latencies_.size()) = latency;
    auto latencies = idle_latencies_;
    const auto samples = std::span(latencies).first(std::min(idle_write_count_, latencies.size()));
    std::ranges::sort(samples);
    fixed_cost_ = samples[(samples.size() - 1) / 2];
    // An outdated high cost makes the batches too long, so a much lower sample is confirmed after one round.
    round_count_ = latency < fixed_cost_ / 2 ? flow::kProbeIntervalRoundCount - 1 : 0;
    probe_deadline_ = kNoDeadline;
  } else if (write.size_ >= flow::kMinTransferSize / 2) {
    round_count_ += 1.0 / write.concurrent_count_;
    last_batch_latency_ = latency;
    record_transfer(write.size_, std::max<Duration>(latency - fixed_cost_, 1us));
  }
  update_batch_size();
}

void DeviceModel::update_batch_size() {
  batch_size_ = std::clamp<uint64_t>(bytes_per_second_ * to_seconds(get_transfer_time()),
                                     kMinBatch, flow::kMaxBatchSize);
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
  return std::max<Duration>(has_urgent_writes ? flow::kBatchTransferTime : flow::kUrgentTargetDelay,
                            flow::kAmortizationFactor * fixed_cost_);
}

}  // namespace handoff::engine
