#include "common/names.h"
#include "common/units.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

constexpr int kMaxIncomingExportCount = 16;

v1::Attachment describe_export(const stored::Export& entry, int disk_index, uint64_t epoch) {
  v1::Attachment attachment;
  attachment.set_host(entry.host());
  attachment.set_nbd_uri(disk_index < entry.nbd_uris_size() ? entry.nbd_uris(disk_index) : "");
  attachment.set_epoch(epoch);
  return attachment;
}

v1::Disk describe_disk(const Inventory& inventory, const Disk& disk) {
  const stored::Group& group = inventory.groups.at(disk.group_id)->record;
  v1::Disk description;
  description.set_name(disk.record.name());
  description.set_size(disk.record.volume().size());
  description.set_base_image(disk.record.base_image());
  description.set_vm(group.vm().name());
  description.set_create_time_ns(disk.record.create_time_ns());
  description.set_needs_confirmation(group.needs_confirmation());
  const int disk_index =
      std::find(group.disks().begin(), group.disks().end(), disk.record.name()) - group.disks().begin();
  if (group.has_owner() || group.is_abandoned()) {
    *description.mutable_owner() = describe_export(group.owner(), disk_index, group.epoch());
    description.mutable_owner()->set_host(group.last_host());
  }
  for (const stored::Export& incoming : group.incoming()) {
    *description.add_incoming() = describe_export(incoming, disk_index, 0);
  }
  return description;
}

Result<uint64_t> validate_new_disk(Inventory& inventory, const v1::CreateDiskRequest& request) {
  RETURN_IF_ERROR(validate_name("disk", request.name()));
  if (inventory.disks.contains(request.name())) {
    return make_error(ErrorCode::kAlreadyExists, "disk {} already exists", request.name());
  }
  uint64_t base_size = 0;
  if (!request.base_image().empty()) {
    ASSIGN_OR_RETURN(const Image* const image, resolve_image(inventory, request.base_image()));
    base_size = image->record.volume().size();
  }
  const uint64_t size = request.size() == 0 ? base_size : request.size();
  if (size == 0 || size % kSectorSize != 0 || size > kMaxDiskSize) {
    return make_error(size > kMaxDiskSize ? ErrorCode::kLimitExceeded : ErrorCode::kInvalidArgument,
                      "the size of a disk must be a positive multiple of {}, up to {}: size={}", kSectorSize,
                      format_size(kMaxDiskSize), size);
  }
  if (size < base_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disk {} would be smaller than its base image {}: size={} base_size={}", request.name(),
                      request.base_image(), size, base_size);
  }
  return size;
}

Task<Result<v1::Disk>> create_disk_and_logs(Term& term, const v1::CreateDiskRequest& request) {
  CO_ASSIGN_OR_RETURN(const uint64_t size, validate_new_disk(term.inventory, request));
  stored::Disk record;
  record.set_name(request.name());
  record.set_base_image(request.base_image());
  record.set_create_time_ns(term.context.get_wall_time_ns());
  {
    const auto batch = term.inventory.begin_batch();
    stored::Log prototype;
    prototype.set_disk(request.name());
    CO_ASSIGN_OR_RETURN(*record.mutable_volume(),
                        term.logs.allocate_volume(prototype, size, kDiskSegmentSize, wire::kMaxLogsPerDisk));
    term.inventory.add_disk(record);
    term.groups.add_standalone_group(request.name());
  }
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_standalone_disk(term, request.name()));
  const auto& log_ids = record.volume().log_ids();
  if (const Result<> creation = co_await term.logs.create_logs({log_ids.begin(), log_ids.end()}); !creation) {
    erase_disk(term, *group);
    co_return Failure(creation.error());
  }
  co_return describe_disk(term.inventory, term.inventory.disks.at(request.name()));
}

Task<Result<v1::Disk>> create_disk(Term& term, const v1::CreateDiskRequest& request) {
  return term.disk_creations.run_exclusively(request.name(), create_disk_and_logs(term, request));
}

Result<v1::DiskList> list_disks(Term& term, const v1::ListRequest& request) {
  RETURN_IF_ERROR(check_host_filter(term, request));
  v1::DiskList list;
  fill_page(term.inventory.disks, request.page_token(), list, [&](const Disk& disk) {
    const bool is_match =
        request.host().empty() || term.inventory.groups.at(disk.group_id)->hosts.contains(request.host());
    return is_match ? &(*list.add_disks() = describe_disk(term.inventory, disk)) : nullptr;
  });
  return list;
}

Result<v1::Disk> get_disk(Term& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Disk* const disk, resolve_disk(term.inventory, request.name()));
  v1::Disk description = describe_disk(term.inventory, *disk);
  *description.mutable_layout() =
      build_group_layout(term.inventory, term.inventory.groups.at(disk->group_id)->record);
  return description;
}

Task<Result<wire::Empty>> delete_disk(Term& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_standalone_disk(term, request.name(), kShortLockTimeout));
  CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, *group));
  erase_disk(term, *group);
  co_return wire::Empty();
}

