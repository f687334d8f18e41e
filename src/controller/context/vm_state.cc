#include "controller/context/vm_state.h"

#include "base/common/units.h"
#include "controller/state/crash_backoff.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

// Returns null if the guest runs normally. Stalled storage precedes a network fault, and QEMU cannot answer
// while it waits for it.
const VmCondition* find_vm_condition(const Host& host, const Group& group) {
  const auto found = host.vm_conditions.find(group.get_id());
  const bool is_reported =
      found != host.vm_conditions.end() && !((found->second.condition == wire::VM_CONDITION_UNRESPONSIVE ||
                                              found->second.condition == wire::VM_CONDITION_DISCONNECTED) &&
                                             host.stall_reasons.contains(group.get_id()));
  return is_reported ? &found->second : nullptr;
}

v1::VmState get_condition_state(wire::VmCondition condition) {
  static const std::map<wire::VmCondition, v1::VmState> kStates{
      {wire::VM_CONDITION_PANICKED, v1::VM_STATE_PANICKED},
      {wire::VM_CONDITION_IO_ERROR, v1::VM_STATE_IO_ERROR},
      {wire::VM_CONDITION_INTERNAL_ERROR, v1::VM_STATE_INTERNAL_ERROR},
      {wire::VM_CONDITION_SUSPENDED, v1::VM_STATE_SUSPENDED},
      {wire::VM_CONDITION_PAUSED, v1::VM_STATE_PAUSED},
      {wire::VM_CONDITION_UNRESPONSIVE, v1::VM_STATE_UNRESPONSIVE},
      {wire::VM_CONDITION_DISCONNECTED, v1::VM_STATE_DISCONNECTED}};
  return kStates.contains(condition) ? kStates.at(condition) : v1::VM_STATE_UNKNOWN;
}

// A migration's destination runs the guest before it is recorded as the owner. Precondition: the record of
// `group` has an owner.
const Host& get_guest_host(const TermContext& context, const Group& group) {
  if (group.migration) {
    const auto destination = context.inventory.find_host(group.migration->destination_host());
    if (destination && (*destination)->state != v1::NODE_STATE_DOWN &&
        (*destination)->running_group_ids.contains(group.get_id())) {
      return **destination;
    }
  }
  return *context.inventory.hosts.at(group.record.owner().host());
}

// The end of a daemon's process looks the same whether it restarts or its machine powers off.
bool is_silent_after_stop(const TermContext& context, const Host& host) {
  return host.record.is_restarting() && !host.is_timed_out &&
         get_time() > host.reports.get_last_report_time() + context.options.node_timeout;
}

}  // namespace

v1::VmState get_vm_state(const TermContext& context, const Group& group) {
  return group.migration ? v1::VM_STATE_MIGRATING : get_guest_state(context, group);
}

v1::VmState get_guest_state(const TermContext& context, const Group& group) {
  if (!group.record.should_run()) {
    return is_attached(group.record) ? v1::VM_STATE_STOPPING : v1::VM_STATE_STOPPED;
  }
  if (!group.record.has_owner() || !group.record.opening_host().empty()) {
    return v1::VM_STATE_STARTING;
  }
  const Host& host = get_guest_host(context, group);
  if (host.state == v1::NODE_STATE_DOWN || is_silent_after_stop(context, host)) {
    return v1::VM_STATE_UNKNOWN;
  }
  // A migration's source ends its copy before the destination is recorded as the owner.
  if (!group.migration && has_guest_ended(host, group)) {
    return v1::VM_STATE_STARTING;
  }
  if (const VmCondition* condition = find_vm_condition(host, group)) {
    return get_condition_state(condition->condition);
  }
  return host.stall_reasons.contains(group.get_id()) ? v1::VM_STATE_STALLED : v1::VM_STATE_RUNNING;
}

std::vector<const Group*> list_possibly_down_vms(const TermContext& context) {
  const Inventory& inventory = context.inventory;
  std::vector<GroupId> group_ids(inventory.unsettled_vm_ids.begin(), inventory.unsettled_vm_ids.end());
  for (const auto& [name, host] : inventory.hosts) {
    if (host->state == v1::NODE_STATE_DOWN || is_silent_after_stop(context, *host) ||
        !host->stall_reasons.empty() || !host->vm_conditions.empty() || !host->ended_guest_epochs.empty()) {
      group_ids.insert(group_ids.end(), host->group_ids.begin(), host->group_ids.end());
    }
  }
  std::ranges::sort(group_ids);
  group_ids.erase(std::unique(group_ids.begin(), group_ids.end()), group_ids.end());
  std::vector<const Group*> groups;
  for (const GroupId group_id : group_ids) {
    if (const Group& group = *inventory.groups.at(group_id); group.record.has_vm()) {
      groups.push_back(&group);
    }
  }
  return groups;
}

std::string get_vm_reason(const TermContext& context, const Group& group) {
  const auto host = context.inventory.find_host(group.record.owner().host()).value_or(nullptr);
  if (const VmCondition* condition =
          host && host->is_reporting() ? find_vm_condition(*host, group) : nullptr) {
    return condition->reason;
  }
  if (host && host->is_reporting() && host->stall_reasons.contains(group.get_id())) {
    return host->stall_reasons.at(group.get_id());
  }
  if (host && host->is_reporting() && group.reason.empty() && has_guest_ended(*host, group)) {
    return fmt::format("the guest has ended, and host {} still has its disks", host->get_name());
  }
  if (host && is_silent_after_stop(context, *host) && group.reason.empty() && group.record.should_run()) {
    return fmt::format(
        "the daemon of host {} has stopped, and the guest may have ended with its machine; "
        "the VM restarts elsewhere unless the daemon returns within {} of its last report or of a later "
        "failover",
        host->get_name(), format_duration(context.options.host_restart_timeout));
  }
  if (const auto last_host = context.inventory.find_host(group.record.vm().qemu().domain().host_name());
      last_host && !group.record.should_run() &&
      std::ranges::count((*last_host)->unmanaged_domains, group.get_name()) > 0) {
    return fmt::format("libvirt runs the domain on host {} without handoff; '{}' takes it over",
                       (*last_host)->get_name(), get_takeover_command(group.record));
  }
  return group.reason.empty() && group.record.should_run() ? describe_crashes(group) : group.reason;
}

}  // namespace handoff::controller
