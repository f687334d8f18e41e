#pragma once

// Converts stored records, which refer to each other by ID, into self-contained wire layouts.

#include "controller/state/inventory.h"

namespace handoff::controller {

// Precondition of all: the logs are in the inventory.
wire::LogLayout build_log_layout(const Inventory& inventory, uint64_t log_id);
wire::VolumeLayout build_volume_layout(const Inventory& inventory, const stored::Volume& volume);
wire::DiskLayout build_disk_layout(const Inventory& inventory, const stored::Disk& disk);
// For the procedures of repair/repair.h that can create a replica.
wire::LogLayout build_labeled_log_layout(const Inventory& inventory, uint64_t log_id);

// The result has no ownership log unless has_ownership_log is true.
wire::GroupLayout build_group_layout(const Inventory& inventory, const stored::Group& group);
bool has_ownership_log(const Inventory& inventory, const stored::Group& group);
// Returns the index of the log in its volume.
int find_log_index(const stored::Volume& volume, uint64_t log_id);

}  // namespace handoff::controller
