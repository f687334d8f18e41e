#include "controller/handlers/domain_changes.h"

#include "base/common/names.h"
#include "protocol/limits.h"

namespace handoff::controller {
namespace {

Task<Result<>> move_disk_into_group(LeadershipTerm& term, Group& group, std::string disk_name) {
  CO_RETURN_IF_ERROR(check_limit("disk_count", group.record.disks_size() + 1, wire::kMaxDisksPerGroup));
  CO_ASSIGN_OR_RETURN(const GroupLock standalone, co_await lock_standalone_disk(term, disk_name));
  CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, *standalone));
  CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(*standalone));
  term.groups.add_disk(group, *standalone);
  co_return {};
}

}  // namespace

Task<Result<GroupLock>> lock_adopted_vm(LeadershipTerm& term, std::string name) {
  CO_ASSIGN_OR_RETURN(GroupLock group, co_await term.groups.lock_group(term.inventory.find_vm(name)));
  if (!group->record.vm().qemu().has_domain()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is not an adopted libvirt domain", name);
  }
  co_await term.groups.refresh_group(*group);
  const stored::Group& record = group->record;
  if (!record.opening_host().empty() || record.is_abandoned() || record.should_run() != record.has_owner()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "vm {} is starting or stopping; wait for that, or stop it", name);
  }
  co_return std::move(group);
}

Task<Result<wire::ChangeDomainResponse>> change_domain(LeadershipTerm& term, Group& group,
                                                       wire::ChangeDomainRequest request) {
  request.set_group_id(group.get_id());
  auto response = co_await term.host_client.call(group.record.owner().host(), wire::kChangeDomain, request,
                                                 kDomainCallTimeout);
  co_await term.groups.refresh_group(group);
  co_return response;
}

Task<Result<wire::ChangeDomainResponse>> attach_vm_disk(LeadershipTerm& term,
                                                        const v1::VmDiskRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_adopted_vm(term, request.name()));
  if (!request.target().empty()) {
    CO_RETURN_IF_ERROR(validate_name("target", request.target()));
    if (!group->record.has_owner()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "vm {} is not running, so it cannot get the target {}", request.name(),
                           request.target());
    }
  }
  if (!contains_value(group->record.disks(), request.disk())) {
    CO_RETURN_IF_ERROR(co_await move_disk_into_group(term, *group, request.disk()));
  }
  if (!group->record.has_owner()) {
    co_return wire::ChangeDomainResponse();
  }
  wire::ChangeDomainRequest change;
  change.set_attach_disk(request.disk());
  change.set_target(request.target());
  const Result<> sent = co_await term.groups.send_disks(*group, group->record);
  Result<wire::ChangeDomainResponse> response;
  if (sent) {
    response = co_await change_domain(term, *group, change);
  } else {
    response = Failure(sent.error());
  }
  if (!response) {
    response.error().message += fmt::format(
        "; disk {} now belongs to vm {}, so repeat the command or detach it", request.disk(), request.name());
  }
  co_return response;
}

Task<Result<wire::Empty>> detach_vm_disk(LeadershipTerm& term, const v1::VmDiskRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_adopted_vm(term, request.name()));
  if (!contains_value(group->record.disks(), request.disk())) {
    co_return make_error(ErrorCode::kNotFound, "vm {} has no disk {}", request.name(),
                         quote_text(request.disk()));
  }
  if (group->record.has_owner()) {
    wire::ChangeDomainRequest change;
    change.set_detach_disk(request.disk());
    CO_RETURN_IF_ERROR(co_await change_domain(term, *group, change));
  }
  if (contains_value(group->record.vm().qemu().domain().disks(), request.disk())) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the definition of vm {} uses disk {}; detach it while the VM runs", request.name(),
                         request.disk());
  }
  stored::Group remainder = group->record;
  remainder.mutable_disks()->erase(
      std::find(remainder.disks().begin(), remainder.disks().end(), request.disk()));
  if (group->record.has_owner()) {
    CO_RETURN_IF_ERROR(co_await term.groups.send_disks(*group, remainder));
  } else {
    // Refuses an owner that only storage knows, and recovers the disk's logs.
    CO_RETURN_IF_ERROR(co_await term.authority.force_detachment(*group));
  }
  const auto batch = term.inventory.begin_batch();
  term.groups.remove_disk(*group, request.disk());
  term.inventory.edit_record(term.inventory.disks.at(request.disk()))
      ->set_released_epoch(group->record.epoch());
  co_return wire::Empty();
}

}  // namespace handoff::controller
