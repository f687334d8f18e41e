#include "replication/payload_forwarder.h"

#include "base/io/link_wait.h"
#include "base/memory/checksum.h"

namespace handoff::replication {
namespace {

constexpr Duration kTransferTimeout = 1s;
// A replica that is further behind might evict the payload before the append arrives.
constexpr uint64_t kMaxLagBytes = 8 * kMiB;

}  // namespace

std::shared_ptr<StagedPayload> PayloadForwarder::start_transfer(const WindowRecord& record, uint64_t size) {
  const Channel channel = get_channel(record.traffic_class);
  const auto should_forward = [&](const std::shared_ptr<RemoteReplica>& replica) {
    const storage_client::FlowControl& path = replica->shard->get_flow_control();
    return channel == kBulkChannel ? path.is_host_link_congested()
                                   : path.should_forward_flush(window_.get_size_between(
                                         window_.get_committed_sequence(), window_.get_last_sequence()));
  };
  // A record without a payload, such as a probe, only decides the route of its predecessors.
  const PayloadRoute route = record.payload.empty() ? PayloadRoute::kAutomatic : record.route;
  ReplicaList participants = route == PayloadRoute::kFanOut ? ReplicaList() : select_participants();
  if (participants.size() < 2 ||
      (route == PayloadRoute::kAutomatic && !std::ranges::all_of(participants, should_forward))) {
    if (channel != kBulkChannel) {
      cancel_transfers();
    }
    return nullptr;
  }
  if (channel != kBulkChannel) {
    raise_priority(channel);
  }
  if (record.payload.empty()) {
    return nullptr;
  }
  if (const PoolContext& context = replicas_.get_context();
      channel != kBulkChannel && context.link_priority != nullptr) {
    context.link_priority->reserve_for_flush(context.load.link.estimate_transfer_time(size).value_or(0s),
                                             get_time());
  }
  std::swap(participants.front(), participants[window_.get_last_sequence() % participants.size()]);
  // Through a replica in another zone, the payload would cross zones three times instead of twice.
  const std::string& zone = replicas_.get_context().zone;
  const auto is_local = [&](const auto& replica) { return replica->server.zone() == zone; };
  if (const auto local = std::ranges::find_if(participants, is_local);
      !zone.empty() && local != participants.end()) {
    std::swap(participants.front(), *local);
  }
  auto staged = std::make_shared<StagedPayload>(compute_sha256(record.payload));
  const auto transfer =
      transfers_.insert(transfers_.end(), {std::move(participants), staged, size, record.payload, channel});
  window_waits_.spawn(wait_for_window(transfer));
  if (monitor_.empty()) {
    monitor_.spawn(monitor_participants());
  }
  return staged;
}

// The payloads of all logs of the host shard may be ahead of a bulk one in its window.
void PayloadForwarder::raise_priority(Channel channel) {
  if (std::ranges::none_of(transfers_, [&](const Transfer& transfer) {
        return !transfer.is_sent && transfer.channel > channel;
      })) {
    return;
  }
  window_waits_.cancel_all();
  for (auto transfer = transfers_.begin(); transfer != transfers_.end(); ++transfer) {
    if (!transfer->is_sent) {
      transfer->channel = std::min(transfer->channel, channel);
      window_waits_.spawn(wait_for_window(transfer));
    }
  }
}

void PayloadForwarder::cancel_transfers() {
  window_waits_.cancel_all();
  transfer_tasks_.cancel_all();
  in_flight_bytes_ = 0;
  for (const Transfer& transfer : std::exchange(transfers_, {})) {
    transfer.staged->is_in_transit = false;
  }
}

ReplicaList PayloadForwarder::select_participants() const {
  ReplicaList participants = replicas_.get_replicas();
  std::erase_if(participants, [&](const std::shared_ptr<RemoteReplica>& replica) {
    return replica->shard->get_health() != Health::kHealthy || !replica->shard->is_forwarding_allowed() ||
           replica->matched_sequence < window_.get_base_sequence() ||
           window_.get_size_between(replica->matched_sequence, window_.get_committed_sequence()) >
               kMaxLagBytes;
  });
  return participants;
}

Task<> PayloadForwarder::wait_for_window(TransferIterator transfer) {
  ShardClient& shard = *transfer->participants.front()->shard;
  const bool is_bulk = transfer->channel == kBulkChannel;
  const auto flow =
      is_bulk ? storage_client::kForwardingFlow : storage_client::get_append_flow(transfer->channel);
  const LinkPriority* const priority = is_bulk ? replicas_.get_context().link_priority : nullptr;
  flow::Window& window = shard.get_flow_control().get_window(flow);
  while (true) {
    if (auto permit = co_await window.acquire(transfer->size, replicas_.get_log_id());
        priority == nullptr || !priority->has_urgent_transfer(get_time())) {
      transfer->is_sent = true;
      transfer_tasks_.spawn(run_transfer(transfer, shard.start_transfer(flow, std::move(permit))));
      co_return;
    }
    co_await wait_for_urgent_transfers(*priority);
  }
}

Task<> PayloadForwarder::run_transfer(TransferIterator transfer,
                                      storage_client::FlowControl::Transfer flow_transfer) {
  auto& [participants, staged, size, payload, channel, is_sent] = *transfer;
  ShardClient& shard = *participants.front()->shard;
  in_flight_bytes_ += size;
  flow_transfer.set_payload_size(size, /*is_forwarded=*/true);
  replicas_.get_backlog_condition().notify_all();
  wire::ForwardPayloadRequest request;
  request.set_log_id(replicas_.get_log_id());
  request.set_payload_sha256(staged->sha256);
  for (const auto& peer : std::span(participants).subspan(1)) {
    request.add_peer_server_ids(peer->server.server_id());
  }
  // Pings use the urgent connection. Behind a payload on a slow link, they would find the shard unresponsive.
  const auto reply =
      co_await shard.call(wire::kForwardPayload, std::move(request), std::max(channel, kGuestChannel),
                          kTransferTimeout, std::move(payload));
  in_flight_bytes_ -= size;
  if (reply) {
    flow_transfer.complete(reply->message.feedback());
    staged->server_ids.insert(reply->message.server_ids().begin(), reply->message.server_ids().end());
  }
  for (const auto& replica : std::span(participants).first(reply ? participants.size() : 1)) {
    if (!staged->server_ids.contains(ServerId(replica->server.server_id()))) {
      replica->shard->suspend_forwarding();
    }
  }
  staged->is_in_transit = false;
  transfers_.erase(transfer);
  on_progress_();
}

// Returns whether all of them are responsive.
bool PayloadForwarder::check_participants() const {
  return std::ranges::all_of(transfers_, [](const Transfer& transfer) {
    return std::ranges::all_of(transfer.participants, [](const std::shared_ptr<RemoteReplica>& replica) {
      replica->shard->check_health();
      return replica->shard->is_responsive();
    });
  });
}

Task<> PayloadForwarder::monitor_participants() {
  while (!transfers_.empty()) {
    co_await sleep_for(storage_client::kHealthCheckInterval);
    if (!check_participants()) {
      cancel_transfers();
      on_progress_();
    }
  }
}

}  // namespace handoff::replication
