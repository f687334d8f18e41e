#include "storage/damaged_ranges.h"

#include "common/ranges.h"

namespace handoff::storage {
namespace {

// Beyond this count, only the first range of each log is added.
constexpr size_t kMaxEntryCount = 4096;

}  // namespace

void DamagedRanges::add_range(uint64_t log_id, ByteRange range) {
  const auto first = end_offsets_.lower_bound({log_id, 0});
  if (end_offsets_.size() < kMaxEntryCount || first == end_offsets_.end() || first->first.first != log_id) {
    uint64_t& end_offset = end_offsets_[{log_id, range.offset}];
    end_offset = std::max(end_offset, range.end());
  }
}

void DamagedRanges::remove_ranges(uint64_t log_id, ByteRange range) {
  uint64_t end_offset = 0;
  auto entry = end_offsets_.lower_bound({log_id, range.offset});
  for (; entry != end_offsets_.end() && entry->first < std::pair(log_id, range.end());
       entry = end_offsets_.erase(entry)) {
    end_offset = std::max(end_offset, entry->second);
  }
  if (end_offset > range.end()) {
    add_range(log_id, make_range(range.end(), end_offset));
  }
}

std::vector<ByteRange> DamagedRanges::list_ranges(uint64_t log_id) const {
  std::vector<ByteRange> ranges;
  for (auto entry = end_offsets_.lower_bound({log_id, 0});
       entry != end_offsets_.end() && entry->first.first == log_id; ++entry) {
    ranges.push_back(make_range(entry->first.second, entry->second));
  }
  return ranges;
}

std::vector<uint64_t> DamagedRanges::list_log_ids(size_t max_count) const {
  std::vector<uint64_t> log_ids;
  for (auto entry = end_offsets_.begin(); entry != end_offsets_.end() && log_ids.size() < max_count;
       entry = end_offsets_.upper_bound({log_ids.back(), UINT64_MAX})) {
    log_ids.push_back(entry->first.first);
  }
  return log_ids;
}

}  // namespace handoff::storage
