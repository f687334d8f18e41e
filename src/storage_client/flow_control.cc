#include "storage_client/flow_control.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "protocol/limits.h"

namespace handoff::storage_client {

// Above this network delay, the guest flows of a pool share one queue budget. Scheduling delays stay below
// it.
constexpr Duration kMaxUnsharedFlushDelay = flow::kSlowReplicaLatency / 2;

Channel get_channel(wire::TrafficClass traffic_class) {
  switch (traffic_class) {
    case wire::TRAFFIC_CLASS_SWITCHOVER:
      return kUrgentChannel;
    case wire::TRAFFIC_CLASS_GUEST:
      return kGuestChannel;
    default:
      return kBulkChannel;
  }
}

FlowControl::Transfer::Transfer(FlowControl& path, Flow flow, std::optional<flow::Window::Permit> permit)
    : path_(&path), flow_(flow), permit_(std::move(permit)) {
  if (FlowState& state = path.flows_[flow]; state.transfer_count++ == 0) {
    state.progress_time = start_time_;
  }
}

FlowControl::Transfer::Transfer(Transfer&& other) noexcept
    : path_(std::exchange(other.path_, nullptr)),
      flow_(other.flow_),
      permit_(std::move(other.permit_)),
      start_time_(other.start_time_),
      payload_size_(other.payload_size_),
      burst_size_(other.burst_size_),
      is_forwarded_(other.is_forwarded_) {}

FlowControl::Transfer::~Transfer() {
  if (path_ != nullptr) {
    --path_->flows_[flow_].transfer_count;
    path_->pool_.link.remove_payload(payload_size_);
  }
}

void FlowControl::Transfer::set_payload_size(uint64_t size, bool is_forwarded) {
  is_forwarded_ = is_forwarded;
  payload_size_ = size;
  burst_size_ = path_->pool_.link.add_payload(size);
}

void FlowControl::Transfer::complete(const wire::FlowFeedback& feedback) {
  FlowControl& path = *std::exchange(path_, nullptr);
  path.pool_.link.remove_payload(payload_size_);
  FlowState& state = path.flows_[flow_];
  --state.transfer_count;
  state.progress_time = get_time();
  if (!permit_) {
    return;
  }
  const Duration latency = std::max<Duration>(state.progress_time - start_time_, 1us);
  const Duration service_time = std::chrono::microseconds(feedback.service_us());
  path.shard_flow_count_ = feedback.flow_count();
  if (flow_ >= kBulkFlow) {
    path.update_shares(flow_, is_window_used());
  } else if (flow_ == kGuestFlow) {
    path.update_guest_share(is_window_used());
  }
  const Duration shard_queueing_delay = std::chrono::microseconds(feedback.queue_us());
  const Duration network_time = std::max<Duration>(latency - service_time - shard_queueing_delay, 0s);
  // A queue in the shard, however persistent, thus never counts as base delay.
  state.window.record_round_trip(network_time);
  Duration excluded_time = service_time;
  if (flow_ == kForwardingFlow) {
    // Only the slower of the two hops counts.
    excluded_time += std::min(network_time, shard_queueing_delay);
  } else if (payload_size_ == 0) {
    // This append loads only the device.
    excluded_time += network_time - state.window.get_base_delay();
  }
  permit_->complete(excluded_time, flow_ == kForwardingFlow ? 0s : shard_queueing_delay);
  if (payload_size_ >= flow::kMinTransferSize / 2) {
    const Duration base_delay = path.get_window(kBulkFlow).get_base_delay();
    const Duration network_delay = network_time - base_delay;
    flow::update_average(path.network_delay_, network_delay);
    path.pool_.link.record_burst(burst_size_, network_delay);
    if (is_forwarded_) {
      path.pool_.forwarder_links.record_burst(burst_size_, shard_queueing_delay - base_delay);
      path.pool_.last_forwarding_time = get_time();
    }
  }
  if (flow_ != kForwardingFlow) {
    flow::update_average(path.mean_latency_, latency);
  }
  if (flow_ == kBulkFlow) {
    path.last_bulk_latency_ = latency;
    Duration& typical = path.pool_.typical_latency;
    const double ratio = typical > 0s ? to_seconds(latency) / to_seconds(typical) : 0;
    typical = ratio > 0 ? std::chrono::duration_cast<Duration>(typical * std::pow(ratio, 1.0 / 16)) : latency;
  }
}

FlowControl::FlowControl(PoolLoad& pool, uint64_t path_id, uint32_t shard_count)
    : pool_(pool),
      path_id_(path_id),
      shard_count_(shard_count),
      flows_{{{flow::Window(1, flow::kUrgentTargetDelay, flow::kMaxWindowSize)},
              // A flush of one record takes one round trip, unless earlier ones have found a queue.
              {flow::Window(1, flow::kUrgentTargetDelay, wire::kMaxRecordPayloadSize)},
              {flow::Window()},
              // A forwarder sends two copies through its link.
              {flow::Window(1, 2 * flow::kTargetDelay)}}} {}

void FlowControl::record_round_trip(Duration round_trip_time) {
  for (FlowState& state : flows_) {
    state.window.record_round_trip(round_trip_time);
  }
}

const flow::Window& FlowControl::get_limiting_window(Channel channel) const {
  const flow::Window& appends = get_window(get_append_flow(channel));
  const flow::Window& payloads = get_window(kForwardingFlow);
  return channel == kBulkChannel && is_active(kForwardingFlow) && payloads.get_size() < appends.get_size()
             ? payloads
             : appends;
}

bool FlowControl::has_transfers() const {
  return std::ranges::any_of(flows_, [](const FlowState& state) { return state.transfer_count > 0; });
}

bool FlowControl::is_active(Flow flow) const {
  const FlowState& state = flows_[flow];
  return state.window.has_waiters() || state.progress_time > get_time() - flow::kFlowIdleTimeout;
}

// A saturated link keeps the delay above the target. Half of it leaves a margin for the window's oscillation.
// A delay does not show which link has the queue, so it is attributed to the end that more flows share.
bool FlowControl::is_host_link_congested() const {
  return network_delay_ > flow::kTargetDelay / 2 && pool_.flows.count_flows(get_time()) >= shard_flow_count_;
}

// Forwarding saves two copies on the host's link. It adds two round trips and the forwarders' time, which
// only forwarding measures, so that estimate expires. On an unknown link, forwarding is the lower risk.
bool FlowControl::should_forward_flush(uint64_t size) const {
  const std::optional<Duration> saved_time = pool_.link.estimate_transfer_time(2 * size);
  Duration added_time = flow::kTargetDelay + 2 * get_window(kBulkFlow).get_base_delay();
  if (pool_.last_forwarding_time > get_time() - flow::kStarvationTimeout) {
    added_time += pool_.forwarder_links.estimate_transfer_time(size).value_or(0s);
  }
  return !saved_time || *saved_time > added_time;
}

Duration FlowControl::get_stall_duration(Flow last_flow) const {
  Duration duration{};
  for (const FlowState& state : std::span(flows_).first(last_flow + 1)) {
    if (state.transfer_count > 0) {
      duration = std::max(duration, get_time() - state.progress_time);
    }
  }
  return duration;
}

Duration FlowControl::get_bulk_latency() const {
  return std::max(get_stall_duration(), is_active(kBulkFlow) ? last_bulk_latency_ : 0s);
}

// The bottleneck is at the host or at the server. The end that more flows share determines the share, so that
// the queue stays within the budget in both cases.
void FlowControl::update_shares(Flow flow, bool is_window_used) {
  if (is_window_used) {
    pool_.flows.record_flow(path_id_, get_time());
  }
  const double server_flow_count = shard_flow_count_ * shard_count_ / pool_.weight;
  get_window(flow).set_share(
      1 / std::max<double>({1, static_cast<double>(pool_.flows.count_flows(get_time())), server_flow_count}));
}

// Flushes that saturate the host's link would otherwise keep one budget queued for each path, behind which a
// small flush waits.
void FlowControl::update_guest_share(bool is_window_used) {
  if (is_window_used) {
    pool_.guest_flows.record_flow(path_id_, get_time());
  }
  const size_t flow_count =
      network_delay_ > kMaxUnsharedFlushDelay ? pool_.guest_flows.count_flows(get_time()) : 1;
  get_window(kGuestFlow).set_share(1 / static_cast<double>(flow_count));
}

}  // namespace handoff::storage_client
