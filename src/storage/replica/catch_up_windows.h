#pragma once

#include <map>

#include "base/common/identifiers.h"
#include "base/flow/window.h"
#include "protocol/storage.pb.h"

namespace handoff::storage {

// The part of flow::kQueueBudget that the copies and comparisons of one class have.
double get_repair_share(wire::TrafficClass traffic_class);

// Paces the pages that one shard copies. Each source and class has a window, which all transfers from that
// source share. The windows of a class divide its budget, so the queue does not grow with their number.
class CatchUpWindows {
 public:
  // Returns the same window for the lifetime of this object, with its current share.
  flow::Window& get_window(ServerId source_server_id, wire::TrafficClass traffic_class);

 private:
  std::array<std::map<ServerId, flow::Window>, wire::TrafficClass_ARRAYSIZE> windows_;
};

}  // namespace handoff::storage
