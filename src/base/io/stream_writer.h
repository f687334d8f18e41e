#pragma once

#include "base/io/network.h"
#include "base/io/sync.h"

namespace handoff {

// An ordered send queue for a Stream, which must outlive the writer. A background task sends everything
// that is queued with one write_all. A write error closes the stream, so that its reader fails too.
// Destruction discards unsent bytes.
class StreamWriter {
 public:
  explicit StreamWriter(Stream& stream) : stream_(stream) {}

  // Never blocks: bound the queue with wait_for_capacity. Has no effect after a write error.
  void enqueue(Buffer buffer);
  void enqueue(BufferList buffers);

  // Bytes enqueued whose write has not completed.
  size_t get_queued_bytes() const { return enqueued_bytes_ - completed_bytes_; }

  // Waits until get_queued_bytes() <= max_queued_bytes. Returns the write error, if there was one.
  Task<Result<>> wait_for_capacity(size_t max_queued_bytes);
  // Waits until the bytes enqueued so far are written. Returns the write error, if there was one.
  Task<Result<>> flush();

 private:
  Task<> write_queue();

  Stream& stream_;
  BufferList queue_;
  uint64_t enqueued_bytes_ = 0;
  uint64_t completed_bytes_ = 0;
  Result<> status_;
  Condition write_completed_;
  TaskScope scope_;
};

}  // namespace handoff
