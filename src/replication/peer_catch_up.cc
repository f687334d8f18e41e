#include "replication/peer_catch_up.h"

#include "base/io/combinators.h"
#include "protocol/min_epoch.h"
#include "protocol/trust.h"

namespace handoff::replication {
namespace {

// The transfer continues after a timeout, and the next request joins it.
constexpr Duration kCatchUpTimeout = 10s;

}  // namespace

const RemoteReplica* PeerCatchUp::choose_source() const {
  const auto get_rank = [&](const std::shared_ptr<RemoteReplica>& peer) {
    return std::tuple(peer.get() != &target_ && peer->matched_sequence > 0, peer->shard->is_responsive(),
                      peer->server.server_id() != failed_source_id_, peer->matched_sequence);
  };
  const auto& source = *std::ranges::max_element(replicas_.get_replicas(), {}, get_rank);
  return std::get<0>(get_rank(source)) ? source.get() : nullptr;
}

Task<bool> PeerCatchUp::request_copy(wire::CatchUpUrgency urgency) {
  const RemoteReplica& source = *choose_source();
  wire::CatchUpRequest request;
  request.set_log_id(replicas_.get_log_id());
  *request.mutable_source() = source.server;
  request.set_urgency(urgency);
  const wire::Position source_position{replicas_.get_epoch(), source.matched_sequence};
  ++replicas_.get_context().counters.catch_up_count;
  const auto reply = co_await target_.shard->call(wire::kCatchUp, request, kGuestChannel, kCatchUpTimeout);
  if (reply && wire::decode_position(reply->message.state().last()) >= source_position &&
      std::exchange(caught_up_sequence_, source_position.sequence) < source_position.sequence) {
    co_return true;
  }
  if (reply || reply.error().code != ErrorCode::kTimeout) {
    failed_source_id_ = ServerId(request.source().server_id());
  }
  co_return false;
}

Task<bool> check_record_is_lost(ReplicaSet& replicas, wire::Position committed) {
  if (replicas.has_quorum(
          [&](const RemoteReplica& replica) { return replica.matched_sequence >= committed.sequence; })) {
    co_return false;
  }
  const uint64_t membership_number = replicas.get_membership().number();
  const bool was_recovered = wire::get_min_epoch(membership_number) > committed.epoch;
  std::map<uint64_t, wire::Contribution> lacking_servers;
  const auto probe_replica = [&](std::shared_ptr<RemoteReplica> replica) -> Task<Result<>> {
    wire::ProbeRequest request;
    request.set_log_id(replicas.get_log_id());
    CO_ASSIGN_OR_RETURN(const auto reply, co_await replica->shard->call(wire::kProbe, std::move(request)));
    const wire::ReplicaState& state = reply.message.state();
    if (reply.message.status() == wire::LOG_STATUS_OK && state.membership().number() == membership_number &&
        (state.last().sequence() < committed.sequence || state.last().epoch() < committed.epoch)) {
      lacking_servers[replica->server.server_id()] =
          was_recovered ? wire::Contribution::kConfirmedVote : wire::get_vote_contribution(reply.message);
    }
    co_return {};
  };
  std::vector<Task<Result<>>> probes;
  for (const auto& replica : replicas.get_replicas()) {
    if (replica->shard->is_responsive()) {
      probes.push_back(probe_replica(replica));
    }
  }
  // A replica that does not answer is not counted.
  std::ignore = co_await run_all(std::move(probes));
  const wire::Membership& membership = replicas.get_membership();
  const auto get_contribution = [&](const wire::StorageServer& server) {
    return lacking_servers[server.server_id()];
  };
  co_return (membership.number() == membership_number) &&
      wire::has_trusted_quorum(membership, get_contribution);
}

}  // namespace handoff::replication
