#include "cli/rollout/bridge_gate.h"

#include "protocol/bridges.h"

namespace handoff::rollout {
namespace {

// One entry for each bridge keeps the record small.
void add_requirement(v1::RolloutHost& host, const wire::BridgeRequirement& requirement) {
  auto& entries = *host.mutable_required_bridges();
  const auto found = std::find_if(entries.begin(), entries.end(),
                                  [&](const auto& entry) { return entry.name() == requirement.name(); });
  wire::BridgeRequirement& entry = found == entries.end() ? *entries.Add() : *found;
  const uint32_t mtu = std::max(entry.mtu(), requirement.mtu());
  entry.MergeFrom(requirement);
  entry.set_mtu(mtu);
}

}  // namespace

Result<> record_required_bridges(RolloutStep& step, v1::RolloutHost& host, const v1::Host& status,
                                 const std::set<std::string>& former_vm_names) {
  const wire::QemuSupport& support = status.qemu();
  if (support.bridge_list().bridges().empty() && former_vm_names.empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const VmSummary* const summary, step.fetch_vm_summary());
  for (const auto& [key, use] : summary->bridge_uses) {
    const auto is_user = [&users = use.vm_names](const std::string& name) { return users.contains(name); };
    if (support.has_bridge_list() ? wire::check_bridges(support, {&use.requirement, 1}).has_value()
                                  : std::ranges::any_of(former_vm_names, is_user)) {
      add_requirement(host, use.requirement);
    }
  }
  return {};
}

Result<> check_required_bridges(const v1::RolloutHost& host, const v1::Host& status) {
  const std::vector requirements(host.required_bridges().begin(), host.required_bridges().end());
  return wire::check_bridges(status.qemu(), requirements);
}

bool has_required_bridges(const v1::RolloutHost& host, const v1::Vm& vm) {
  const auto& entries = host.required_bridges();
  return std::ranges::all_of(wire::list_bridge_requirements(vm.spec().qemu()), [&](const auto& requirement) {
    return std::any_of(entries.begin(), entries.end(), [&](const wire::BridgeRequirement& entry) {
      return entry.name() == requirement.name() && entry.mtu() >= requirement.mtu();
    });
  });
}

}  // namespace handoff::rollout
