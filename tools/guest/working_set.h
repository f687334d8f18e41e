#pragma once

#include "common/sizes.h"

namespace handoff::guest {

// Maps the offsets [0, get_size()) to chunks that are distributed evenly over a region of a disk.
class WorkingSet {
 public:
  // `size` is limited to region.length. Precondition: both are positive multiples of kSectorSize.
  WorkingSet(ByteRange region, uint64_t size, uint64_t chunk_size);

  uint64_t get_size() const { return size_; }
  uint64_t get_block_count() const { return align_up(size_, kBlockSize) / kBlockSize; }
  // A permutation of the blocks, in which consecutive ranks are far apart.
  uint64_t get_block_offset(uint64_t rank) const;
  // Returns the disk range for `length` bytes at `offset`, rounded down to `alignment`. A range that would
  // cross the end of its chunk starts earlier, and is shortened only if the chunk is too small.
  ByteRange map_range(uint64_t offset, uint64_t length, uint64_t alignment) const;

 private:
  ByteRange region_;
  uint64_t size_;
  uint64_t chunk_size_;
  uint64_t rank_multiplier_;
};

}  // namespace handoff::guest
