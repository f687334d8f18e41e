#pragma once

#include <algorithm>
#include <bit>
#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "base/common/clock.h"
#include "base/common/ranges.h"
#include "base/common/sizes.h"
#include "host/cache/region/layout.h"

namespace handoff::cache {

constexpr uint64_t count_bytes(SectorMask sectors) { return std::popcount(sectors) * kSectorSize; }

// The metadata of kBlockSize bytes of cache memory. A block is in at most one list: a free list, an
// eviction queue if it is clean, or a writeback queue if it has dirty sectors. It is in the cache region,
// but the next process relies only on the BlockDescriptor.
struct alignas(kBlockEntrySize) Block
    : BlockDescriptor,
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  std::byte* data = nullptr;
  // When dirty_sectors last became nonzero.
  TimePoint dirty_time{};
  // The number of the handoff attempt that sent the current contents, or 0.
  uint16_t sent_attempt = 0;
  // The number of uncommitted records that contain sectors of this block.
  uint16_t writeback_count = 0;
  SectorMask valid_sectors = 0;
  // Written and not yet copied into a record.
  SectorMask dirty_sectors = 0;
  // Saturating, and decremented by the eviction policy.
  uint8_t read_count = 0;
  bool is_in_main_queue = false;

  // Keeps `data`.
  void reset_private_state(uint8_t initial_read_count) {
    dirty_time = {};
    sent_attempt = writeback_count = 0;
    valid_sectors = dirty_sectors = 0;
    read_count = initial_read_count;
    is_in_main_queue = false;
  }

  bool is_clean() const { return dirty_sectors == 0 && writeback_count == 0; }
  std::byte* get_address(uint64_t disk_offset) const { return data + (disk_offset - offset); }

  // Returns the sectors of this block that are in `range`. Precondition: there is at least one.
  SectorMask get_sectors(ByteRange range) const {
    const uint64_t first = (std::max(range.offset, offset) - offset) / kSectorSize;
    const uint64_t end = std::min(range.end() - offset, kBlockSize) / kSectorSize;
    return (1U << end) - (1U << first);
  }

  // Calls visit(ByteRange) for each run of consecutive sectors in `sectors`, in ascending order.
  template <typename Visitor>
  void visit_runs(SectorMask sectors, Visitor visit) const {
    for (unsigned remaining = sectors; remaining != 0;) {
      const int first = std::countr_zero(remaining);
      const int count = std::countr_one(remaining >> first);
      visit(ByteRange{offset + first * kSectorSize, count * kSectorSize});
      remaining &= ~0U << (first + count);
    }
  }
};

static_assert(sizeof(Block) == kBlockEntrySize);

using BlockList = boost::intrusive::list<Block>;

constexpr size_t count_blocks(ByteRange range) { return align_to_blocks(range).length / kBlockSize; }

}  // namespace handoff::cache
