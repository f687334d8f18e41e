#pragma once

#include <map>
#include <set>

#include "host/hypervisor/hypervisor.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

// What the guests of all hosts have in common.
struct GuestTable {
  struct RunningGuest {
    std::string host_name;
    Future<hypervisor::VmExit> exit;
    std::function<void(wire::DomainPin)> set_pin;
  };

  // What the libvirt of host_name has.
  struct Domain {
    std::string host_name;
    // The disks with a device.
    std::set<std::string> disk_names;
    // It runs, and no host daemon supervises it.
    bool is_unmanaged = true;
    // The result of every attachment of a device.
    Result<> plug_result;
    // What the definition names, once a host has bound it.
    std::optional<AttachmentId> attachment_id;
  };

  std::map<std::string, Domain> domains;
  // The key is the VM's name.
  std::multimap<std::string, RunningGuest> running_guests;
  std::map<std::string, int> boot_counts;
  Duration precopy_duration = 100ms;
  // This host cannot start or receive a VM.
  std::string broken_host;
  // If set, the test fails when two guests of one VM are within their run deadlines at the same time.
  Simulation* simulation = nullptr;
  // The run deadline of each resumed or detached guest as an elapsed time, by VM name and guest ID.
  std::map<std::string, std::map<uint64_t, Duration>> run_deadlines;
  uint64_t last_guest_id = 0;
};

// Its guests do no I/O, and survive a graceful restart of their host.
std::unique_ptr<hypervisor::Hypervisor> create_idle_hypervisor(GuestTable& guests, std::string host_name);

}  // namespace handoff::sim
