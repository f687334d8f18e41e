#include "controller/handlers/cluster_summary.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/crash_backoff.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "protocol/qemu_machine.h"

namespace handoff::controller {
namespace {

constexpr Duration kPowerButtonTimeout = 20s;
// Above the host's own timeout, so that a press is not reported as failed while the host waits for QEMU.
constexpr Duration kPowerButtonCallTimeout = 10s;
constexpr Duration kPowerButtonRetryInterval = 50ms;
// Below the timeout of the API method.
constexpr Duration kConsoleTimeout = 45s;
constexpr Duration kConsoleRetryInterval = 50ms;
constexpr uint64_t kMaxVcpuCount = 1024;
constexpr uint64_t kMaxMemorySize = 16 * kTiB;

v1::Vm describe_vm(const Term& term, const Group& group) {
  const stored::Group& record = group.record;
  v1::Vm description;
  description.set_name(group.get_name());
  description.set_state(get_vm_state(term, group));
  description.set_host(get_attached_host(record));
  *description.mutable_disks() = record.disks();
  *description.mutable_spec() = record.vm();
  for (int index = 0; index < record.vm().qemu().network_devices_size(); ++index) {
    description.mutable_spec()->mutable_qemu()->mutable_network_devices(index)->set_mac_address(
        wire::get_mac_address(record.vm(), index));
  }
  description.set_epoch(record.epoch());
  description.set_migration_id(group.migration ? group.migration->id() : 0);
  description.set_restart_count(record.restart_count());
  description.set_reason(get_vm_reason(term, group));
  description.set_last_crash(record.last_crash());
  description.set_create_time_ns(record.create_time_ns());
  return description;
}

Result<stored::Group> make_vm_record(Term& term, const v1::CreateVmRequest& request) {
  const wire::VmSpec& spec = request.spec();
  stored::Group record;
  record.set_id(term.context.generate_id());
  *record.mutable_disks() = request.disks();
  *record.mutable_vm() = spec;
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
  return record;
}

// Moves standalone disks into the group `record`.
Task<Result<std::shared_ptr<Group>>> create_vm_group(Term& term, stored::Group record) {
  std::vector<GroupLock> disk_groups;
  const TimePoint deadline = get_time() + kLockTimeout;
  // Locking in name order prevents a deadlock between two creations.
  for (const std::string& disk_name : std::set(record.disks().begin(), record.disks().end())) {
    CO_ASSIGN_OR_RETURN(GroupLock group,
                        co_await lock_standalone_disk(term, disk_name, deadline - get_time()));
    CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, *group));
    disk_groups.push_back(std::move(group));
  }
  for (const GroupLock& group : disk_groups) {
    CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(*group));
  }
  co_return term.groups.merge_groups(std::move(record));
}

// After a failure a stopped VM stays stopped. The reconciler continues with any other VM.
Task<Result<>> start_locked_vm(Term& term, Group& group, std::string host_name, bool was_started) {
  group.record.set_should_run(true);
  group.record.set_needs_restart(false);
  reset_crash_backoff(group);
  if (!host_name.empty()) {
    group.record.set_preferred_host(host_name);
  }
  // A VM that was started passed this check then, or predates it.
  Result<> result =
      was_started ? Result<>() : term.inventory.mac_addresses.check_addresses_are_free(group.record);
  if (result) {
    result = co_await term.groups.start_vm(group, host_name, StartCause::kCommand);
  }
  if (!result) {
    if (!was_started) {
      group.record.set_should_run(false);
    }
    group.reason = sanitize_reason(result.error().message);
    term.inventory.save_group(group);
    term.reconciler.request_reconciliation(group.get_id());
  }
  co_return result;
}

// Whether the owner's host is known to have ended the guest.
Task<bool> has_stop_begun(Term& term, const Group& group) {
  if (!group.record.has_owner()) {
    co_return true;
  }
  const auto host_status = co_await term.host_client.fetch_status(group.record.owner().host());
  if (!host_status) {
    const auto host = term.inventory.find_host(group.record.owner().host());
    co_return host&& has_guest_ended(**host, group);
  }
  const wire::GroupStatus* status = find_group_status(**host_status, group.get_id());
  co_return status == nullptr || status->state() == wire::GROUP_STATE_CLOSING;
}

// After a failure the reconciler completes a stop that has begun. Any other VM keeps running.
Task<Result<>> stop_locked_vm(Term& term, Group& group, bool discard_if_full = false) {
  const stored::Group previous = group.record;
  const auto owner = term.inventory.find_host(previous.owner().host());
  const bool was_owner_up = owner && !(*owner)->is_timed_out;
  group.record.set_should_run(false);
  group.reason.clear();
  term.inventory.save_group(group);
  Result<> result = co_await term.migrations.end_migration(group, "the VM is being stopped");
  if (result) {
    co_await term.groups.refresh_group(group);
    result = co_await term.groups.detach_group(group, discard_if_full,
                                               discard_if_full ? GracePeriods::kSkip : GracePeriods::kApply);
  }
  if (!result) {
    if (!co_await has_stop_begun(term, group)) {
      group.record.set_should_run(previous.should_run());
      if (was_owner_up && !(*owner)->record.is_restarting() &&
          get_time() >= (*owner)->reports.get_last_report_time() + term.context.options.node_timeout) {
        group.record.set_unanswered_stop_epoch(previous.epoch());
      }
      term.inventory.save_group(group);
    }
    term.reconciler.request_reconciliation(group.get_id());
  }
  co_return result;
}

Task<Result<>> delete_stopped_vm(Term& term, Group& group) {
  CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(group));
  term.groups.split_group(group);
  co_return {};
}

