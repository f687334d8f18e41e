#include "tools/bench/run/zone_traffic.h"

namespace handoff::bench {
namespace {

const char* get_traffic_kind(const std::string& sender, const std::string& receiver) {
  if (sender.starts_with("storage") && receiver.starts_with("host")) {
    return "reads";
  }
  if (sender.starts_with("host") && receiver.starts_with("storage")) {
    return "writes";
  }
  if (sender.starts_with("storage") && receiver.starts_with("storage")) {
    return "replication";
  }
  return sender.starts_with("host") && receiver.starts_with("host") ? "migrations" : "control";
}

}  // namespace

void record_zone_traffic(RunContext& context) {
  const auto zones = context.scenario.fleet.list_node_zones();
  if (zones.empty() || !context.testbed.is_exclusive()) {
    return;
  }
  const LinkByteCounts byte_counts = context.testbed.get_network().take_delivered_bytes();
  const auto record = context.record.lock();
  for (const char* kind : kZoneTrafficKinds) {
    (*record->mutable_zone_traffic())[kind].Clear();
  }
  for (const auto& [link, byte_count] : byte_counts) {
    const auto& [sender, receiver] = link;
    // A process that ends as it connects has no name.
    if (!zones.contains(sender) || !zones.contains(receiver)) {
      continue;
    }
    ZoneTraffic& traffic = (*record->mutable_zone_traffic())[get_traffic_kind(sender, receiver)];
    if (zones.at(sender) == zones.at(receiver)) {
      traffic.set_within_zone_bytes(traffic.within_zone_bytes() + byte_count);
    } else {
      traffic.set_between_zone_bytes(traffic.between_zone_bytes() + byte_count);
    }
  }
}

}  // namespace handoff::bench
