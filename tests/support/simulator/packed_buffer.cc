#include "tests/support/simulator/packed_buffer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/common/extent.h"
#include "base/common/log.h"
#include "tests/support/simulator/elided_bytes.h"

namespace handoff::sim {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
// A shorter progression would take more space as a segment.
constexpr uint32_t kMinRunLength = 6;

}  // namespace

void PackedBuffer::Encoding::append_run(uint32_t literal_count, uint32_t run_length, uint64_t first_value,
                                        uint64_t step) {
  const uint32_t run_index = get_word_count() + literal_count;
  segments.push_back(
      {run_index, run_index + run_length, static_cast<uint32_t>(literals.size()), first_value, step});
}

void PackedBuffer::Encoding::append_bytes(std::span<const std::byte> bytes) {
  std::vector<uint64_t> words(align_up(bytes.size(), kWordSize) / kWordSize);
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(words.data()));
  const uint32_t word_count = words.size();
  uint32_t literal_count = 0;
  for (uint32_t index = 0; index < word_count;) {
    const uint64_t step = index + 1 < word_count ? words[index + 1] - words[index] : 0;
    uint32_t end = index + 1;
    while (end < word_count && words[end] - words[end - 1] == step) {
      ++end;
    }
    if (end - index >= kMinRunLength || end == word_count) {
      append_run(std::exchange(literal_count, 0), end - index, words[index], step);
      index = end;
    } else {
      literals.push_back(words[index++]);
      ++literal_count;
    }
  }
}

PackedBuffer::PackedBuffer(std::span<const std::byte> bytes) : size_(bytes.size()) {
  Encoding encoding;
  encoding.append_bytes(bytes);
  set_encoding(std::move(encoding));
}

PackedBuffer::PackedBuffer(const BufferList& parts) {
  Encoding encoding;
  for (const Buffer& part : parts) {
    HANDOFF_CHECK(size_ % kWordSize == 0, "a part starts inside a word: offset={}", size_);
    size_ += part.size();
    if (is_elided(part)) {
      encoding.append_run(0, align_up(part.size(), kWordSize) / kWordSize, 0, 0);
    } else {
      encoding.append_bytes(part.as_span());
    }
  }
  set_encoding(std::move(encoding));
}

void PackedBuffer::set_encoding(Encoding encoding) {
  encoding.segments.shrink_to_fit();
  encoding.literals.shrink_to_fit();
  encoding_ = std::make_shared<const Encoding>(std::move(encoding));
}

PackedBuffer PackedBuffer::slice(size_t offset, size_t length) const {
  PackedBuffer result = *this;
  result.offset_ += offset;
  result.size_ = length;
  return result;
}

void PackedBuffer::copy_to(std::byte* destination) const {
  if (empty()) {
    return;
  }
  const size_t end = offset_ + size_;
  auto segment = std::ranges::upper_bound(encoding_->segments, offset_ / kWordSize, {}, &Segment::end_index);
  for (size_t offset = offset_; offset < end;) {
    const size_t index = offset / kWordSize;
    segment += index == segment->end_index ? 1 : 0;
    const bool is_literal = index < segment->run_index;
    size_t size = 0;
    if (!is_literal && segment->first_value == 0 && segment->step == 0) {
      size = std::min(end, segment->end_index * kWordSize) - offset;
      std::memset(destination, 0, size);
    } else {
      const uint64_t word = is_literal
                                ? encoding_->literals[segment->literal_end - (segment->run_index - index)]
                                : segment->first_value + segment->step * (index - segment->run_index);
      size = std::min(end, (index + 1) * kWordSize) - offset;
      std::memcpy(destination, reinterpret_cast<const std::byte*>(&word) + offset % kWordSize, size);
    }
    offset += size;
    destination += size;
  }
}

}  // namespace handoff::sim
