#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "base/common/extent.h"
#include "base/common/result.h"
#include "base/memory/buffer.h"

namespace handoff::sim {

// The fleet's base image. Neither its end nor its hole is block-aligned.
inline constexpr uint64_t kImageSize = 96 * kKiB + kSectorSize;
inline constexpr ByteRange kImageHole{33 * kKiB, 16 * kKiB};
// Precondition: `range` is inside the image and outside its hole.
Buffer generate_image_data(ByteRange range);

// The versions that each sector of one disk may have. It checks P1 to P3 as a guest observes them:
// - A read returns the latest acknowledged write of the current boot, or a write in flight.
// - After a boot, a read returns the latest flushed write or a later one.
// - Once a read has shown which write of an earlier boot survived, no other one ever appears.
// - After a revert or a clone, a read returns the snapshot's contents or a write of a later boot.
// Precondition: the writes in flight do not overlap each other.
class DiskOracle {
 public:
  // A request in flight.
  struct Request {
    ByteRange range;
    // For each sector: the version that a write stores, or the oldest version that a read may return.
    std::vector<uint32_t> versions;
    // Only for a snapshot.
    uint32_t boot_index = 0;
  };

  // Bounds of a point in the order of all beginnings and acknowledgements of writes, on all disks.
  struct InstantBounds {
    uint64_t earliest = 0;
    uint64_t latest = UINT64_MAX;
  };
  // Returns the present point of that order.
  static uint64_t generate_instant();

  // disk_id is nonzero and unique in the simulation.
  DiskOracle(uint64_t disk_id, bool has_base_image) : disk_id_(disk_id), has_base_image_(has_base_image) {}

  // Permits the loss of unflushed writes. Requests that began earlier must not be completed.
  void record_boot();
  // Every sector durably becomes zero, and the present boot may write no more.
  void record_replacement();
  // Follows record_replacement. Precondition: complete_snapshot of any oracle has accepted `data` at
  // `offset`.
  void record_restored_data(uint64_t offset, std::string_view data);

  // Every replica has the writes that are flushed by now, so permit_loss does not cover them.
  void record_full_replication();
  // The operator has accepted a loss in the log that stores `range`. If a boot precedes end_permitted_loss,
  // it may lack that range's writes since record_full_replication.
  void permit_loss(ByteRange range) { lossy_ranges_.push_back(range); }
  void end_permitted_loss() { lossy_ranges_.clear(); }
  // Counts the sectors in which a read has shown such a loss of a flushed write.
  uint64_t get_lost_sector_count() const { return lost_sector_count_; }

  Request begin_write(ByteRange range, bool is_discard);
  Buffer generate_data(const Request& write) const;
  void complete_write(const Request& write, bool force_unit_access);

  // Returns the argument of complete_flush.
  size_t begin_flush() const { return acknowledgements_.size(); }
  void complete_flush(size_t acknowledgement_count);

  Request begin_read(ByteRange range);
  Result<> complete_read(const Request& read, const Buffer& data);
  Result<> complete_block_status(const Request& read, const std::vector<Extent>& extents);

  // Like begin_read, for a snapshot that may follow a crash.
  Request begin_snapshot(ByteRange range);
  // Fails if `data` lacks a flushed write, or has one that began after bounds.latest. Narrows `bounds` to the
  // instants at which the disk can have had `data`, which is meaningful only if it is from the same boot.
  Result<> complete_snapshot(const Request& snapshot, const Buffer& data, InstantBounds& bounds);

  // Returns bytes that occur only in the latest write of the sector at `offset`.
  std::string get_sector_pattern(uint64_t offset);

 private:
  // Identifies the write that has generated a sector's bytes. Both fields are 0 for the base image.
  struct Origin {
    uint64_t disk_id = 0;
    uint64_t version = 0;

    bool operator==(const Origin&) const = default;
  };
  // nullopt means zeros.
  using Contents = std::optional<Origin>;

  struct Version {
    uint32_t boot_index = 0;
    Contents contents;
    // A read after a later boot returned other contents.
    bool is_excluded = false;
    InstantBounds write_bounds{};
  };

  struct Sector {
    // Version 0 is the initial contents.
    std::vector<Version> versions;
    uint32_t acknowledged_version = 0;
    uint32_t durable_version = 0;
    uint32_t replicated_version = 0;
    // The durable version before a permitted loss, until a read has shown that loss.
    uint32_t abandoned_version = 0;
  };

  Sector& get_sector(uint64_t offset);
  void replace_contents(Sector& sector, Contents contents) const;
  Result<Contents> decode_contents(uint64_t offset, const void* data) const;
  static std::string format_contents(Contents contents);
  Result<> check_sector(uint64_t offset, uint32_t oldest_version, Contents observed);

  uint64_t disk_id_;
  bool has_base_image_;
  uint32_t boot_index_ = 0;
  // The boot whose disk record_replacement has replaced.
  std::optional<uint32_t> replaced_boot_index_;
  // The iteration order has no effect.
  std::unordered_map<uint64_t, Sector> sectors_;
  std::vector<std::pair<Sector*, uint32_t>> acknowledgements_;
  size_t flushed_acknowledgement_count_ = 0;
  std::vector<ByteRange> lossy_ranges_;
  uint64_t lost_sector_count_ = 0;
};

}  // namespace handoff::sim
