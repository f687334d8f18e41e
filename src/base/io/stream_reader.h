#pragma once

#include <optional>

#include "base/io/network.h"

namespace handoff {

// Buffered reads from a Stream, which must outlive the reader. At most one read may be pending.
// The receive buffer follows the traffic: 512 bytes to 16 KiB on an idle stream, up to 128 KiB on a busy one.
class StreamReader {
 public:
  explicit StreamReader(Stream& stream) : stream_(stream) {}

  // Returns the next `size` bytes; the caller bounds `size`. A result below 32 KiB, or one that was already
  // buffered, is a slice that keeps a whole receive buffer allocated: copy it to retain it for long.
  Task<Result<Buffer>> read_exact(size_t size);
  // Like read_exact without a coroutine frame. Returns nullopt if fewer than `size` bytes are buffered.
  std::optional<Buffer> try_read_exact(size_t size);

  size_t get_buffered_size() const { return end_ - begin_; }

 private:
  Task<Result<Buffer>> read_direct(size_t size);
  void prepare_buffer(size_t size);

  Stream& stream_;
  // buffer_[begin_, end_) is received and not yet consumed.
  Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  // Bytes received since the previous short read, that is, since the stream was last empty.
  size_t burst_size_ = 0;
  bool was_last_read_short_ = true;
};

// Reads exactly buffer.size() bytes from `stream`, and nothing beyond them.
Task<Result<>> fill_buffer(Stream& stream, Buffer buffer);

}  // namespace handoff
