#pragma once

#include <deque>

#include "host/cache/handoff/handoff_types.h"
#include "host/cache/handoff/recent_writes.h"
#include "host/cache/read/layer_chain.h"
#include "host/cache/write/writeback.h"

namespace handoff::cache {

// Produces the cache updates of one handoff attempt on its source. `writeback` must outlive it.
class UpdateSender {
 public:
  // `attempt` is nonzero and differs from that of the disk's recent attempts.
  UpdateSender(replication::VolumeStore& store, OverlayCache& overlay, LayerChain& base, Writeback& writeback,
               const RecentWrites& recent_writes, uint16_t attempt);
  ~UpdateSender();
  UpdateSender(const UpdateSender&) = delete;
  UpdateSender& operator=(const UpdateSender&) = delete;

  // See CachedDisk.
  static uint64_t estimate_warm_bytes(OverlayCache& overlay, uint64_t disk_size);
  OutgoingUpdate take_update(uint64_t max_warm_bytes);
  Result<> acknowledge_update(const wire::CacheUpdateResult& result);

 private:
  // The data selected for one update.
  struct Selection {
    size_t remaining_block_count = 0;
    ExtentMap overlay;
    ExtentMap base;
  };

  void handle_commit(const WritebackRecord& record);
  void add_holes(wire::CacheUpdate& update);
  void add_base_offer(wire::CacheUpdate& update);
  void add_data(uint64_t max_warm_bytes, OutgoingUpdate& outgoing);
  void select_base_blocks(Selection& selection);
  void select_recent_writes(Selection& selection);
  void select_scanned_blocks(Selection& selection);
  void select_listed_blocks(std::deque<uint64_t>& offsets, Selection& selection);
  void select_block(Block& block, Selection& selection);
  bool has_unsent_data() const;

  replication::VolumeStore& store_;
  OverlayCache& overlay_;
  LayerChain& base_;
  Writeback& writeback_;
  const RecentWrites& recent_writes_;
  uint16_t attempt_;
  const TimePoint start_time_ = get_time();
  // What the attempt may still send.
  size_t remaining_block_count_;
  size_t sent_recent_block_count_ = 0;
  bool has_unsent_recent_writes_ = false;
  // The overlay's blocks are scanned once for each threshold of Block::read_count.
  size_t pass_index_ = 0;
  uint64_t scan_offset_ = 0;
  uint64_t map_offset_ = 0;
  // Offsets of blocks that the guest has read, and that have committed since the attempt started.
  std::deque<uint64_t> committed_offsets_;
  // The same for blocks that became dirty after start_time_. They cause no further round, because a guest
  // that continues to write would invalidate them as fast as they are sent.
  std::deque<uint64_t> rewritten_offsets_;
  // Absent until the first update with warm data.
  std::optional<std::deque<ByteRange>> unoffered_base_ranges_;
  std::deque<ByteRange> requested_base_ranges_;
};

}  // namespace handoff::cache
