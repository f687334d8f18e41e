#include "tests/simulation/random_faults/fault_exposure.h"

#include "tests/support/fleet/guest.h"

namespace handoff::sim {
namespace {

// For this long after a fault, its delayed requests can arrive, and a server can still count as full.
constexpr Duration kFaultEffectDuration = 5s;
constexpr char kPoolName[] = "pool";
constexpr char kNetworkName[] = "network";

std::string format_takeover_name(const VmOracle& vm) { return "takeover of " + vm.name; }
std::string format_start_name(const VmOracle& vm) { return "start of " + vm.name; }

}  // namespace

void FaultExposure::watch_requests(VmOracle& vm) {
  vm.accepts_no_space = [this](Duration latency) { return is_exposed(kPoolName, latency); };
  BootHistory& history = histories_[vm.name];
  history.vm = &vm;
  vm.on_guest_created = [this, &vm, &history] {
    if (is_exposed(vm.guests.back()->get_host_name())) {
      history.is_next_boot_excused = history.is_write_loss_excused = true;
    }
  };
  vm.on_boot = [this, &vm, &history](uint64_t /*epoch*/, const std::string& host_name) {
    history.is_write_loss_excused |= is_exposed(kNetworkName) && is_exposed(format_start_name(vm));
    if (!std::exchange(history.is_write_loss_excused,
                       is_exposed(format_takeover_name(vm)) || is_exposed(host_name))) {
      vm.require_acknowledged_writes();
    }
  };
}

void FaultExposure::watch_vm(VmOracle& vm) {
  watch_requests(vm);
  BootHistory& history = histories_.at(vm.name);
  history.requires_loaded_state = true;
  vm.on_guest_created = [] {};
  vm.on_state_loaded = [this, &history](const std::string& host_name) {
    if (is_exposed(host_name)) {
      history.is_next_boot_excused = history.is_write_loss_excused = true;
    }
  };
  vm.on_migrated = [this, &vm, &history] {
    const auto has_exposed_host = [this](const Guest* guest) { return is_exposed(guest->get_host_name()); };
    if (!is_exposed(vm.name) && std::ranges::none_of(vm.guests, has_exposed_host)) {
      history.is_next_boot_excused = history.is_write_loss_excused = false;
    }
  };
  vm.on_boot = [this, &vm, &history, judge_writes = vm.on_boot](uint64_t epoch,
                                                                const std::string& host_name) {
    judge_writes(epoch, host_name);
    Result<>& verdict = history.verdicts.emplace_back();
    // A graceful stop ends the starts that are in progress.
    const bool is_host_stopping =
        std::ranges::find(fleet_.hosts, host_name, &SimulatedHost::get_name)->is_stopping();
    if (!std::exchange(history.is_next_boot_excused,
                       is_exposed(vm.name) || is_exposed(host_name) || is_host_stopping)) {
      verdict = make_error(ErrorCode::kCorruption,
                           "violation: vm={}: it booted again without a fault of its own or of its host: "
                           "epoch={} host={} time={:.6f}",
                           vm.name, epoch, host_name, to_seconds(fleet_.simulation.get_elapsed_time()));
    }
  };
}

FaultExposure::Guard FaultExposure::expose_nodes(const std::vector<Node*>& nodes) {
  std::set<std::string> names;
  for (const Node* node : nodes) {
    names.insert(node->get_name());
  }
  for (auto& [vm_name, history] : histories_) {
    for (const Guest* guest : history.vm->guests) {
      if (names.contains(guest->get_host_name()) &&
          (!history.requires_loaded_state || guest->get_boot_epoch() != 0)) {
        history.is_next_boot_excused = history.is_write_loss_excused = true;
      }
    }
    // A host can still have the dirty data of a guest that has ended.
    history.is_write_loss_excused |= names.contains(history.vm->last_host_name);
  }
  return add_fault(std::move(names));
}

FaultExposure::Guard FaultExposure::expose_vm(const VmOracle& vm) {
  histories_.at(vm.name).is_next_boot_excused = true;
  return add_fault({vm.name});
}

FaultExposure::Guard FaultExposure::expose_vm_to_takeover(const VmOracle& vm) {
  BootHistory& history = histories_.at(vm.name);
  history.is_next_boot_excused = history.is_write_loss_excused = true;
  return add_fault({vm.name, format_takeover_name(vm)});
}

FaultExposure::Guard FaultExposure::expose_pool_to_no_space() { return add_fault({kPoolName}); }

FaultExposure::Guard FaultExposure::record_network_outage() { return add_fault({kNetworkName}); }

FaultExposure::Guard FaultExposure::record_start_command(const VmOracle& vm) {
  return add_fault({format_start_name(vm)});
}

Result<> FaultExposure::check_boots() {
  for (auto& [vm_name, history] : histories_) {
    for (size_t index = 0; index + 1 < history.verdicts.size(); ++index) {
      RETURN_IF_ERROR(history.verdicts[index]);
    }
    history.verdicts.clear();
  }
  return {};
}

FaultExposure::Guard FaultExposure::add_fault(std::set<std::string> names) {
  Fault& fault = faults_.emplace_back(std::move(names));
  return Guard([this, &fault] { fault.end_time = fleet_.simulation.get_elapsed_time(); });
}

bool FaultExposure::is_exposed(const std::string& name, Duration period) const {
  const Duration start_time = fleet_.simulation.get_elapsed_time() - period;
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.names.contains(name) &&
           (!fault.end_time || start_time < *fault.end_time + kFaultEffectDuration);
  });
}

}  // namespace handoff::sim
