#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>

namespace handoff::wire {

// The durable counter of each shard of a storage server.
using CounterList = google::protobuf::RepeatedField<uint64_t>;

// Sets `counters` to the element-wise maximum of both lists. Returns whether a counter increased.
inline bool raise_counters(CounterList& counters, const CounterList& minimums) {
  counters.Resize(std::max(counters.size(), minimums.size()), 0);
  bool has_increased = false;
  for (int index = 0; index < minimums.size(); ++index) {
    has_increased |= counters[index] < minimums[index];
    counters[index] = std::max(counters[index], minimums[index]);
  }
  return has_increased;
}

}  // namespace handoff::wire
