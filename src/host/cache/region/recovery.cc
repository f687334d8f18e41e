#include "host/cache/region/recovery.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <future>
#include <thread>
#include <unordered_map>

#include "base/common/log.h"
#include "host/cache/read/base_layer.h"

namespace handoff::cache {
namespace {

// The result depends only on the partitions, and not on the number of threads.
constexpr size_t kMinPartitionSlabCount = 256;
constexpr size_t kMaxPartitionCount = 32;

// Calls function(index) for each index below `count`.
void run_in_parallel(size_t count, size_t max_thread_count, const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < std::min<size_t>(max_thread_count, std::thread::hardware_concurrency())) {
    workers.push_back(std::async(std::launch::async | std::launch::deferred, run_worker));
  }
  run_worker();
}

// The blocks that one partition has of one BlockTable.
struct TablePart {
  std::deque<BlockTable::IndexEntry> entries;
  BlockList clean_blocks;
  std::array<DirtyQueue, wire::kMaxLogsPerDisk> dirty_queues;
};

struct Partition {
  // The stripes of the base layer, and then the disks.
  std::vector<std::unique_ptr<TablePart>> tables;
  BlockList free_blocks;
  std::map<VolumeId, uint64_t> image_addresses;
};

class RegionRecovery {
 public:
  RegionRecovery(CacheRegion& region, BaseLayer& base_layer) : region_(region), base_layer_(base_layer) {}

  RecoveredRegion recover_region() {
    read_groups();
    read_zero_ranges();
    partitions_.resize(
        std::clamp<size_t>(region_.get_slab_count() / kMinPartitionSlabCount, 1, kMaxPartitionCount));
    run_in_parallel(partitions_.size(), partitions_.size(), [this](size_t index) { scan_partition(index); });
    run_in_parallel(get_table_count(), partitions_.size(), [this](size_t index) { build_table(index); });
    for (Partition& partition : partitions_) {
      result_.free_blocks.splice(result_.free_blocks.end(), partition.free_blocks);
      base_layer_.add_image_addresses(partition.image_addresses);
    }
    return std::move(result_);
  }

 private:
  struct Disk {
    DiskMemory& memory;
    DiskIdentity identity;
    DescriptorCount expected;
  };

  size_t get_table_count() const { return BaseLayer::kStripeCount + disks_.size(); }

  static bool has_valid_checksums(const DiskRecord& record) {
    const std::optional<DiskIdentity> identity = record.identity.load();
    return identity &&
           std::ranges::all_of(std::span(record.checkpoints).first(identity->log_count),
                               [](const auto& checkpoint) { return checkpoint.load().has_value(); }) &&
           (record.redo_state == 0 ||
            record.redo_state == add_checksum(static_cast<SectorMask>(record.redo_state), record.redo_offset,
                                              identity->owner_id));
  }

  void read_groups() {
    for (GroupHandle& record : region_.get_groups().take_used_entries()) {
      if (record->state.is_empty()) {
        continue;
      }
      const std::optional<GroupState> state = record->state.load();
      if (!state ||
          !std::ranges::all_of(std::span(record->disks).first(state->disk_count), has_valid_checksums)) {
        log_error("a group's record in the cache region is corrupt: group_id={}",
                  state ? state->group_id : 0);
        record->state.clear();
        continue;
      }
      RecoveredGroup& group = result_.groups.emplace_back(
          RecoveredGroup{std::move(record), *state, std::vector<DiskMemory>(state->disk_count)});
      region_.reserve_id(state->record_id);
      for (size_t index = 0; index < group.disks.size(); ++index) {
        DiskRecord& disk = group.record->disks[index];
        const DiskIdentity identity = disk.identity.load().value();
        group.disks[index].record = &disk;
        region_.reserve_id(identity.owner_id);
        disk_indexes_[identity.owner_id] = disks_.size();
        disks_.push_back({group.disks[index], identity, DescriptorCount::decode(disk.descriptor_count)});
      }
    }
  }

  void read_zero_ranges() {
    for (ZeroHandle& zero : region_.get_zeros().take_used_entries()) {
      const auto disk = disk_indexes_.find(zero->owner_id);
      if (disk != disk_indexes_.end() && zero->checksum == zero->compute_checksum() &&
          disks_[disk->second].expected.excluded_key !=
              DescriptorCount::get_zero_key(region_.get_zeros().get_index(*zero))) {
        disks_[disk->second].memory.zero_ranges.push_back(std::move(zero));
      } else if (zero->checksum != 0) {
        store_word(zero->checksum, 0);
      }
    }
  }

  void scan_partition(size_t partition_index) {
    Partition& partition = partitions_[partition_index];
    partition.tables.resize(get_table_count());
    const size_t end = region_.get_slab_count() * (partition_index + 1) / partitions_.size();
    for (size_t index = region_.get_slab_count() * partition_index / partitions_.size(); index < end;
         ++index) {
      std::byte* data = region_.get_slab_data(index);
      for (Block& block : region_.get_slab(index)) {
        block.data = std::exchange(data, data + kBlockSize);
        if (block.state == 0 || !block.has_valid_checksum() || !add_block(block, partition)) {
          release_block(block, partition.free_blocks);
        }
      }
    }
  }

  // The owner_id of a stale descriptor may be generated again.
  static void release_block(Block& block, BlockList& free_blocks) {
    if (block.state != 0) {
      block.publish_state({});
    }
    free_blocks.push_back(block);
  }

