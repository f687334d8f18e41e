#include "controller/operations/group_adopter.h"

#include "common/log.h"
#include "common/names.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/state/replica_placement.h"

namespace handoff::controller {
namespace {

constexpr Duration kRetryInterval = 2s;

}  // namespace

void GroupAdopter::handle_unknown_group(const std::string& host_name, const wire::GroupStatus& status) {
  if (status.migration_id() == 0 && active_group_ids_.insert(status.group_id()).second) {
    tasks_.spawn(process_unknown_group(host_name, status));
  }
}

Task<> GroupAdopter::process_unknown_group(std::string host_name, wire::GroupStatus status) {
  if (status.state() == wire::GROUP_STATE_INCOMING) {
    wire::CloseGroupRequest request;
    request.set_group_id(status.group_id());
    co_await inventory_.confirm_leadership();
    std::ignore = co_await host_client_.call(host_name, wire::kCloseGroup, request);
  } else if (status.state() == wire::GROUP_STATE_OWNED) {
    const Result<> adoption = co_await adopt_group(host_name, status);
    // kNotFound means that the report was older than the group's deletion.
    if (!adoption && adoption.error().code != ErrorCode::kNotFound) {
      log_warning("cannot adopt an unknown group: group_id={} host={} error={}", status.group_id(), host_name,
                  adoption.error().message);
      co_await sleep_for(kRetryInterval);
    }
  }
  active_group_ids_.erase(status.group_id());
}

Task<Result<>> GroupAdopter::adopt_group(std::string host_name, wire::GroupStatus status) {
  wire::DescribeGroupRequest request;
  request.set_group_id(status.group_id());
  CO_ASSIGN_OR_RETURN(const auto description,
                      co_await host_client_.call(host_name, wire::kDescribeGroup, request));
  CO_RETURN_IF_ERROR(wire::validate_layout(description.layout()));
  CO_RETURN_IF_ERROR(check_message_size(status));

  // A host that was partitioned can still have a group that has been deleted.
  const wire::LogLayout& log = description.layout().ownership_log();
  CO_RETURN_IF_ERROR(check_log_is_new(log));
  const repair::ReplicaCaller caller(context_.clients, log.log_id());
  wire::Membership membership = log.membership();
  for (auto* servers : {membership.mutable_members(), membership.mutable_next_members()}) {
    for (wire::StorageServer& server : *servers) {
      server = inventory_.servers.at(server.server_id()).get_descriptor();
    }
  }
  CO_RETURN_IF_ERROR(co_await caller.probe_members(membership, 0s));

  for (const wire::DiskLayout& disk : description.layout().disks()) {
    CO_RETURN_IF_ERROR(add_missing_disk(disk));
    CO_RETURN_IF_ERROR(co_await free_disk(disk));
  }
  co_return add_group(host_name, status, description);
}

// Removes the disk from the group in which the backup has it. Storage must show that this group has ended.
Task<Result<>> GroupAdopter::free_disk(const wire::DiskLayout& layout) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await groups_.lock_group(inventory_.find_disk_group(layout.name())));
  const auto replies = co_await logs_.probe_log(group->record.ownership_log_id());
  if (replies || replies.error().code != ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the ownership log of {} {} is not deleted",
                         group->get_kind(), group->get_name());
  }
  const auto batch = inventory_.begin_batch();
  logs_.delete_log(group->record.ownership_log_id());
  groups_.split_group(*group);
  co_return {};
}

Result<> GroupAdopter::add_missing_disk(const wire::DiskLayout& layout) {
  if (const auto disk = inventory_.find_disk(layout.name())) {
    if ((*disk)->record.volume().id() != layout.overlay().volume_id()) {
      return make_error(ErrorCode::kAlreadyExists, "the name of disk {} was reused; delete the recorded disk",
                        layout.name());
    }
    return {};
  }
  RETURN_IF_ERROR(validate_name("disk", layout.name()));
  stored::Disk record;
  record.set_name(layout.name());
  record.set_create_time_ns(context_.get_wall_time_ns());
  if (layout.has_base()) {
    ASSIGN_OR_RETURN(*record.mutable_base_image(), find_or_add_image(layout.base()));
  }
  const auto batch = inventory_.begin_batch();
  stored::Log prototype;
  prototype.set_disk(layout.name());
  ASSIGN_OR_RETURN(*record.mutable_volume(), add_volume(prototype, layout.overlay()));
  inventory_.add_disk(std::move(record));
  groups_.add_standalone_group(layout.name());
  return {};
}

