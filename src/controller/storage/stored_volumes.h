#pragma once

// Disks and images by volume ID, for an operator whose catalog lacks their records or has not confirmed them.
// Nothing here changes a record.

#include "api/catalog.pb.h"
#include "controller/context/context.h"
#include "controller/state/layer_chain.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {

// Bounds the lists in the responses about volumes and unconfirmed records.
inline constexpr int kMaxListedRecordCount = 2000;

struct StoredVolume {
  v1::StoredVolume description;
  // An image has sealed_positions, and a layer may have them.
  wire::DiskLayout layout;
  // Of the recorded part of the chain.
  ChainPin pin;
};

Task<v1::StoredVolumeList> list_unrecorded_volumes(const TermContext& context);
// Uses the record if there is one, and otherwise searches the servers for a label. A disk has the size
// that storage has recorded, if that is larger.
Task<Result<StoredVolume>> find_stored_volume(const TermContext& context, VolumeId volume_id);

// Whether the newest label of a recorded disk or layer names a parent that has no record, as it does after a
// flattening that the catalog has lost.
Task<bool> has_unrecorded_parent(const TermContext& context, LogId first_log_id, VolumeId volume_id);

// Fails if `replies`, those of the first log of `volume`, show that the disk is larger than volume.size.
Result<> check_size_is_current(const wire::VolumeLayout& volume, const repair::ReplicaReplies& replies);

// Returns, for each log, a committed position that includes every acknowledged write. If the replicas cannot
// show one, it fails, or with accepts_data_loss returns what they have.
Task<Result<wire::PositionList>> probe_volume_ends(const TermContext& context, wire::VolumeLayout volume,
                                                   bool accepts_data_loss);
// Fails if a log now ends after volume.sealed_positions.
Task<Result<>> check_ends_are_unchanged(const TermContext& context, wire::VolumeLayout volume,
                                        bool accepts_data_loss);

}  // namespace handoff::controller
