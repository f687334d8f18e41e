#include "tests/simulator/packed_buffer.h"

#include <algorithm>

#include "common/extent.h"

namespace handoff::sim {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
// A shorter progression would take more space as a segment.
constexpr uint32_t kMinRunLength = 6;

}  // namespace

PackedBuffer::PackedBuffer(std::span<const std::byte> bytes) : size_(bytes.size()) {
  std::vector<uint64_t> words(align_up(size_, kWordSize) / kWordSize);
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(words.data()));
  const uint32_t word_count = words.size();
  Encoding encoding;
  for (uint32_t index = 0; index < word_count;) {
    const uint64_t step = index + 1 < word_count ? words[index + 1] - words[index] : 0;
    uint32_t end = index + 1;
    while (end < word_count && words[end] - words[end - 1] == step) {
      ++end;
    }
    if (end - index >= kMinRunLength || end == word_count) {
      encoding.segments.push_back(
          {index, end, static_cast<uint32_t>(encoding.literals.size()), words[index], step});
      index = end;
    } else {
      encoding.literals.push_back(words[index++]);
    }
  }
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
  size_t index = offset_ / kWordSize;
  std::vector<uint64_t> words(align_up(offset_ + size_, kWordSize) / kWordSize - index);
  auto segment = std::ranges::upper_bound(encoding_->segments, index, {}, &Segment::end_index);
  for (uint64_t& word : words) {
    segment += index == segment->end_index ? 1 : 0;
    word = index < segment->run_index
               ? encoding_->literals[segment->literal_end - (segment->run_index - index)]
               : segment->first_value + segment->step * (index - segment->run_index);
    ++index;
  }
  std::copy_n(reinterpret_cast<const std::byte*>(words.data()) + offset_ % kWordSize, size_, destination);
}

}  // namespace handoff::sim
