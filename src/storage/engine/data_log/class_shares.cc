#include "storage/engine/data_log/class_shares.h"

#include <algorithm>

#include "base/flow/constants.h"

namespace handoff::engine {
namespace {

double get_share(wire::TrafficClass traffic_class) {
  switch (traffic_class) {
    case wire::TRAFFIC_CLASS_SWITCHOVER:
    case wire::TRAFFIC_CLASS_GUEST:
      return flow::kUrgentShare;
    case wire::TRAFFIC_CLASS_WRITEBACK:
      return 1;
    case wire::TRAFFIC_CLASS_REPAIR:
      return flow::kRepairShare;
    default:
      return flow::kBackgroundShare;
  }
}

}  // namespace

double ClassShares::get_tag(wire::TrafficClass traffic_class) const {
  return std::max(next_tags_.at(traffic_class), current_tag_);
}

double ClassShares::reserve_transfer(wire::TrafficClass traffic_class, uint64_t size) {
  const double tag = get_tag(traffic_class);
  next_tags_.at(traffic_class) = tag + static_cast<double>(size) / get_share(traffic_class);
  return tag;
}

void ClassShares::start_transfer(double tag) { current_tag_ = std::max(current_tag_, tag); }

}  // namespace handoff::engine
