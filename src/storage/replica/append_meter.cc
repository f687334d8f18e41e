#include "storage/replica/append_meter.h"

#include <algorithm>

namespace handoff::storage {

AppendMeter::Measurement::Measurement(AppendMeter& meter, const wire::AppendRequest& request, uint64_t cost,
                                      uint64_t batch_size)
    : meter_(meter),
      pending_cost_(meter.pending_costs_[request.traffic_class()]),
      cost_(cost),
      is_writeback_(request.traffic_class() == wire::TRAFFIC_CLASS_WRITEBACK) {
  if (request.is_window_used()) {
    meter.flows_.record_flow(request.holder().incarnation(), arrival_time_);
  }
  pending_cost_ += cost;
  // A busy device needs one batch in flight and the next one complete, however long they take.
  const uint64_t necessary_cost = std::max(2 * batch_size, cost);
  service_fraction_ = pending_cost_ > necessary_cost
                          ? static_cast<double>(necessary_cost) / static_cast<double>(pending_cost_)
                          : 1;
}

wire::FlowFeedback AppendMeter::Measurement::create_feedback() {
  const TimePoint now = get_time();
  const auto service_time = std::chrono::duration_cast<Duration>((now - admission_time_) * service_fraction_);
  const Duration queueing_delay = now - arrival_time_ - service_time;
  if (is_writeback_) {
    meter_.queueing_delay_ = queueing_delay;
  }
  wire::FlowFeedback feedback;
  feedback.set_service_us(encode_microseconds(service_time));
  feedback.set_queue_us(encode_microseconds(queueing_delay));
  feedback.set_flow_count(meter_.count_flows());
  return feedback;
}

uint32_t encode_microseconds(Duration duration) { return std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX); }

}  // namespace handoff::storage
