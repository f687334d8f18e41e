#pragma once

#include <deque>

#include "cache/base_image.h"
#include "cache/handoff_types.h"
#include "cache/writeback.h"

namespace handoff::cache {

// Produces the cache updates of one handoff attempt on its source. `writeback` must outlive it.
class UpdateSender {
 public:
  // `attempt` is nonzero and differs from that of the disk's recent attempts.
  UpdateSender(replication::VolumeStore& store, OverlayCache& overlay, BaseImage& base, Writeback& writeback,
               uint16_t attempt);
  ~UpdateSender();
  UpdateSender(const UpdateSender&) = delete;
  UpdateSender& operator=(const UpdateSender&) = delete;

  // See CachedDisk.
  OutgoingUpdate take_update(uint64_t max_warm_bytes);
  Result<> acknowledge_update(const wire::CacheUpdateResult& result);

 private:
  // The data selected for one update.
  struct Selection {
    size_t remaining_block_count = 0;
    ExtentMap overlay;
    ExtentMap base;
  };

  void handle_commit(const Record& record);
  void add_holes(wire::CacheUpdate& update);
  void add_base_offer(wire::CacheUpdate& update);
  void add_data(uint64_t max_warm_bytes, OutgoingUpdate& outgoing);
  void select_base_blocks(Selection& selection);
  void select_scanned_blocks(size_t end_pass_index, Selection& selection);
  void select_committed_blocks(Selection& selection);
  void select_block(Block& block, Selection& selection);
  bool has_unsent_data() const;

  replication::VolumeStore& store_;
  OverlayCache& overlay_;
  BaseImage& base_;
  Writeback& writeback_;
  uint16_t attempt_;
  // What the attempt may still send: in total, and of the blocks that the guest has never read.
  size_t remaining_block_count_;
  size_t remaining_unread_count_;
  // The overlay's blocks are scanned once for each threshold of Block::read_count.
  size_t pass_index_ = 0;
  uint64_t scan_offset_ = 0;
  uint64_t map_offset_ = 0;
  // Offsets of blocks that have committed since the attempt started.
  std::deque<uint64_t> committed_offsets_;
  // Absent until the first update with warm data.
  std::optional<std::deque<ByteRange>> unoffered_base_ranges_;
  std::deque<ByteRange> requested_base_ranges_;
};

}  // namespace handoff::cache
