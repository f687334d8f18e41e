#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <span>

#include "base/common/ranges.h"
#include "storage/engine/types.h"

namespace handoff::engine {

// A byte of the data log: the segment ID in the upper 32 bits, and the offset in its file.
// Segment IDs increase and are never reused.
using Address = uint64_t;
using SegmentId = uint32_t;
// Identifies one extent map of the index. Never reused.
using MapId = uint64_t;

constexpr Address make_address(SegmentId segment_id, uint64_t offset) {
  return Address{segment_id} << 32 | offset;
}
constexpr SegmentId get_segment_id(Address address) { return address >> 32; }
constexpr uint64_t get_segment_offset(Address address) { return address & UINT32_MAX; }

struct StoredExtent : VersionedExtent {
  // The remaining fields are used only by data extents.
  Address address = 0;
  // One for each block of get_blocks().
  boost::container::small_vector<uint32_t, 2> checksums;

  ByteRange get_blocks() const { return align_to_blocks({address, range.length}); }
  uint64_t get_data_size() const { return kind == ExtentKind::kData ? range.length : 0; }
  // Returns the part inside [begin, end). Precondition: it is not empty.
  StoredExtent clip_to(uint64_t begin, uint64_t end) const;
  // True if both are data, and `next` follows this extent both on the disk and in the data log.
  bool is_continued_by(const StoredExtent& next) const;
  // Takes the higher sequence. Precondition: is_continued_by(next).
  void append_extent(const StoredExtent& next);
};

// Returns the locations of `extents`, whose data is the concatenation in `payload`.
std::vector<StoredExtent> locate_extents(std::span<const VersionedExtent> extents,
                                         const StoredExtent& payload);

// Disjoint extents. An unallocated extent is an entry like any other: it overrides a lower layer.
class ExtentMap {
 public:
  // Replaces the parts of other extents that `extent` overlaps.
  void assign(StoredExtent extent);

  // Calls `visitor` with each extent that overlaps `range`, in order, until it returns false.
  template <typename Visitor>
  void visit_extents(ByteRange range, Visitor visitor) const {
    for (auto entry = extents_.upper_bound(range.offset);
         entry != extents_.end() && entry->second.range.offset < range.end() && visitor(entry->second);
         ++entry) {
    }
  }

  template <typename Predicate>
  void erase_if(Predicate predicate) {
    std::erase_if(extents_, [&](const auto& entry) { return predicate(entry.second); });
  }

  size_t size() const { return extents_.size(); }
  // The key is the extent's end offset.
  auto begin() const { return extents_.begin(); }
  auto end() const { return extents_.end(); }

 private:
  std::map<uint64_t, StoredExtent> extents_;
};

}  // namespace handoff::engine