Result<std::string> GroupAdopter::find_or_add_image(const wire::VolumeLayout& layout) {
  // Hosts do not know the names of images.
  std::string name = fmt::format("recovered-{:x}", layout.volume_id());
  for (const auto& [image_name, image] : inventory_.images) {
    if (image.record.volume().id() == layout.volume_id()) {
      name = image_name;
    }
  }
  if (!inventory_.images.contains(name) && layout.sealed_positions_size() == layout.logs_size()) {
    const auto batch = inventory_.begin_batch();
    stored::Log prototype;
    prototype.set_image(name);
    stored::Image record;
    record.set_name(name);
    record.set_create_time_ns(context_.get_wall_time_ns());
    ASSIGN_OR_RETURN(*record.mutable_volume(), add_volume(prototype, layout));
    inventory_.save_record(record);
    inventory_.images[name].record = std::move(record);
  }
  RETURN_IF_ERROR(inventory_.find_image(name));
  return name;
}

Result<stored::Volume> GroupAdopter::add_volume(const stored::Log& prototype,
                                                const wire::VolumeLayout& layout) {
  if (layout.logs_size() > kMaxLogsPerImage) {
    return make_error(ErrorCode::kLimitExceeded, "volume has too many logs: log_count={}",
                      layout.logs_size());
  }
  for (const wire::LogLayout& log : layout.logs()) {
    RETURN_IF_ERROR(check_log_is_new(log));
  }
  stored::Volume volume;
  volume.set_id(layout.volume_id());
  volume.set_size(layout.size());
  volume.set_segment_size(layout.segment_size());
  *volume.mutable_sealed_positions() = layout.sealed_positions();
  RETURN_IF_ERROR(check_message_size(volume));
  for (const wire::LogLayout& log : layout.logs()) {
    RETURN_IF_ERROR(add_log(prototype, log));
    volume.add_log_ids(log.log_id());
  }
  return volume;
}

Result<> GroupAdopter::check_log_is_new(const wire::LogLayout& layout) const {
  const auto is_known = [this](const auto& server) {
    return inventory_.servers.contains(server.server_id());
  };
  if (inventory_.logs.contains(layout.log_id()) ||
      !std::ranges::all_of(wire::list_servers(layout.membership()), is_known)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "log {} is already recorded, or is on an unknown server", layout.log_id());
  }
  return {};
}

Result<> GroupAdopter::add_log(const stored::Log& prototype, const wire::LogLayout& layout) {
  RETURN_IF_ERROR(check_log_is_new(layout));
  Log& log = inventory_.logs[layout.log_id()];
  log.record = prototype;
  log.record.set_id(layout.log_id());
  log.record.set_is_created(true);
  return logs_.set_membership(log, layout.membership());
}

Result<> GroupAdopter::add_group(const std::string& host_name, const wire::GroupStatus& status,
                                 const wire::OpenGroupRequest& description) {
  stored::Group record;
  record.set_id(status.group_id());
  record.set_ownership_log_id(description.layout().ownership_log().log_id());
  record.set_create_time_ns(context_.get_wall_time_ns());
  RETURN_IF_ERROR(inventory_.find_host(host_name));
  record_owner(record, host_name, status);
  for (const wire::DiskLayout& disk : description.layout().disks()) {
    ASSIGN_OR_RETURN(const auto group, inventory_.find_disk_group(disk.name()));
    if (group->is_busy()) {
      return make_error(ErrorCode::kFailedPrecondition, "a command is using disk {}", disk.name());
    }
    record.add_disks(disk.name());
  }
  if (description.has_vm()) {
    *record.mutable_vm() = description.vm();
    record.set_should_run(true);
  }
  RETURN_IF_ERROR(check_log_is_new(description.layout().ownership_log()));
  const auto batch = inventory_.begin_batch();
  ASSIGN_OR_RETURN(const auto group, groups_.merge_groups(std::move(record)));
  log_warning("adopted a group that etcd did not record: {}={} host={}", group->get_kind(), group->get_name(),
              host_name);
  stored::Log prototype;
  prototype.set_group_id(group->get_id());
  return add_log(prototype, description.layout().ownership_log());
}

}  // namespace handoff::controller
