// Commands that race with the migrations. The controller may refuse each of them.

#include "common/log.h"
#include "tests/fault_simulation/fault_context.h"

namespace handoff::sim {
namespace {

Task<> cancel_migrations(FaultContext& context) {
  v1::ListMigrationsRequest request;
  request.set_only_active(true);
  const auto list = co_await context.fleet.call_api<v1::MigrationList>("ListMigrations", request);
  if (list && !list->migrations().empty()) {
    std::ignore = co_await context.fleet.call_with_id("CancelMigration",
                                                      context.select_element(list->migrations()).id());
  }
}

Task<> restart_vm(FaultContext& context) {
  VmOracle& vm = context.select_vm();
  const auto exposure = context.exposure.expose_vm(vm);
  vm.is_stopped_by_operator = true;
  std::ignore = co_await context.fleet.call_with_name("StopVm", vm.name);
  co_await context.hold_fault("stop of " + vm.name);
  std::ignore = co_await context.fleet.call_with_name("StartVm", vm.name);
}

Task<> repeat_start(FaultContext& context) {
  std::ignore = co_await context.fleet.call_with_name("StartVm", context.select_vm().name);
}

// What a deposed controller or a delayed command can cause: a second boot while the owner is healthy.
Task<> take_over_vm(FaultContext& context) {
  const VmOracle& vm = context.select_vm();
  const SimulatedHost& host = context.select_element(context.fleet.hosts);
  const auto exposure = context.exposure.expose_vm(vm);
  log_info("forced takeover: vm={} host={}", vm.name, host.get_name());
  std::ignore = co_await context.fleet.take_over_vm(vm, host);
}

Task<> move_replicas(FaultContext& context) {
  const std::string& name = context.select_node(context.fleet.storage.get_nodes()).get_name();
  std::ignore = co_await context.fleet.call_with_name("DecommissionStorageServer", name);
  co_await context.hold_fault("decommission of " + name);
  std::ignore = co_await context.fleet.call_with_name("RecommissionStorageServer", name);
  std::ignore = co_await context.fleet.call_api("RebalanceStorage");
}

Task<> drain_host(FaultContext& context) {
  v1::DrainRequest request;
  request.add_hosts(context.select_element(context.fleet.hosts).get_name());
  request.set_timeout_ns(Duration(2s).count());
  const auto drain = co_await context.fleet.call_api<v1::Drain>("StartDrain", request);
  if (drain) {
    v1::OperationRequest wait_request;
    wait_request.set_id(drain->id());
    wait_request.set_wait_ns(2 * request.timeout_ns());
    std::ignore = co_await context.fleet.call_api("GetDrain", wait_request);
  }
  std::ignore = co_await context.fleet.call_with_name("UncordonHost", request.hosts(0));
}

}  // namespace

std::vector<FaultKind> list_operator_actions() {
  return {
      {.name = "cancel", .inject = cancel_migrations},
      {.name = "vm_restart", .inject = restart_vm, .may_restart_vms = true},
      {.name = "repeated_start", .inject = repeat_start},
      {.name = "takeover", .inject = take_over_vm, .may_restart_vms = true},
      {.name = "membership_change", .inject = move_replicas},
      {.name = "drain", .inject = drain_host},
  };
}

}  // namespace handoff::sim
