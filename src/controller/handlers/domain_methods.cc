// The commands on adopted libvirt domains. The record gets a disk before the host does and loses it after the
// host, so a disk that a host serves is never free for another owner.

#include "base/common/names.h"
#include "controller/handlers/vm_lifecycle.h"
#include "controller/state/group_limits.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "protocol/limits.h"

namespace handoff::controller {
namespace {

// Refreshes the record. Fails unless the VM is an adopted domain that is stopped, or whose owner answers.
Task<Result<>> check_domain_is_stable(LeadershipTerm& term, Group& group) {
  const stored::Group& record = group.record;
  if (!record.vm().qemu().has_domain()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is not an adopted libvirt domain",
                         group.get_name());
  }
  const auto owner_status = co_await term.groups.refresh_group(group);
  if (!record.opening_host().empty() || record.is_abandoned() || record.should_run() != record.has_owner() ||
      (owner_status && has_guest_exited(*owner_status))) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "vm {} is starting or stopping; wait for that, or stop it", group.get_name());
  }
  if (record.has_owner() && !owner_status) {
    co_return make_error(ErrorCode::kFailedPrecondition, "host {} has not confirmed that it runs vm {}",
                         record.owner().host(), group.get_name());
  }
  co_return {};
}

// Sends `request` to the group's owner, and records the changed definition.
Task<Result<wire::ChangeDomainResponse>> change_domain(LeadershipTerm& term, Group& group,
                                                       wire::ChangeDomainRequest request) {
  request.set_group_id(group.get_id());
  auto response = co_await term.groups.call_owner(group, wire::kChangeDomain, request, kDomainCallTimeout);
  co_await term.groups.refresh_group(group);
  co_return response;
}

// Locks the VM for a change of one disk. The changes of two disks exclude each other, because each sends the
// host a whole layout.
Task<Result<GroupLock>> lock_for_disk_change(LeadershipTerm& term, const v1::VmDiskRequest& request,
                                             const CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(GroupLock group, co_await lock_vm_on_host(term, attempt, request.name(),
                                                                request.expected_host(), kLockTimeout));
  CO_RETURN_IF_ERROR(attempt.reject_unless_continuation(co_await check_domain_is_stable(term, *group)));
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(attempt.check_unclaimed(*group, [&](const std::string& scope) {
      return scope != kPowerButtonScope && scope != format_disk_scope(request.disk());
    }));
    CO_RETURN_IF_ERROR(check_is_not_sealing(term.inventory, *group));
  }
  co_return std::move(group);
}

void claim_disk(CommandAttempt& attempt, const Group& group, const std::string& disk_name) {
  const std::string scope = format_disk_scope(disk_name);
  attempt.claim_group(group, scope, [&](const std::string& other) { return other == scope; });
}

bool is_in_definition(const Group& group, const std::string& disk_name) {
  return contains_value(group.record.vm().qemu().domain().disks(), disk_name);
}

// An externally managed VM does not boot from the recorded definition, which its manager may have replaced.
Result<> check_not_in_definition(const Group& group, const std::string& disk_name) {
  if (is_in_definition(group, disk_name) && !is_externally_managed(group.record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the definition of vm {} uses disk {}; detach it while the VM runs", group.get_name(),
                      disk_name);
  }
  return {};
}

// Takes the disk from the domain and its host, but not from the record. kPending means that something may
// have changed. Returns the result of send_disks.
Task<Result<ownership::FinalPositions>> unplug_disk(LeadershipTerm& term, Group& group,
                                                    std::string disk_name) {
  if (!group.record.has_owner()) {
    CO_RETURN_IF_ERROR(check_not_in_definition(group, disk_name));
    // Refuses an owner that only storage knows, recovers the disk's logs, and records their ends.
    CO_RETURN_IF_ERROR(co_await term.authority.force_detachment(group));
    co_return ownership::FinalPositions();
  }
  const bool had_device = is_in_definition(group, disk_name);
  wire::ChangeDomainRequest change;
  change.set_detach_disk(disk_name);
  CO_RETURN_IF_ERROR(co_await change_domain(term, group, change));
  if (!group.record.has_owner() || is_in_definition(group, disk_name)) {
    co_return make_error(ErrorCode::kPending, "the host of vm {} has not confirmed the removal of the device",
                         group.get_name());
  }
  stored::Group remainder = group.record;
  erase_disk_name(remainder, disk_name);
  auto ends = co_await term.groups.send_disks(group, std::move(remainder));
  co_return ends || !had_device ? ends : make_pending_error(ends.error());
}

