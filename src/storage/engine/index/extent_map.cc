#include "storage/engine/index/extent_map.h"

namespace handoff::engine {

StoredExtent StoredExtent::clip_to(uint64_t begin, uint64_t end) const {
  begin = std::max(begin, range.offset);
  end = std::min(end, range.end());
  StoredExtent part{{{begin, end - begin}, kind, sequence, epoch}};
  if (kind == ExtentKind::kData) {
    part.address = address + (begin - range.offset);
    const auto first = checksums.begin() + (part.address / kBlockSize - address / kBlockSize);
    part.checksums.assign(first, first + part.get_blocks().length / kBlockSize);
  }
  return part;
}

bool StoredExtent::is_continued_by(const StoredExtent& next) const {
  return kind == ExtentKind::kData && next.kind == kind && next.range.offset == range.end() &&
         next.address == address + range.length;
}

void StoredExtent::append_extent(const StoredExtent& next) {
  const bool shares_block = next.address % kBlockSize != 0;
  checksums.insert(checksums.end(), next.checksums.begin() + (shares_block ? 1 : 0), next.checksums.end());
  range.length += next.range.length;
  sequence = std::max(sequence, next.sequence);
}

std::vector<StoredExtent> locate_extents(std::span<const VersionedExtent> extents,
                                         const StoredExtent& payload) {
  std::vector<StoredExtent> located;
  located.reserve(extents.size());
  uint64_t payload_offset = 0;
  for (const VersionedExtent& extent : extents) {
    StoredExtent stored;
    if (extent.kind == ExtentKind::kData) {
      stored = payload.clip_to(payload_offset, payload_offset + extent.range.length);
      payload_offset += extent.range.length;
    }
    static_cast<VersionedExtent&>(stored) = extent;
    located.push_back(std::move(stored));
  }
  return located;
}

void ExtentMap::assign(StoredExtent extent) {
  const ByteRange range = extent.range;
  auto entry = extents_.upper_bound(range.offset);
  if (entry != extents_.end() && entry->second.range.offset < range.offset) {
    extents_.emplace_hint(entry, range.offset, entry->second.clip_to(0, range.offset));
  }
  while (entry != extents_.end() && entry->first < range.end()) {
    entry = extents_.erase(entry);
  }
  if (entry != extents_.end() && entry->first > range.end() && entry->second.range.offset < range.end()) {
    entry->second = entry->second.clip_to(range.end(), entry->first);
  }
  extents_.insert_or_assign(entry, range.end(), std::move(extent));
}

}  // namespace handoff::engine
