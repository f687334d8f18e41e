#include "protocol/bridges.h"

#include <algorithm>

#include "base/common/names.h"

namespace handoff::wire {

std::vector<BridgeRequirement> list_bridge_requirements(const QemuSpec& spec) {
  const auto& recorded = spec.machine().boot().bridges();
  std::vector<BridgeRequirement> requirements(spec.network_devices_size());
  for (int index = 0; index < spec.network_devices_size(); ++index) {
    BridgeRequirement& requirement = requirements[index];
    if (index < recorded.size()) {
      requirement = recorded[index];
    }
    requirement.set_name(spec.network_devices(index).bridge());
    requirement.set_needs_helper(!spec.uses_libvirt());
  }
  return requirements;
}

Result<> check_bridge(const Bridge& bridge, const BridgeRequirement& requirement) {
  const std::string name = quote_text(requirement.name());
  if (bridge.mtu() < requirement.mtu()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "bridge {} drops packets above {} bytes, and the guest booted with an MTU of {}", name,
                      bridge.mtu(), requirement.mtu());
  }
  if (requirement.needs_uplink() && !bridge.has_uplink()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "bridge {} has no uplink, unlike the one on which the guest booted", name);
  }
  const ErrorCode code = bridge.is_pending() ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition;
  if (!bridge.error().empty()) {
    return make_error(code, "bridge {} passes no packets: {}", name, bridge.error());
  }
  if (requirement.needs_helper() && !bridge.helper_error().empty()) {
    return make_error(code, "bridge {} accepts no tap device: {}", name, bridge.helper_error());
  }
  return {};
}

Result<> check_bridges(const QemuSupport& support, std::span<const BridgeRequirement> requirements) {
  if (!support.has_bridge_list()) {
    return {};
  }
  const auto& bridges = support.bridge_list().bridges();
  for (const BridgeRequirement& requirement : requirements) {
    const auto bridge = std::find_if(bridges.begin(), bridges.end(),
                                     [&](const Bridge& entry) { return entry.name() == requirement.name(); });
    if (bridge == bridges.end()) {
      return make_error(ErrorCode::kFailedPrecondition, "there is no bridge {}",
                        quote_text(requirement.name()));
    }
    RETURN_IF_ERROR(check_bridge(*bridge, requirement));
  }
  return {};
}

}  // namespace handoff::wire
