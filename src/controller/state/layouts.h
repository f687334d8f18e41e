#pragma once

#include <span>

// Converts stored records, which refer to each other by ID, into self-contained wire layouts.

#include "controller/state/inventory.h"

namespace handoff::controller {

// A volume with fewer than max_log_count logs has one segment in each, so adding logs moves no data.
int count_volume_logs(uint64_t size, uint64_t segment_size, uint64_t max_log_count);
void record_disk_size(stored::Disk& disk, uint64_t size, std::span<const LogId> added_log_ids);

// Precondition of all: the logs are in the inventory.
wire::LogLayout build_log_layout(const Inventory& inventory, LogId log_id);
wire::VolumeLayout build_volume_layout(const Inventory& inventory, const stored::Volume& volume);
wire::DiskLayout build_disk_layout(const Inventory& inventory, const stored::Disk& disk);
// For the procedures of replication/repair/repair.h that can create a replica.
wire::LogLayout build_labeled_log_layout(const Inventory& inventory, LogId log_id);

// The result has no ownership log unless has_ownership_log is true.
wire::GroupLayout build_group_layout(const Inventory& inventory, const stored::Group& group);
bool has_ownership_log(const Inventory& inventory, const stored::Group& group);

}  // namespace handoff::controller
