#pragma once

// The format of the cache region: the memory from which the next daemon process recovers the cache.
// docs/internals/cache-region.md describes it, and specs/restart.pml models the order of its stores.

#include "base/common/sizes.h"
#include "host/cache/region/publication.h"
#include "protocol/limits.h"

namespace handoff::cache {

// Must be incremented for any change of this file's format. A process discards a region of another version.
inline constexpr uint64_t kRegionVersion = 1;
// "HOFCACHE".
inline constexpr uint64_t kRegionMagic = 0x4548434143464f48;

// Bit i refers to sector i of a block.
using SectorMask = uint8_t;

struct BlockState {
  SectorMask valid_sectors = 0;
  // The valid sectors that storage may lack.
  SectorMask uncommitted_sectors = 0;
  bool is_base = false;
};

// Says what kBlockSize bytes of the region hold. offset and owner_id change only while `state` is 0.
struct BlockDescriptor {
  // In the disk, or in the address space of the base layer.
  uint64_t offset = 0;
  // DiskIdentity::owner_id, or the volume ID of a base image.
  uint64_t owner_id = 0;
  // A BlockState with the descriptor's checksum, or 0 if no sector is valid.
  uint64_t state = 0;

  BlockState get_state() const {
    return {static_cast<SectorMask>(state), static_cast<SectorMask>(state >> 8), (state >> 16 & 1) != 0};
  }
  bool has_valid_checksum() const { return state == encode_state(get_state()); }
  void publish_state(BlockState next) { store_word(state, encode_state(next)); }

 private:
  uint64_t encode_state(BlockState next) const {
    const uint64_t payload = next.valid_sectors | next.uncommitted_sectors << 8 | int{next.is_base} << 16;
    return next.valid_sectors == 0 ? 0 : add_checksum(payload, offset, owner_id);
  }
};

// An uncommitted record that zeroes those parts of `range` that are in the same log as its first byte.
// Uncommitted sectors of blocks are newer than the record.
struct ZeroDescriptor {
  ByteRange range;
  uint64_t owner_id = 0;
  // 0 if the descriptor is unused.
  uint64_t checksum = 0;

  uint64_t compute_checksum() const {
    return add_checksum(0, range.offset, add_checksum(0, range.length, owner_id));
  }
};

struct DiskIdentity {
  // Unique in the region. The blocks of an ID that no disk has are free.
  uint64_t owner_id = 0;
  uint64_t volume_id = 0;
  uint64_t size = 0;
  uint64_t segment_size = 0;
  uint64_t log_count = 0;
};

// See wire::LogCheckpoint.
struct StoredCheckpoint {
  uint64_t log_id = 0;
  uint64_t committed_epoch = 0;
  uint64_t committed_sequence = 0;
  uint64_t max_epoch = 0;
};

// Proves that no uncommitted descriptor of a disk is missing, and hides the one that is being changed.
struct DescriptorCount {
  static constexpr int kCountBitCount = 30;

  // Of the disk's ZeroDescriptors, and of its BlockDescriptors that have uncommitted sectors.
  uint64_t count = 0;
  // The key of a descriptor that `count` omits and that recovery discards, or 0.
  uint64_t excluded_key = 0;

  static uint64_t get_block_key(uint64_t offset) { return uint64_t{1} << 32 | offset / kBlockSize; }
  static uint64_t get_zero_key(size_t index) { return uint64_t{2} << 32 | index; }
  static DescriptorCount decode(uint64_t word) {
    return {word % (uint64_t{1} << kCountBitCount), word >> kCountBitCount};
  }
  uint64_t encode() const { return excluded_key << kCountBitCount | count; }
};

struct DiskRecord {
  // An encoded DescriptorCount.
  uint64_t descriptor_count = 0;
  // Both describe an overwrite of a block that has uncommitted sectors. Recovery repeats it from redo_data.
  // redo_state holds its SectorMask with a checksum, or 0 if there is none.
  uint64_t redo_offset = 0;
  uint64_t redo_state = 0;
  AtomicRecord<DiskIdentity> identity;
  std::array<AtomicRecord<StoredCheckpoint>, wire::kMaxLogsPerDisk> checkpoints;
  alignas(64) std::array<std::byte, kBlockSize> redo_data;
};

struct GroupState {
  // Higher in a later record of the same group.
  uint64_t record_id = 0;
  uint64_t group_id = 0;
  uint64_t disk_count = 0;
  // See ownership::RestartState for the remaining fields.
  uint64_t phase = 0;
  uint64_t epoch = 0;
  uint64_t reserved = 0;
  uint64_t incoming_migration_id = 0;
  uint64_t outgoing_migration_id = 0;
};

struct GroupRecord {
  // Empty unless this host may continue the ownership. `disks` is meaningless then.
  AtomicRecord<GroupState> state;
  std::array<DiskRecord, wire::kMaxDisksPerGroup> disks;
};

inline constexpr size_t kMaxGroupRecordCount = 16384;
inline constexpr size_t kMaxZeroDescriptorCount = size_t{1} << 22;

// The start of the region. Only the used entries occupy memory.
struct RegionTables {
  // Written last, when the region is created.
  uint64_t magic;
  uint64_t version;
  AtomicRecord<uint64_t> block_count;
  // The entries beyond these counts have never been used.
  AtomicRecord<uint64_t> used_slab_count;
  AtomicRecord<uint64_t> used_group_count;
  AtomicRecord<uint64_t> used_zero_count;
  std::array<GroupRecord, kMaxGroupRecordCount> groups;
  std::array<ZeroDescriptor, kMaxZeroDescriptorCount> zeros;
};

// Windows follow the tables, and are mapped separately. A window holds slabs. A slab holds kSlabBlockCount
// entries that each start with a BlockDescriptor, and then their data.
inline constexpr size_t kBlockEntrySize = 64;
inline constexpr size_t kSlabBlockCount = 256;
inline constexpr size_t kSlabSize = kSlabBlockCount * (kBlockEntrySize + kBlockSize);
inline constexpr size_t kWindowSize = 1 * kGiB;
inline constexpr size_t kWindowSlabCount = kWindowSize / kSlabSize;
inline constexpr size_t kFirstWindowOffset = align_up(sizeof(RegionTables), kWindowSize);

static_assert(kRegionVersion == 1 && sizeof(BlockDescriptor) == 24 && sizeof(ZeroDescriptor) == 32 &&
                  sizeof(DiskRecord) == 4800 && sizeof(GroupRecord) == 76992 && kSlabSize == 1040 * kKiB,
              "a change of the format needs a new kRegionVersion");

}  // namespace handoff::cache
