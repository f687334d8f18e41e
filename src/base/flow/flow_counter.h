#pragma once

#include <algorithm>
#include <unordered_set>

#include "base/flow/constants.h"

namespace handoff::flow {

// Counts the flows that share a link, for Window::set_share. It has no timer.
class FlowCounter {
 public:
  void record_flow(uint64_t flow_id, TimePoint now) {
    expire_flows(now);
    flow_ids_.insert(flow_id);
  }

  // The distinct flows of the current or the previous kFlowIdleTimeout. At least 1.
  size_t count_flows(TimePoint now) {
    expire_flows(now);
    return std::max({size_t{1}, previous_count_, flow_ids_.size()});
  }

 private:
  void expire_flows(TimePoint now) {
    if (now >= period_end_time_) {
      previous_count_ = now - kFlowIdleTimeout < period_end_time_ ? flow_ids_.size() : 0;
      flow_ids_.clear();
      period_end_time_ = now + kFlowIdleTimeout;
    }
  }

  std::unordered_set<uint64_t> flow_ids_;
  size_t previous_count_ = 0;
  TimePoint period_end_time_ = TimePoint::min();
};

}  // namespace handoff::flow
