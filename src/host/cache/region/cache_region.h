#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/memory/page_region.h"
#include "host/cache/memory/block.h"

namespace handoff::cache {

// Allocates the entries of one table of the region. Thread-safe.
template <typename Entry>
class EntryAllocator {
 public:
  struct Deleter {
    EntryAllocator* allocator = nullptr;
    void operator()(Entry* entry) const {
      const std::lock_guard lock(allocator->mutex_);
      allocator->free_entries_.push_back(entry);
    }
  };
  // Its destruction does not change the entry.
  using Handle = std::unique_ptr<Entry, Deleter>;

  EntryAllocator(std::span<Entry> entries, AtomicRecord<uint64_t>& used_count)
      : entries_(entries), used_count_(used_count) {}

  // Returns null if the table is full.
  Handle allocate_entry() {
    const std::lock_guard lock(mutex_);
    if (free_entries_.empty()) {
      const size_t index = *used_count_.load();
      if (index == entries_.size()) {
        return nullptr;
      }
      used_count_.store(index + 1);
      return Handle(&entries_[index], {this});
    }
    Handle entry(free_entries_.back(), {this});
    free_entries_.pop_back();
    return entry;
  }

  bool is_full() {
    const std::lock_guard lock(mutex_);
    return free_entries_.empty() && *used_count_.load() == entries_.size();
  }

  // Returns the entries that earlier processes have used. It must be called once, before allocate_entry.
  std::vector<Handle> take_used_entries() {
    std::vector<Handle> handles;
    for (Entry& entry : entries_.first(*used_count_.load())) {
      handles.push_back(Handle(&entry, {this}));
    }
    return handles;
  }

  size_t get_index(const Entry& entry) const { return &entry - entries_.data(); }

 private:
  std::span<Entry> entries_;
  AtomicRecord<uint64_t>& used_count_;
  std::mutex mutex_;
  std::vector<Entry*> free_entries_;
};

using GroupHandle = EntryAllocator<GroupRecord>::Handle;
using ZeroHandle = EntryAllocator<ZeroDescriptor>::Handle;

// Maps the memory that layout.h describes.
class CacheRegion {
 public:
  // `descriptor` is a memory file that no other process uses, or -1 for anonymous memory. The file is emptied
  // unless it holds a region of kRegionVersion.
  CacheRegion(int descriptor, size_t block_count);

  // The constructor's argument, unless the region has more blocks and holds a group.
  size_t get_block_count() const { return block_count_; }
  EntryAllocator<GroupRecord>& get_groups() { return groups_; }
  EntryAllocator<ZeroDescriptor>& get_zeros() { return zeros_; }

  // For DiskIdentity::owner_id and GroupState::record_id. Thread-safe.
  uint64_t generate_id() { return ++last_id_; }
  void reserve_id(uint64_t id) { last_id_ = std::max<uint64_t>(last_id_, id); }

  size_t get_slab_count() const { return slab_count_; }
  // In a slab of an earlier process, only the BlockDescriptors are meaningful.
  std::span<Block> get_slab(size_t index) const;
  std::byte* get_slab_data(size_t index) const;
  // Returns free blocks. Not thread-safe. Precondition: the slabs have fewer than get_block_count() blocks.
  std::span<Block> add_slab();

 private:
  RegionTables& open_tables();
  bool has_usable_tables(const RegionTables& tables) const;
  size_t get_max_slab_count() const { return align_up(block_count_, kSlabBlockCount) / kSlabBlockCount; }
  void map_next_window();
  void prepare_next_slab();

  const int descriptor_;
  size_t block_count_;
  PageRegion table_pages_;
  RegionTables& tables_;
  EntryAllocator<GroupRecord> groups_{tables_.groups, tables_.used_group_count};
  EntryAllocator<ZeroDescriptor> zeros_{tables_.zeros, tables_.used_zero_count};
  size_t slab_count_ = *tables_.used_slab_count.load();
  std::deque<PageRegion> windows_;
  std::atomic<uint64_t> last_id_ = 0;
};

}  // namespace handoff::cache
