#pragma once

#include <cstdint>
#include <map>

#include "base/common/extent.h"
#include "base/memory/buffer.h"
#include "tests/support/simulator/packed_buffer.h"

namespace handoff::sim {

// The bytes of a sparse file. Copies share the data, which is immutable.
class FileContents {
 public:
  uint64_t get_size() const { return size_; }
  void set_size(uint64_t size);
  // Extends the file if necessary.
  void write_at(uint64_t offset, PackedBuffer data);
  // Returns the byte count, which is smaller than `destination` only at the end of the file.
  size_t read_at(uint64_t offset, std::span<std::byte> destination) const;
  void punch_hole(ByteRange range);
  // Returns the extent or hole at the start of `range`, clipped to `range`.
  Extent get_first_extent(ByteRange range) const;
  // Returns the offsets of the occurrences of `pattern` that lie inside one extent.
  std::vector<uint64_t> find_pattern(std::string_view pattern) const;

 private:
  using ExtentMap = std::map<uint64_t, PackedBuffer>;

  // Returns the first extent that ends after `offset`.
  ExtentMap::const_iterator find_extent(uint64_t offset) const;
  // Splits the extent that spans `offset`, and returns the first extent at or after `offset`.
  ExtentMap::const_iterator split_extent(uint64_t offset);

  ExtentMap extents_;
  uint64_t size_ = 0;
};

}  // namespace handoff::sim
