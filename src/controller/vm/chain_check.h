#pragma once

// Compares the chains of unconfirmed records with storage. A recovery of the catalog can lose a seal, a
// revert, a merge or a flattening.

#include "controller/state/layer_chain.h"
#include "controller/storage/log_manager.h"
#include "controller/storage/unrecorded_logs.h"

namespace handoff::controller {

struct UnrecordedChains {
  // The label with the highest volume_generation, by disk ID.
  std::map<VolumeId, stored::Disk> latest_disks;
};

UnrecordedChains index_unrecorded_chains(const LogSearch& search);
// Fails if an unrecorded volume has replaced that of `disk`.
Result<> check_has_no_later_volume(const UnrecordedChains& chains, const stored::Disk& disk);

// Returns the volume to which storage shows that the disk has switched, or 0.
Task<VolumeId> find_successor_id(LogManager& logs, stored::Disk disk);
// Both fail with kNotFound if storage no longer has the recorded contents.
Task<Result<>> check_chain_is_current(const TermContext& context, LogManager& logs, LayerId layer_id);
Task<Result<>> check_disk_chain_is_current(const TermContext& context, LogManager& logs, stored::Disk disk);
// Clears needs_confirmation of the layer and of its ancestors.
void confirm_chain(Inventory& inventory, LayerId layer_id);

}  // namespace handoff::controller
