#pragma once

#include <map>

#include "hypervisor/hypervisor.h"

namespace handoff::sim {

// What the guests of all hosts have in common.
struct GuestTable {
  struct RunningGuest {
    std::string host_name;
    Future<hypervisor::VmExit> exit;
  };

  // The key is the VM's name.
  std::multimap<std::string, RunningGuest> running_guests;
  std::map<std::string, int> boot_counts;
  Duration precopy_duration = 100ms;
  // This host cannot start or receive a VM.
  std::string broken_host;
};

// Its guests do no I/O, and survive a graceful restart of their host.
std::unique_ptr<hypervisor::Hypervisor> create_idle_hypervisor(GuestTable& guests, std::string host_name);

}  // namespace handoff::sim
