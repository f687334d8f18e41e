#include <boost/algorithm/string/case_conv.hpp>

#include "base/common/names.h"
#include "controller/handlers/cluster_summary.h"
#include "controller/handlers/domain_changes.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/crash_backoff.h"
#include "controller/state/group_record.h"
#include "controller/state/vm_state.h"
#include "protocol/guest_identity.h"

namespace handoff::controller {
namespace {

constexpr Duration kPowerButtonTimeout = 20s;
constexpr Duration kPowerButtonRetryInterval = 50ms;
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
  *description.mutable_spec() = omit_domain_contents(record.vm());
  description.set_epoch(record.epoch());
  description.set_migration_id(group.migration ? group.migration->id() : 0);
  description.set_restart_count(record.restart_count());
  description.set_reason(get_vm_reason(term.inventory, group));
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
  RETURN_IF_ERROR(check_limit("vcpu_count", spec.vcpu_count(), kMaxVcpuCount));
  RETURN_IF_ERROR(check_limit("memory_bytes", spec.memory_bytes(), kMaxMemorySize));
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
Task<Result<std::shared_ptr<Group>>> create_vm_group(LeadershipTerm& term, stored::Group record) {
  std::vector<GroupLock> disk_groups;
  // Locking in name order prevents a deadlock between two creations.
  for (const std::string& disk_name : std::set(record.disks().begin(), record.disks().end())) {
    CO_ASSIGN_OR_RETURN(GroupLock group, co_await lock_standalone_disk(term, disk_name));
    CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, *group));
    disk_groups.push_back(std::move(group));
  }
  for (const GroupLock& group : disk_groups) {
    CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(*group));
  }
  co_return term.groups.merge_groups(std::move(record));
}

// After a failure a stopped VM stays stopped. The reconciler continues with any other VM.
Task<Result<>> start_locked_vm(LeadershipTerm& term, Group& group, std::string host_name, bool was_started) {
  // The first attempt to open the group stores these changes.
  stored::Group& record = term.inventory.edit_without_saving(group);
  record.set_should_run(true);
  record.set_needs_restart(false);
  reset_crash_backoff(group);
  if (!host_name.empty()) {
    record.set_preferred_host(host_name);
  }
  // A VM that was started passed this check then, or predates it.
  Result<> result =
      was_started ? Result<>() : term.inventory.mac_addresses.check_addresses_are_free(group.record);
  if (result) {
    result = co_await term.groups.start_vm(group, host_name, StartCause::kCommand);
  }
  if (!result) {
    group.reason = sanitize_reason(result.error().message);
    term.inventory.edit_record(group)->set_should_run(was_started);
    term.reconciler.request_reconciliation(group.get_id());
  }
  co_return result;
}

// Whether the owner's host is known to have ended the guest.
Task<bool> has_stop_begun(LeadershipTerm& term, const Group& group) {
  if (!group.record.has_owner()) {
    co_return true;
  }
  const auto host_status = co_await term.host_client.fetch_status(group.record.owner().host());
  const wire::GroupStatus* status = host_status ? find_group_status(**host_status, group.get_id()) : nullptr;
  co_return host_status && (status == nullptr || status->state() == wire::GROUP_STATE_CLOSING);
}

// After a failure the reconciler completes a stop that has begun. Any other VM keeps running.
Task<Result<>> stop_locked_vm(LeadershipTerm& term, Group& group, bool discard_if_full = false) {
  const stored::Group previous = group.record;
  group.reason.clear();
  record_stop(*term.inventory.edit_record(group));
  Result<> result = co_await term.migrations.end_migration(group, "the VM is being stopped");
  if (result) {
    co_await term.groups.refresh_group(group);
    result = co_await term.groups.detach_group(group, discard_if_full);
  }
  if (!result) {
    if (!co_await has_stop_begun(term, group)) {
      const auto record = term.inventory.edit_record(group);
      record->set_should_run(previous.should_run());
      record->set_has_unrecorded_stop(previous.has_unrecorded_stop());
    }
    term.reconciler.request_reconciliation(group.get_id());
  }
  co_return result;
}

Task<Result<>> delete_stopped_vm(LeadershipTerm& term, Group& group) {
  CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(group));
  term.groups.split_group(group);
  co_return {};
}

Task<Result<v1::Vm>> create_and_start_vm(LeadershipTerm& term, const v1::CreateVmRequest& request) {
  CO_ASSIGN_OR_RETURN(stored::Group record, make_vm_record(term, request));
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
  }
  co_return describe_vm(term, *group);
}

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
  CO_RETURN_IF_ERROR(check_host_filter(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(term.inventory.find_vm(request.name())));
  const auto owner_status = co_await term.groups.refresh_group(*group);
  if (owner_status && has_guest_exited(*owner_status)) {
    CO_RETURN_IF_ERROR(co_await term.groups.detach_group(*group));
  }
  const auto current_host = term.inventory.find_host(get_attached_host(group->record));
  if (!current_host || (*current_host)->is_timed_out) {
    CO_RETURN_IF_ERROR(co_await start_locked_vm(term, *group, request.host(), group->record.should_run()));
  } else if (request.host().empty() || request.host() == (*current_host)->get_name()) {
    term.inventory.edit_record(*group)->set_should_run(true);
  } else {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is already on host {}; migrate it instead",
                         request.name(), (*current_host)->get_name());
  }
  co_return describe_vm(term, *group);
}

Task<Result<v1::Vm>> stop_vm(LeadershipTerm& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_migrating_group(term.inventory.find_vm(request.name())));
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group));
  co_return describe_vm(term, *group);
}

Task<Result<wire::Empty>> delete_vm(LeadershipTerm& term, const v1::DeleteVmRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_migrating_group(term.inventory.find_vm(request.name())));
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group, request.discard_unflushed()));
  CO_RETURN_IF_ERROR(co_await delete_stopped_vm(term, *group));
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
Task<Result<v1::Vm>> shut_down_vm(LeadershipTerm& term, const v1::NameRequest& request) {
  for (const TimePoint deadline = get_time() + kPowerButtonTimeout;;) {
    CO_ASSIGN_OR_RETURN(const auto group, find_running_vm(term, request.name()));
    wire::PressPowerButtonRequest host_request;
    host_request.set_group_id(group->get_id());
    const bool was_migrating = group->migration != nullptr;
    const auto pressed =
        co_await term.host_client.call(group->record.owner().host(), wire::kPressPowerButton, host_request);
    if (pressed) {
      co_return describe_vm(term, *group);
    }
    if (!(was_migrating || group->migration) || get_time() > deadline) {
      co_return Failure(pressed.error());
    }
    co_await sleep_for(kPowerButtonRetryInterval);
  }
}

// The last host of a stopped VM keeps its console.
Task<Result<wire::ReadConsoleResponse>> read_console(LeadershipTerm& term,
                                                     const v1::ReadConsoleRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto group, term.inventory.find_vm(request.name()));
  wire::ReadConsoleRequest host_request;
  host_request.set_group_id(group->get_id());
  host_request.set_offset(request.offset());
  auto response = co_await term.host_client.call(group->record.last_host(), wire::kReadConsole, host_request);
  if (!response && !group->record.has_owner()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is not running, and no host has its console",
                         request.name());
  }
  co_return response;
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
