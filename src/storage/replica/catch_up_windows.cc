#include "storage/replica/catch_up_windows.h"

#include <algorithm>

namespace handoff::storage {

double get_repair_share(wire::TrafficClass traffic_class) {
  switch (traffic_class) {
    case wire::TRAFFIC_CLASS_PREFETCH:
      return flow::kBackgroundShare;
    case wire::TRAFFIC_CLASS_REPAIR:
      return flow::kRepairShare;
    case wire::TRAFFIC_CLASS_WRITEBACK:
      return 1;
    default:
      // A guest waits, so writeback yields to it as a repair yields to writeback.
      return 1 / flow::kRepairShare;
  }
}

flow::Window& CatchUpWindows::get_window(ServerId source_server_id, wire::TrafficClass traffic_class) {
  auto& windows = windows_.at(traffic_class);
  flow::Window& window = windows[source_server_id];
  const auto other_count = std::ranges::count_if(windows, [&](const auto& entry) {
    const flow::Window& other = entry.second;
    return &other != &window && (other.get_in_flight_bytes() > 0 || other.has_waiters());
  });
  window.set_share(get_repair_share(traffic_class) / static_cast<double>(other_count + 1));
  return window;
}

}  // namespace handoff::storage
