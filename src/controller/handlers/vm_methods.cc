#include <boost/algorithm/string/case_conv.hpp>

#include "base/common/names.h"
#include "controller/handlers/cluster_summary.h"
#include "controller/handlers/domain_changes.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/confirmation.h"
#include "controller/state/crash_backoff.h"
#include "controller/state/group_record.h"
#include "controller/state/host_placement.h"
#include "controller/state/layouts.h"
#include "controller/state/vm_state.h"
#include "protocol/guest_identity.h"
#include "protocol/qemu_machine.h"

namespace handoff::controller {
namespace {

constexpr Duration kPowerButtonTimeout = 20s;
// Above the timeouts with which the host waits for QEMU.
constexpr Duration kPowerButtonCallTimeout = 10s;
constexpr Duration kPowerButtonRetryInterval = 50ms;
// Below the timeout of the API method.
constexpr Duration kConsoleTimeout = 45s;
constexpr Duration kConsoleRetryInterval = 50ms;
constexpr uint64_t kMaxVcpuCount = 1024;
constexpr uint64_t kMaxMemorySize = 16 * kTiB;
constexpr uint64_t kMaxAntiAffinityGroupCount = 16;

v1::Vm describe_vm(const LeadershipTerm& term, const Group& group) {
  const stored::Group& record = group.record;
  v1::Vm description;
  description.set_name(group.get_name());
  description.set_state(get_vm_state(term.inventory, group));
  description.set_host(get_attached_host(record));
  *description.mutable_disks() = record.disks();
<<<<<<< released
  *description.mutable_spec() = record.vm();
  for (int index = 0; index < record.vm().qemu().network_devices_size(); ++index) {
    description.mutable_spec()->mutable_qemu()->mutable_network_devices(index)->set_mac_address(
        wire::get_mac_address(record.vm(), index));
  }
||||||| 3101ec1
  *description.mutable_spec() = record.vm();
=======
  *description.mutable_spec() = omit_domain_contents(record.vm());
>>>>>>> f59c5a9
  description.set_epoch(record.epoch());
  description.set_migration_id(group.migration ? group.migration->id() : 0);
  description.set_restart_count(record.restart_count());
<<<<<<< released
  description.set_reason(get_vm_reason(term, group));
  description.set_needs_confirmation(record.needs_confirmation());
  // Reports do not update such a record.
  if (const Result<> confirmation = check_is_confirmed(group); !confirmation) {
    description.set_state(v1::VM_STATE_UNKNOWN);
    description.set_reason(confirmation.error().message);
  }
||||||| 3101ec1
  description.set_reason(get_vm_reason(term, group));
=======
  description.set_reason(get_vm_reason(term.inventory, group));
>>>>>>> f59c5a9
  description.set_last_crash(record.last_crash());
  description.set_create_time_ns(record.create_time_ns());
  return description;
}

// Returns the names sorted and without duplicates.
Result<std::vector<std::string>> parse_anti_affinity_groups(const auto& names) {
  RETURN_IF_ERROR(check_limit("anti_affinity_group_count", names.size(), kMaxAntiAffinityGroupCount));
  for (const std::string& name : names) {
    RETURN_IF_ERROR(validate_name("anti-affinity group", name));
  }
  const std::set<std::string> unique_names(names.begin(), names.end());
  return std::vector(unique_names.begin(), unique_names.end());
}

Result<> normalize_uuid(const LeadershipTerm& term, std::string& uuid) {
  RETURN_IF_ERROR(wire::validate_optional_uuid(uuid));
  boost::to_lower(uuid);
  for (const auto& [name, group] : term.inventory.vms) {
    if (group->record.vm().qemu().uuid() == uuid) {
      return make_error(ErrorCode::kAlreadyExists, "vm {} already has uuid {}", name, uuid);
    }
  }
  return {};
}

Result<stored::Group> make_vm_record(LeadershipTerm& term, const v1::CreateVmRequest& request) {
  const wire::VmSpec& spec = request.spec();
  stored::Group record;
  record.set_id(term.context.generate_id());
  *record.mutable_disks() = request.disks();
  *record.mutable_vm() = spec;
  ASSIGN_OR_RETURN(const auto group_names, parse_anti_affinity_groups(spec.anti_affinity_groups()));
  record.mutable_vm()->mutable_anti_affinity_groups()->Assign(group_names.begin(), group_names.end());
  if (spec.qemu().machine().has_boot()) {
    record.mutable_vm()->mutable_qemu()->mutable_machine()->clear_boot();
  }
  record.set_should_run(!request.is_stopped());
  record.set_preferred_host(request.host());
  record.set_create_time_ns(term.context.get_wall_time_ns());
  RETURN_IF_ERROR(term.groups.validate_new_group(record));
  RETURN_IF_ERROR(check_limit("vcpu_count", spec.vcpu_count(), kMaxVcpuCount, ErrorCode::kLimitExceeded));
  RETURN_IF_ERROR(
      check_limit("memory_bytes", spec.memory_bytes(), kMaxMemorySize, ErrorCode::kLimitExceeded));
  if (spec.driver_case() == wire::VmSpec::DRIVER_NOT_SET) {
    return make_error(ErrorCode::kInvalidArgument, "vm {} has no driver", spec.name());
  }
  RETURN_IF_ERROR(check_host_filter(term, request));
  if (!spec.qemu().uuid().empty()) {
    RETURN_IF_ERROR(normalize_uuid(term, *record.mutable_vm()->mutable_qemu()->mutable_uuid()));
  }
  assign_missing_uuid(record, term.inventory.cluster.cluster_id());
  return record;
}

// Moves standalone disks into the group `record`.
Task<Result<std::shared_ptr<Group>>> create_vm_group(LeadershipTerm& term, stored::Group record,
                                                     CommandAttempt& attempt) {
  std::vector<GroupLock> disk_groups;
  const TimePoint deadline = get_time() + kLockTimeout;
  // Locking in name order prevents a deadlock between two creations.
  for (const std::string& disk_name : std::set(record.disks().begin(), record.disks().end())) {
    CO_ASSIGN_OR_RETURN(GroupLock group,
                        co_await lock_standalone_disk(term, disk_name, deadline - get_time()));
    CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, attempt, *group));
    disk_groups.push_back(std::move(group));
  }
  for (const GroupLock& group : disk_groups) {
    CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(*group));
  }
  const auto batch = term.inventory.begin_batch();
  CO_ASSIGN_OR_RETURN(auto group, term.groups.merge_groups(std::move(record)));
  attempt.claim_group(*group, kOwnershipScope);
  co_return group;
}

