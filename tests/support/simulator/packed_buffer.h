#pragma once

#include <cstdint>

#include "base/memory/buffer.h"

namespace handoff::sim {

// Immutable bytes, compressed without loss. Copies and slices share them. Only arithmetic progressions of
// 64-bit words become smaller, which covers padding and most of each sector that DiskOracle generates.
class PackedBuffer {
 public:
  PackedBuffer() = default;
  explicit PackedBuffer(std::span<const std::byte> bytes);
  // Elided parts become zeros. Precondition: each part except the last has whole words.
  explicit PackedBuffer(const BufferList& parts);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  // Precondition: offset + length <= size().
  PackedBuffer slice(size_t offset, size_t length) const;
  // Writes size() bytes.
  void copy_to(std::byte* destination) const;

 private:
  // Literal words up to run_index, then a progression up to end_index. Indexes count words.
  struct Segment {
    uint32_t run_index;
    uint32_t end_index;
    // The number of literal words up to the end of this segment.
    uint32_t literal_end;
    uint64_t first_value;
    uint64_t step;
  };
  struct Encoding {
    std::vector<Segment> segments;
    std::vector<uint64_t> literals;

    uint32_t get_word_count() const { return segments.empty() ? 0 : segments.back().end_index; }
    void append_bytes(std::span<const std::byte> bytes);
    void append_run(uint32_t literal_count, uint32_t run_length, uint64_t first_value, uint64_t step);
  };

  void set_encoding(Encoding encoding);

  std::shared_ptr<const Encoding> encoding_;
  size_t offset_ = 0;
  size_t size_ = 0;
};

}  // namespace handoff::sim
