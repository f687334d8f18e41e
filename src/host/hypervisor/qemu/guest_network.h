#pragma once

#include <vector>

#include "host/hypervisor/qemu/link_monitor.h"

namespace handoff::qemu {

// The path of one network device through this host.
struct TapPort {
  int tap_index = 0;
  // The bridge of which the tap device was first seen to be a port. The bridge helper decides it.
  std::string bridge_name;
  wire::BridgeRequirement requirement;
};

// Fails like wire::check_bridge unless the packets of `port` pass.
Result<> check_tap_port(const LinkTable& table, const TapPort& port);

// The tap devices of one QEMU process, whether this daemon, an earlier one or libvirt created them.
class GuestNetwork {
 public:
  // Without devices.
  GuestNetwork() = default;

  // Finds the tap devices of the process `pid`. `spec` receives each requirement that it has not recorded,
  // from the bridge's current state. `links` must outlive the result. bridge_names is the result of
  // list_bridge_names in the previous daemon, and is empty for a new process.
  static Task<Result<GuestNetwork>> find_devices(const LinkMonitor& links, pid_t pid, wire::QemuSpec& spec,
                                                 std::vector<std::string> bridge_names);
  // The same for tap_names, which begins with one name for each network device.
  static Task<Result<GuestNetwork>> find_ports(const LinkMonitor& links, std::vector<std::string> tap_names,
                                               wire::QemuSpec& spec, std::vector<std::string> bridge_names);

  // Returns TapPort::bridge_name of each device.
  std::vector<std::string> list_bridge_names() const;

  // Checks every device. A lasting fault precedes one with the code kUnavailable. It makes no system call.
  Result<> check_ports() const;
  // Ignores the faults with the code kUnavailable.
  Result<> check_lasting_faults() const;

 private:
  const LinkMonitor* links_ = nullptr;
  std::vector<TapPort> ports_;
};

}  // namespace handoff::qemu
