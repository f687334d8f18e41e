#pragma once

#include <vector>

#include "base/common/sizes.h"
#include "protocol/cache.pb.h"
#include "protocol/position.h"

namespace handoff::replication {

// Collects the ranges that commit between two deltas, in bounded memory.
class ChangeTracker {
 public:
  void add_extents(const wire::ExtentList& extents);
  // `positions` are the committed positions of the volume's logs.
  wire::DiskDelta take_delta(std::vector<wire::Position> positions);

 private:
  void merge_ranges();

  // Empty before the first delta.
  std::vector<wire::Position> previous_positions_;
  bool is_everything_changed_ = true;
  std::vector<ByteRange> ranges_;
};

}  // namespace handoff::replication
