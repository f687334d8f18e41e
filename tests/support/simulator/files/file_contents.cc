#include "tests/support/simulator/files/file_contents.h"

#include <algorithm>

namespace handoff::sim {

FileContents::ExtentMap::const_iterator FileContents::find_extent(uint64_t offset) const {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.begin()) {
    return next;
  }
  const auto previous = std::prev(next);
  return previous->first + previous->second.size() > offset ? previous : next;
}

FileContents::ExtentMap::const_iterator FileContents::split_extent(uint64_t offset) {
  const auto extent = find_extent(offset);
  if (extent == extents_.end() || extent->first >= offset) {
    return extent;
  }
  const auto [start, data] = *extent;
  extents_[start] = data.slice(0, offset - start);
  return extents_.emplace(offset, data.slice(offset - start, start + data.size() - offset)).first;
}

void FileContents::punch_hole(ByteRange range) {
  const auto first = split_extent(range.offset);
  extents_.erase(first, split_extent(range.end()));
}

void FileContents::set_size(uint64_t size) {
  if (size < size_) {
    punch_hole({size, size_ - size});
  }
  size_ = size;
}

void FileContents::write_at(uint64_t offset, PackedBuffer data) {
  punch_hole({offset, data.size()});
  size_ = std::max(size_, offset + data.size());
  extents_.emplace(offset, std::move(data));
}

size_t FileContents::read_at(uint64_t offset, std::span<std::byte> destination) const {
  const uint64_t end = std::clamp(size_, offset, offset + destination.size());
  std::fill_n(destination.data(), end - offset, std::byte{0});
  for (auto extent = find_extent(offset); extent != extents_.end() && extent->first < end; ++extent) {
    const auto& [start, data] = *extent;
    const uint64_t copy_start = std::max(start, offset);
    data.slice(copy_start - start, std::min(start + data.size(), end) - copy_start)
        .copy_to(destination.data() + (copy_start - offset));
  }
  return end - offset;
}

Extent FileContents::get_first_extent(ByteRange range) const {
  const auto extent = find_extent(range.offset);
  if (extent == extents_.end()) {
    return {range, ExtentKind::kUnallocated};
  }
  const bool is_hole = extent->first > range.offset;
  const uint64_t end = std::min(range.end(), extent->first + (is_hole ? 0 : extent->second.size()));
  return {{range.offset, end - range.offset}, is_hole ? ExtentKind::kUnallocated : ExtentKind::kData};
}

std::vector<uint64_t> FileContents::find_pattern(std::string_view pattern) const {
  std::vector<uint64_t> offsets;
  for (const auto& [start, data] : extents_) {
    std::string bytes(data.size(), '\0');
    data.copy_to(reinterpret_cast<std::byte*>(bytes.data()));
    for (size_t index = bytes.find(pattern); index < bytes.size();
         index = bytes.find(pattern, index + pattern.size())) {
      offsets.push_back(start + index);
    }
  }
  return offsets;
}

}  // namespace handoff::sim