  // Returns false if the block is free.
  bool add_block(Block& block, Partition& partition) const {
    size_t table_index = BaseLayer::get_stripe_index(block.offset);
    size_t log_index = 0;
    if (block.get_state().is_base) {
      partition.image_addresses.try_emplace(VolumeId(block.owner_id), align_down(block.offset, kMaxDiskSize));
    } else {
      const auto entry = disk_indexes_.find(block.owner_id);
      if (entry == disk_indexes_.end()) {
        return false;
      }
      const Disk& disk = disks_[entry->second];
      if (disk.expected.excluded_key == DescriptorCount::get_block_key(block.offset)) {
        return false;
      }
      repeat_interrupted_write(*disk.memory.record, block);
      table_index = BaseLayer::kStripeCount + entry->second;
      log_index = block.offset / disk.identity.segment_size % disk.identity.log_count;
    }
    std::unique_ptr<TablePart>& part = partition.tables[table_index];
    if (!part) {
      part = std::make_unique<TablePart>();
    }
    part->entries.emplace_back(block.offset, &block);
    block.reset_private_state(std::min(block.read_count, EvictionPolicy::kMaxReadCount));
    block.valid_sectors = block.get_state().valid_sectors;
    block.dirty_sectors = block.get_state().uncommitted_sectors;
    if (block.dirty_sectors == 0) {
      part->clean_blocks.push_back(block);
    } else {
      // The age is unknown, so the writeback is due.
      block.dirty_time = TimePoint::min();
      part->dirty_queues[log_index].blocks.push_back(block);
      part->dirty_queues[log_index].byte_count += count_bytes(block.dirty_sectors);
    }
    return true;
  }

  static void repeat_interrupted_write(DiskRecord& record, Block& block) {
    if (record.redo_offset != block.offset || record.redo_state == 0) {
      return;
    }
    const auto sectors = static_cast<SectorMask>(record.redo_state);
    block.visit_runs(sectors, [&](ByteRange run) {
      copy_bytes(block.get_address(run.offset), record.redo_data.data() + run.offset % kBlockSize,
                 run.length);
    });
    BlockState state = block.get_state();
    state.valid_sectors |= sectors;
    state.uncommitted_sectors |= sectors;
    block.publish_state(state);
  }

  void build_table(size_t table_index) {
    std::vector<BlockTable::IndexEntry> entries;
    BlockList clean_blocks;
    std::vector<DirtyQueue> dirty_queues(wire::kMaxLogsPerDisk);
    size_t entry_count = 0;
    for (const Partition& partition : partitions_) {
      entry_count += partition.tables[table_index] ? partition.tables[table_index]->entries.size() : 0;
    }
    entries.reserve(entry_count);
    for (Partition& partition : partitions_) {
      if (const std::unique_ptr<TablePart> part = std::move(partition.tables[table_index])) {
        entries.insert(entries.end(), part->entries.begin(), part->entries.end());
        clean_blocks.splice(clean_blocks.end(), part->clean_blocks);
        for (size_t log_index = 0; log_index < dirty_queues.size(); ++log_index) {
          DirtyQueue& queue = dirty_queues[log_index];
          queue.blocks.splice(queue.blocks.end(), part->dirty_queues[log_index].blocks);
          queue.byte_count += part->dirty_queues[log_index].byte_count;
        }
      }
    }
    boost::sort::pdqsort_branchless(entries.begin(), entries.end(), [](const auto& left, const auto& right) {
      return left.first < right.first;
    });
    bool is_complete =
        std::ranges::adjacent_find(entries, {}, &BlockTable::IndexEntry::first) == entries.end();
    if (table_index >= BaseLayer::kStripeCount) {
      const Disk& disk = disks_[table_index - BaseLayer::kStripeCount];
      const size_t count = entries.size() - clean_blocks.size() + disk.memory.zero_ranges.size();
      is_complete = is_complete && count == disk.expected.count;
      if (is_complete) {
        dirty_queues.resize(disk.identity.log_count);
        disk.memory.dirty_queues = std::move(dirty_queues);
        disk.memory.table = std::make_unique<BlockTable>();
        disk.memory.table->set_owner({disk.identity.owner_id});
        disk.memory.table->add_recovered_blocks(entries, clean_blocks);
        store_word(disk.memory.record->redo_state, 0);
        store_word(disk.memory.record->descriptor_count, DescriptorCount{count}.encode());
      } else {
        log_error("the cache region lacks uncommitted data: volume_id={} descriptor_count={} expected={}",
                  disk.identity.volume_id, count, disk.expected.count);
        disk.memory.record->identity.clear();
      }
    } else if (is_complete) {
      base_layer_.add_recovered_blocks(table_index, entries, clean_blocks);
    }
    if (!is_complete) {
      const std::lock_guard lock(free_blocks_mutex_);
      for (const auto& [offset, block] : entries) {
        release_block(*block, result_.free_blocks);
      }
    }
  }

  CacheRegion& region_;
  BaseLayer& base_layer_;
  RecoveredRegion result_;
  std::mutex free_blocks_mutex_;
  std::vector<Disk> disks_;
  // The key is the owner_id.
  std::unordered_map<uint64_t, size_t> disk_indexes_;
  std::vector<Partition> partitions_;
};

}  // namespace

RecoveredRegion recover_region(CacheRegion& region, BaseLayer& base_layer) {
  return RegionRecovery(region, base_layer).recover_region();
}

}  // namespace handoff::cache
