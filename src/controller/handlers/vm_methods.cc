#include "controller/handlers/vm_lifecycle.h"
#include "controller/state/group_record.h"
#include "controller/state/host_placement.h"

namespace handoff::controller {
namespace {

// During a wave, each page waits for the commit of the changes that it shows.
constexpr size_t kMaxVmPageSize = kMiB;
// A commit has dozens of steps, and each can wait for one such part of a page.
constexpr int kListedVmsPerStep = 64;
constexpr Duration kPowerButtonTimeout = 20s;
// Above the timeouts with which the host waits for QEMU.
constexpr Duration kPowerButtonCallTimeout = 10s;
constexpr Duration kPowerButtonRetryInterval = 50ms;
// Below the timeout of the API method.
constexpr Duration kConsoleTimeout = 45s;
constexpr Duration kConsoleRetryInterval = 50ms;

Task<Result<v1::Vm>> create_vm(LeadershipTerm& term, const v1::CreateVmRequest& request,
                               CommandAttempt& attempt) {
  if (attempt.is_continuation()) {
    co_return check_start_has_ended(term, attempt);
  }
  if (request.spec().qemu().has_domain() || request.spec().qemu().machine().is_libvirt_domain() ||
      request.spec().has_external_management()) {
    co_return make_error(ErrorCode::kInvalidArgument, "only AdoptVm creates a VM from a libvirt domain");
  }
  co_return co_await term.vm_creations.run_exclusively(request.spec().name(),
                                                       create_and_start_vm(term, request, attempt));
}

Task<Result<v1::VmList>> list_vms(LeadershipTerm& term, const v1::ListRequest& request) {
  CO_RETURN_IF_ERROR(check_host_filter(term, request));
  v1::VmList list;
  const auto add_vm = [&](const auto& group) { return &(*list.add_vms() = describe_vm(term, *group)); };
  if (request.host().empty()) {
    const auto& vms = term.inventory.vms;
    size_t size = 0;
    for (auto entry = vms.upper_bound(request.page_token()); entry != vms.end();) {
      size += add_vm(entry->second)->ByteSizeLong();
      const std::string name = (entry++)->first;
      if (size >= kMaxVmPageSize) {
        list.set_next_page_token(name);
        break;
      }
      if (list.vms_size() % kListedVmsPerStep == 0) {
        co_await sleep_for(0s);
        entry = vms.upper_bound(name);
      }
    }
    co_return std::move(list);
  }
  std::map<std::string, const Group*> host_vms;
  for (const GroupId group_id : term.inventory.hosts.at(request.host())->group_ids) {
    const Group& group = *term.inventory.groups.at(group_id);
    if (group.record.has_vm() && get_attached_host(group.record) == request.host()) {
      host_vms[group.get_name()] = &group;
    }
  }
  fill_page(host_vms, request.page_token(), list, add_vm);
  co_return std::move(list);
}

Result<v1::Vm> get_vm(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const auto group, term.inventory.find_vm(request.name()));
  return describe_vm(term, *group);
}

Task<Result<v1::Vm>> set_anti_affinity(LeadershipTerm& term, const v1::SetVmAntiAffinityRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await term.groups.lock_migrating_group(
                                                 term.inventory.find_vm(request.name()), kShortLockTimeout));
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

Task<Result<v1::Vm>> set_restart_priority(LeadershipTerm& term,
                                          const v1::SetVmRestartPriorityRequest& request) {
  CO_RETURN_IF_ERROR(validate_restart_priority(request.priority()));
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await term.groups.lock_migrating_group(
                                                 term.inventory.find_vm(request.name()), kShortLockTimeout));
  term.inventory.edit_record(*group)->mutable_vm()->set_restart_priority(request.priority());
  term.restart_planner.invalidate_plan();
  co_return describe_vm(term, *group);
}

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
    record_start(*term.inventory.edit_record(group), request.host());
  }
  const Result<> result = co_await start_locked_vm(term, group, request.host());
  if (result || result.error().code == ErrorCode::kPending) {
    co_return result;
  }
  if (previous.should_run()) {
    co_return make_pending_error(result.error());
  }
  const auto batch = term.inventory.begin_batch();
  const auto record = term.inventory.edit_record(group);
  record_stop(*record);
  record->set_preferred_host(previous.preferred_host());
  attempt.record_rollback();
  co_return result;
}

