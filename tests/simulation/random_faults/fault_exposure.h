#pragma once

#include <list>

#include "base/common/scope_exit.h"
#include "tests/support/fleet/fleet.h"

namespace handoff::sim {

// Records which hosts and VMs each fault affects, and rejects the reboots, lost unflushed writes and kNoSpace
// errors that none explains. A fault lasts until the result of its expose_ method is destroyed.
class FaultExposure {
 public:
  using Guard = ScopeExit<std::function<void()>>;

  explicit FaultExposure(Fleet& fleet) : fleet_(fleet) {}

  // Precondition: the VM has booted. This object must outlive its guests' requests.
  void watch_vm(VmOracle& vm);
  // The same without the check of reboots, for the clients of a standalone disk.
  void watch_requests(VmOracle& vm);
  // Must precede the destruction of `vm` if a fault can follow that.
  void stop_watching(const VmOracle& vm) { histories_.erase(vm.name); }

  // Excuses the next boot, and the loss of unflushed writes, of each VM that has a copy on one of `nodes`
  // during the fault. An incoming copy counts once it has loaded the source's state. A migration that
  // completes without a fault ends every excuse.
  Guard expose_nodes(const std::vector<Node*>& nodes);
  // Excuses the next boot of `vm`, which must find every acknowledged write.
  Guard expose_vm(const VmOracle& vm);
  // Also excuses the loss of unflushed writes.
  Guard expose_vm_to_takeover(const VmOracle& vm);
  Guard expose_pool_to_no_space();
  // Neither excuses anything by itself. While both have effects, a boot of `vm` may lose unflushed writes,
  // because `vm start` takes a VM over from a host that is down without the grace periods.
  Guard record_network_outage();
  Guard record_start_command(const VmOracle& vm);

  // Precondition: check_recovery has succeeded. It causes the last boot of each VM. A later call judges only
  // the later boots.
  Result<> check_boots();

 private:
  struct Fault {
    // Of nodes, VMs, takeovers, start commands, the pool or the network.
    std::set<std::string> names;
    std::optional<Duration> end_time;
  };
  struct BootHistory {
    const VmOracle* vm = nullptr;
    // False for a standalone disk, whose incoming client loads the state only after the handoff.
    bool requires_loaded_state = false;
    bool is_next_boot_excused = false;
    bool is_write_loss_excused = false;
    // One for each boot after the first.
    std::vector<Result<>> verdicts;
  };

  Guard add_fault(std::set<std::string> names);
  // Whether a fault of `name` had effects at any time in the last `period`.
  bool is_exposed(const std::string& name, Duration period = 0s) const;

  Fleet& fleet_;
  std::list<Fault> faults_;
  // The key is the VM's name.
  std::map<std::string, BootHistory> histories_;
};

}  // namespace handoff::sim
