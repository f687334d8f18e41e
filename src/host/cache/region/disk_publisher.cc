#include "host/cache/region/disk_publisher.h"

namespace handoff::cache {
namespace {

constexpr size_t kCacheLineSize = 64;

}  // namespace

DiskPublisher::DiskPublisher(CacheRegion& region, DiskRecord* record)
    : region_(region),
      private_record_(record == nullptr ? std::make_unique<DiskRecord>() : nullptr),
      record_(record == nullptr ? *private_record_ : *record) {}

uint64_t DiskPublisher::reset_record(const replication::VolumeGeometry& geometry) {
  const uint64_t owner_id = region_.generate_id();
  record_.identity.store(
      {owner_id, geometry.volume_id, geometry.size, geometry.segment_size, geometry.log_count});
  store_word(record_.descriptor_count, 0);
  store_word(record_.redo_state, 0);
  return owner_id;
}

void DiskPublisher::adopt_blocks(uint64_t owner_id) {
  DiskIdentity identity = record_.identity.load().value();
  identity.owner_id = owner_id;
  record_.identity.store(identity);
}

void DiskPublisher::publish_count(int change, uint64_t excluded_key) {
  const uint64_t count = DescriptorCount::decode(record_.descriptor_count).count + change;
  store_word(record_.descriptor_count, DescriptorCount{count, excluded_key}.encode());
}

void DiskPublisher::write_sectors(Block& block, ByteRange range, const std::byte* data) {
  const SectorMask sectors = block.get_sectors(range);
  const SectorMask uncommitted_sectors = block.get_state().uncommitted_sectors;
  const bool needs_redo =
      uncommitted_sectors != 0 && (block.valid_sectors & sectors) != 0 && has_publication_order_;
  if (uncommitted_sectors == 0) {
    // Storage has all that the block holds, so a recovery may discard it.
    publish_count(0, DescriptorCount::get_block_key(block.offset));
  } else if (needs_redo) {
    // The block's cache misses overlap the additional copy.
    for (size_t offset = 0; offset < range.length; offset += kCacheLineSize) {
      __builtin_prefetch(block.get_address(range.offset) + offset, /*rw=*/1);
    }
    copy_bytes(record_.redo_data.data() + range.offset % kBlockSize, data, range.length);
    record_.redo_offset = block.offset;
    store_word(record_.redo_state, add_checksum(sectors, block.offset, block.owner_id));
  }
  copy_bytes(block.get_address(range.offset), data, range.length);
  block.valid_sectors |= sectors;
  block.publish_state({block.valid_sectors, static_cast<SectorMask>(uncommitted_sectors | sectors)});
  if (uncommitted_sectors == 0) {
    publish_count(1);
  } else if (needs_redo) {
    store_word(record_.redo_state, 0);
  }
}

void DiskPublisher::limit_uncommitted_sectors(Block& block, SectorMask sectors) {
  BlockState state = block.get_state();
  if ((state.uncommitted_sectors & ~sectors) == 0) {
    return;
  }
  state.uncommitted_sectors &= sectors;
  if (state.uncommitted_sectors != 0) {
    block.publish_state(state);
    return;
  }
  publish_count(-1, DescriptorCount::get_block_key(block.offset));
  block.publish_state(state);
  publish_count(0);
}

void DiskPublisher::publish_zero_range(ZeroDescriptor& descriptor, ByteRange range) {
  store_word(descriptor.checksum, 0);
  descriptor.range = range;
  descriptor.owner_id = record_.identity.load().value().owner_id;
  publish_count(0, DescriptorCount::get_zero_key(region_.get_zeros().get_index(descriptor)));
  store_word(descriptor.checksum, descriptor.compute_checksum());
  publish_count(1);
}

void DiskPublisher::erase_zero_range(ZeroDescriptor& descriptor) {
  publish_count(-1, DescriptorCount::get_zero_key(region_.get_zeros().get_index(descriptor)));
  store_word(descriptor.checksum, 0);
  publish_count(0);
}

}  // namespace handoff::cache
