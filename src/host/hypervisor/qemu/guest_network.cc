#include "host/hypervisor/qemu/guest_network.h"

#include <algorithm>

#include "base/common/names.h"
#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/tap_device.h"
#include "protocol/bridges.h"

namespace handoff::qemu {
namespace {

// Returns nullopt if `tap` is null or no port of a bridge.
std::optional<wire::Bridge> describe_path(const LinkTable& table, const Link* tap) {
  const wire::Bridge* bridge = tap == nullptr ? nullptr : table.find_bridge(tap->master_index);
  if (bridge == nullptr) {
    return std::nullopt;
  }
  wire::Bridge path = *bridge;
  path.set_mtu(std::min(path.mtu(), tap->mtu));
  return path;
}

}  // namespace

Result<> check_tap_port(const LinkTable& table, const TapPort& port) {
  const std::string bridge_name = quote_text(port.requirement.name());
  const Link* tap = table.find_link(port.tap_index);
  if (tap == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition, "the tap device for bridge {} has been deleted",
                      bridge_name);
  }
  const std::string tap_name = quote_text(tap->name);
  const std::optional<wire::Bridge> path = describe_path(table, tap);
  if (!path || path->name() != port.bridge_name) {
    return make_error(ErrorCode::kFailedPrecondition, "tap device {} is not a port of bridge {}", tap_name,
                      bridge_name);
  }
  RETURN_IF_ERROR(wire::check_bridge(*path, port.requirement));
  if (tap->port_state == PortState::kDisabled) {
    return make_error(ErrorCode::kFailedPrecondition, "tap device {} of bridge {} is down", tap_name,
                      bridge_name);
  }
  if (tap->port_state == PortState::kDelayed) {
    return make_error(ErrorCode::kUnavailable,
                      "tap device {} of bridge {} waits for the spanning tree protocol", tap_name,
                      bridge_name);
  }
  return {};
}

Task<Result<GuestNetwork>> GuestNetwork::find_devices(const LinkMonitor& links, pid_t pid,
                                                      wire::QemuSpec& spec,
                                                      std::vector<std::string> bridge_names) {
  if (spec.network_devices().empty()) {
    co_return GuestNetwork();
  }
  const auto list_names = [pid] { return list_tap_names(pid); };
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> tap_names, co_await uring::call_on_worker(list_names));
  if (std::cmp_less(tap_names.size(), spec.network_devices_size())) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "QEMU lacks a tap device: pid={} tap_count={} network_device_count={}", pid,
                         tap_names.size(), spec.network_devices_size());
  }
  co_return co_await find_ports(links, tap_names, spec, std::move(bridge_names));
}

Task<Result<GuestNetwork>> GuestNetwork::find_ports(const LinkMonitor& links,
                                                    std::vector<std::string> tap_names, wire::QemuSpec& spec,
                                                    std::vector<std::string> bridge_names) {
  GuestNetwork network;
  CO_RETURN_IF_ERROR(co_await links.refresh_table());
  const std::shared_ptr<const LinkTable> table = links.get_table();
  network.links_ = &links;
  for (wire::BridgeRequirement& requirement : wire::list_bridge_requirements(spec)) {
    const size_t device_index = network.ports_.size();
    const int tap_index = table->find_index(tap_names[device_index]);
    const std::optional<wire::Bridge> path = describe_path(*table, table->find_link(tap_index));
    if (path && requirement.mtu() == 0) {
      requirement.set_mtu(path->mtu());
      requirement.set_needs_uplink(path->has_uplink());
    }
    if (device_index == bridge_names.size()) {
      bridge_names.push_back(path ? path->name() : requirement.name());
    }
    network.ports_.push_back({tap_index, bridge_names[device_index], requirement});
  }
  wire::QemuBoot& boot = *spec.mutable_machine()->mutable_boot();
  boot.clear_bridges();
  for (const TapPort& port : network.ports_) {
    *boot.add_bridges() = port.requirement;
  }
  co_return network;
}

std::vector<std::string> GuestNetwork::list_bridge_names() const {
  std::vector<std::string> names(ports_.size());
  std::ranges::transform(ports_, names.begin(), &TapPort::bridge_name);
  return names;
}

Result<> GuestNetwork::check_ports() const {
  Result<> result;
  for (const TapPort& port : ports_) {
    Result<> checked = check_tap_port(*links_->get_table(), port);
    if (!checked && (result || result.error().code == ErrorCode::kUnavailable)) {
      result = std::move(checked);
    }
  }
  return result;
}

Result<> GuestNetwork::check_lasting_faults() const {
  const Result<> result = check_ports();
  return result || result.error().code == ErrorCode::kUnavailable ? Result<>() : result;
}

}  // namespace handoff::qemu
