#include "host/cache/write/dirty_blocks.h"

#include "base/common/log.h"
#include "base/common/threshold.h"

namespace handoff::cache {

std::unique_ptr<DirtyBlocks> create_dirty_blocks(CacheShard& shard,
                                                 const replication::VolumeGeometry& geometry,
                                                 OverlayCache& overlay) {
  return std::make_unique<DirtyBlocks>(shard, geometry, overlay);
}

DirtyBlocks::DirtyBlocks(CacheShard& shard, const replication::VolumeGeometry& geometry,
                         OverlayCache& overlay)
    : shard_(shard), geometry_(geometry), overlay_(overlay), queues_(geometry.log_count) {}

DirtyBlocks::~DirtyBlocks() {
  backlog_ = {};
  publish_backlog();
}

void DirtyBlocks::add_recovered_blocks(std::vector<DirtyQueue> queues) {
  queues_ = std::move(queues);
  for (const DirtyQueue& queue : queues_) {
    backlog_.block_count += std::ssize(queue.blocks);
    backlog_.byte_count += static_cast<int64_t>(queue.byte_count);
  }
  publish_backlog();
  shard_.publish_memory_usage();
}

QueueStatus DirtyBlocks::get_queue_status(size_t log_index) const {
  const auto& [blocks, byte_count] = queues_[log_index];
  return blocks.empty() ? QueueStatus() : QueueStatus{blocks.size(), byte_count, blocks.front().dirty_time};
}

Backlog DirtyBlocks::write_range(ByteRange range, const std::byte* data) {
  last_write_time_ = std::max(get_time(), last_write_time_ + 1ns);
  while (range.length > 0) {
    const ByteRange part = take_aligned_prefix(range, kBlockSize);
    Block& block =
        overlay_.get_table().pin_block(align_down(part.offset, kBlockSize), shard_.get_free_blocks());
    overlay_.get_publisher().write_sectors(block, part, data);
    data += part.length;
    block.sent_attempt = 0;
    set_dirty_sectors(block, block.dirty_sectors | block.get_sectors(part));
  }
  return publish_backlog();
}

std::vector<Block*> DirtyBlocks::find_oldest_blocks(size_t log_index, TimePoint max_dirty_time,
                                                    Backlog limit) {
  std::vector<Block*> blocks;
  for (Block& block : queues_[log_index].blocks) {
    --limit.block_count;
    limit.byte_count -= count_bytes(block.dirty_sectors);
    if (block.dirty_time > max_dirty_time || limit.block_count < 0 || limit.byte_count < 0) {
      break;
    }
    blocks.push_back(&block);
  }
  return blocks;
}

std::vector<Block*> DirtyBlocks::find_dirty_blocks(ByteRange range) {
  std::vector<Block*> blocks = overlay_.get_table().find_blocks(range);
  std::erase_if(blocks,
                [&](const Block* block) { return (block->dirty_sectors & block->get_sectors(range)) == 0; });
  return blocks;
}

ByteRange DirtyBlocks::limit_zero_range(ByteRange range) const {
  constexpr Threshold kMaxBlockCount{4096, 8};
  return overlay_.get_table().limit_range(range, kMaxBlockCount);
}

WritebackRecord DirtyBlocks::create_data_record(std::vector<Block*> blocks) {
  std::ranges::sort(blocks, {}, &Block::offset);
  uint64_t byte_count = 0;
  for (const Block* block : blocks) {
    byte_count += count_bytes(block->dirty_sectors);
  }
  WritebackRecord record{
      .number = ++record_count_, .data = Buffer::allocate(byte_count), .blocks = std::move(blocks)};
  RangeList ranges;
  std::byte* output = record.data.data();
  for (Block* block : record.blocks) {
    block->visit_runs(block->dirty_sectors, [&](ByteRange run) {
      append_range(ranges, run);
      output = std::copy_n(block->get_address(run.offset), run.length, output);
    });
    HANDOFF_CHECK(block->writeback_count < UINT16_MAX, "writeback_count overflows: offset={}", block->offset);
    ++block->writeback_count;
    set_dirty_sectors(*block, 0);
  }
  for (const ByteRange range : ranges) {
    record.extents.push_back({range, ExtentKind::kData});
  }
  backlog_.block_count += std::ssize(record.blocks);
  backlog_.byte_count += std::ssize(record.data);
  return record;
}

WritebackRecord DirtyBlocks::create_zero_record(std::vector<Extent> extents, ZeroHandle descriptor) {
  DiskPublisher& publisher = overlay_.get_publisher();
  const ByteRange range = make_range(extents.front().range.offset, extents.back().range.end());
  // Without the range, a recovery would read older contents of the superseded sectors from storage.
  if (publisher.has_publication_order()) {
    publisher.publish_zero_range(*descriptor, range);
  }
  for (const Extent& extent : extents) {
    for (Block* block : overlay_.get_table().find_blocks(extent.range)) {
      const SectorMask kept_sectors = ~block->get_sectors(extent.range);
      publisher.limit_uncommitted_sectors(*block, kept_sectors);
      if ((block->dirty_sectors & ~kept_sectors) != 0) {
        set_dirty_sectors(*block, block->dirty_sectors & kept_sectors);
        unpin_if_clean(*block);
      }
    }
  }
  publish_backlog();
  overlay_.begin_zero_record(++record_count_, extents);
  if (!publisher.has_publication_order()) {
    publisher.publish_zero_range(*descriptor, range);
  }
  return {.number = record_count_, .extents = std::move(extents), .zero_range = std::move(descriptor)};
}

WritebackRecord DirtyBlocks::create_recovered_zero_record(ZeroHandle descriptor) {
  std::vector<Extent> extents;
  for (ByteRange range = descriptor->range; range.length > 0;) {
    const ByteRange part = take_aligned_prefix(range, geometry_.segment_size);
    if (geometry_.get_log_index(part.offset) == geometry_.get_log_index(descriptor->range.offset)) {
      extents.push_back({part, ExtentKind::kZero});
    }
  }
  overlay_.begin_recovered_zero_record(++record_count_, extents);
  return {.number = record_count_, .extents = std::move(extents), .zero_range = std::move(descriptor)};
}

void DirtyBlocks::commit_record(const WritebackRecord& record) {
  overlay_.commit_record(record.number, record.extents);
  if (record.zero_range) {
    overlay_.get_publisher().erase_zero_range(*record.zero_range);
  }
  for (Block* block : record.blocks) {
    HANDOFF_CHECK(block->writeback_count > 0, "a committed block was not in flight: offset={} record={}",
                  block->offset, record.number);
    if (--block->writeback_count == 0) {
      overlay_.get_publisher().limit_uncommitted_sectors(*block, block->dirty_sectors);
    }
    unpin_if_clean(*block);
  }
  backlog_.block_count -= std::ssize(record.blocks);
  backlog_.byte_count -= std::ssize(record.data);
  publish_backlog();
  shard_.get_counters().storage_write_bytes += record.data.size();
  shard_.publish_memory_usage();
}

void DirtyBlocks::set_dirty_sectors(Block& block, SectorMask sectors) {
  HANDOFF_CHECK((sectors & ~block.valid_sectors) == 0 && (sectors | block.dirty_sectors) != 0,
                "offset={} sectors={:#x} valid_sectors={:#x} dirty_sectors={:#x}", block.offset, sectors,
                block.valid_sectors, block.dirty_sectors);
  DirtyQueue& queue = queues_[geometry_.get_log_index(block.offset)];
  if (block.dirty_sectors == 0) {
    block.dirty_time = last_write_time_;
    queue.blocks.push_back(block);
    ++backlog_.block_count;
  } else if (sectors == 0) {
    queue.blocks.erase(BlockList::s_iterator_to(block));
    --backlog_.block_count;
  }
  const auto added_bytes = static_cast<int64_t>(count_bytes(sectors) - count_bytes(block.dirty_sectors));
  queue.byte_count += added_bytes;
  backlog_.byte_count += added_bytes;
  block.dirty_sectors = sectors;
}

void DirtyBlocks::unpin_if_clean(Block& block) {
  if (block.is_clean()) {
    overlay_.get_table().unpin_block(block, shard_.get_free_blocks());
  }
}

Backlog DirtyBlocks::publish_backlog() {
  // Each counted block has 1 to 8 uncommitted sectors.
  HANDOFF_CHECK(backlog_.byte_count >= backlog_.block_count * int64_t{kSectorSize} &&
                    backlog_.byte_count <= backlog_.block_count * int64_t{kBlockSize},
                "inconsistent backlog: block_count={} byte_count={}", backlog_.block_count,
                backlog_.byte_count);
  const Backlog previous = std::exchange(published_backlog_, backlog_);
  const Backlog change{backlog_.block_count - previous.block_count,
                       backlog_.byte_count - previous.byte_count};
  shard_.add_dirty_blocks(change.block_count);
  shard_.get_counters().dirty_bytes += change.byte_count;
  return change;
}

}  // namespace handoff::cache
