#include "base/common/guards.h"
#include "base/common/names.h"
#include "base/common/units.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/group_record.h"
#include "controller/state/host_placement.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/volume_usage.h"
#include "protocol/guest_identity.h"

namespace handoff::controller {
namespace {

constexpr int kMaxIncomingExportCount = 16;

v1::Attachment describe_export(const stored::Export& entry, int disk_index, Epoch epoch) {
  v1::Attachment attachment;
  attachment.set_host(entry.host());
  attachment.set_nbd_uri(disk_index < entry.nbd_uris_size() ? entry.nbd_uris(disk_index) : "");
  attachment.set_epoch(epoch);
  return attachment;
}

}  // namespace

v1::Disk describe_disk(const Inventory& inventory, const Disk& disk) {
  const stored::Group& group = inventory.groups.at(disk.group_id)->record;
  v1::Disk description;
  description.set_name(disk.record.name());
  description.set_size(disk.record.volume().size());
  description.set_used_bytes(sum_used_bytes(inventory, list_charged_log_ids(inventory, disk.record)));
  description.set_serial(wire::make_disk_serial(disk.record.name()));
  description.set_base_image(find_base_image(inventory, disk.record));
  for (const Layer* layer : list_chain(inventory, disk.record)) {
    description.set_layer_count(description.layer_count() + 1);
    if (description.parent_snapshot().empty() && layer->is_sealed()) {
      description.set_parent_snapshot(inventory.get_references(layer->get_id()).snapshot_name);
    }
  }
  description.set_vm(group.vm().name());
  description.set_create_time_ns(disk.record.create_time_ns());
  description.set_needs_confirmation(group.needs_confirmation());
  if (disk.record.limits().limits().ByteSizeLong() > 0) {
    *description.mutable_limits() = disk.record.limits().limits();
  }
  const int disk_index =
      std::find(group.disks().begin(), group.disks().end(), disk.record.name()) - group.disks().begin();
  if (group.has_owner() || group.is_abandoned()) {
    *description.mutable_owner() = describe_export(group.owner(), disk_index, Epoch(group.epoch()));
    description.mutable_owner()->set_host(group.last_host());
  }
  for (const stored::Export& incoming : group.incoming()) {
    *description.add_incoming() = describe_export(incoming, disk_index, Epoch());
  }
  return description;
}

Result<> validate_disk_size(uint64_t size) {
  if (size == 0 || size % kSectorSize != 0 || size > kMaxDiskSize) {
    return make_error(size > kMaxDiskSize ? ErrorCode::kLimitExceeded : ErrorCode::kInvalidArgument,
                      "the size of a disk must be a positive multiple of {}, up to {}: size={}", kSectorSize,
                      format_size(kMaxDiskSize), size);
  }
  return {};
}

Result<> check_disk_name_is_unused(const Inventory& inventory, const std::string& name) {
  RETURN_IF_ERROR(validate_name("disk", name));
  if (inventory.disks.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "disk {} already exists", name);
  }
  return {};
}

