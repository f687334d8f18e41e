#include "host/cache/region/cache_region.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/common/log.h"

namespace handoff::cache {
namespace {

uint64_t get_region_file_size(size_t block_count) {
  constexpr size_t kWindowBlockCount = kWindowSlabCount * kSlabBlockCount;
  return kFirstWindowOffset + align_up(block_count, kWindowBlockCount) / kWindowBlockCount * kWindowSize;
}

uint64_t read_file_size(int descriptor) {
  struct stat status{};
  HANDOFF_CHECK(descriptor < 0 || fstat(descriptor, &status) == 0, "fstat failed: descriptor={} errno={}",
                descriptor, errno);
  return status.st_size;
}

void resize_file(int descriptor, uint64_t size) {
  HANDOFF_CHECK(descriptor < 0 || ftruncate(descriptor, static_cast<off_t>(size)) == 0,
                "cannot resize the cache region: size={} errno={}", size, errno);
}

}  // namespace

CacheRegion::CacheRegion(int descriptor, size_t block_count)
    : descriptor_(descriptor),
      block_count_(block_count),
      table_pages_(sizeof(RegionTables), {.descriptor = descriptor, .has_huge_pages = false}),
      tables_(open_tables()) {
  while (windows_.size() * kWindowSlabCount < slab_count_) {
    map_next_window();
  }
  prepare_next_slab();
}

bool CacheRegion::has_usable_tables(const RegionTables& tables) const {
  const uint64_t file_size = read_file_size(descriptor_);
  if (file_size < kFirstWindowOffset || tables.magic == 0) {
    return false;
  }
  const auto block_count = tables.block_count.load();
  const auto group_count = tables.used_group_count.load();
  if (tables.magic != kRegionMagic || tables.version != kRegionVersion || !block_count || !group_count ||
      !tables.used_slab_count.load() || !tables.used_zero_count.load() ||
      file_size < get_region_file_size(*block_count)) {
    log_error("the cache region is corrupt or has another version, and is discarded: version={} expected={}",
              tables.version, kRegionVersion);
    return false;
  }
  return *block_count <= block_count_ ||
         std::ranges::any_of(std::span(tables.groups).first(*group_count),
                             [](const GroupRecord& group) { return !group.state.is_empty(); });
}

RegionTables& CacheRegion::open_tables() {
  auto& tables = *reinterpret_cast<RegionTables*>(table_pages_.data());
  if (!has_usable_tables(tables)) {
    resize_file(descriptor_, 0);
    resize_file(descriptor_, kFirstWindowOffset);
    tables.version = kRegionVersion;
    tables.used_slab_count.store(0);
    tables.used_group_count.store(0);
    tables.used_zero_count.store(0);
  } else if (const size_t stored_count = *tables.block_count.load(); stored_count > block_count_) {
    log_warning("the cache keeps its size, because it holds data of guests: size={} requested_size={}",
                stored_count * kBlockSize, block_count_ * kBlockSize);
    block_count_ = stored_count;
  }
  resize_file(descriptor_, get_region_file_size(block_count_));
  tables.block_count.store(block_count_);
  store_word(tables.magic, kRegionMagic);
  return tables;
}

std::span<Block> CacheRegion::get_slab(size_t index) const {
  std::byte* const start = windows_[index / kWindowSlabCount].data() + index % kWindowSlabCount * kSlabSize;
  return {reinterpret_cast<Block*>(start), kSlabBlockCount};
}

std::byte* CacheRegion::get_slab_data(size_t index) const {
  return reinterpret_cast<std::byte*>(get_slab(index).data() + kSlabBlockCount);
}

std::span<Block> CacheRegion::add_slab() {
  const std::span<Block> blocks = get_slab(slab_count_);
  std::byte* data = get_slab_data(slab_count_);
  for (Block& block : blocks) {
    std::construct_at(&block)->data = data;
    data += kBlockSize;
  }
  tables_.used_slab_count.store(++slab_count_);
  prepare_next_slab();
  return blocks;
}

void CacheRegion::map_next_window() {
  const size_t slab_count =
      std::min(get_max_slab_count() - windows_.size() * kWindowSlabCount, kWindowSlabCount);
  windows_.emplace_back(slab_count * kSlabSize,
                        PageSource{descriptor_, kFirstWindowOffset + windows_.size() * kWindowSize});
}

// Precedes the slab's use, so that the first guest on an empty host does not wait for a page fault.
void CacheRegion::prepare_next_slab() {
  if (slab_count_ == get_max_slab_count()) {
    return;
  }
  if (slab_count_ == windows_.size() * kWindowSlabCount) {
    if (!windows_.empty()) {
      windows_.back().populate_range(kWindowSize, kWindowSize);
    }
    map_next_window();
  }
  windows_.back().populate_after(slab_count_ % kWindowSlabCount * kSlabSize);
}

}  // namespace handoff::cache
