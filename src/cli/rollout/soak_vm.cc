#include "cli/rollout/soak_vm.h"

#include "cli/rollout/bridge_gate.h"
#include "cli/rollout/soak.h"

namespace handoff::rollout {
namespace {

// The VMs of further hosts are listed only while none is suitable.
constexpr size_t kMinSourceCount = 16;

struct VmSource {
  std::string name;
  bool is_pending = false;
};

// A pending host's VM has to move anyway, so those come first. Each soaking host starts at another one.
std::vector<VmSource> list_sources(const RolloutStep& step, const v1::RolloutHost& host) {
  std::map<std::string_view, const v1::RolloutHost*> entries;
  for (const v1::RolloutHost& other : step.rollout.hosts()) {
    entries[other.name()] = &other;
  }
  std::vector<VmSource> sources;
  for (const auto& [name, status] : step.reported_hosts) {
    const auto entry = entries.find(name);
    if (status.vm_count() > 0 && (entry == entries.end() || !is_in_progress(*entry->second))) {
      sources.push_back(
          {name, entry != entries.end() && entry->second->state() == v1::ROLLOUT_HOST_STATE_PENDING});
    }
  }
  const auto pending_end = std::ranges::partition(sources, &VmSource::is_pending).begin();
  if (const size_t pending_count = pending_end - sources.begin(); pending_count > 0) {
    const auto first_index = static_cast<ptrdiff_t>(std::hash<std::string>()(host.name()) % pending_count);
    std::rotate(sources.begin(), sources.begin() + first_index, pending_end);
  }
  return sources;
}

}  // namespace

Result<const v1::Vm*> select_soak_vm(RolloutStep& step, const v1::RolloutHost& host) {
  const v1::Host& reported = step.reported_hosts[host.name()];
  if (reported.max_vm_count() != 0 && reported.vm_count() >= reported.max_vm_count()) {
    return nullptr;
  }
  const std::vector<v1::Vm>& offered_vms = step.get_observation(host).offered_vms;
  std::set<std::string> former_vms;
  if (!offered_vms.empty()) {
    ASSIGN_OR_RETURN(former_vms, list_former_vms(step, host));
  }
  const auto get_rank = [&](const v1::Vm& vm, const VmSource& source) {
    return std::tuple(std::ranges::count(offered_vms, vm.name(), &v1::Vm::name),
                      vm.spec().qemu().network_devices().empty(), !former_vms.contains(vm.name()),
                      std::ranges::count(offered_vms, vm.host(), &v1::Vm::host), !vm.spec().has_qemu(),
                      !source.is_pending, vm.spec().memory_bytes(), vm.name());
  };
  const uint64_t capacity_bytes = reported.vm_memory_capacity_bytes();
  const v1::Vm* best_vm = nullptr;
  decltype(get_rank(*best_vm, {})) best_rank;
  for (size_t source_count = 0; const VmSource& source : list_sources(step, host)) {
    if (++source_count > kMinSourceCount && best_vm != nullptr &&
        (host.required_bridges().empty() || !best_vm->spec().qemu().network_devices().empty())) {
      break;
    }
    const Result<const v1::VmList*> list = step.fetch_host_vms(source.name);
    if (!list && list.error().code == ErrorCode::kNotFound) {
      continue;
    }
    RETURN_IF_ERROR(list);
    for (const v1::Vm& vm : (*list)->vms()) {
      if (vm.state() == v1::VM_STATE_RUNNING && !vm.spec().has_external_management() &&
          has_required_bridges(host, vm) &&
          (capacity_bytes == 0 || reported.vm_memory_bytes() + vm.spec().memory_bytes() <= capacity_bytes) &&
          (best_vm == nullptr || get_rank(vm, source) < best_rank)) {
        best_vm = &vm;
        best_rank = get_rank(vm, source);
      }
    }
  }
  return best_vm;
}

}  // namespace handoff::rollout