<<<<<<< released
// The reconciler continues after a failure, unless the caller clears should_run.
Task<Result<>> start_locked_vm(LeadershipTerm& term, Group& group, std::string host_name) {
  group.record.set_should_run(true);
  group.record.set_needs_restart(false);
||||||| 3101ec1
// After a failure a stopped VM stays stopped. The reconciler continues with any other VM.
Task<Result<>> start_locked_vm(LeadershipTerm& term, Group& group, std::string host_name, bool was_started) {
  group.record.set_should_run(true);
  group.record.set_needs_restart(false);
=======
// After a failure a stopped VM stays stopped. The reconciler continues with any other VM.
Task<Result<>> start_locked_vm(LeadershipTerm& term, Group& group, std::string host_name, bool was_started) {
  // The first attempt to open the group stores these changes.
  stored::Group& record = term.inventory.edit_without_saving(group);
  record.set_should_run(true);
  record.set_needs_restart(false);
>>>>>>> f59c5a9
  reset_crash_backoff(group);
  if (!host_name.empty()) {
    record.set_preferred_host(host_name);
  }
  term.inventory.save_group(group);
  Result<> result = co_await term.groups.start_vm(group, host_name, StartCause::kCommand);
  if (!result) {
    group.reason = sanitize_reason(result.error().message);
<<<<<<< released
||||||| 3101ec1
    term.inventory.save_group(group);
=======
    term.inventory.edit_record(group)->set_should_run(was_started);
>>>>>>> f59c5a9
    term.reconciler.request_reconciliation(group.get_id());
  }
  co_return result;
}

// The attempts after the first leave the start to the reconciler.
Result<v1::Vm> check_start_has_ended(LeadershipTerm& term, const CommandAttempt& attempt) {
  const auto group = term.inventory.find_group(attempt.get_claim().group_id()).value_or(nullptr);
  if (!group) {
    return make_error(ErrorCode::kFailedPrecondition, "the VM could not start, and was not created");
  }
  // Without should_run, the guest has already powered itself off.
  v1::Vm vm = describe_vm(term, *group);
  if (vm.state() == v1::VM_STATE_STARTING || vm.state() == v1::VM_STATE_UNKNOWN) {
    return make_error(ErrorCode::kPending, "vm {} does not run yet{}{}", vm.name(),
                      vm.reason().empty() ? "" : ": ", vm.reason());
  }
  return vm;
}

<<<<<<< released
// `scope` is kExistenceScope for a deletion. Only an error before the claim is a rejection.
Task<Result<>> stop_locked_vm(LeadershipTerm& term, Group& group, CommandAttempt& attempt,
                              const std::string& scope, bool discard_if_full = false) {
  const GracePeriods grace_periods = discard_if_full ? GracePeriods::kSkip : GracePeriods::kApply;
  if (!attempt.is_continuation()) {
    // Such a host may be about to return with unflushed writes.
    if (const auto owner = term.inventory.find_host(group.record.owner().host());
        owner && (*owner)->is_timed_out && group.record.should_run() && !group.migration) {
      CO_RETURN_IF_ERROR(co_await term.authority.select_detachment_mode(group, grace_periods));
    }
    const auto batch = term.inventory.begin_batch();
    attempt.claim_group(group, scope,
                        [&](const std::string& other) { return other != kExistenceScope || other == scope; });
    group.record.set_should_run(false);
    group.reason.clear();
    term.inventory.save_group(group);
  }
||||||| 3101ec1
// After a failure the reconciler completes a stop that has begun. Any other VM keeps running.
Task<Result<>> stop_locked_vm(LeadershipTerm& term, Group& group, bool discard_if_full = false) {
  const stored::Group previous = group.record;
  record_stop(group.record);
  group.reason.clear();
  term.inventory.save_group(group);
=======
// After a failure the reconciler completes a stop that has begun. Any other VM keeps running.
Task<Result<>> stop_locked_vm(LeadershipTerm& term, Group& group, bool discard_if_full = false) {
  const stored::Group previous = group.record;
  group.reason.clear();
  record_stop(*term.inventory.edit_record(group));
>>>>>>> f59c5a9
  Result<> result = co_await term.migrations.end_migration(group, "the VM is being stopped");
  if (result) {
    co_await term.groups.refresh_group(group);
    result = co_await term.groups.detach_group(group, discard_if_full, grace_periods);
  }
  if (!result) {
<<<<<<< released
    group.reason = sanitize_reason(result.error().message);
    co_return make_pending_error(result.error());
||||||| 3101ec1
    if (!co_await has_stop_begun(term, group)) {
      group.record.set_should_run(previous.should_run());
      group.record.set_has_unrecorded_stop(previous.has_unrecorded_stop());
      term.inventory.save_group(group);
    }
    term.reconciler.request_reconciliation(group.get_id());
=======
    if (!co_await has_stop_begun(term, group)) {
      const auto record = term.inventory.edit_record(group);
      record->set_should_run(previous.should_run());
      record->set_has_unrecorded_stop(previous.has_unrecorded_stop());
    }
    term.reconciler.request_reconciliation(group.get_id());
>>>>>>> f59c5a9
  }
  co_return {};
}

Task<Result<>> delete_stopped_vm(LeadershipTerm& term, Group& group) {
  CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(group));
  term.groups.split_group(group);
  co_return {};
}

Task<Result<v1::Vm>> create_and_start_vm(LeadershipTerm& term, const v1::CreateVmRequest& request,
                                         CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(stored::Group record, make_vm_record(term, request));
<<<<<<< released
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await term.groups.lock_group(
                                                 co_await create_vm_group(term, std::move(record), attempt)));
  if (request.is_stopped()) {
    co_return describe_vm(term, *group);
||||||| 3101ec1
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(co_await create_vm_group(term, std::move(record))));
  if (!request.is_stopped()) {
    Result<> start = co_await start_locked_vm(term, *group, request.host(), /*was_started=*/false);
    if (!start && (is_attached(group->record) || !co_await delete_stopped_vm(term, *group))) {
      start.error().message += fmt::format("; vm {} was created nevertheless", group->get_name());
    }
    CO_RETURN_IF_ERROR(start);
=======
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(co_await create_vm_group(term, std::move(record))));
  if (!request.is_stopped()) {
    // A failure must not make the reconciler stop a domain that was running before its adoption.
    const bool was_started = request.spec().qemu().has_domain();
    Result<> start = co_await start_locked_vm(term, *group, request.host(), was_started);
    if (!start && (is_attached(group->record) || !co_await delete_stopped_vm(term, *group))) {
      start.error().message += fmt::format("; vm {} was created nevertheless", group->get_name());
    }
    CO_RETURN_IF_ERROR(start);
>>>>>>> f59c5a9
  }
  Result<> start = term.inventory.mac_addresses.check_addresses_are_free(group->record);
  if (start) {
    start = co_await start_locked_vm(term, *group, request.host());
  }
  if (!start && (start.error().code == ErrorCode::kPending || is_attached(group->record) ||
                 !co_await delete_stopped_vm(term, *group))) {
    co_return make_pending_error(start.error());
  }
  CO_RETURN_IF_ERROR(start);
  co_return describe_vm(term, *group);
}

<<<<<<< released
Task<Result<v1::Vm>> create_vm(LeadershipTerm& term, const v1::CreateVmRequest& request,
                               CommandAttempt& attempt) {
  if (attempt.is_continuation()) {
    co_return check_start_has_ended(term, attempt);
  }
  co_return co_await term.vm_creations.run_exclusively(request.spec().name(),
                                                       create_and_start_vm(term, request, attempt));
||||||| 3101ec1
Task<Result<v1::Vm>> create_vm(LeadershipTerm& term, const v1::CreateVmRequest& request) {
  return term.vm_creations.run_exclusively(request.spec().name(), create_and_start_vm(term, request));
=======
Task<Result<v1::Vm>> create_vm(LeadershipTerm& term, const v1::CreateVmRequest& request) {
  if (request.spec().qemu().has_domain() || request.spec().qemu().machine().is_libvirt_domain()) {
    co_return make_error(ErrorCode::kInvalidArgument, "only AdoptVm creates a VM from a libvirt domain");
  }
  co_return co_await term.vm_creations.run_exclusively(request.spec().name(),
                                                       create_and_start_vm(term, request));
}

Task<Result<v1::Vm>> adopt_vm(LeadershipTerm& term, const v1::AdoptVmRequest& request) {
  CO_RETURN_IF_ERROR(validate_name("vm", request.name()));
  wire::InspectDomainRequest inspection;
  inspection.set_name(request.name());
  CO_ASSIGN_OR_RETURN(const auto domain, co_await term.host_client.call(request.host(), wire::kInspectDomain,
                                                                        inspection, kDomainCallTimeout));
  v1::CreateVmRequest creation;
  *creation.mutable_spec() = domain.spec();
  *creation.mutable_disks() = domain.spec().qemu().domain().disks();
  creation.set_host(request.host());
  creation.set_is_stopped(!domain.is_running());
  co_return co_await term.vm_creations.run_exclusively(request.name(), create_and_start_vm(term, creation));
>>>>>>> f59c5a9
}

Result<v1::VmList> list_vms(LeadershipTerm& term, const v1::ListRequest& request) {
  RETURN_IF_ERROR(check_host_filter(term, request));
  v1::VmList list;
  fill_page(term.inventory.vms, request.page_token(), list, [&](const auto& group) {
    const bool is_match = request.host().empty() || get_attached_host(group->record) == request.host();
    return is_match ? &(*list.add_vms() = describe_vm(term, *group)) : nullptr;
  });
  return list;
}

Result<v1::Vm> get_vm(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const auto group, term.inventory.find_vm(request.name()));
  return describe_vm(term, *group);
}

<<<<<<< released
// Starts a VM that no reporting host has.
Task<Result<>> boot_vm(LeadershipTerm& term, Group& group, const v1::StartVmRequest& request,
                       CommandAttempt& attempt) {
  const stored::Group previous = group.record;
  if (!request.host().empty()) {
    CO_ASSIGN_OR_RETURN(const auto host, term.inventory.find_host(request.host()));
    CO_RETURN_IF_ERROR(check_destination(*host, get_boot_demand(group)));
  }
  // A VM that was started passed this check then, or predates it.
  if (!previous.should_run()) {
    CO_RETURN_IF_ERROR(term.inventory.mac_addresses.check_addresses_are_free(group.record));
  }
  {
    const auto batch = term.inventory.begin_batch();
    attempt.claim_group(group, kOwnershipScope, [](const std::string& /*scope*/) { return true; });
    group.record.set_should_run(true);
    term.inventory.save_group(group);
  }
  const Result<> result = co_await start_locked_vm(term, group, request.host());
  if (result || result.error().code == ErrorCode::kPending) {
    co_return result;
  }
  if (previous.should_run()) {
    co_return make_pending_error(result.error());
  }
  const auto batch = term.inventory.begin_batch();
  group.record.set_should_run(false);
  group.record.set_preferred_host(previous.preferred_host());
  term.inventory.save_group(group);
  attempt.record_rollback();
  co_return result;
}

Task<Result<v1::Vm>> start_vm(LeadershipTerm& term, const v1::StartVmRequest& request,
                              CommandAttempt& attempt) {
  if (attempt.is_continuation()) {
    co_return check_start_has_ended(term, attempt);
  }
||||||| 3101ec1
Task<Result<v1::Vm>> start_vm(LeadershipTerm& term, const v1::StartVmRequest& request) {
=======
Task<Result<v1::Vm>> set_anti_affinity(LeadershipTerm& term, const v1::SetVmAntiAffinityRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_migrating_group(term.inventory.find_vm(request.name())));
  ResourceRequest demand = group->demand;
  CO_ASSIGN_OR_RETURN(demand.anti_affinity_groups, parse_anti_affinity_groups(request.groups()));
  for (const std::string& host_name : group->hosts) {
    if (const Result<> check = check_anti_affinity(*term.inventory.hosts.at(host_name), demand); !check) {
      co_return make_error(check.error().code, "{}; migrate one of the two VMs first", check.error().message);
    }
  }
  term.inventory.edit_record(*group)->mutable_vm()->mutable_anti_affinity_groups()->Assign(
      demand.anti_affinity_groups.begin(), demand.anti_affinity_groups.end());
  co_return describe_vm(term, *group);
}

Task<Result<v1::Vm>> start_vm(LeadershipTerm& term, const v1::StartVmRequest& request) {
>>>>>>> f59c5a9
  CO_RETURN_IF_ERROR(check_host_filter(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(term.inventory.find_vm(request.name()), kLockTimeout));
  CO_RETURN_IF_ERROR(attempt.check_unclaimed(*group, kExistenceScope));
  stored::Group& record = group->record;
  auto owner_status = co_await term.groups.refresh_group(*group);
  if (owner_status) {
    // The close of a pending stop may be in transit.
    const auto confirmed = co_await term.groups.confirm_owner(*group);
    owner_status = confirmed ? std::optional(*confirmed) : std::nullopt;
  }
  if ((owner_status && has_guest_exited(*owner_status)) ||
      (!owner_status && co_await term.groups.is_closing(*group))) {
    CO_RETURN_IF_ERROR(co_await term.groups.detach_group(*group));
  }
  const auto current_host = term.inventory.find_host(get_attached_host(record));
  if (!current_host || (*current_host)->is_timed_out) {
<<<<<<< released
    CO_RETURN_IF_ERROR(co_await boot_vm(term, *group, request, attempt));
    co_return describe_vm(term, *group);
  }
  if (!request.host().empty() && request.host() != (*current_host)->get_name()) {
||||||| 3101ec1
    CO_RETURN_IF_ERROR(co_await start_locked_vm(term, *group, request.host(), group->record.should_run()));
  } else if (request.host().empty() || request.host() == (*current_host)->get_name()) {
    group->record.set_should_run(true);
    term.inventory.save_group(*group);
  } else {
=======
    CO_RETURN_IF_ERROR(co_await start_locked_vm(term, *group, request.host(), group->record.should_run()));
  } else if (request.host().empty() || request.host() == (*current_host)->get_name()) {
    term.inventory.edit_record(*group)->set_should_run(true);
  } else {
>>>>>>> f59c5a9
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is already on host {}; migrate it instead",
                         request.name(), (*current_host)->get_name());
  }
  // The guest may have powered itself off, which the reconciler would later apply in place of this start.
  if (!owner_status && (record.has_owner() || !record.should_run())) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "host {} has not confirmed whether vm {} runs; repeat the command when it has",
                         (*current_host)->get_name(), request.name());
  }
  const auto batch = term.inventory.begin_batch();
  attempt.claim_group(*group, kOwnershipScope,
                      [](const std::string& scope) { return scope == kOwnershipScope; });
  record.set_should_run(true);
  group->reason.clear();
  term.inventory.save_group(*group);
  co_return owner_status ? describe_vm(term, *group) : check_start_has_ended(term, attempt);
}

Task<Result<v1::Vm>> stop_vm(LeadershipTerm& term, const v1::NameRequest& request, CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_for_command(term, attempt, term.inventory.find_vm(request.name())));
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group, attempt, kOwnershipScope));
  co_return describe_vm(term, *group);
}

