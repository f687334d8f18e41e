#include "replication/payload_forwarder.h"

#include "common/checksum.h"

namespace handoff::replication {
namespace {

constexpr Duration kTransferTimeout = 1s;
constexpr Duration kHealthCheckInterval = 15ms;
// A replica that is further behind might evict the payload before the append arrives.
constexpr uint64_t kMaxLagBytes = 8 * kMiB;

}  // namespace

std::shared_ptr<StagedPayload> PayloadForwarder::start_transfer(const BufferList& payload) {
  ReplicaList participants = select_participants();
  if (participants.size() < 2) {
    return nullptr;
  }
  std::swap(participants.front(), participants[window_.get_last_sequence() % participants.size()]);
  auto staged = std::make_shared<StagedPayload>(compute_sha256(payload));
  const auto transfer = transfers_.insert(transfers_.end(), {std::move(participants), staged});
  transfer_tasks_.spawn(run_transfer(transfer, payload));
  if (monitor_.empty()) {
    monitor_.spawn(monitor_participants());
  }
  return staged;
}

void PayloadForwarder::cancel_transfers() {
  transfer_tasks_.cancel_all();
  for (const Transfer& transfer : std::exchange(transfers_, {})) {
    transfer.staged->is_in_transit = false;
  }
}

ReplicaList PayloadForwarder::select_participants() const {
  ReplicaList participants = replicas_.get_replicas();
  std::erase_if(participants, [&](const std::shared_ptr<Replica>& replica) {
    return !replica->shard->is_responsive() || !replica->shard->is_forwarding_allowed() ||
           replica->credit == 0 || replica->matched_sequence < window_.get_base_sequence() ||
           window_.get_size_between(replica->matched_sequence, window_.get_committed_sequence()) >
               kMaxLagBytes;
  });
  return participants;
}

Task<> PayloadForwarder::run_transfer(TransferIterator transfer, BufferList payload) {
  const auto& [participants, staged] = *transfer;
  wire::ForwardPayloadRequest request;
  request.set_log_id(replicas_.get_log_id());
  request.set_payload_sha256(staged->sha256);
  for (const auto& peer : std::span(participants).subspan(1)) {
    request.add_peer_server_ids(peer->server.server_id());
  }
  const auto reply = co_await participants.front()->shard->call(
      wire::kForwardPayload, std::move(request), kBulkChannel, kTransferTimeout, std::move(payload));
  if (reply) {
    staged->server_ids.insert(reply->message.server_ids().begin(), reply->message.server_ids().end());
  }
  for (const auto& replica : std::span(participants).first(reply ? participants.size() : 1)) {
    if (!staged->server_ids.contains(replica->server.server_id())) {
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
    return std::ranges::all_of(transfer.participants, [](const std::shared_ptr<Replica>& replica) {
      replica->shard->check_health();
      return replica->shard->is_responsive();
    });
  });
}

Task<> PayloadForwarder::monitor_participants() {
  while (!transfers_.empty()) {
    co_await sleep_for(kHealthCheckInterval);
    if (!check_participants()) {
      cancel_transfers();
      on_progress_();
    }
  }
}

}  // namespace handoff::replication
