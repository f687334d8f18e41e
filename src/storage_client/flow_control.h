#pragma once

#include <array>

#include "base/flow/flow_counter.h"
#include "base/flow/window.h"
#include "protocol/storage.pb.h"
#include "storage_client/link_meter.h"

namespace handoff::storage_client {

// Each channel is a connection of its own, so that none queues behind another. In descending priority.
enum Channel : uint8_t { kUrgentChannel, kGuestChannel, kBulkChannel, kChannelCount };

Channel get_channel(wire::TrafficClass traffic_class);

// The appends of each channel are one flow. Payloads that the shard forwards are another, because their path
// continues to its peers.
enum Flow : uint8_t { kUrgentFlow, kGuestFlow, kBulkFlow, kForwardingFlow, kFlowCount };

constexpr Flow get_append_flow(Channel channel) { return static_cast<Flow>(channel); }

// What the paths of one pool have in common.
struct PoolLoad {
  // The bulk flows that share the host's link.
  flow::FlowCounter flows;
  // The same for guests' flushes.
  flow::FlowCounter guest_flows;
  LinkMeter link;
  // The same for the copies that servers have forwarded, and the time of the last one.
  LinkMeter forwarder_links;
  TimePoint last_forwarding_time = TimePoint::min();
  // A moving geometric mean of the latency of bulk appends, which one slow shard hardly raises.
  Duration typical_latency{};
  // Where a server is the bottleneck, each bulk flow of the pool counts as this many.
  double weight = 1;
};

// The flow control of the path from one pool to one storage shard. docs/internals/flow-control.md states the
// model.
class FlowControl {
 public:
  // One request in flight.
  class Transfer {
   public:
    // A request without a permit has no data.
    Transfer(FlowControl& path, Flow flow, std::optional<flow::Window::Permit> permit = std::nullopt);
    Transfer(Transfer&& other) noexcept;
    Transfer& operator=(Transfer&&) = delete;
    ~Transfer();

    // Whether the flow competes for its bottleneck.
    bool is_window_used() const { return permit_ && permit_->is_window_used(); }
    // For a request with a payload, before it is sent.
    void set_payload_size(uint64_t size, bool is_forwarded = false);
    // For a request that the shard has accepted.
    void complete(const wire::FlowFeedback& feedback);

   private:
    FlowControl* path_;
    Flow flow_;
    std::optional<flow::Window::Permit> permit_;
    TimePoint start_time_ = get_time();
    uint64_t payload_size_ = 0;
    uint64_t burst_size_ = 0;
    bool is_forwarded_ = false;
  };

  FlowControl(PoolLoad& pool, uint64_t path_id, uint32_t shard_count);

  flow::Window& get_window(Flow flow) { return flows_[flow].window; }
  const flow::Window& get_window(Flow flow) const { return flows_[flow].window; }
  // The smallest window that the records of `channel` currently pass.
  const flow::Window& get_limiting_window(Channel channel) const;
  void record_round_trip(Duration round_trip_time);

  bool has_transfers() const;
  // Whether the host's link, and not the shard or its link, appears to have delayed the latest large
  // payloads.
  bool is_host_link_congested() const;
  // Whether a flush of `size` bytes commits sooner if the shard forwards its payloads.
  bool should_forward_flush(uint64_t size) const;
  // The longest time for which one of the flows up to last_flow has been waiting for any acceptance.
  Duration get_stall_duration(Flow last_flow = kBulkFlow) const;
  // The higher of that and the latency of the last bulk append, unless bulk traffic has ended.
  Duration get_bulk_latency() const;
  // The higher of that duration and the moving average of the latency of all appends with records.
  Duration get_append_latency() const { return std::max(get_stall_duration(), mean_latency_); }

 private:
  struct FlowState {
    flow::Window window;
    size_t transfer_count = 0;
    // Of the last acceptance, or of the first request after an idle period.
    TimePoint progress_time = TimePoint::min();
  };

  bool is_active(Flow flow) const;
  void update_shares(Flow flow, bool is_window_used);
  void update_guest_share(bool is_window_used);

  PoolLoad& pool_;
  const uint64_t path_id_;
  const uint32_t shard_count_;
  std::array<FlowState, kFlowCount> flows_;
  Duration mean_latency_{};
  Duration last_bulk_latency_{};
  Duration network_delay_{};
  // The bulk flows that the shard has last reported.
  uint32_t shard_flow_count_ = 0;
};

}  // namespace handoff::storage_client