Task<Result<wire::Empty>> delete_vm(LeadershipTerm& term, const v1::DeleteVmRequest& request,
                                    CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_for_command(term, attempt, term.inventory.find_vm(request.name())));
  const bool was_stopped =
      !attempt.is_continuation() && !group->record.should_run() && !may_have_owner(group->record);
  CO_RETURN_IF_ERROR(
      co_await stop_locked_vm(term, *group, attempt, kExistenceScope, request.discard_unflushed()));
  if (const Result<> deletion = co_await delete_stopped_vm(term, *group); !deletion) {
    co_return was_stopped ? Failure(deletion.error()) : make_pending_error(deletion.error());
  }
  co_return wire::Empty();
}

Task<Result<wire::Empty>> release_vm(LeadershipTerm& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_adopted_vm(term, request.name()));
  if (!group->record.disks().empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "vm {} still has disk {}; copy it out and detach it first", request.name(),
                         group->record.disks(0));
  }
  if (group->record.has_owner()) {
    wire::ChangeDomainRequest change;
    change.set_release(true);
    CO_RETURN_IF_ERROR(co_await change_domain(term, *group, change));
  }
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group));
  CO_RETURN_IF_ERROR(co_await delete_stopped_vm(term, *group));
  co_return wire::Empty();
}