namespace {

Result<> record_new_disk(LeadershipTerm& term, const v1::CreateDiskRequest& request,
                         CommandAttempt& attempt) {
  Inventory& inventory = term.inventory;
  RETURN_IF_ERROR(check_disk_name_is_unused(inventory, request.name()));
  if (!request.base_image().empty() && !request.snapshot().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a disk cannot have both `base_image` and `snapshot`");
  }
  ChainParent parent{.image_name = request.base_image()};
  uint64_t base_size = 0;
  if (!request.base_image().empty()) {
    ASSIGN_OR_RETURN(const Image* const image, resolve_image(inventory, request.base_image()));
    base_size = image->record.volume().size();
  } else if (!request.snapshot().empty()) {
    ASSIGN_OR_RETURN(const Layer* const layer, resolve_snapshot_layer(inventory, request.snapshot()));
    parent.layer_id = is_guard_enabled("clone_parent") ? layer->get_id() : LayerId();
    base_size = layer->record.volume().size();
  }
  const uint64_t size = request.size() == 0 ? base_size : request.size();
  RETURN_IF_ERROR(validate_disk_size(size));
  if (size < base_size) {
    return make_error(
        ErrorCode::kInvalidArgument, "disk {} would be smaller than its {}: size={} base_size={}",
        request.name(),
        parent.layer_id != 0 ? "snapshot " + request.snapshot() : "base image " + request.base_image(), size,
        base_size);
  }
  const auto batch = inventory.begin_batch();
  ASSIGN_OR_RETURN(const Disk* const disk, add_disk_records(term, request.name(), size, parent));
  attempt.claim_group(*inventory.groups.at(disk->group_id), kExistenceScope);
  return {};
}

Task<Result<v1::Disk>> create_disk_and_logs(LeadershipTerm& term, const v1::CreateDiskRequest& request,
                                            CommandAttempt& attempt) {
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(record_new_disk(term, request, attempt));
  }
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await lock_for_command(term, attempt, term.inventory.find_disk_group(request.name())));
  const auto log_ids = decode_ids<LogId>(term.inventory.disks.at(request.name()).record.volume().log_ids());
  if (const Result<> creation = co_await term.logs.create_logs(log_ids); !creation) {
    erase_disk(term, *group);
    co_return Failure(creation.error());
  }
  co_return describe_disk(term.inventory, term.inventory.disks.at(request.name()));
}

Task<Result<v1::Disk>> create_disk(LeadershipTerm& term, const v1::CreateDiskRequest& request,
                                   CommandAttempt& attempt) {
  return term.disk_creations.run_exclusively(request.name(), create_disk_and_logs(term, request, attempt));
}

Result<v1::DiskList> list_disks(LeadershipTerm& term, const v1::ListRequest& request) {
  RETURN_IF_ERROR(check_host_filter(term, request));
  v1::DiskList list;
  fill_page(term.inventory.disks, request.page_token(), list, [&](const Disk& disk) {
    const bool is_match =
        request.host().empty() || term.inventory.groups.at(disk.group_id)->hosts.contains(request.host());
    return is_match ? &(*list.add_disks() = describe_disk(term.inventory, disk)) : nullptr;
  });
  return list;
}

Task<Result<v1::Disk>> get_disk(LeadershipTerm& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const Disk* disk, resolve_disk(term.inventory, request.name()));
  co_await term.usage.refresh_for_query(list_charged_log_ids(term.inventory, disk->record));
  CO_ASSIGN_OR_RETURN(disk, resolve_disk(term.inventory, request.name()));
  v1::Disk description = describe_disk(term.inventory, *disk);
  *description.mutable_layout() =
      build_group_layout(term.inventory, term.inventory.groups.at(disk->group_id)->record);
  co_return description;
}

// The attempts after the first leave the application of the size to the DiskResizer.
Result<v1::Disk> check_resize_has_ended(const LeadershipTerm& term, const std::string& name,
                                        const CommandAttempt& attempt) {
  const Disk* const disk = term.inventory.find_disk(name).value_or(nullptr);
  if (disk == nullptr || get_disk_id(disk->record) != attempt.get_claim().volume_id()) {
    return make_error(ErrorCode::kNotFound, "disk {} was deleted during its resize", name);
  }
  if (disk->record.is_resizing()) {
    const std::string& reason = attempt.get_record().status().reason();
    return make_error(ErrorCode::kPending, "{}", reason.empty() ? "the new size is not applied yet" : reason);
  }
  return describe_disk(term.inventory, *disk);
}

