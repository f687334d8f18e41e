#include "replication/change_tracker.h"

#include <algorithm>

#include "base/common/threshold.h"
#include "protocol/extents.h"

namespace handoff::replication {
namespace {

// About 1.5 MiB when encoded.
constexpr Threshold kMaxRangeCount{131072, 128};

}  // namespace

void ChangeTracker::add_extents(const wire::ExtentList& extents) {
  if (is_everything_changed_) {
    return;
  }
  for (int index = 0; index < extents.offsets_size(); ++index) {
    ranges_.push_back({extents.offsets(index), extents.lengths(index)});
  }
  if (ranges_.size() > 2 * kMaxRangeCount) {
    merge_ranges();
  }
}

void ChangeTracker::merge_ranges() {
  std::ranges::sort(ranges_, {}, &ByteRange::offset);
  std::vector<ByteRange> merged;
  for (const ByteRange& range : ranges_) {
    if (merged.empty() || merged.back().end() < range.offset) {
      merged.push_back(range);
    } else {
      merged.back().length = std::max(merged.back().end(), range.end()) - merged.back().offset;
    }
  }
  is_everything_changed_ |= merged.size() > kMaxRangeCount;
  ranges_ = is_everything_changed_ ? std::vector<ByteRange>() : std::move(merged);
}

wire::DiskDelta ChangeTracker::take_delta(std::vector<wire::Position> positions) {
  merge_ranges();
  wire::DiskDelta delta;
  for (const wire::Position& position : previous_positions_.empty() ? positions : previous_positions_) {
    *delta.add_from() = wire::encode_position(position);
  }
  for (const wire::Position& position : positions) {
    *delta.add_to() = wire::encode_position(position);
  }
  for (const ByteRange& range : std::exchange(ranges_, {})) {
    wire::add_extent(*delta.mutable_changed(), {range});
  }
  delta.set_is_everything_changed(std::exchange(is_everything_changed_, false));
  previous_positions_ = std::move(positions);
  return delta;
}

}  // namespace handoff::replication
