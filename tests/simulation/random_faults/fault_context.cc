#include "tests/simulation/random_faults/fault_context.h"

#include "base/common/log.h"

namespace handoff::sim {

Node& FaultContext::select_node(Role role) {
  if (role == Role::kHost) {
    return select_host();
  }
  return select_node(role == Role::kStorage ? fleet.storage.get_nodes() : fleet.controllers.get_nodes());
}

VmOracle& FaultContext::select_vm() {
  VmOracle& vm = select_element(fleet.vms).second;
  return vm.is_reserved ? select_vm() : vm;
}

Task<> FaultContext::restart_later(Node& node, std::string_view cause) {
  co_await hold_fault(fmt::format("{} of {}", cause, node.get_name()));
  if (!node.is_running()) {
    node.restart();
  }
}

Task<> FaultContext::hold_fault(std::string description) {
  log_info("fault started: time={:.6f} {}", to_seconds(random.get_elapsed_time()), description);
  co_await sleep_for(generate_fault_duration());
  log_info("fault ended: time={:.6f} {}", to_seconds(random.get_elapsed_time()), description);
}

}  // namespace handoff::sim