Task<Result<ownership::FinalPositions>> undo_plug(LeadershipTerm& term, Group& group, std::string disk_name) {
  CO_RETURN_IF_ERROR(co_await check_domain_is_stable(term, group));
  co_return co_await unplug_disk(term, group, disk_name);
}

Task<Result<>> move_disk_into_group(LeadershipTerm& term, Group& group, std::string disk_name,
                                    CommandAttempt& attempt) {
  CO_RETURN_IF_ERROR(check_limit("disk_count", group.record.disks_size() + 1, wire::kMaxDisksPerGroup,
                                 ErrorCode::kLimitExceeded));
  CO_ASSIGN_OR_RETURN(const GroupLock standalone,
                      co_await lock_standalone_disk(term, disk_name, kShortLockTimeout));
  CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, attempt, *standalone));
  CO_RETURN_IF_ERROR(check_is_not_sealing(term.inventory, *standalone));
  CO_RETURN_IF_ERROR(
      check_group_fits(term.inventory, group.record,
                       count_chain_logs(term.inventory, term.inventory.disks.at(disk_name).record)));
  if (standalone->demand.has_layers) {
    CO_RETURN_IF_ERROR(check_hosts_support_layers(term.inventory, group));
  }
  co_return co_await term.groups.add_disk(group, *standalone, [&] {
    claim_disk(attempt, group, disk_name);
    attempt.claim_volume(VolumeId(term.inventory.disks.at(disk_name).record.volume().id()));
  });
}

Result<> check_target_is_possible(const Group& group, const v1::VmDiskRequest& request) {
  if (!request.target().empty() && !group.record.has_owner()) {
    return make_error(ErrorCode::kFailedPrecondition, "vm {} is not running, so it cannot get the target {}",
                      request.name(), request.target());
  }
  return {};
}

// Gives the host and the domain a disk of the record. After any error but kPending, this command has added no
// device, and never will.
Task<Result<wire::ChangeDomainResponse>> plug_disk(LeadershipTerm& term, Group& group,
                                                   const v1::VmDiskRequest& request,
                                                   const CommandAttempt& attempt) {
  if (!group.record.has_owner()) {
    // The guest may have powered itself off after an earlier attempt had added the device.
    if (!is_in_definition(group, request.disk())) {
      CO_RETURN_IF_ERROR(check_target_is_possible(group, request));
    }
    co_return wire::ChangeDomainResponse();
  }
  CO_RETURN_IF_ERROR(
      attempt.reject_unless_continuation(co_await term.groups.send_disks(group, group.record)));
  wire::ChangeDomainRequest change;
  change.set_attach_disk(request.disk());
  change.set_target(request.target());
  co_return co_await change_domain(term, group, change);
}

Task<Result<wire::ChangeDomainResponse>> attach_vm_disk(LeadershipTerm& term,
                                                        const v1::VmDiskRequest& request,
                                                        CommandAttempt& attempt) {
  if (!request.target().empty()) {
    CO_RETURN_IF_ERROR(validate_name("target", request.target()));
  }
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_for_disk_change(term, request, attempt));
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(check_target_is_possible(*group, request));
  }
  if (!contains_value(group->record.disks(), request.disk())) {
    CO_RETURN_IF_ERROR(co_await move_disk_into_group(term, *group, request.disk(), attempt));
  }
  claim_disk(attempt, *group, request.disk());
  const auto response = co_await plug_disk(term, *group, request, attempt);
  if (response || response.error().code == ErrorCode::kPending || attempt.get_claim().volume_id() == 0) {
    co_return response;
  }
  // A rejection must leave the disk standalone.
  const auto ends = co_await undo_plug(term, *group, request.disk());
  if (!ends) {
    co_return make_error(ErrorCode::kPending, "{}; vm {} still has disk {}: {}", response.error().message,
                         request.name(), request.disk(), ends.error().message);
  }
  const auto batch = term.inventory.begin_batch();
  term.groups.remove_disk(*group, request.disk(), *ends);
  attempt.record_rollback();
  co_return response;
}

