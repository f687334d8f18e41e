#include "storage/replica/damaged_ranges.h"

#include "base/common/ranges.h"
#include "base/common/threshold.h"

namespace handoff::storage {
namespace {

// Beyond this count, a new range extends the nearest entry of its log.
constexpr Threshold kMaxDamagedRangeCount{4096, 2};
// Closer ranges share an entry, because one repair of both costs less than two.
constexpr uint64_t kMinGapSize = 64 * kKiB;

}  // namespace

void DamagedRanges::add_range(LogId log_id, ByteRange range) {
  const auto get_gap_size = [&](auto entry) {
    if (entry == offsets_.end() || entry->first.first != log_id) {
      return UINT64_MAX;
    }
    return make_range(std::min(entry->first.second, range.end()), std::max(entry->second, range.offset))
        .length;
  };
  while (true) {
    auto nearest = offsets_.lower_bound({log_id, range.offset});
    if (nearest != offsets_.begin() && get_gap_size(std::prev(nearest)) < get_gap_size(nearest)) {
      --nearest;
    }
    if (get_gap_size(nearest) >= (offsets_.size() < kMaxDamagedRangeCount ? kMinGapSize : UINT64_MAX)) {
      break;
    }
    const bool is_distant = get_gap_size(nearest) >= kMinGapSize;
    range = make_range(std::min(range.offset, nearest->second), std::max(range.end(), nearest->first.second));
    offsets_.erase(nearest);
    if (is_distant) {
      break;
    }
  }
  offsets_[{log_id, range.end()}] = range.offset;
}

void DamagedRanges::remove_ranges(LogId log_id, ByteRange range) {
  auto entry = offsets_.upper_bound({log_id, range.offset});
  while (entry != offsets_.end() && entry->first.first == log_id && entry->second < range.end()) {
    if (entry->second < range.offset) {
      offsets_[{log_id, range.offset}] = entry->second;
    }
    if (entry->first.second > range.end()) {
      entry->second = range.end();
    } else {
      entry = offsets_.erase(entry);
    }
  }
}

std::vector<ByteRange> DamagedRanges::list_ranges(LogId log_id) const {
  std::vector<ByteRange> ranges;
  for (auto entry = offsets_.lower_bound({log_id, 0});
       entry != offsets_.end() && entry->first.first == log_id; ++entry) {
    ranges.push_back(make_range(entry->second, entry->first.second));
  }
  return ranges;
}

std::optional<ByteRange> DamagedRanges::find_span(LogId log_id) const {
  const auto first = offsets_.lower_bound({log_id, 0});
  const auto end = offsets_.upper_bound({log_id, UINT64_MAX});
  return first == end ? std::nullopt : std::optional(make_range(first->second, std::prev(end)->first.second));
}

std::vector<LogId> DamagedRanges::list_log_ids(size_t max_count) const {
  std::vector<LogId> log_ids;
  for (auto entry = offsets_.begin(); entry != offsets_.end() && log_ids.size() < max_count;
       entry = offsets_.upper_bound({log_ids.back(), UINT64_MAX})) {
    log_ids.push_back(entry->first.first);
  }
  return log_ids;
}

}  // namespace handoff::storage