Task<Result<v1::Disk>> resize_disk(LeadershipTerm& term, const v1::ResizeDiskRequest& request,
                                   CommandAttempt& attempt) {
  if (attempt.is_continuation()) {
    co_return check_resize_has_ended(term, request.name(), attempt);
  }
  CO_RETURN_IF_ERROR(validate_disk_size(request.size()));
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await term.groups.lock_group(term.inventory.find_disk_group(request.name()), kLockTimeout));
  CO_RETURN_IF_ERROR(check_group_has_disk(*group, request.name()));
  CO_RETURN_IF_ERROR(
      attempt.check_unclaimed(*group, [](const std::string& scope) { return scope != kPowerButtonScope; }));
  const uint64_t size = term.inventory.disks.at(request.name()).record.volume().size();
  CO_RETURN_IF_ERROR(check_overcommit(term.context, request.size() - std::min(request.size(), size)));
  CO_RETURN_IF_ERROR(co_await term.resizer.resize_disk(*group, request.name(), request.size(), attempt));
  co_return describe_disk(term.inventory, term.inventory.disks.at(request.name()));
}

Task<Result<wire::Empty>> delete_disk(LeadershipTerm& term, const v1::NameRequest& request,
                                      CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_standalone_disk(term, request.name(), kShortLockTimeout));
  CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, attempt, *group));
  erase_disk(term, *group);
  co_return wire::Empty();
}

Task<Result<wire::OpenMode>> select_attach_mode(LeadershipTerm& term, Group& group,
                                                const v1::AttachDiskRequest& request) {
  const stored::Group& record = group.record;
  if (request.mode() == v1::ATTACH_MODE_TAKEOVER) {
    co_return wire::OPEN_MODE_TAKEOVER;
  }
  if (request.mode() == v1::ATTACH_MODE_INCOMING && request.host() != record.owner().host() &&
      request.host() != record.opening_host()) {
    CO_RETURN_IF_ERROR(check_limit("incoming_export_count", record.incoming_size() + 1,
                                   kMaxIncomingExportCount, ErrorCode::kLimitExceeded));
    CO_RETURN_IF_ERROR(check_is_not_sealing(term.inventory, group));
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

// Returns the export on request.host, which this attempt opens unless it exists.
Task<Result<v1::Attachment>> find_or_open_export(LeadershipTerm& term, Group& group,
                                                 const v1::AttachDiskRequest& request,
                                                 CommandAttempt& attempt, bool is_owner_responsive) {
  const stored::Group& record = group.record;
  const bool is_incoming = request.mode() == v1::ATTACH_MODE_INCOMING;
  const auto is_owner = [&] { return record.owner().host() == request.host(); };
  const auto claim_group = [&] {
    attempt.claim_group(group, is_incoming ? request.host() : kOwnershipScope, [&](const std::string& scope) {
      return scope == request.host() || (scope == kOwnershipScope && !is_incoming);
    });
  };
  if (is_owner_responsive && is_owner() && !is_incoming) {
    claim_group();
    CO_RETURN_IF_ERROR(co_await term.groups.confirm_owner(group));
    co_return describe_export(record.owner(), 0, Epoch(record.epoch()));
  }
  if (is_incoming) {
    CO_RETURN_IF_ERROR(attempt.check_scope_is_unclaimed(group, kOwnershipScope));
  }
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await select_attach_mode(term, group, request));
  claim_group();
  CO_RETURN_IF_ERROR(co_await term.groups.open_group(group, request.host(), mode));
  co_return is_owner() ? describe_export(record.owner(), 0, Epoch(record.epoch()))
                       : describe_export(*record.incoming().rbegin(), 0, Epoch());
}

Task<Result<v1::Attachment>> attach_disk(LeadershipTerm& term, const v1::AttachDiskRequest& request,
                                         CommandAttempt& attempt) {
  CO_RETURN_IF_ERROR(check_limit("mode", request.mode(), v1::AttachMode_MAX));
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(term.inventory.find_host(request.host()));
  }
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await lock_for_command(term, attempt, find_standalone_disk(term, request.name()), kLockTimeout));
  const stored::Group& record = group->record;
  std::optional<wire::GroupStatus> owner_status;
  // A takeover does not wait for the status of an owner that is unresponsive.
  if (request.mode() != v1::ATTACH_MODE_TAKEOVER || record.owner().host() == request.host() ||
      attempt.is_continuation()) {
    if (attempt.is_continuation()) {
      group->conflicting_hosts.insert(request.host());
    }
    owner_status = co_await term.groups.refresh_group(*group);
  }
  if (attempt.is_continuation() && request.mode() != v1::ATTACH_MODE_INCOMING && record.has_owner() &&
      record.owner().host() != request.host() && record.opening_host().empty() &&
      !record.has_unanswered_open()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "host {} did not acquire disk {}, and no longer can: host {} owns it at epoch {}",
                         request.host(), request.name(), record.owner().host(), record.epoch());
  }
  const bool is_incoming = request.mode() == v1::ATTACH_MODE_INCOMING;
  const Result<std::shared_ptr<Host>> found = term.inventory.find_host(request.host());
  if (!found && attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(attempt.reject_unless_continuation(
        co_await term.groups.withdraw_open_of_deleted_host(*group, request.host(), is_incoming)));
  }
  CO_ASSIGN_OR_RETURN(const auto host, found);
  Result<v1::Attachment> attachment = attempt.reject_unless_continuation(
      co_await find_or_open_export(term, *group, request, attempt, owner_status.has_value()));
  if (attachment || attachment.error().code != ErrorCode::kPending) {
    co_return attachment;
  }
  // A cordon does not end by itself, and a takeover would end a healthy owner whenever its own host returns.
  const bool should_withdraw = host->record.is_cordoned() || (record.has_owner() && !is_incoming &&
                                                              (host->is_timed_out || host->is_reporting()));
  if (const Result<> usable = check_destination(*host, get_boot_demand(*group));
      !usable && should_withdraw && co_await term.groups.withdraw_open(*group, request.host(), is_incoming)) {
    co_return Failure(usable.error());
  }
  co_return attachment;
}

