#pragma once

#include <sys/uio.h>

#include <span>
#include <vector>

#include "base/memory/buffer.h"

namespace handoff::uring {

// Owns the buffers of a vectored write and tracks its progress across partial writes.
class WriteCursor {
 public:
  explicit WriteCursor(BufferList buffers);

  bool is_finished() const { return first_index_ == vectors_.size(); }
  // Returns at most IOV_MAX vectors, starting at the first unwritten byte.
  std::span<iovec> get_next_vectors();
  void advance(size_t byte_count);

 private:
  BufferList buffers_;
  std::vector<iovec> vectors_;
  size_t first_index_ = 0;
};

}  // namespace handoff::uring
