#pragma once

#include <deque>

#include "host/cache/memory/block.h"

namespace handoff::cache {

// The ranges of a disk's latest writes, newest first. Of the blocks that a guest has never read, it is most
// likely to read these, so a handoff warms no others.
class RecentWrites {
 public:
  static constexpr size_t kMaxBlockCount = 1 * kMiB / kBlockSize;

  void record_write(ByteRange range) {
    range.length = std::min<uint64_t>(range.length, kMaxBlockCount * kBlockSize - range.offset % kBlockSize);
    if (range.length == 0) {
      return;
    }
    ranges_.push_front(range);
    block_count_ += count_blocks(range);
    for (; block_count_ > kMaxBlockCount; ranges_.pop_back()) {
      block_count_ -= count_blocks(ranges_.back());
    }
  }

  const std::deque<ByteRange>& get_ranges() const { return ranges_; }

 private:
  std::deque<ByteRange> ranges_;
  size_t block_count_ = 0;
};

}  // namespace handoff::cache
