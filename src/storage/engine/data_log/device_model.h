#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "base/flow/constants.h"

namespace handoff::engine {

// Multiples of the sync latency under load. journal/decisions/saturated-device.md has the measurements.
// The least transfer time of a bulk batch. A sync may wait for the data of every batch, so it is below 1.
inline constexpr double kBulkSyncFactor = 0.5;
// The longest transfer time of an urgent batch. Guests' flushes do not yield, so a shard whose batches cannot
// grow with the sync latency accumulates a queue without bound.
inline constexpr double kUrgentSyncFactor = 8;
// The same for the flushes of one log, while other logs use the device.
inline constexpr double kSingleLogSyncFactor = 2;

// What a durable write costs on one device: latency = fixed cost + size / bandwidth. The bandwidth is that of
// one shard beside the others, so the batches of all shards together occupy the device for the transfer time.
// The fixed cost is measured on the idle device, and as the sync latency under load, which can be many times
// that. Thread-safe: the engines of a server share one. journal/decisions/device-model.md has the
// measurements.
class DeviceModel {
 public:
  // Counts as in flight until its destruction.
  class Write {
   public:
    Write(DeviceModel& model, uint64_t size, bool is_urgent);
    ~Write() { --model_.write_count_; }
    Write(const Write&) = delete;
    Write& operator=(const Write&) = delete;

    // Updates the model with the latency of a write that succeeded. sync_latency is the part of it that a
    // separate sync took.
    void complete(Duration latency, std::optional<Duration> sync_latency) const {
      model_.record_write(*this, latency, sync_latency);
    }

   private:
    friend DeviceModel;

    DeviceModel& model_;
    uint64_t size_;
    // At the start, including this one.
    int concurrent_count_;
  };

  // The size of a batch that one shard transfers in the transfer time.
  uint64_t get_batch_size() const { return batch_size_.load(std::memory_order_relaxed); }
  // The most that an urgent batch takes from its queue. At least get_batch_size().
  uint64_t get_urgent_batch_size() const { return urgent_batch_size_.load(std::memory_order_relaxed); }
  // The most that it takes of one log's flushes on a shared device. Between the other two.
  uint64_t get_single_log_size() const { return single_log_size_.load(std::memory_order_relaxed); }
  // The typical latency of one block on the idle device.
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
  // The latest samples of a latency.
  class LatencyHistory {
   public:
    void add_sample(Duration latency);
    // Lowers the minimum to at most `latency`, until the next sample.
    void limit_minimum(Duration latency) { minimum_ = std::min(minimum_, latency); }
    // Both are 0 until the first sample.
    Duration get_minimum() const { return minimum_; }
    Duration get_median() const { return median_; }

   private:
    std::array<Duration, 5> samples_{};
    size_t sample_count_ = 0;
    Duration minimum_{};
    Duration median_{};
  };

  void record_write(const Write& write, Duration latency, std::optional<Duration> sync_latency);
  void record_transfer(uint64_t size, Duration duration);
  Duration get_transfer_time() const;
  Duration scale_sync_latency(double factor) const;
  void update_batch_size();

  std::atomic<int> write_count_ = 0;
  std::atomic<uint64_t> batch_size_ = flow::kMinTransferSize;
  std::atomic<uint64_t> urgent_batch_size_ = flow::kMinTransferSize;
  std::atomic<uint64_t> single_log_size_ = flow::kMinTransferSize;

  mutable std::mutex mutex_;
  // Of single blocks that were written while this server had no other write in flight. Only the minimum sizes
  // batches, because the others may have queued behind the writes of other programs.
  LatencyHistory idle_latencies_;
  LatencyHistory sync_latencies_;
  double bytes_per_second_ = flow::kMinTransferSize / to_seconds(flow::kBatchTransferTime);
  // Since the last of idle_latencies_. In a round, each writing shard completes one batch.
  double round_count_ = 0;
  Duration last_batch_latency_{};
  TimePoint last_urgent_time_ = TimePoint::min();
  // When the shards stop waiting for the device to drain.
  TimePoint probe_deadline_ = kNoDeadline;
};

}  // namespace handoff::engine