Result<std::shared_ptr<Group>> find_running_vm(LeadershipTerm& term, const std::string& name) {
  ASSIGN_OR_RETURN(auto group, term.inventory.find_vm(name));
  if (!group->record.has_owner()) {
    return make_error(ErrorCode::kFailedPrecondition, "vm {} is not running", name);
  }
  return group;
}

// A guest that a handoff has paused gets the button on whichever host resumes it.
Task<Result<v1::Vm>> shut_down_vm(LeadershipTerm& term, const v1::NameRequest& request,
                                  CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const auto group, attempt.is_continuation()
                                            ? term.inventory.find_group(attempt.get_claim().group_id())
                                            : find_running_vm(term, request.name()));
  if (attempt.is_continuation() && !group->record.should_run()) {
    co_return describe_vm(term, *group);
  }
  attempt.claim_group(*group, kPowerButtonScope,
                      [](const std::string& scope) { return scope == kPowerButtonScope; });
  for (const TimePoint deadline = get_time() + kPowerButtonTimeout;;) {
    CO_RETURN_IF_ERROR(attempt.check_not_overridden());
    CO_RETURN_IF_ERROR(attempt.reject_unless_continuation(find_running_vm(term, request.name())));
    wire::PressPowerButtonRequest host_request;
    host_request.set_group_id(group->get_id());
    const bool was_migrating = group->migration != nullptr;
    bool has_answer = false;
    const auto pressed =
        co_await term.host_client.call_group(*group, group->record.owner().host(), wire::kPressPowerButton,
                                             host_request, kPowerButtonCallTimeout, &has_answer);
    if (pressed) {
      co_return describe_vm(term, *group);
    }
    // An earlier attempt may have pressed the button, unless the VM's driver has none.
    const bool lacks_button =
        pressed.error().code == ErrorCode::kFailedPrecondition && !group->record.vm().has_qemu();
    if (!has_answer || (attempt.is_continuation() && !lacks_button)) {
      co_return make_pending_error(pressed.error());
    }
    if (!(was_migrating || group->migration) || get_time() > deadline) {
      co_return Failure(pressed.error());
    }
    co_await sleep_for(kPowerButtonRetryInterval);
  }
}

