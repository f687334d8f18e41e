#include "controller/restore/record_rebuilder.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "controller/state/layouts.h"
#include "protocol/extents.h"

namespace handoff::controller {

Task<Result<repair::ReplicaReplies>> RecordRebuilder::probe_log(wire::LogLayout layout) const {
  CO_RETURN_IF_ERROR(check_log_is_new(layout));
  wire::Membership& membership = *layout.mutable_membership();
  for (auto* servers : {membership.mutable_members(), membership.mutable_next_members()}) {
    for (wire::StorageServer& server : *servers) {
      server = inventory_.servers.at(ServerId(server.server_id())).get_descriptor();
    }
  }
  co_return co_await logs_.probe_layout(std::move(layout));
}

Result<std::string> RecordRebuilder::find_image_name(VolumeId volume_id) const {
  for (const auto& [name, image] : inventory_.images) {
    if (image.record.volume().id() == volume_id && image.is_complete()) {
      return name;
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "the base image has no record: volume_id={:x}",
                    volume_id);
}

bool RecordRebuilder::has_disk(const std::string& name, VolumeId volume_id) const {
  const auto disk = inventory_.find_disk(name);
  return disk && (*disk)->record.volume().id() == volume_id;
}

Result<> RecordRebuilder::add_image(stored::Image record, const wire::VolumeLayout& layout) {
  if (!validate_name("image", record.name()) || inventory_.images.contains(record.name())) {
    record.set_name(fmt::format("recovered-{:x}", layout.volume_id()));
  }
  if (inventory_.images.contains(record.name()) || layout.sealed_positions_size() != layout.logs_size()) {
    return make_error(ErrorCode::kFailedPrecondition, "image {} already exists, or is not sealed",
                      record.name());
  }
  const auto batch = inventory_.begin_batch();
  stored::Log prototype;
  prototype.set_image(record.name());
  ASSIGN_OR_RETURN(*record.mutable_volume(), add_volume(prototype, layout));
  log_warning("rebuilt a record that etcd lacked: image={}", record.name());
  inventory_.edit_record(inventory_.images[record.name()])->Swap(&record);
  return {};
}

Result<> RecordRebuilder::check_disk(const MissingDisk& disk) const {
  const std::string& name = disk.record.name();
  RETURN_IF_ERROR(validate_name("disk", name));
  if (inventory_.disks.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "the name of disk {} was reused; delete the recorded disk",
                      name);
  }
  if (!disk.record.base_image().empty()) {
    RETURN_IF_ERROR(inventory_.find_image(disk.record.base_image()));
  }
  return check_volume(disk.layout);
}

Result<> RecordRebuilder::add_disk(MissingDisk disk) {
  RETURN_IF_ERROR(check_disk(disk));
  const std::string name = disk.record.name();
  const auto batch = inventory_.begin_batch();
  stored::Log prototype;
  prototype.set_disk(name);
  ASSIGN_OR_RETURN(*disk.record.mutable_volume(), add_volume(prototype, disk.layout));
  log_warning("rebuilt a record that etcd lacked: disk={}", name);
  inventory_.add_disk(std::move(disk.record));
  groups_.add_standalone_group(name);
  return {};
}

Result<> RecordRebuilder::grow_disk(Disk& disk, const wire::SizeRecord& size_record,
                                    const UnknownLogs& unknown_logs) {
  const stored::Volume& volume = disk.record.volume();
  const std::vector<LogId> log_ids = decode_ids<LogId>(size_record.log_ids());
  if (!wire::validate_range({0, size_record.size()}) ||
      size_record.log_ids_size() !=
          count_volume_logs(size_record.size(), volume.segment_size(), wire::kMaxLogsPerDisk) ||
      !std::ranges::equal(std::span(log_ids).first(volume.log_ids_size()),
                          decode_ids<LogId>(volume.log_ids()))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the logs of disk {} differ between etcd and storage: size={} stored_size={}",
                      disk.record.name(), volume.size(), size_record.size());
  }
  const std::span added_log_ids = std::span(log_ids).subspan(volume.log_ids_size());
  const auto batch = inventory_.begin_batch();
  stored::Log prototype;
  prototype.set_disk(disk.record.name());
  for (const LogId log_id : added_log_ids) {
    if (contains_value(disk.record.reserved_log_ids(), log_id)) {
      continue;
    }
    const auto log = unknown_logs.find(log_id);
    if (log == unknown_logs.end()) {
      return make_error(ErrorCode::kFailedPrecondition, "no server has log {} of disk {}", log_id,
                        disk.record.name());
    }
    RETURN_IF_ERROR(add_log(prototype, log->second.layout));
    inventory_.edit_record(disk)->add_reserved_log_ids(log_id);
  }
  log_warning("adopted a size that etcd lacked: disk={} size={}", disk.record.name(), size_record.size());
  record_disk_size(*inventory_.edit_record(disk), size_record.size(), added_log_ids);
  logs_.delete_reserved_logs(disk);
  return {};
}