Task<Result<wire::Empty>> detach_vm_disk(LeadershipTerm& term, const v1::VmDiskRequest& request,
                                         CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_for_disk_change(term, request, attempt));
  if (!contains_value(group->record.disks(), request.disk())) {
    // The removal may have been stored without the outcome.
    if (attempt.is_continuation()) {
      co_return wire::Empty();
    }
    co_return make_error(ErrorCode::kNotFound, "vm {} has no disk {}", request.name(),
                         quote_text(request.disk()));
  }
  // No request of an earlier attempt can change the definition of a VM that has stopped.
  if (!group->record.has_owner()) {
    if (!is_externally_managed(group->record)) {
      CO_RETURN_IF_ERROR(co_await term.groups.check_disk_graph(*group, /*timeout=*/0s));
    }
    CO_RETURN_IF_ERROR(check_not_in_definition(*group, request.disk()));
  }
  claim_disk(attempt, *group, request.disk());
  CO_ASSIGN_OR_RETURN(const auto ends,
                      attempt.reject_unless_continuation(co_await unplug_disk(term, *group, request.disk())));
  term.groups.remove_disk(*group, request.disk(), ends);
  co_return wire::Empty();
}

// Succeeds once the end of the ownership cannot end a guest that the operator expects to keep running.
Task<Result<>> release_domain(LeadershipTerm& term, Group& group) {
  const auto owner_status = co_await term.groups.refresh_group(group);
  const auto owner = term.inventory.find_host(group.record.owner().host());
  if (!owner || !group.record.should_run() || (owner_status && has_guest_exited(*owner_status))) {
    co_return {};
  }
  wire::ChangeDomainRequest change;
  change.set_release(true);
  CO_RETURN_IF_ERROR(co_await change_domain(term, group, change));
  co_return {};
}

Task<Result<wire::Empty>> release_vm(LeadershipTerm& term, const v1::NameRequest& request,
                                     CommandAttempt& attempt) {
  if (attempt.is_continuation() && !term.inventory.find_group(GroupId(attempt.get_claim().group_id()))) {
    // The deletion was stored without the outcome.
    co_return wire::Empty();
  }
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await lock_for_command(term, attempt, term.inventory.find_vm(request.name()), kLockTimeout));
  const bool was_stopped = !attempt.is_continuation() && !may_have_owner(group->record);
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(co_await check_domain_is_stable(term, *group));
    CO_RETURN_IF_ERROR(attempt.check_unclaimed(*group));
    if (!group->record.disks().empty()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "vm {} still has disk {}; copy it out and detach it first", request.name(),
                           group->record.disks(0));
    }
    const auto batch = term.inventory.begin_batch();
    attempt.claim_group(*group, kExistenceScope);
    term.inventory.edit_record(*group)->set_is_releasing(group->record.has_owner());
  }
  if (const Result<> release = attempt.reject_unless_continuation(co_await release_domain(term, *group));
      !release) {
    if (release.error().code != ErrorCode::kPending) {
      const auto batch = term.inventory.begin_batch();
      term.inventory.edit_record(*group)->clear_is_releasing();
      attempt.record_rollback();
    }
    co_return Failure(release.error());
  }
  record_stop(*term.inventory.edit_if_changed(*group));
  CO_RETURN_IF_ERROR(co_await complete_stop(term, *group));
  if (const Result<> deletion = co_await delete_stopped_vm(term, *group); !deletion) {
    co_return was_stopped ? Failure(deletion.error()) : make_pending_error(deletion.error());
  }
  co_return wire::Empty();
}

}  // namespace

void add_domain_methods(ApiRouter& router) {
  router.add_method("ReleaseVm", release_vm);
  router.add_method("AttachVmDisk", attach_vm_disk);
  router.add_method("DetachVmDisk", detach_vm_disk);
}

}  // namespace handoff::controller
