#pragma once

#include <deque>

#include "storage/engine/data_log/class_shares.h"
#include "storage/engine/data_log/segment_pool.h"
#include "storage/engine/data_log/write_queue.h"
#include "storage/engine/format/batch_format.h"

namespace handoff::engine {

// The stream of garbage collection and repairs. Every other stream ID is a log ID or an import ID.
inline constexpr uint64_t kBackgroundStreamId = 0;

// Group commit. An urgent batch overlaps those of lower classes, so it does not wait for them to start. Each
// batch costs the device a sync, so bulk operations join the next guest batch instead of overlapping one.
// Batches complete in log order.
class LogWriter {
 public:
  LogWriter(EngineContext& context, SegmentPool& segments) : context_(context), segments_(segments) {}

  // Writes an empty batch at `head`, which replaces the torn ones, and then starts the background task.
  Task<Result<>> start_writing(LogHead head);

  // One stream's operations become durable in submission order.
  void submit_operation(uint64_t stream_id, format::Operation operation, const BufferList& payload,
                        wire::TrafficClass traffic_class, DurableCallback on_durable);
  // Waits for the stream's earlier operations, and raises them to traffic_class.
  Task<Result<>> wait_until_durable(uint64_t stream_id, wire::TrafficClass traffic_class);
  // Waits for the earlier operations of every stream, without raising their priority.
  Task<Result<>> wait_for_all_streams();
  // Writes an operation without an effect, and waits until it is durable.
  Task<Result<>> test_write();
  // Also reads a block of that batch back. Either failure faults the engine.
  Task<Result<>> test_device();
  // Delays a bulk read of `size` bytes until the bulk writes have had their share of the device.
  Task<Result<>> wait_for_read_share(wire::TrafficClass traffic_class, uint64_t size);

  // The end of the batches whose callbacks have run.
  const LogHead& get_head() const { return head_; }
  uint64_t get_pending_bytes() const { return pending_bytes_; }
  // A larger operation delays the urgent commits of every shard.
  uint64_t get_target_size() const { return get_device_model().get_batch_size(); }
  // The most that a batch takes from the queue of an urgent class.
  uint64_t get_max_urgent_size() const { return get_device_model().get_urgent_batch_size(); }
  // For how long the oldest started batch, or the allocation of a segment for the next, has run, or 0.
  Duration get_pending_write_duration() const;

 private:
  struct Batch {
    wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_WRITEBACK;
    std::vector<QueuedWrite> writes{};
    uint64_t prefix_size = kBatchHeaderSize;
    uint64_t payload_size = 0;
    // It has bulk operations, or its class has further ones that did not fit.
    bool has_backlog = false;
    // The operations move here when its write starts.
    format::OperationList list{};
    // These are set when its write starts.
    BatchHeader header{};
    TimePoint start_time{};
    std::unique_ptr<DeviceModel::Write> device_write{};
    bool is_durable = false;

    uint64_t get_size() const { return align_up(prefix_size, kBlockSize) + payload_size; }
  };

  // The operation sequences of a stream that has operations that are not durable.
  struct PendingStream {
    uint64_t durable_sequence = 0;
    uint64_t last_sequence = 0;
  };

  Task<Result<>> write_empty_operation(DurableCallback on_durable);
  Task<Result<>> dispatch_batches();
  // Returns the class of the next operation that can start a batch.
  std::optional<wire::TrafficClass> select_class() const;
  std::optional<wire::TrafficClass> select_bulk_class() const;
  size_t count_started_batches(wire::TrafficClass traffic_class) const;
  // Returns a batch without operations that can follow started_batches_.
  Batch create_batch(wire::TrafficClass traffic_class) const;
  Batch collect_batch(wire::TrafficClass traffic_class);
  // Moves operations of traffic_class, or of all bulk classes, to the batch until it has about target_size.
  void fill_batch(Batch& batch, wire::TrafficClass traffic_class, uint64_t target_size);
  // The space in the segment that the batch is written to, or 0 if that is not prepared.
  uint64_t get_batch_capacity(const Batch& batch) const;
  uint64_t get_remaining_segment_bytes() const;
  Task<Result<>> start_batch(Batch batch, uint8_t skipped_count = 0);
  Task<Result<>> write_batch(Batch& batch, BufferList buffers);
  // Returns the latency of the sync, if that was a separate call.
  Task<Result<std::optional<Duration>>> write_and_sync(const Batch& batch, BufferList buffers);
  void complete_batch(const Batch& batch);
  DeviceModel& get_device_model() const { return context_.options.device_activity->model; }

  EngineContext& context_;
  SegmentPool& segments_;
  LogHead head_;
  // The end of started_batches_.
  LogHead started_head_;
  std::deque<Batch> started_batches_;
  WriteQueue queue_;
  ClassShares shares_;
  std::map<uint64_t, PendingStream> pending_streams_;
  uint64_t last_sequence_ = 0;
  uint64_t pending_bytes_ = 0;
  std::optional<TimePoint> segment_wait_start_time_;
  // The consecutive urgent batches that could not take all queued operations of their class.
  size_t full_urgent_batch_count_ = 0;
  // When an empty batch must follow the last one.
  TimePoint seal_time_ = kNoDeadline;
  // Notified when a batch may be able to start.
  Condition state_changed_;
  TaskScope scope_;
};

}  // namespace handoff::engine
