#include "tools/guest/working_set.h"

#include <numbers>
#include <numeric>

#include "tools/checker/format/sector.h"

namespace handoff::guest {

ScatteredOrder::ScatteredOrder(uint64_t count)
    : count_(count), multiplier_(static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi)) {
  while (std::gcd(multiplier_, count_) != 1) {
    ++multiplier_;
  }
}

uint64_t ScatteredOrder::get_index(uint64_t rank) const {
  return static_cast<uint64_t>(static_cast<unsigned __int128>(rank) * multiplier_ % count_);
}

WorkingSet::WorkingSet(ByteRange region, uint64_t size, uint64_t chunk_size)
    : region_(region),
      size_(std::min(size, region.length)),
      chunk_size_(size_ == region.length ? size_ : chunk_size) {}

ByteRange WorkingSet::map_range(uint64_t offset, uint64_t length, uint64_t alignment) const {
  const uint64_t chunk_index = offset / chunk_size_;
  const uint64_t chunk_length = std::min(chunk_size_, size_ - chunk_index * chunk_size_);
  length = std::min(length, chunk_length);
  const uint64_t offset_in_chunk =
      align_down(std::min(offset % chunk_size_, chunk_length - length), alignment);

  // A chunk has a pseudo-random position in its stride, because a regular one could select the same replica
  // set every time. It never takes the last position, so chunks are not adjacent.
  const uint64_t stride = std::max<uint64_t>(1, region_.length / align_up(size_, chunk_size_));
  const uint64_t position = stride > 1 ? checker::hash_words(size_, chunk_index) % (stride - 1) : 0;
  return {region_.offset + (chunk_index * stride + position) * chunk_size_ + offset_in_chunk, length};
}

}  // namespace handoff::guest