Task<Result<>> RecordRebuilder::add_group(stored::Group record, wire::LogLayout ownership_log,
                                          std::vector<MissingDisk> missing_disks) {
  if (inventory_.groups.contains(GroupId(record.id()))) {
    co_return co_await add_ownership_log(GroupId(record.id()), std::move(ownership_log));
  }
  std::set<std::string> recorded_disk_names(record.disks().begin(), record.disks().end());
  for (const MissingDisk& disk : missing_disks) {
    recorded_disk_names.erase(disk.record.name());
  }
  for (const std::string& disk_name : recorded_disk_names) {
    CO_RETURN_IF_ERROR(co_await free_disk(disk_name));
  }
  for (const std::string& disk_name : recorded_disk_names) {
    CO_ASSIGN_OR_RETURN(const auto group, inventory_.find_disk_group(disk_name));
    if (group->is_busy() || group->record.has_vm() || has_ownership_log(inventory_, group->record)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "a command is using disk {}", disk_name);
    }
  }
  for (const MissingDisk& disk : missing_disks) {
    CO_RETURN_IF_ERROR(check_disk(disk));
  }
  if (record.has_vm() && inventory_.vms.contains(record.vm().name())) {
    co_return make_error(ErrorCode::kAlreadyExists, "the name of vm {} was reused; delete the recorded vm",
                         record.vm().name());
  }
  CO_RETURN_IF_ERROR(groups_.validate_new_group(record));
  if (record.has_owner()) {
    CO_RETURN_IF_ERROR(inventory_.find_host(record.owner().host()));
  }
  CO_RETURN_IF_ERROR(check_log_is_new(ownership_log));
  record.set_ownership_log_id(ownership_log.log_id());
  // All disks of a VM do not fit in one transaction. If only some are committed, their epochs keep commands
  // from using them, and the next leader adopts the group.
  for (MissingDisk& disk : missing_disks) {
    CO_RETURN_IF_ERROR(add_disk(std::move(disk)));
  }
  const auto batch = inventory_.begin_batch();
  CO_ASSIGN_OR_RETURN(const auto group, groups_.merge_groups(std::move(record)));
  log_warning("rebuilt a group that etcd lacked: {}={}", group->get_kind(), group->get_name());
  stored::Log prototype;
  prototype.set_group_id(group->get_id());
  co_return add_log(prototype, ownership_log);
}

Task<Result<>> RecordRebuilder::add_ownership_log(GroupId group_id, wire::LogLayout layout) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await groups_.lock_group(inventory_.find_group(group_id)));
  if (has_ownership_log(inventory_, group->record)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} {} already has an ownership log",
                         group->get_kind(), group->get_name());
  }
  const auto batch = inventory_.begin_batch();
  stored::Log prototype;
  prototype.set_group_id(group_id);
  CO_RETURN_IF_ERROR(add_log(prototype, layout));
  inventory_.edit_record(*group)->set_ownership_log_id(layout.log_id());
  co_return {};
}

Task<Result<>> RecordRebuilder::move_disk(std::string name, Group& group) {
  // The caller holds the lock of `group`, so waiting for another could deadlock.
  const auto find_idle_group = [&]() -> Result<std::shared_ptr<Group>> {
    ASSIGN_OR_RETURN(auto previous, inventory_.find_disk_group(name));
    if (previous->is_busy()) {
      return make_error(ErrorCode::kFailedPrecondition, "a command is using disk {}", name);
    }
    return previous;
  };
  CO_RETURN_IF_ERROR(find_idle_group());
  CO_RETURN_IF_ERROR(co_await free_disk(name));
  CO_ASSIGN_OR_RETURN(const auto standalone, find_idle_group());
  log_warning("rebuilt an attachment that etcd lacked: vm={} disk={}", group.get_name(), name);
  groups_.add_disk(group, *standalone);
  co_return {};
}

// Removes the disk from the group in which the backup has it. Storage must show that this group has ended.
Task<Result<>> RecordRebuilder::free_disk(std::string name) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await groups_.lock_group(inventory_.find_disk_group(name)));
  // An adopted domain loses a disk without ending.
  if (group->record.vm().qemu().has_domain() &&
      !contains_value(group->record.vm().qemu().domain().disks(), name)) {
    groups_.remove_disk(*group, name);
    co_return {};
  }
  const auto replies = co_await logs_.probe_log(LogId(group->record.ownership_log_id()));
  if (replies || replies.error().code != ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the ownership log of {} {} is not deleted",
                         group->get_kind(), group->get_name());
  }
  const auto batch = inventory_.begin_batch();
  logs_.delete_log(LogId(group->record.ownership_log_id()));
  groups_.split_group(*group);
  co_return {};
}

Result<> RecordRebuilder::check_volume(const wire::VolumeLayout& layout) const {
  if (layout.logs().empty() || layout.logs_size() > kMaxLogsPerImage) {
    return make_error(ErrorCode::kLimitExceeded, "a volume needs 1 to {} logs: log_count={}",
                      kMaxLogsPerImage, layout.logs_size());
  }
  for (const wire::LogLayout& log : layout.logs()) {
    RETURN_IF_ERROR(check_log_is_new(log));
  }
  return {};
}

Result<stored::Volume> RecordRebuilder::add_volume(const stored::Log& prototype,
                                                   const wire::VolumeLayout& layout) {
  RETURN_IF_ERROR(check_volume(layout));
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

Result<> RecordRebuilder::check_log_is_new(const wire::LogLayout& layout) const {
  const auto is_known = [this](const auto& server) {
    return inventory_.servers.contains(ServerId(server.server_id()));
  };
  if (inventory_.logs.contains(LogId(layout.log_id())) ||
      !std::ranges::all_of(wire::list_servers(layout.membership()), is_known)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "log {} is already recorded, or is on an unknown server", layout.log_id());
  }
  return {};
}

Result<> RecordRebuilder::add_log(const stored::Log& prototype, const wire::LogLayout& layout) {
  RETURN_IF_ERROR(check_log_is_new(layout));
  Log& log = inventory_.logs[LogId(layout.log_id())];
  // set_membership stores it.
  stored::Log& record = inventory_.edit_without_saving(log) = prototype;
  record.set_id(layout.log_id());
  record.set_is_created(true);
  RETURN_IF_ERROR(logs_.set_membership(log, layout.membership()));
  repair_.request_repair(LogId(layout.log_id()));
  return {};
}

}  // namespace handoff::controller