Task<Result<wire::OpenMode>> select_attach_mode(Term& term, Group& group,
                                                const v1::AttachDiskRequest& request) {
  const stored::Group& record = group.record;
  if (request.mode() == v1::ATTACH_MODE_TAKEOVER) {
    co_return wire::OPEN_MODE_TAKEOVER;
  }
  if (request.mode() == v1::ATTACH_MODE_INCOMING && request.host() != record.owner().host() &&
      request.host() != record.opening_host()) {
    CO_RETURN_IF_ERROR(check_limit("incoming_export_count", record.incoming_size() + 1,
                                   kMaxIncomingExportCount, ErrorCode::kLimitExceeded));
    co_return wire::OPEN_MODE_INCOMING;
  }
  if (is_attached(record)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "disk {} is owned by host {} at epoch {}; transfer or detach it, or take it over if that "
        "host is unresponsive",
        request.name(), get_attached_host(record), record.epoch());
  }
  co_return co_await term.authority.select_open_mode(group, kLeaseExpiryTimeout);
}

Task<Result<v1::Attachment>> attach_disk(Term& term, const v1::AttachDiskRequest& request) {
  CO_RETURN_IF_ERROR(check_limit("mode", request.mode(), v1::AttachMode_MAX));
  CO_RETURN_IF_ERROR(term.inventory.find_host(request.host()));
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_standalone_disk(term, request.name()));
  co_await term.groups.wait_for_predecessor_closes(*group);
  const stored::Group& record = group->record;
  const auto is_owner = [&] { return record.owner().host() == request.host(); };
  // A takeover does not wait for the status of an owner that is unresponsive.
  if (request.mode() != v1::ATTACH_MODE_TAKEOVER || is_owner()) {
    const auto owner_status = co_await term.groups.refresh_group(*group);
    if (owner_status && is_owner() && request.mode() != v1::ATTACH_MODE_INCOMING) {
      if (!record.opening_host().empty()) {
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "host {} may still be taking over disk {} for an interrupted command",
                             record.opening_host(), request.name());
      }
      co_return describe_export(record.owner(), 0, record.epoch());
    }
  }
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await select_attach_mode(term, *group, request));
  CO_RETURN_IF_ERROR(co_await term.groups.open_group(*group, request.host(), mode));
  co_return is_owner() ? describe_export(record.owner(), 0, record.epoch())
                       : describe_export(*record.incoming().rbegin(), 0, 0);
}

Task<Result<v1::Disk>> detach_disk(Term& term, const v1::DetachDiskRequest& request) {
  CO_RETURN_IF_ERROR(check_host_filter(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_migrating_group(find_standalone_disk(term, request.name())));
  CO_RETURN_IF_ERROR(co_await term.migrations.end_migration(*group, "the disk is being detached"));
  if (!request.host().empty()) {
    group->conflicting_hosts.insert(request.host());
  }
  co_await term.groups.refresh_group(*group);
  const GracePeriods grace_periods = request.allow_takeover() ? GracePeriods::kSkip : GracePeriods::kApply;
  if (!is_attached(group->record) && group->record.has_unanswered_open()) {
    // That command may have taken effect. The probe finds a live owner that has not reported the disk yet.
    const auto mode = co_await term.authority.select_open_mode(*group, kLeaseExpiryTimeout);
    co_await term.groups.refresh_group(*group);
    if (!is_attached(group->record)) {
      CO_RETURN_IF_ERROR(mode);
    }
  }
  const stored::Group record = group->record;
  const auto is_selected = [&](const std::string& host) {
    return request.host().empty() || request.host() == host;
  };
  if (is_selected(is_attached(record) ? get_attached_host(record) : record.last_host())) {
    if (const auto owner = term.inventory.find_host(record.owner().host());
        owner && (*owner)->is_timed_out && !request.allow_takeover()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "cannot flush disk {}, because its owner, host {}, is down; a detachment with "
                           "--takeover loses the unflushed writes",
                           request.name(), record.owner().host());
    }
    // A close that may discard removes the exports at once, so it is sent only to a host that needs it.
    Result<> detachment = co_await term.groups.detach_group(*group, /*discard_if_full=*/false, grace_periods);
    if (!detachment && detachment.error().code == ErrorCode::kNoSpace && request.discard_unflushed()) {
      detachment = co_await term.groups.detach_group(*group, /*discard_if_full=*/true, grace_periods);
    }
    CO_RETURN_IF_ERROR(detachment);
  }
  for (const stored::Export& incoming : record.incoming()) {
    if (is_selected(incoming.host())) {
      CO_RETURN_IF_ERROR(co_await term.groups.close_on_host(*group, incoming.host()));
    }
  }
  co_return describe_disk(term.inventory, term.inventory.disks.at(request.name()));
}

}  // namespace

void add_disk_methods(ApiRouter& router) {
  router.add_method("CreateDisk", create_disk);
  router.add_method("ListDisks", list_disks);
  router.add_method("GetDisk", get_disk);
  router.add_method("DeleteDisk", delete_disk);
  router.add_method("AttachDisk", attach_disk);
  router.add_method("DetachDisk", detach_disk);
}

}  // namespace handoff::controller
