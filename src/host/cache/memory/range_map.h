#pragma once

#include <absl/container/btree_map.h>

#include <variant>
#include <vector>

#include "host/cache/memory/ranges.h"

namespace handoff::cache {

// Maps disjoint byte ranges to values, and merges adjacent ranges that have equal values.
// It uses a B-tree because an entry of boost::icl::interval_map takes more than twice the memory.
template <typename Value>
class RangeMap {
 public:
  size_t size() const { return entries_.size(); }

  // Precondition: `range` is not empty.
  void assign_range(ByteRange range, Value value = {}) {
    erase_range(range);
    uint64_t offset = range.offset;
    auto next = entries_.lower_bound(offset);
    if (next != entries_.end() && next->first == offset && next->second.value == value) {
      offset = next->second.offset;
      entries_.erase(next);
    }
    next = entries_.upper_bound(range.end());
    if (next != entries_.end() && next->second.offset == range.end() && next->second.value == value) {
      next->second.offset = offset;
    } else {
      entries_.emplace_hint(next, range.end(), Entry{offset, value});
    }
  }

  // Precondition: `range` is not empty.
  void erase_range(ByteRange range) {
    auto entry = entries_.upper_bound(range.offset);
    if (entry != entries_.end() && entry->second.offset < range.offset) {
      const Entry head = entry->second;
      entry = std::next(entries_.emplace_hint(entry, range.offset, head));
    }
    while (entry != entries_.end() && entry->first <= range.end()) {
      entry = entries_.erase(entry);
    }
    if (entry != entries_.end()) {
      entry->second.offset = std::max<uint64_t>(entry->second.offset, range.end());
    }
  }

  // Erases the first entry that ends after `offset`, or else the first of all, and returns its end.
  // Precondition: size() > 0.
  uint64_t erase_next_entry(uint64_t offset) {
    const auto next = entries_.upper_bound(offset);
    return entries_.extract(next == entries_.end() ? entries_.begin() : next).key();
  }

  // Partitions `range` in ascending order: calls visit_entry(ByteRange, Value) for each mapped part and
  // visit_gap(ByteRange) for each other part. The visitors must not change this map.
  template <typename EntryVisitor, typename GapVisitor>
  void visit_range(ByteRange range, EntryVisitor visit_entry, GapVisitor visit_gap) const {
    uint64_t offset = range.offset;
    for (auto entry = entries_.upper_bound(offset);
         offset < range.end() && entry != entries_.end() && entry->second.offset < range.end(); ++entry) {
      const ByteRange part = intersect_ranges(make_range(entry->second.offset, entry->first), range);
      if (offset < part.offset) {
        visit_gap(make_range(offset, part.offset));
      }
      visit_entry(part, entry->second.value);
      offset = part.end();
    }
    if (offset < range.end()) {
      visit_gap(make_range(offset, range.end()));
    }
  }

  template <typename EntryVisitor>
  void visit_range(ByteRange range, EntryVisitor visit_entry) const {
    visit_range(range, visit_entry, [](ByteRange) {});
  }

  // Returns the prefix of `range` that overlaps at most max_count entries.
  ByteRange limit_range(ByteRange range, size_t max_count) const {
    auto entry = entries_.upper_bound(range.offset);
    for (; max_count > 0 && entry != entries_.end(); --max_count) {
      ++entry;
    }
    return entry == entries_.end() ? range : intersect_ranges(range, {0, entry->second.offset});
  }

  // Returns the parts of `range` that have no value.
  RangeList find_gaps(ByteRange range) const {
    RangeList gaps;
    visit_range(range, [](ByteRange, Value) {}, [&](ByteRange gap) { gaps.push_back(gap); });
    return gaps;
  }

  bool has_overlap(ByteRange range) const {
    const auto entry = entries_.upper_bound(range.offset);
    return entry != entries_.end() && entry->second.offset < range.end();
  }

 private:
  struct Entry {
    // A one-byte value shares this word.
    uint64_t offset : 56 = 0;
    [[no_unique_address]] Value value;
  };

  // The key is the end of the range.
  absl::btree_map<uint64_t, Entry> entries_;
};

using RangeSet = RangeMap<std::monostate>;

using ExtentMap = RangeMap<ExtentKind>;

inline std::vector<Extent> get_extents(const ExtentMap& map, ByteRange range = kWholeDisk) {
  std::vector<Extent> extents;
  map.visit_range(range, [&](ByteRange part, ExtentKind kind) { extents.push_back({part, kind}); });
  return extents;
}

}  // namespace handoff::cache
