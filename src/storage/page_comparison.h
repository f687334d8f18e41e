#pragma once

// Decides which replicas are wrong, from one page of each. The replicas may be at different positions.
// docs/repair.md gives the rules.

#include <span>

#include "common/result.h"
#include "protocol/repair.pb.h"
#include "storage/engine/types.h"
#include "storage/peer.pb.h"

namespace handoff::storage {

// A position that a replica has applied, and LogState::epoch_ends at that position.
struct AppliedHistory {
  wire::Position position;
  std::vector<wire::Position> epoch_ends;

  // Returns true if the record at `other` is certainly in this history.
  bool includes_position(wire::Position other) const;
  // Returns true if `other` is of an earlier epoch, and is certainly not a prefix of this history.
  bool excludes_position(wire::Position other) const;
};

struct ReplicaPage {
  wire::StorageServer server;
  AppliedHistory history;
  std::vector<engine::VersionedExtent> extents;
  // Empty, or one for each sector of the data extents.
  std::vector<uint32_t> sector_checksums;
  uint64_t next_offset = 0;
  uint32_t metadata_checksum = 0;
  bool is_verified = false;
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
  bool is_first_page_overtaken = false;
};

// Precondition: every page covers `range`.
PageDifferences find_differences(std::span<const ReplicaPage> pages, ByteRange range);

}  // namespace handoff::storage
