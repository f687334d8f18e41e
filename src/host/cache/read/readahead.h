#pragma once

#include <array>

#include "base/common/sizes.h"

namespace handoff::cache {

// Detects interleaved sequential streams. A stream's window grows with the bytes that it has read.
class Readahead {
 public:
  struct Decision {
    bool is_sequential = false;
    // May be empty, and may extend past the end of the disk.
    ByteRange prefetch;
  };

  explicit Readahead(uint64_t max_window_size) : max_window_size_(max_window_size) {}

  Decision record_read(ByteRange range);

 private:
  struct Stream {
    ByteRange range;
    uint64_t read_count = 0;
    uint64_t prefetch_end = 0;
  };

  uint64_t max_window_size_;
  // The most recently used stream is first.
  std::array<Stream, 4> streams_;
};

}  // namespace handoff::cache