Task<Result<v1::Vm>> create_and_start_vm(Term& term, const v1::CreateVmRequest& request) {
  CO_ASSIGN_OR_RETURN(stored::Group record, make_vm_record(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(co_await create_vm_group(term, std::move(record))));
  if (!request.is_stopped()) {
    Result<> start = co_await start_locked_vm(term, *group, request.host(), /*was_started=*/false);
    if (!start && (is_attached(group->record) || !co_await delete_stopped_vm(term, *group))) {
      start.error().message += fmt::format("; vm {} was created nevertheless", group->get_name());
    }
    CO_RETURN_IF_ERROR(start);
  }
  co_return describe_vm(term, *group);
}

Task<Result<v1::Vm>> create_vm(Term& term, const v1::CreateVmRequest& request) {
  return term.vm_creations.run_exclusively(request.spec().name(), create_and_start_vm(term, request));
}

Result<v1::VmList> list_vms(Term& term, const v1::ListRequest& request) {
  RETURN_IF_ERROR(check_host_filter(term, request));
  v1::VmList list;
  fill_page(term.inventory.vms, request.page_token(), list, [&](const auto& group) {
    const bool is_match = request.host().empty() || get_attached_host(group->record) == request.host();
    return is_match ? &(*list.add_vms() = describe_vm(term, *group)) : nullptr;
  });
  return list;
}

Result<v1::Vm> get_vm(Term& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const auto group, term.inventory.find_vm(request.name()));
  return describe_vm(term, *group);
}

Task<Result<v1::Vm>> start_vm(Term& term, const v1::StartVmRequest& request) {
  CO_RETURN_IF_ERROR(check_host_filter(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(term.inventory.find_vm(request.name()), kLockTimeout));
  co_await term.groups.wait_for_predecessor_closes(*group);
  const auto owner_status = co_await term.groups.refresh_group(*group);
  if ((owner_status && has_guest_exited(*owner_status)) ||
      (!owner_status && co_await term.groups.is_closing(*group))) {
    CO_RETURN_IF_ERROR(co_await term.groups.detach_group(*group));
  }
  const auto current_host = term.inventory.find_host(get_attached_host(group->record));
  if (!current_host || (*current_host)->is_timed_out) {
    CO_RETURN_IF_ERROR(co_await start_locked_vm(term, *group, request.host(), group->record.should_run()));
  } else if (request.host().empty() || request.host() == (*current_host)->get_name()) {
    // The guest may have powered itself off, which the reconciler would later apply in place of this start.
    if (!owner_status && group->record.has_owner()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "host {} has not confirmed whether vm {} runs; repeat the command when it has",
                           group->record.owner().host(), request.name());
    }
    group->record.set_should_run(true);
    group->record.clear_unanswered_stop_epoch();
    term.inventory.save_group(*group);
  } else {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is already on host {}; migrate it instead",
                         request.name(), (*current_host)->get_name());
  }
  co_return describe_vm(term, *group);
}

Task<Result<v1::Vm>> stop_vm(Term& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_migrating_group(term.inventory.find_vm(request.name())));
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group));
  co_return describe_vm(term, *group);
}

Task<Result<wire::Empty>> delete_vm(Term& term, const v1::DeleteVmRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_migrating_group(term.inventory.find_vm(request.name())));
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group, request.discard_unflushed()));
  CO_RETURN_IF_ERROR(co_await delete_stopped_vm(term, *group));
  co_return wire::Empty();
}

Result<std::shared_ptr<Group>> find_running_vm(Term& term, const std::string& name) {
  ASSIGN_OR_RETURN(auto group, term.inventory.find_vm(name));
  if (!group->record.has_owner()) {
    return make_error(ErrorCode::kFailedPrecondition, "vm {} is not running", name);
  }
  return group;
}

// A guest that a handoff has paused gets the button on whichever host resumes it.
Task<Result<v1::Vm>> shut_down_vm(Term& term, const v1::NameRequest& request) {
  for (const TimePoint deadline = get_time() + kPowerButtonTimeout;;) {
    CO_ASSIGN_OR_RETURN(const auto group, find_running_vm(term, request.name()));
    wire::PressPowerButtonRequest host_request;
    host_request.set_group_id(group->get_id());
    const bool was_migrating = group->migration != nullptr;
    const auto pressed = co_await term.host_client.call(group->record.owner().host(), wire::kPressPowerButton,
                                                        host_request, kPowerButtonCallTimeout);
    if (pressed) {
      co_return describe_vm(term, *group);
    }
    if (!(was_migrating || group->migration) || get_time() > deadline) {
      co_return Failure(pressed.error());
    }
    co_await sleep_for(kPowerButtonRetryInterval);
  }
}

// Whether the recorded owner may lack a guest that continues to run.
bool is_guest_in_transition(const Term& term, const Group& group) {
  const auto owner = term.inventory.find_host(group.record.owner().host());
  return owner && !(*owner)->is_timed_out &&
         (group.migration || (*owner)->record.is_restarting() ||
          (*owner)->unconfirmed_group_ids.contains(group.get_id()));
}

// The last host of a stopped VM keeps its console. A migration's source may have that of an earlier boot.
Task<Result<wire::ReadConsoleResponse>> read_console(Term& term, const v1::ReadConsoleRequest& request) {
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
  router.add_method("ListVms", list_vms);
  router.add_method("GetVm", get_vm);
  router.add_method("StartVm", start_vm);
  router.add_method("StopVm", stop_vm);
  router.add_method("ShutDownVm", shut_down_vm);
  router.add_method("DeleteVm", delete_vm);
  router.add_method("ReadConsole", read_console);
}

}  // namespace handoff::controller
