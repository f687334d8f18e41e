// Faults of processes, machines and clocks.

#include "base/common/log.h"
#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {
namespace {

// Two clocks then differ by less than the 10% that leases tolerate.
constexpr int64_t kMaxDriftPpm = 47'500;
constexpr Duration kMaxClockStep = 48h;

template <Role kRole>
Task<> kill_process(FaultContext& context) {
  Node& node = context.select_node(kRole);
  const auto exposure = context.exposure.expose_nodes({&node});
  node.kill();
  co_await context.restart_later(node, "kill");
}

template <Role kRole>
Task<> cut_power(FaultContext& context) {
  Node& node = context.select_node(kRole);
  const auto exposure = context.exposure.expose_nodes({&node});
  node.cut_power();
  co_await context.restart_later(node, "power loss");
}

Task<> reinstall_host(FaultContext& context) {
  Node& node = context.select_host();
  const auto exposure = context.exposure.expose_nodes({&node});
  node.cut_power();
  node.get_disk().wipe();
  co_await context.restart_later(node, "reinstallation");
}

template <Role kRole>
Task<> freeze_process(FaultContext& context) {
  Node& node = context.select_node(kRole);
  const auto exposure = context.exposure.expose_nodes({&node});
  node.freeze();
  co_await context.hold_fault("freeze of " + node.get_name());
  node.thaw();
}

Task<> cut_power_of_nodes(FaultContext& context, std::vector<Node*> nodes) {
  const auto exposure = context.exposure.expose_nodes(nodes);
  TaskScope restarts;
  for (Node* node : nodes) {
    node->cut_power();
    restarts.spawn(context.restart_later(*node, "power loss"));
  }
  while (!restarts.empty()) {
    co_await sleep_for(100ms);
  }
}

Task<> cut_power_of_all_storage(FaultContext& context) {
  return cut_power_of_nodes(context, context.fleet.storage.get_nodes());
}

Task<> cut_power_of_all_nodes(FaultContext& context) {
  return cut_power_of_nodes(context, context.fleet.get_all_nodes());
}

Task<> restart_gracefully(FaultContext& context, SimulatedHost& host) {
  log_info("graceful stop requested: host={}", host.get_name());
  co_await host.request_stop().wait();
  co_await context.restart_later(host.get_node(), "graceful stop");
}

Task<> restart_host_gracefully(FaultContext& context) {
  return restart_gracefully(context, context.select_element(context.fleet.hosts));
}

// An upgrade that does not wait between the daemons: the controllers and the hosts restart together.
Task<> restart_daemons(FaultContext& context) {
  TaskScope restarts;
  for (Node* node : context.fleet.controllers.get_nodes()) {
    restarts.spawn([&context, node]() -> Task<> {
      co_await sleep_for(context.generate_fault_duration());
      node->kill();
      co_await context.restart_later(*node, "kill");
    });
  }
  for (SimulatedHost& host : context.fleet.hosts) {
    restarts.spawn([&context, &host]() -> Task<> {
      co_await sleep_for(context.generate_fault_duration());
      co_await restart_gracefully(context, host);
    });
  }
  while (!restarts.empty()) {
    co_await sleep_for(100ms);
  }
}

// At a store to the cache region, or between two iterations if the daemon makes too few stores.
Task<> crash_at_random_step(FaultContext& context, SimulatedHost& host) {
  host.get_launcher().crash_after_steps(context.random.generate_below(40));
  co_await sleep_for(context.random.generate_duration(context.random.generate_bool(0.5) ? 1ms : 20ms));
  host.get_launcher().crash_after_steps(0);
  host.get_launcher().crash_daemon();
}

SimulatedHost& select_launched_host(FaultContext& context) {
  return *std::ranges::find(context.fleet.hosts, context.select_host().get_name(), &SimulatedHost::get_name);
}

// It has no exposure: the crashes must neither reboot a guest nor lose an acknowledged write.
Task<> crash_daemon(FaultContext& context) {
  SimulatedHost& host = select_launched_host(context);
  do {
    co_await crash_at_random_step(context, host);
    log_info("daemon crashed: time={:.6f} host={}", to_seconds(context.random.get_elapsed_time()),
             host.get_name());
    co_await sleep_for(context.random.generate_duration(50ms));
    if (host.has_daemon_crashed() && host.get_node().has_power()) {
      host.get_node().restart();
    }
  } while (context.random.generate_bool(0.3));
}

Task<> crash_daemon_and_delay_restart(FaultContext& context) {
  SimulatedHost& host = select_launched_host(context);
  const auto exposure = context.exposure.expose_nodes({&host.get_node()});
  co_await crash_at_random_step(context, host);
  co_await context.restart_later(host.get_node(), "daemon crash");
}

Task<> reload_daemon(FaultContext& context) {
  SimulatedHost& host = select_launched_host(context);
  log_info("reload requested: host={}", host.get_name());
  co_await host.request_reload().wait();
  co_await context.restart_later(host.get_node(), "reload");
}

Task<> crash_guest(FaultContext& context) {
  if (const VmOracle& vm = context.select_vm(); !vm.guests.empty()) {
    Guest& guest = *context.select_element(vm.guests);
    const auto exposure = context.exposure.expose_vm(vm);
    guest.exit();
    co_await context.hold_fault(fmt::format("crash of {} on {}", vm.name, guest.get_host_name()));
  }
}

template <double GuestOptions::* kProbability>
Task<> fail_hypervisor_steps(FaultContext& context) {
  VmOracle& vm = context.select_vm();
  const auto exposure = kProbability == &GuestOptions::start_failure_probability
                            ? context.exposure.expose_vm(vm)
                            : context.exposure.expose_nodes({});
  vm.options.*kProbability = 0.15;
  const ScopeExit end_failures([&] { vm.options.*kProbability = 0; });
  co_await context.hold_fault("hypervisor failures of " + vm.name);
}

Task<> change_clock(FaultContext& context) {
  NodeClock& clock = context.select_node(context.fleet.get_all_nodes()).get_clock();
  const int64_t drifts_ppm[] = {-kMaxDriftPpm, 0, kMaxDriftPpm};
  clock.set_drift(context.select_element(drifts_ppm));
  clock.step_wall_time(context.random.generate_duration(2 * kMaxClockStep) - kMaxClockStep);
  co_return;
}

Task<> disrupt_etcd(FaultContext& context) {
  MemoryMetadataStore& store = context.fleet.controllers.get_store();
  const bool is_outage = context.random.generate_bool(0.5);
  store.is_available = !is_outage;
  store.lost_response_count = is_outage ? 0 : 1;
  co_await context.hold_fault(is_outage ? "etcd outage" : "lost etcd response");
  store.is_available = true;
  store.replay_lost_transactions();
}

}  // namespace

