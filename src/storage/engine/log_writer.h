#pragma once

#include "storage/engine/batch_format.h"
#include "storage/engine/batch_sizer.h"
#include "storage/engine/segment_pool.h"
#include "storage/engine/write_queue.h"

namespace handoff::engine {

// The stream of garbage collection and repairs. Every other stream ID is a log ID or an import ID.
inline constexpr uint64_t kBackgroundStreamId = 0;

// Group commit. A batch is written only after its predecessor is durable, on which recovery relies.
class LogWriter {
 public:
  LogWriter(Context& context, SegmentPool& segments) : context_(context), segments_(segments) {}

  // Writes an empty batch at `head`, which replaces a torn one, and then starts the background task.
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

  // The end of the batches whose callbacks have run.
  const LogHead& get_head() const { return head_; }
  uint64_t get_pending_bytes() const { return pending_bytes_; }
  uint64_t get_target_size() const { return sizer_.get_target_size(); }
  Duration get_pending_write_duration() const {
    if (segment_wait_start_time_) {
      return std::min<Duration>(get_time() - *segment_wait_start_time_, segments_.get_maintenance_duration());
    }
    return write_start_time_ ? get_time() - *write_start_time_ : Duration();
  }

 private:
  struct Batch {
    std::vector<QueuedWrite> writes;
    uint64_t prefix_size = kBatchHeaderSize;
    uint64_t payload_size = 0;

    uint64_t get_size() const { return align_up(prefix_size, kBlockSize) + payload_size; }
  };

  // The tickets of a stream that has operations that are not durable.
  struct PendingStream {
    uint64_t durable_ticket = 0;
    uint64_t last_ticket = 0;
  };

  Task<Result<>> write_batches();
  Batch collect_batch();
  uint64_t get_remaining_segment_bytes() const;
  Task<Result<>> write_batch(Batch batch);
  Task<Result<>> write_and_sync(Address address, BufferList buffers);
  DeviceActivity& get_activity() const { return *context_.options.device_activity; }
  bool has_urgent_traffic() const;
  void complete_write(const QueuedWrite& write);

  Context& context_;
  SegmentPool& segments_;
  LogHead head_;
  WriteQueue queue_;
  std::map<uint64_t, PendingStream> pending_streams_;
  uint64_t last_ticket_ = 0;
  uint64_t pending_bytes_ = 0;
  BatchSizer sizer_;
  std::optional<TimePoint> write_start_time_;
  std::optional<TimePoint> segment_wait_start_time_;
  TimePoint bulk_resume_time_ = TimePoint::min();
  // The consecutive batches that left out the oldest operation.
  uint64_t overtaking_batch_count_ = 0;
  Condition operation_submitted_;
  TaskScope scope_;
};

}  // namespace handoff::engine
