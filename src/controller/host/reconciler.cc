#include "controller/host/reconciler.h"

#include <boost/container_hash/hash.hpp>

#include "controller/state/crash_backoff.h"
#include "controller/state/group_record.h"
#include "controller/state/vm_crashes.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentReconciliationCount = 1024;

size_t compute_report_hash(const wire::HostStatus& status) {
  size_t hash = status.incarnation();
  for (const wire::GroupStatus& group : status.groups()) {
    boost::hash_combine(hash, std::tuple(group.group_id(), group.state(), group.epoch(),
                                         group.is_vm_running(), group.migration_id(), group.domain_digest()));
  }
  return hash;
}

}  // namespace

Reconciler::Reconciler(const TermContext& context, GroupManager& groups, UnrecordedGroups& unrecorded_groups,
                       LayoutPublisher& layout_publisher, TakeoverGate& takeover_gate,
                       RestartPlanner& restart_planner)
    : inventory_(context.inventory),
      groups_(groups),
      unrecorded_groups_(unrecorded_groups),
      layout_publisher_(layout_publisher),
      restart_planner_(restart_planner),
      reconciliations_(
          "reconciliation",
          {[] { return kMaxConcurrentReconciliationCount; }, std::bind_front(&Reconciler::get_rank, this)},
          2s, std::bind_front(&Reconciler::reconcile_group, this)),
      deferred_restarts_(inventory_, takeover_gate, restart_planner,
                         std::bind_front(&Reconciler::request_reconciliation, this)) {
  for (const auto& [name, group] : inventory_.vms) {
    if (group->record.should_run() != group->record.has_owner() ||
        (!group->record.should_run() && group->record.has_unanswered_open())) {
      request_reconciliation(group->get_id());
    }
  }
  tasks_.spawn(reconcile_lost_vms_forever());
}

uint64_t Reconciler::get_rank(GroupId group_id) const {
  const auto entry = inventory_.groups.find(group_id);
  return entry == inventory_.groups.end()
             ? 0
             : wire::RestartPriority_MAX - entry->second->record.vm().restart_priority();
}

Task<> Reconciler::reconcile_lost_vms_forever() {
  while (true) {
    for (const GroupId group_id : co_await groups_.wait_for_lost_vms()) {
      request_reconciliation(group_id);
    }
  }
}

void Reconciler::compare_report(Host& host, const wire::HostStatus& status) {
  layout_publisher_.handle_report(status);
  const size_t report_hash = compute_report_hash(status);
  if (report_hash == host.matching_report_hash) {
    return;
  }
  unrecorded_groups_.record_report(status);
  std::set<GroupId> unreported_group_ids = host.group_ids;
  bool is_matching = true;
  for (const wire::GroupStatus& reported : status.groups()) {
    is_matching &= unreported_group_ids.erase(GroupId(reported.group_id())) == 1;
    const auto group = inventory_.find_group(GroupId(reported.group_id())).value_or(nullptr);
    if (group && (!is_recorded(group->record, host.get_name(), reported) ||
                  (group->record.has_vm() && has_guest_exited(reported)))) {
      is_matching = false;
      handle_conflict(*group, host);
    }
  }
  for (const GroupId group_id : unreported_group_ids) {
    is_matching = false;
    handle_conflict(*inventory_.groups.at(group_id), host);
  }
  host.matching_report_hash = is_matching ? std::optional(report_hash) : std::nullopt;
}

// A command or migration in progress explains a difference. If it remains, a later report shows it again.
void Reconciler::handle_conflict(Group& group, const Host& host) {
  if (!group.is_busy()) {
    group.conflicting_hosts.insert(host.get_name());
    request_reconciliation(group.get_id());
  }
}

Task<Result<>> Reconciler::reconcile_group(GroupId group_id) {
  const auto lock = co_await groups_.lock_group(inventory_.find_group(group_id));
  if (!lock) {
    co_return {};  // The group is erased, or its migration will request another reconciliation.
  }
  Group& group = **lock;
  // A host that has the group unexpectedly has missed the changes of its layout.
  const ScopeExit publish_layout([&, has_conflict = !group.conflicting_hosts.empty()] {
    if (has_conflict) {
      layout_publisher_.publish_group(group_id);
    }
  });
  // The flag also explains the owner of a VM that must be stopped.
  if (!group.record.has_vm() || group.record.should_run()) {
    co_await groups_.resolve_unanswered_open(group);
  }
  if (!group.record.has_vm()) {
    co_await groups_.refresh_group(group);
    co_return co_await groups_.adopt_unknown_detachment(group);
  }
  Result<> result = co_await reconcile_vm(group);
  if (!is_without_host(inventory_, group)) {
    restart_planner_.remove_vm(group_id);
  }
  if (!result) {
    group.reason = sanitize_reason(result.error().message);
  }
  co_return result;
}

