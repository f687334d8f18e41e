#include "host/hypervisor/qemu/libvirt/domain_network.h"

#include <regex>

#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/tap_device.h"
#include "protocol/bridges.h"

namespace handoff::qemu {
namespace {

// In the output of "info network", the line of a backend follows that of its device. It blocks.
Result<std::string> find_tap_name(pid_t pid, const std::string& network_info,
                                  const std::string& mac_address) {
  static const std::regex kTapDevice(R"(macaddr=([0-9a-f:]{17})\s+\\ [^\n]*type=tap,fd=([0-9]{1,9}))");
  for (std::sregex_iterator match(network_info.begin(), network_info.end(), kTapDevice), end; match != end;
       ++match) {
    if (match->str(1) == mac_address) {
      return read_tap_name(pid, std::stoi(match->str(2)));
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "QEMU lacks a tap device: pid={} mac_address={}", pid,
                    mac_address);
}

}  // namespace

Task<Result<GuestNetwork>> find_domain_network(const LinkMonitor& links, QmpClient& monitor, pid_t pid,
                                               wire::QemuSpec& spec, std::vector<std::string> bridge_names) {
  if (spec.network_devices().empty()) {
    co_return GuestNetwork();
  }
  // QMP has no query for a backend's descriptor.
  const Json arguments{{"command-line", "info network"}};
  CO_ASSIGN_OR_RETURN(const Json output,
                      co_await monitor.execute_command("human-monitor-command", arguments));
  std::vector<std::string> tap_names;
  for (const wire::NetworkDevice& device : spec.network_devices()) {
    CO_ASSIGN_OR_RETURN(tap_names.emplace_back(),
                        co_await uring::call_on_worker(std::bind_front(
                            find_tap_name, pid, get_string(output, ""), device.mac_address())));
  }
  co_return co_await GuestNetwork::find_ports(links, std::move(tap_names), spec, std::move(bridge_names));
}

void copy_bridge_requirements(const wire::QemuSpec& previous, wire::QemuSpec& spec) {
  const std::vector<wire::BridgeRequirement> requirements = wire::list_bridge_requirements(previous);
  wire::QemuBoot& boot = *spec.mutable_machine()->mutable_boot();
  boot.clear_bridges();
  for (const wire::NetworkDevice& device : spec.network_devices()) {
    wire::BridgeRequirement& requirement = *boot.add_bridges();
    requirement.set_name(device.bridge());
    for (int index = 0; index < previous.network_devices_size(); ++index) {
      if (previous.network_devices(index).mac_address() == device.mac_address() &&
          previous.network_devices(index).bridge() == device.bridge()) {
        requirement = requirements[index];
      }
    }
  }
}

}  // namespace handoff::qemu
