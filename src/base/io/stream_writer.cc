#include "base/io/stream_writer.h"

namespace handoff {

void StreamWriter::enqueue(Buffer buffer) {
  if (!status_ || buffer.empty()) {
    return;
  }
  if (scope_.empty()) {
    scope_.spawn(write_queue());
  }
  if (queue_.empty()) {
    constexpr size_t kInitialBufferCount = 8;
    queue_.reserve(kInitialBufferCount);
  }
  enqueued_bytes_ += buffer.size();
  queue_.push_back(std::move(buffer));
}

void StreamWriter::enqueue(BufferList buffers) {
  for (Buffer& buffer : buffers) {
    enqueue(std::move(buffer));
  }
}

Task<Result<>> StreamWriter::wait_for_capacity(size_t max_queued_bytes) {
  while (get_queued_bytes() > max_queued_bytes) {
    co_await write_completed_.wait();
  }
  co_return status_;
}

Task<Result<>> StreamWriter::flush() {
  const uint64_t target_bytes = enqueued_bytes_;
  while (completed_bytes_ < target_bytes) {
    co_await write_completed_.wait();
  }
  co_return status_;
}

Task<> StreamWriter::write_queue() {
  while (!queue_.empty()) {
    const uint64_t target_bytes = enqueued_bytes_;
    status_ = co_await stream_.write_all(std::exchange(queue_, {}));
    completed_bytes_ = target_bytes;
    if (!status_) {
      queue_.clear();
      completed_bytes_ = enqueued_bytes_;
      stream_.close();
    }
    write_completed_.notify_all();
  }
}

}  // namespace handoff