Task<Result<>> check_can_flush(LeadershipTerm& term, Group& group, const CommandAttempt& attempt) {
  const stored::Group& record = group.record;
  if (const auto owner = term.inventory.find_host(record.owner().host()); owner && (*owner)->is_timed_out) {
    co_return attempt.reject_unless_continuation<void>(
        make_error(ErrorCode::kFailedPrecondition,
                   "cannot flush disk {}, because its owner, host {}, is down; a detachment with "
                   "--takeover loses the unflushed writes",
                   group.get_name(), record.owner().host()));
  }
  if (attempt.is_continuation() && record.is_abandoned()) {
    CO_ASSIGN_OR_RETURN(const wire::OpenMode mode,
                        attempt.reject_unless_continuation(
                            co_await term.authority.select_open_mode(group, kLeaseExpiryTimeout)));
    if (mode != wire::OPEN_MODE_ACQUIRE) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "host {} lost disk {} during the detachment, possibly with unflushed writes; repeat the "
          "command to release the disk",
          record.last_host(), group.get_name());
    }
  }
  co_return {};
}

Task<Result<>> end_ownership(LeadershipTerm& term, Group& group, const v1::DetachDiskRequest& request,
                             const CommandAttempt& attempt) {
  const GracePeriods grace_periods = request.allow_takeover() ? GracePeriods::kSkip : GracePeriods::kApply;
  if (!request.allow_takeover()) {
    CO_RETURN_IF_ERROR(co_await check_can_flush(term, group, attempt));
  }
  const auto host = term.inventory.find_host(get_attached_host(group.record)).value_or(nullptr);
  const bool sends_close = host && !host->is_timed_out;
  if (!sends_close && may_have_owner(group.record)) {
    CO_RETURN_IF_ERROR(attempt.reject_unless_continuation(
        co_await term.authority.select_detachment_mode(group, grace_periods)));
  }
  // A close that may discard removes the exports at once, so it is sent only to a host that needs it.
  Result<> result = co_await term.groups.detach_group(group, /*discard_if_full=*/false, grace_periods);
  if (!result && result.error().code == ErrorCode::kNoSpace && request.discard_unflushed()) {
    result = co_await term.groups.detach_group(group, /*discard_if_full=*/true, grace_periods);
  }
  if (result || (!attempt.is_continuation() && sends_close && group.record.has_owner() &&
                 group.record.opening_host().empty() && co_await term.groups.withdraw_close(group))) {
    co_return result;
  }
  co_return make_pending_error(result.error());
}