Task<Result<>> Reconciler::reconcile_vm(Group& group) {
  const stored::Group& record = group.record;
  const std::optional<wire::GroupStatus> owner_status = co_await groups_.refresh_group(group);
  if (owner_status && has_guest_exited(*owner_status)) {
    if (owner_status->is_vm_powered_off()) {
      inventory_.edit_without_saving(group).set_should_run(false);
    }
    // needs_restart is already set if the detachment is being repeated.
    if (record.should_run() && !record.needs_restart()) {
      record_crash(group, *inventory_.hosts.at(record.owner().host()),
                   sanitize_reason("the guest's process ended: " + owner_status->vm_reason()));
      count_vm_crash(inventory_, group);
    }
    if (is_externally_managed(record)) {
      inventory_.edit_without_saving(group).set_should_run(false);
    }
    const std::string reason = group.reason =
        owner_status->is_vm_powered_off() ? "the guest powered itself off" : describe_crashes(group);
    inventory_.edit_record(group)->set_needs_restart(record.should_run());
    CO_RETURN_IF_ERROR(co_await groups_.detach_group(group));
    if (group.reason.empty()) {
      group.reason = reason;
    }
  }
  if (!record.should_run()) {
    co_return co_await groups_.detach_group(group);
  }
  if (!owner_status && co_await groups_.is_closing(group)) {
    CO_RETURN_IF_ERROR(co_await groups_.detach_group(group));
  }
  if (!record.opening_host().empty()) {
    co_return make_error(ErrorCode::kUnavailable, "host {} is starting the VM", record.opening_host());
  }
  if (record.has_owner() && !inventory_.hosts.at(record.owner().host())->is_timed_out) {
    if (record.needs_restart()) {
      inventory_.edit_record(group)->clear_needs_restart();
    }
    group.reason.clear();
    co_return {};
  }
  if (is_externally_managed(record)) {
    co_return co_await reconcile_managed_vm(group);
  }
  if (record.has_owner() || record.is_abandoned()) {
    inventory_.edit_without_saving(group).set_needs_restart(true);
  }
  if (get_time() < group.restart_time) {
    co_return make_error(ErrorCode::kUnavailable, "the restart waits in a backoff: the VM {}",
                         describe_crashes(group));
  }
  if (deferred_restarts_.try_defer_attempt(group)) {
    co_return {};
  }
  group.awaited_host.clear();
  const Result<> start = co_await groups_.start_vm(group, "", StartCause::kReconciliation);
  if (!start) {
    group.reason = sanitize_reason(start.error().message);
  }
  co_return !start && deferred_restarts_.try_defer_restart(group) ? Result<>() : start;
}

// Precondition: the VM should run, and no host that reports has it.
Task<Result<>> Reconciler::reconcile_managed_vm(Group& group) {
  const stored::Group& record = group.record;
  // The guest continues if its host returns before the manager has evacuated it.
  if (record.has_owner()) {
    group.reason =
        fmt::format("host {} is down; only the VM's manager starts it elsewhere", record.owner().host());
    co_return {};
  }
  // A domain without a handoff disk outlives its host's daemon, and already runs at its adoption.
  if (record.disks().empty() || record.is_preferred_host_required()) {
    const auto domain = co_await groups_.inspect_domain(group, record.preferred_host());
    if (!domain && domain.error().code != ErrorCode::kNotFound) {
      co_return Failure(domain.error());
    }
    if (domain && domain->is_unsupervised()) {
      co_return co_await groups_.start_vm(group, record.preferred_host(), StartCause::kCommand);
    }
  }
  // This fails while a host that the record does not name has a lease, and so may run the guest.
  const bool was_abandoned = record.is_abandoned();
  CO_RETURN_IF_ERROR(co_await groups_.detach_group(group));
  if (was_abandoned) {
    count_vm_crash(inventory_, group);
  }
  const auto stopped = inventory_.edit_record(group);
  stopped->set_should_run(false);
  stopped->clear_is_preferred_host_required();
  co_return {};
}

}  // namespace handoff::controller
