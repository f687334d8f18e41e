#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "base/flow/constants.h"

namespace handoff::engine {

// What a durable write costs on one device: latency = fixed cost + size / bandwidth. The bandwidth is that of
// one shard beside the others, so the batches of all shards together occupy the device for the transfer time.
// Thread-safe: the engines of a server share one. journal/decisions/device-model.md has the measurements.
class DeviceModel {
 public:
  // Counts as in flight until its destruction.
  class Write {
   public:
    Write(DeviceModel& model, uint64_t size, bool is_urgent);
    ~Write() { --model_.write_count_; }
    Write(const Write&) = delete;
    Write& operator=(const Write&) = delete;

    // Updates the model with the latency of a write that succeeded.
    void complete(Duration latency) const { model_.record_write(*this, latency); }

   private:
    friend DeviceModel;

    DeviceModel& model_;
    uint64_t size_;
    // At the start, including this one.
    int concurrent_count_;
  };

  // The size of a batch that one shard transfers in the transfer time.
  uint64_t get_batch_size() const { return batch_size_.load(std::memory_order_relaxed); }
  Duration get_fixed_cost() const;

  // On a saturated device, queueing cannot be told from the fixed cost. So the shards let the device drain
  // periodically, and the first that finds it idle writes an empty batch.
  struct BacklogAction {
    bool should_probe = false;
    // If nonzero, the shard waits this long, or for an event of its own, and asks again.
    Duration delay{};
  };
  // For a shard that is about to write a batch of its backlog.
  BacklogAction get_backlog_action(TimePoint now);

 private:
  void record_write(const Write& write, Duration latency);
  void record_transfer(uint64_t size, Duration duration);
  Duration get_transfer_time() const;
  void update_batch_size();

  std::atomic<int> write_count_ = 0;
  std::atomic<uint64_t> batch_size_ = flow::kMinTransferSize;

  mutable std::mutex mutex_;
  // Of the latest single blocks that were written to the idle device. fixed_cost_ is their median. Their
  // minimum would leave part of it in every transfer time, which shrinks the batches further and further.
  std::array<Duration, 5> idle_latencies_{};
  size_t idle_write_count_ = 0;
  Duration fixed_cost_{};
  double bytes_per_second_ = flow::kMinTransferSize / to_seconds(flow::kBatchTransferTime);
  // Since the last of idle_latencies_. In a round, each writing shard completes one batch.
  double round_count_ = 0;
  Duration last_batch_latency_{};
  TimePoint last_urgent_time_ = TimePoint::min();
  // When the shards stop waiting for the device to drain.
  TimePoint probe_deadline_ = kNoDeadline;
};

}  // namespace handoff::engine
