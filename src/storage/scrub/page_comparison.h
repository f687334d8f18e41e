#pragma once

// Decides which replicas are wrong, from one page of each. The replicas may be at different positions.
// docs/internals/repair.md gives the rules.

#include <map>
#include <span>

#include "base/common/result.h"
#include "protocol/repair.pb.h"
#include "storage/engine/types.h"
#include "storage/messages/peer.pb.h"

namespace handoff::storage {

// Returns true if no history has both records, because epochs do not decrease along a history.
inline bool are_on_different_branches(wire::Position left, wire::Position right) {
  return left.epoch != right.epoch && std::min(left, right).sequence >= std::max(left, right).sequence;
}

// A position that a replica has applied, and LogState::epoch_ends at that position.
struct AppliedHistory {
  wire::Position position;
  std::vector<wire::Position> epoch_ends;

  // Returns true if the record at `other` is certainly in this history.
  bool includes_position(wire::Position other) const;
  // Returns true if `other` is of an earlier epoch, and is certainly not a prefix of this history.
  bool excludes_position(wire::Position other) const;
  // Returns true if `other` is older than every epoch that this history still lists, so that it may be a
  // fork.
  bool has_truncated_position(wire::Position other) const;
  // Returns the last sequence that this history is known to share with `fork`, or 0. Only the epochs
  // that have ended in this history count.
  Sequence find_common_sequence(const AppliedHistory& fork) const;
  bool may_exclude_position(wire::Position other) const {
    return excludes_position(other) || has_truncated_position(other);
  }
};

struct ReplicaPage {
  wire::StorageServer server;
  AppliedHistory history;
  std::vector<engine::VersionedExtent> extents;
  // Empty, or one for each sector of the data extents.
  std::vector<uint32_t> sector_checksums;
  // As wire::ExtentPage::corrupt_block_crc32cs.
  std::map<uint64_t, uint32_t> corrupt_block_checksums;
  uint64_t next_offset = 0;
  uint32_t metadata_checksum = 0;
  bool is_verified = false;
  // As in wire::ExtentPage.
  Sequence legacy_sequence{};
  Sequence original_sequence{};
  Sequence copied_sequence{};
  bool is_lagging = false;
};

Result<ReplicaPage> decode_replica_page(wire::StorageServer server, const wire::ReadPageRequest& request,
                                        const wire::ExtentPage& message);

struct Difference {
  // MISSING, CORRUPT, DIFFERENT, LOST or CONFLICT.
  wire::FindingKind kind;
  ByteRange range;
  // The page that is wrong, and one that is right. Both are 0 for LOST and CONFLICT.
  size_t page_index = 0;
  size_t source_index = 0;

  bool is_repairable() const {
    return kind != wire::FINDING_KIND_LOST && kind != wire::FINDING_KIND_CONFLICT;
  }
};

struct PageDifferences {
  // In ascending order for each page.
  std::vector<Difference> differences;
  // The first page lacks a version that another has, but that not every page's position includes.
  bool is_first_page_outdated = false;
  // Lost extents of the first page whose repair must wait for a replica that is behind or absent.
  std::vector<ByteRange> deferred_lost_ranges;
  // Of legacy sectors: one needs a replica without a page, and the pages disagree on such a sector.
  bool is_undecided = false;
  bool has_undecided_difference = false;
  bool has_legacy_conflict = false;
  // The highest version with a conflict that is not legacy, or 0.
  Sequence conflict_sequence{};
  // Lost extents for the legacy conflicts in which the first page has no version of its own. They keep a
  // conflict from being decided by the replacement of the replicas on one side.
  std::vector<engine::VersionedExtent> conflict_markers;
};

// Version 0.1 did not detect forks, so a higher version that it stored need not be a later write. A sector is
// legacy if its highest version is at most `sequence`, and no verified replica has that version intact.
// Replica::record_conflict applies the same rules to later data.
struct LegacyScope {
  // 0 if no sector is legacy.
  Sequence sequence{};
  bool has_all_replicas = false;
};

// Precondition: every page covers `range`, and the first one is not lagging.
PageDifferences find_differences(std::span<const ReplicaPage> pages, ByteRange range, LegacyScope legacy);

}  // namespace handoff::storage
