// Commands that race with the migrations. The controller may refuse each of them.

#include "base/common/log.h"
#include "tests/simulation/random_faults/fault_context.h"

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

Task<> start_vm(FaultContext& context, VmOracle& vm) {
  CommandCounts& counts = context.start_counts[vm.name];
  ++counts.sent_count;
  const Result<> result = co_await context.fleet.start_vm(vm);
  ++counts.answered_count;
  log_info("start of {} returned: {}", vm.name, result ? "success" : result.error().message);
}

// method_name is StopVm or DeleteVm.
Task<> interrupt_vm(FaultContext& context, std::string method_name) {
  VmOracle& vm = context.select_vm();
  const auto exposure = context.exposure.expose_vm(vm);
  const CommandCounts& starts = context.start_counts[vm.name];
  const uint64_t earlier_start_count = starts.answered_count;
  log_info("{} of {} is sent", method_name, vm.name);
  const auto result = co_await context.fleet.stop_vm(vm, method_name);
  log_info("{} of {} returned: {}", method_name, vm.name, result ? "success" : result.error().message);
  if (result && starts.sent_count == earlier_start_count) {
    vm.record_stop();
  }
  co_await context.hold_fault(fmt::format("{} of {}", method_name, vm.name));
  co_await start_vm(context, vm);
}

Task<> restart_vm(FaultContext& context) { return interrupt_vm(context, "StopVm"); }
Task<> recreate_vm(FaultContext& context) { return interrupt_vm(context, "DeleteVm"); }
Task<> repeat_start(FaultContext& context) { return start_vm(context, context.select_vm()); }

// What a deposed controller or a delayed command can cause: a second boot while the owner is healthy.
Task<> take_over_vm(FaultContext& context) {
  const VmOracle& vm = context.select_vm();
  const SimulatedHost& host = context.select_element(context.fleet.hosts);
  const auto exposure = context.exposure.expose_vm_to_takeover(vm);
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

// Without accepts_data_loss, it may continue only the logs that lose nothing.
Task<> recover_without_loss(FaultContext& context) {
  const auto recovery = co_await context.fleet.call_api<v1::StorageRecovery>("RecoverStorage");
  log_info("lossless recovery returned: {}",
           recovery ? recovery->ShortDebugString() : recovery.error().message);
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
      {.name = "vm_recreation", .inject = recreate_vm, .may_restart_vms = true},
      {.name = "repeated_start", .inject = repeat_start},
      {.name = "takeover", .inject = take_over_vm, .may_restart_vms = true},
      {.name = "membership_change", .inject = move_replicas},
      {.name = "drain", .inject = drain_host},
      {.name = "lossless_recovery", .inject = recover_without_loss},
  };
}

}  // namespace handoff::sim
