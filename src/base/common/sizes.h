#pragma once

#include <cstdint>

namespace handoff {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

// The unit of guest I/O: every disk offset and length is a multiple of it.
inline constexpr uint64_t kSectorSize = 512;
// The unit of caching and of direct I/O.
inline constexpr uint64_t kBlockSize = 4 * kKiB;
inline constexpr uint64_t kMaxDiskSize = 16 * kTiB;

constexpr uint64_t align_down(uint64_t value, uint64_t alignment) { return value - value % alignment; }
constexpr uint64_t align_up(uint64_t value, uint64_t alignment) {
  return align_down(value + alignment - 1, alignment);
}

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  constexpr uint64_t end() const { return offset + length; }
  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

}  // namespace handoff
