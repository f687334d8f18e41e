#pragma once

#include "base/common/sizes.h"

namespace handoff::guest {

// A permutation of [0, get_count()), in which consecutive ranks are far apart.
class ScatteredOrder {
 public:
  // Precondition: `count` is positive.
  explicit ScatteredOrder(uint64_t count);

  uint64_t get_count() const { return count_; }
  uint64_t get_index(uint64_t rank) const;

 private:
  uint64_t count_;
  uint64_t multiplier_;
};

// Maps the offsets [0, get_size()) to chunks that are distributed evenly over a region of a disk.
class WorkingSet {
 public:
  // `size` is limited to region.length. Precondition: both are positive multiples of kSectorSize.
  WorkingSet(ByteRange region, uint64_t size, uint64_t chunk_size);

  uint64_t get_size() const { return size_; }
  uint64_t get_block_count() const { return align_up(size_, kBlockSize) / kBlockSize; }
  uint64_t get_block_offset(uint64_t rank) const { return block_order_.get_index(rank) * kBlockSize; }
  // Returns the disk range for `length` bytes at `offset`, rounded down to `alignment`. A range that would
  // cross the end of its chunk starts earlier, and is shortened only if the chunk is too small.
  ByteRange map_range(uint64_t offset, uint64_t length, uint64_t alignment) const;

 private:
  ByteRange region_;
  uint64_t size_;
  uint64_t chunk_size_;
  ScatteredOrder block_order_{get_block_count()};
};

}  // namespace handoff::guest
