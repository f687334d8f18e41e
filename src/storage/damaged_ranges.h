#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "common/sizes.h"

namespace handoff::storage {

// The ranges of a shard's replicas that a comparison could not repair. They are not stored, because reads and
// the scrubber find them again.
class DamagedRanges {
 public:
  void add_range(uint64_t log_id, ByteRange range);
  // Removes the parts inside `range` of the entries that start there.
  void remove_ranges(uint64_t log_id, ByteRange range);

  std::vector<ByteRange> list_ranges(uint64_t log_id) const;
  std::vector<uint64_t> list_log_ids(size_t max_count) const;

 private:
  // From the log ID and offset to the end offset.
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> end_offsets_;
};

}  // namespace handoff::storage
