#pragma once

#include <array>

#include "base/flow/flow_counter.h"
#include "base/io/executor.h"
#include "protocol/storage.pb.h"

namespace handoff::storage {

// Produces the feedback from which hosts size their windows. docs/internals/flow-control.md states the model.
class AppendMeter {
 public:
  // One append, from its arrival to its reply.
  class Measurement {
   public:
    Measurement(AppendMeter& meter, const wire::AppendRequest& request, uint64_t cost, uint64_t batch_size);
    Measurement(const Measurement&) = delete;
    Measurement& operator=(const Measurement&) = delete;
    ~Measurement() { pending_cost_ -= cost_; }

    void record_admission() { admission_time_ = get_time(); }
    // Precondition: the append has just become durable.
    wire::FlowFeedback create_feedback();

   private:
    AppendMeter& meter_;
    uint64_t& pending_cost_;
    const uint64_t cost_;
    const bool is_writeback_;
    // The part of the wait for the device that is not a queue.
    double service_fraction_;
    const TimePoint arrival_time_ = get_time();
    TimePoint admission_time_ = arrival_time_;
  };

  // The pools whose bulk windows to this shard are in use.
  size_t count_flows() { return flows_.count_flows(get_time()); }
  // Of the last writeback append.
  Duration get_queueing_delay() const { return queueing_delay_; }

 private:
  std::array<uint64_t, wire::TrafficClass_ARRAYSIZE> pending_costs_{};
  flow::FlowCounter flows_;
  Duration queueing_delay_{};
};

// Saturates at the range of the wire's fields.
uint32_t encode_microseconds(Duration duration);

}  // namespace handoff::storage