// The close also withdraws an unanswered open, so it waits for a host that is down until that is deleted.
Task<Result<>> close_incoming_export(LeadershipTerm& term, Group& group, std::string host_name) {
  auto close = term.inventory.hosts.contains(host_name)
                   ? term.groups.close_on_host(group, host_name)
                   : term.groups.withdraw_open_of_deleted_host(group, host_name, /*is_incoming=*/true);
  if (const Result<> closed = co_await close; !closed) {
    co_return make_pending_error(closed.error());
  }
  co_return {};
}

Task<Result<v1::Disk>> detach_disk(LeadershipTerm& term, const v1::DetachDiskRequest& request,
                                   CommandAttempt& attempt) {
  CO_RETURN_IF_ERROR(attempt.reject_unless_continuation(check_host_filter(term, request)));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_for_command(term, attempt, find_standalone_disk(term, request.name())));
  if (group->migration) {
    // The cancellation is an effect, so no later error is a rejection.
    attempt.claim_transfer(*group);
  }
  if (const Result<> ended = co_await term.migrations.end_migration(*group, "the disk is being detached");
      !ended) {
    co_return make_pending_error(ended.error());
  }
  if (!request.host().empty()) {
    group->conflicting_hosts.insert(request.host());
  }
  co_await term.groups.refresh_group(*group);
  if (!is_attached(group->record) && group->record.has_unanswered_open()) {
    // That open may have taken effect. The probe finds a live owner that has not reported the disk yet.
    std::ignore = co_await term.authority.select_open_mode(*group, kLeaseExpiryTimeout);
    co_await term.groups.refresh_group(*group);
  }
  const stored::Group record = group->record;
  const auto is_selected = [&](const std::string& host) {
    return request.host().empty() || request.host() == host;
  };
  const bool ends_ownership =
      is_selected(is_attached(record) ? get_attached_host(record) : record.last_host());
  attempt.claim_group(
      *group, ends_ownership ? kOwnershipScope : request.host(), [&](const std::string& scope) {
        return scope == kOwnershipScope ? ends_ownership : scope != kExistenceScope && is_selected(scope);
      });
  if (ends_ownership) {
    CO_RETURN_IF_ERROR(co_await end_ownership(term, *group, request, attempt));
  } else if (!attempt.is_continuation() && record.has_unanswered_open()) {
    // The host may be the one that is about to acquire the disk.
    CO_RETURN_IF_ERROR(attempt.check_scope_is_unclaimed(*group, kOwnershipScope));
  }
  std::set<std::string> incoming_hosts(record.unanswered_incoming_hosts().begin(),
                                       record.unanswered_incoming_hosts().end());
  for (const stored::Export& incoming : record.incoming()) {
    incoming_hosts.insert(incoming.host());
  }
  for (const std::string& host_name : incoming_hosts) {
    if (is_selected(host_name)) {
      CO_RETURN_IF_ERROR(co_await close_incoming_export(term, *group, host_name));
    }
  }
  co_return describe_disk(term.inventory, term.inventory.disks.at(request.name()));
}

}  // namespace

void add_disk_methods(ApiRouter& router) {
  router.add_method("CreateDisk", create_disk);
  router.add_method("ListDisks", list_disks);
  router.add_method("GetDisk", get_disk);
  router.add_method("ResizeDisk", resize_disk);
  router.add_method("DeleteDisk", delete_disk);
  router.add_method("AttachDisk", attach_disk);
  router.add_method("DetachDisk", detach_disk);
}

}  // namespace handoff::controller