Task<Result<v1::Vm>> start_vm(LeadershipTerm& term, const v1::StartVmRequest& request,
                              CommandAttempt& attempt) {
  if (attempt.is_continuation()) {
    co_return check_start_has_ended(term, attempt);
  }
  CO_RETURN_IF_ERROR(check_host_filter(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(term.inventory.find_vm(request.name()), kLockTimeout));
  CO_RETURN_IF_ERROR(check_not_externally_managed(group->record));
  CO_RETURN_IF_ERROR(attempt.check_scope_is_unclaimed(*group, kExistenceScope));
  const stored::Group& record = group->record;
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
    CO_RETURN_IF_ERROR(co_await boot_vm(term, *group, request, attempt));
    co_return describe_vm(term, *group);
  }
  if (!request.host().empty() && request.host() != (*current_host)->get_name()) {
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
  group->reason.clear();
  term.inventory.edit_record(*group)->set_should_run(true);
  co_return owner_status ? describe_vm(term, *group) : check_start_has_ended(term, attempt);
}

Task<Result<v1::Vm>> stop_vm(LeadershipTerm& term, const v1::StopVmRequest& request,
                             CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_vm_on_host(term, attempt, request.name(), request.expected_host()));
  CO_RETURN_IF_ERROR(co_await stop_locked_vm(term, *group, attempt, kOwnershipScope));
  co_return describe_vm(term, *group);
}

Task<Result<wire::Empty>> delete_vm(LeadershipTerm& term, const v1::DeleteVmRequest& request,
                                    CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await lock_vm_on_host(term, attempt, request.name(), request.expected_host()));
  const bool was_stopped =
      !attempt.is_continuation() && !group->record.should_run() && !may_have_owner(group->record);
  CO_RETURN_IF_ERROR(
      co_await stop_locked_vm(term, *group, attempt, kExistenceScope, request.discard_unflushed()));
  if (const Result<> deletion = co_await delete_stopped_vm(term, *group); !deletion) {
    co_return was_stopped ? Failure(deletion.error()) : make_pending_error(deletion.error());
  }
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
  CO_ASSIGN_OR_RETURN(const auto group,
                      attempt.is_continuation()
                          ? term.inventory.find_group(GroupId(attempt.get_claim().group_id()))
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

// `is_selected` says which of the VMs without that value receive it.
Task<Result<wire::Empty>> set_start_marks(Inventory& inventory, bool is_marked,
                                          std::function<bool(const stored::Group&)> is_selected) {
  RecordPacer pacer;
  for (auto entry = inventory.vms.begin(); entry != inventory.vms.end();) {
    const auto [name, group] = *entry;
    if (group->record.is_marked_for_start() != is_marked && is_selected(group->record)) {
      inventory.edit_record(*group)->set_is_marked_for_start(is_marked);
    }
    co_await pacer.count_record();
    entry = inventory.vms.upper_bound(name);
  }
  co_return wire::Empty();
}

Task<Result<wire::Empty>> mark_running_vms(LeadershipTerm& term, const wire::Empty& /*request*/) {
  return set_start_marks(term.inventory, true, [](const stored::Group& record) {
    return record.should_run() && !is_externally_managed(record);
  });
}

Task<Result<wire::Empty>> unmark_vms(LeadershipTerm& term, const v1::UnmarkVmsRequest& request) {
  return set_start_marks(term.inventory, false, [&request](const stored::Group& record) {
    return record.should_run() || request.includes_stopped_vms();
  });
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
  router.add_method("ListVms", list_vms);
  router.add_method("GetVm", get_vm);
  router.add_method("SetVmAntiAffinity", set_anti_affinity);
  router.add_method("SetVmRestartPriority", set_restart_priority);
  router.add_method("StartVm", start_vm);
  router.add_method("StopVm", stop_vm);
  router.add_method("ShutDownVm", shut_down_vm);
  router.add_method("MarkRunningVms", mark_running_vms);
  router.add_method("UnmarkVms", unmark_vms);
  router.add_method("DeleteVm", delete_vm);
  router.add_method("ReadConsole", read_console);
}

}  // namespace handoff::controller
