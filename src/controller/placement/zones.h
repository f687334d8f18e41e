#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// The key is the zone's name.
using ZoneMap = std::map<std::string, v1::Zone>;

// Takes time proportional to the number of nodes. A node that has not reported to this leader counts as down.
ZoneMap summarize_zones(const Inventory& inventory);

// Keeps the replicas of a lost zone where they are unless three other zones remain. A rebuild would fill the
// other zones, or the first servers that return.
class ZoneRebuildDelays {
 public:
  // The down servers of such a zone are not replaced until `delay` after the last call that finds it lost.
  void record_lost_zones(const Inventory& inventory, Duration delay);
  bool is_delayed(const StorageServer& server) const;

 private:
  // The key is the zone's name.
  std::map<std::string, TimePoint> end_times_;
};

// Sets `zones` and `lost_zones`, and adds the warnings about zones.
void add_zone_status(const Inventory& inventory, v1::ClusterStatus& status);

}  // namespace handoff::controller
