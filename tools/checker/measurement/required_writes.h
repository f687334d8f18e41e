#pragma once

// The guests' writes that any correct cache must send to storage in a period.

#include "tools/checker/measurement/measurement.h"

namespace handoff::checker {

struct RequiredWrites {
  // Written in the window, and then made durable in it by FUA, a flush or a handoff. A sector counts once
  // for each of these, however often it was overwritten in between.
  uint64_t bytes = 0;
  // The part of `bytes` that replaced data which may have been dirty at the start of the window.
  uint64_t replacing_bytes = 0;
};

// The key is the name of the host on which the guests ran.
std::map<std::string, RequiredWrites> measure_required_writes(const History& history, TimeWindow window);

}  // namespace handoff::checker
