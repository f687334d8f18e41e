#pragma once

#include <cstddef>
#include <cstring>

#include "base/common/sizes.h"

namespace handoff::cache {

// A null `source` stands for zeros.
inline void copy_or_zero(std::byte* destination, const std::byte* source, size_t size) {
  if (source != nullptr) {
    std::memcpy(destination, source, size);
  } else {
    std::memset(destination, 0, size);
  }
}

// Whether a read increments Block::read_count.
enum class ReadAccounting { kUncounted, kCounted };

// The destination of a read. The default value discards the data, for readahead and lookups.
struct ReadTarget {
  // The disk offset of data[0].
  uint64_t offset = 0;
  std::byte* data = nullptr;
  ReadAccounting accounting = ReadAccounting::kUncounted;

  // A null `source` stands for zeros.
  void store_range(ByteRange range, const std::byte* source) const {
    if (data != nullptr) {
      copy_or_zero(data + (range.offset - offset), source, range.length);
    }
  }
};

}  // namespace handoff::cache
