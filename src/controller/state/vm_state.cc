#include "controller/state/vm_state.h"

#include "controller/state/crash_backoff.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

// Returns null if the guest runs normally. QEMU cannot answer while it waits for stalled storage.
const VmCondition* find_vm_condition(const Host& host, const Group& group) {
  const auto found = host.vm_conditions.find(group.get_id());
  const bool is_reported =
      found != host.vm_conditions.end() && !(found->second.condition == wire::VM_CONDITION_UNRESPONSIVE &&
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
      {wire::VM_CONDITION_UNRESPONSIVE, v1::VM_STATE_UNRESPONSIVE}};
  return kStates.contains(condition) ? kStates.at(condition) : v1::VM_STATE_UNKNOWN;
}

}  // namespace

v1::VmState get_vm_state(const Inventory& inventory, const Group& group) {
  return group.migration ? v1::VM_STATE_MIGRATING : get_guest_state(inventory, group);
}

v1::VmState get_guest_state(const Inventory& inventory, const Group& group) {
  if (!group.record.should_run()) {
    return is_attached(group.record) ? v1::VM_STATE_STOPPING : v1::VM_STATE_STOPPED;
  }
  if (!group.record.has_owner() || !group.record.opening_host().empty()) {
    return v1::VM_STATE_STARTING;
  }
  const Host& host = *inventory.hosts.at(group.record.owner().host());
  if (host.state == v1::NODE_STATE_DOWN) {
    return v1::VM_STATE_UNKNOWN;
  }
  if (const VmCondition* condition = find_vm_condition(host, group)) {
    return get_condition_state(condition->condition);
  }
  return host.stall_reasons.contains(group.get_id()) ? v1::VM_STATE_STALLED : v1::VM_STATE_RUNNING;
}

std::string get_vm_reason(const Inventory& inventory, const Group& group) {
  const auto host = inventory.find_host(group.record.owner().host()).value_or(nullptr);
  if (const VmCondition* condition =
          host && host->is_reporting() ? find_vm_condition(*host, group) : nullptr) {
    return condition->reason;
  }
  if (host && host->is_reporting() && host->stall_reasons.contains(group.get_id())) {
    return host->stall_reasons.at(group.get_id());
  }
  return group.reason.empty() && group.record.should_run() ? describe_crashes(group) : group.reason;
}

}  // namespace handoff::controller
