#pragma once

#include <array>

#include "protocol/storage.pb.h"

namespace handoff::engine {

// Start-time fair queueing of the classes' reads and writes. A class's tag is the bytes that it has
// transferred, divided by its share, on a clock that skips the time in which the class was idle.
class ClassShares {
 public:
  // Of the classes with a backlog, the one with the lowest tag is next.
  double get_tag(wire::TrafficClass traffic_class) const;
  // Returns the tag at which the transfer may start.
  double reserve_transfer(wire::TrafficClass traffic_class, uint64_t size);
  void start_transfer(double tag);

 private:
  std::array<double, wire::TrafficClass_ARRAYSIZE> next_tags_{};
  double current_tag_ = 0;
};

}  // namespace handoff::engine
