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
// The layout of a sealed layer as `overlay`, above its ancestors.
wire::DiskLayout build_layer_layout(const Inventory& inventory, const Layer& layer);
// For the procedures of replication/repair/repair.h that can create a replica.
wire::LogLayout build_labeled_log_layout(const Inventory& inventory, LogId log_id);

// The result has no ownership log unless has_ownership_log is true.
wire::GroupLayout build_group_layout(const Inventory& inventory, const stored::Group& group);
// Returns the GroupStatus.layout_digest of a host that has the group's current layout.
uint64_t compute_layout_digest(const Inventory& inventory, const stored::Group& group);
bool has_ownership_log(const Inventory& inventory, const stored::Group& group);
// Those that an acquisition of the group leads, without the ownership log.
std::vector<LogId> list_data_log_ids(const Inventory& inventory, const stored::Group& group);
// Returns the last record of a log to which no owner may append.
std::optional<wire::Position> find_known_end(const Inventory& inventory, const stored::Log& log);
// Whether an operator has declared the server lost, or its replica of `log`.
bool is_declared_lost(const StorageServer& member, const stored::Log& log);
// Only then does the log continue without the member although the others may lack its last writes.
bool is_loss_accepted(const StorageServer& member, const stored::Log& log);
// Returns the servers of `log` that do not report its shard as online.
std::set<ServerId> list_offline_ids(const Inventory& inventory, const wire::LogLayout& log);
// Keeps known_end only as a lower bound.
void forget_known_end(stored::Log& log);
// Returns the index of the log in its volume.
int find_log_index(const stored::Volume& volume, LogId log_id);

}  // namespace handoff::controller