// Whether the recorded owner may lack a guest that continues to run.
bool is_guest_in_transition(const LeadershipTerm& term, const Group& group) {
  const auto owner = term.inventory.find_host(group.record.owner().host());
  return owner && !(*owner)->is_timed_out &&
         (group.migration || (*owner)->record.is_restarting() ||
          (*owner)->unconfirmed_group_ids.contains(group.get_id()));
}

// The last host of a stopped VM keeps its console. A migration's source may have that of an earlier boot.
Task<Result<wire::ReadConsoleResponse>> read_console(LeadershipTerm& term,
                                                     const v1::ReadConsoleRequest& request) {
  for (const TimePoint deadline = get_time() + kConsoleTimeout;;) {
    CO_ASSIGN_OR_RETURN(const auto group, term.inventory.find_vm(request.name()));
    wire::ReadConsoleRequest host_request;
    host_request.set_group_id(group->get_id());
    host_request.set_offset(request.offset());
    const std::string host_name = group->record.last_host();
    const bool was_in_transition = is_guest_in_transition(term, *group);
    auto response = co_await term.host_client.call(host_name, wire::kReadConsole, host_request);
    if (!response && !group->record.has_owner()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "vm {} is not running, and no host has its console", request.name());
    }
    const bool may_succeed_later =
        was_in_transition || is_guest_in_transition(term, *group) || group->record.last_host() != host_name;
    if ((response && !response->is_final()) || !may_succeed_later || get_time() > deadline) {
      co_return response;
    }
    co_await sleep_for(kConsoleRetryInterval);
  }
}

}  // namespace

void add_vm_methods(ApiRouter& router) {
  router.add_method("CreateVm", create_vm);
  router.add_method("AdoptVm", adopt_vm);
  router.add_method("ReleaseVm", release_vm);
  router.add_method("AttachVmDisk", attach_vm_disk);
  router.add_method("DetachVmDisk", detach_vm_disk);
  router.add_method("ListVms", list_vms);
  router.add_method("GetVm", get_vm);
  router.add_method("SetVmAntiAffinity", set_anti_affinity);
  router.add_method("StartVm", start_vm);
  router.add_method("StopVm", stop_vm);
  router.add_method("ShutDownVm", shut_down_vm);
  router.add_method("DeleteVm", delete_vm);
  router.add_method("ReadConsole", read_console);
}

}  // namespace handoff::controller
