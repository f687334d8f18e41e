#pragma once

// Counts the crashes of VMs for each host, so that a rollout's soak cannot miss one between its polls.

#include "controller/state/inventory.h"

namespace handoff::controller {

// Counts the end of the recorded guest for the VM's last host, once.
void count_vm_crash(Inventory& inventory, Group& group);
// Counts the faults of guests in `status` that no earlier report has shown.
void count_guest_faults(Inventory& inventory, Host& host, const wire::HostStatus& status);

// Rises with each crash, guest fault and restart of the VM.
inline uint64_t count_interruptions(const stored::Group& group) {
  return group.restart_count() + group.total_crash_count();
}

}  // namespace handoff::controller