std::vector<FaultKind> list_process_faults() {
  return {
      {.name = "host_kill", .inject = kill_process<Role::kHost>, .may_restart_vms = true},
      {.name = "host_power_loss", .inject = cut_power<Role::kHost>, .may_restart_vms = true},
      {.name = "host_reinstallation", .inject = reinstall_host, .may_restart_vms = true},
      {.name = "host_freeze", .inject = freeze_process<Role::kHost>, .may_restart_vms = true},
      {.name = "host_graceful_restart", .inject = restart_host_gracefully},
      {.name = "daemon_restarts", .inject = restart_daemons},
      {.name = "daemon_crash", .inject = crash_daemon, .needs_launchers = true},
      {.name = "daemon_outage",
       .inject = crash_daemon_and_delay_restart,
       .may_restart_vms = true,
       .needs_launchers = true},
      {.name = "daemon_reload", .inject = reload_daemon, .needs_launchers = true},
      {.name = "storage_kill", .inject = kill_process<Role::kStorage>},
      {.name = "storage_power_loss", .inject = cut_power<Role::kStorage>},
      {.name = "storage_freeze", .inject = freeze_process<Role::kStorage>},
      {.name = "all_storage_power_loss", .inject = cut_power_of_all_storage},
      {.name = "all_nodes_power_loss", .inject = cut_power_of_all_nodes, .may_restart_vms = true},
      {.name = "controller_kill", .inject = kill_process<Role::kController>},
      {.name = "controller_freeze", .inject = freeze_process<Role::kController>},
      {.name = "etcd_failure", .inject = disrupt_etcd},
      {.name = "guest_crash", .inject = crash_guest, .may_restart_vms = true},
      {.name = "hypervisor_failure",
       .inject = fail_hypervisor_steps<&GuestOptions::step_failure_probability>},
      {.name = "libvirt_failure",
       .inject = fail_hypervisor_steps<&GuestOptions::libvirt_failure_probability>},
      {.name = "guest_start_failure",
       .inject = fail_hypervisor_steps<&GuestOptions::start_failure_probability>,
       .may_restart_vms = true},
      {.name = "clock_change", .inject = change_clock},
  };
}

}  // namespace handoff::sim
