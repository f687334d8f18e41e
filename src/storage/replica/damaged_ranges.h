#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "base/common/identifiers.h"
#include "base/common/sizes.h"

namespace handoff::storage {

// Disjoint ranges of a shard's replicas that need a repair. To bound their number, a range may grow to
// include intact sectors. No added sector is dropped.
class DamagedRanges {
 public:
  void add_range(LogId log_id, ByteRange range);
  // Removes the parts of the log's entries that are inside `range`.
  void remove_ranges(LogId log_id, ByteRange range);

  std::vector<ByteRange> list_ranges(LogId log_id) const;
  // Returns the smallest range that contains the log's entries, or nullopt if it has none.
  std::optional<ByteRange> find_span(LogId log_id) const;
  std::vector<LogId> list_log_ids(size_t max_count) const;

 private:
  // From the log ID and end offset to the offset.
  std::map<std::pair<LogId, uint64_t>, uint64_t> offsets_;
};

}  // namespace handoff::storage
