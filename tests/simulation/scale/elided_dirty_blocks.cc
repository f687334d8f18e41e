#include "tests/simulation/scale/elided_dirty_blocks.h"

#include "base/common/log.h"
#include "host/cache/write/dirty_blocks.h"
#include "tests/support/simulator/elided_bytes.h"

namespace handoff::sim {
namespace {

using cache::Backlog;
using cache::Block;
using cache::WritebackRecord;

class ElidedDirtyBlocks final : public cache::DirtyBlocks {
 public:
  ElidedDirtyBlocks(cache::CacheShard& shard, const replication::VolumeGeometry& geometry,
                    cache::OverlayCache& overlay)
      : DirtyBlocks(shard, geometry, overlay),
        shard_(shard),
        geometry_(geometry),
        queues_(geometry.log_count) {}

  ~ElidedDirtyBlocks() override { add_to_backlog(-uncommitted_size_); }

  cache::QueueStatus get_queue_status(size_t log_index) const override {
    cache::QueueStatus status = DirtyBlocks::get_queue_status(log_index);
    if (const auto& [range, block] = queues_[log_index]; range.length > 0) {
      status.block_count += range.length / kBlockSize;
      status.byte_count += range.length;
      status.oldest_dirty_time = std::min(status.oldest_dirty_time, block.dirty_time);
    }
    return status;
  }

  Backlog get_backlog() const override {
    const Backlog real = DirtyBlocks::get_backlog();
    return {real.block_count + uncommitted_size_ / kSignedBlockSize, real.byte_count + uncommitted_size_};
  }

  // An elided write returns no growth, as if it had happened long ago: it neither delays later writes nor
  // raises the dirty rate.
  Backlog write_range(ByteRange range, const std::byte* data) override {
    const std::optional<ByteRange> elided = find_elided_range({data, range.length});
    if (!elided) {
      return DirtyBlocks::write_range(range, data);
    }
    Queue& queue = get_queue(elided->offset);
    HANDOFF_CHECK(queue.range.length == 0, "the log already has an elided range: offset={}",
                  queue.range.offset);
    queue.range = *elided;
    queue.block.offset = elided->offset;
    queue.block.dirty_time = get_last_write_time();
    add_to_backlog(static_cast<int64_t>(elided->length));
    return {};
  }

  std::vector<Block*> find_oldest_blocks(size_t log_index, TimePoint max_dirty_time, Backlog limit) override {
    auto& [range, block] = queues_[log_index];
    if (range.length == 0 || block.dirty_time > max_dirty_time) {
      return DirtyBlocks::find_oldest_blocks(log_index, max_dirty_time, limit);
    }
    const size_t count = std::min<size_t>(
        {range.length / kBlockSize, static_cast<size_t>(limit.block_count), limit.byte_count / kBlockSize});
    return std::vector<Block*>(count, &block);
  }

  WritebackRecord create_data_record(std::vector<Block*> blocks) override {
    if (!are_elided(blocks)) {
      return DirtyBlocks::create_data_record(std::move(blocks));
    }
    ByteRange& remaining = get_queue(blocks.front()->offset).range;
    const ByteRange range{remaining.offset, blocks.size() * kBlockSize};
    remaining = make_range(range.end(), remaining.end());
    return {.number = DirtyBlocks::create_data_record({}).number,
            .extents = {{range, ExtentKind::kData}},
            .data = create_elided_payload(range, range.length),
            .blocks = std::move(blocks)};
  }

  void commit_record(const WritebackRecord& record) override {
    if (!are_elided(record.blocks)) {
      DirtyBlocks::commit_record(record);
      return;
    }
    DirtyBlocks::commit_record({.number = record.number, .extents = record.extents});
    add_to_backlog(-std::ssize(record.data));
    shard_.get_counters().storage_write_bytes += record.data.size();
  }

 private:
  static constexpr int64_t kSignedBlockSize = kBlockSize;

  struct Queue {
    // What is in no record yet.
    ByteRange range;
    // Stands for each block of the range. It has no data.
    Block block;
  };

  static bool are_elided(const std::vector<Block*>& blocks) {
    return !blocks.empty() && blocks.front()->data == nullptr;
  }

  Queue& get_queue(uint64_t offset) { return queues_[geometry_.get_log_index(offset)]; }

  void add_to_backlog(int64_t size) {
    uncommitted_size_ += size;
    shard_.add_dirty_blocks(size / kSignedBlockSize);
    shard_.get_counters().dirty_bytes += size;
  }

  cache::CacheShard& shard_;
  const replication::VolumeGeometry geometry_;
  std::vector<Queue> queues_;
  int64_t uncommitted_size_ = 0;
};

}  // namespace

std::unique_ptr<cache::DirtyBlocks> create_elided_dirty_blocks(cache::CacheShard& shard,
                                                               const replication::VolumeGeometry& geometry,
                                                               cache::OverlayCache& overlay) {
  return std::make_unique<ElidedDirtyBlocks>(shard, geometry, overlay);
}

}  // namespace handoff::sim
