#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

std::vector<std::string> Fleet::list_node_names(cluster::NodeRole role) const {
  std::vector<std::string> names(node_counts.at(role));
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("{}-{}", cluster::get_role_name(role), index);
  }
  return names;
}

std::map<std::string, std::string> Fleet::list_node_zones() const {
  std::map<std::string, std::string> zones;
  for (const cluster::NodeRole role : cluster::kNodeRoles) {
    const std::vector<std::string> names = list_node_names(role);
    for (size_t index = 0; zone_count > 0 && index < names.size(); ++index) {
      zones[names[index]] = cluster::get_zone_name(index, zone_count);
    }
  }
  return zones;
}

bool Fault::affects_network() const {
  return kind == FaultKind::kPowerLoss || kind == FaultKind::kPartition || kind == FaultKind::kSlow ||
         kind == FaultKind::kDelayedDelivery;
}

bool Fault::kills_targets() const {
  return kind == FaultKind::kKill || kind == FaultKind::kPowerLoss || kind == FaultKind::kWipe;
}

bool Scenario::uses_proxies() const {
  return fleet.zone_count > 0 || std::ranges::any_of(faults, &Fault::affects_network);
}

bool Scenario::has_driver(wire::VmSpec::DriverCase driver) const {
  return std::ranges::any_of(vm_classes,
                             [&](const VmClass& vm_class) { return vm_class.spec.driver_case() == driver; });
}

}  // namespace handoff::bench
