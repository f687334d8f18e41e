#include "replication/poll.h"

#include "base/common/guards.h"
#include "base/io/backoff.h"
#include "protocol/trust.h"

namespace handoff::replication {
namespace {

constexpr Duration kQuorumTimeout = 2s;

bool has_matching_vote(const QuorumResponse& poll, const wire::StorageServer& server,
                       const VotePredicate& predicate) {
  return std::ranges::any_of(poll.votes, [&](const Vote& vote) {
    return vote.replica->server.server_id() == server.server_id() && predicate(vote);
  });
}

void add_reply(QuorumResponse& poll, ReplicaSet& replicas, const std::shared_ptr<RemoteReplica>& replica,
               Result<wire::LogResponse> response) {
  if (response && response->state().trust() == wire::REPLICA_TRUST_UNCONFIRMED &&
      replica->confirmed_start_id == response->stamp().start_id()) {
    response->mutable_state()->set_trust(wire::REPLICA_TRUST_CONFIRMED);
  }
  poll.failures += storage_client::describe_missing_vote(replica->server, response);
  if (!response) {
    return;
  }
  const wire::LogStatus status = response->status();
  replicas.adopt_membership(response->state().membership());
  poll.is_deleted |= status == wire::LOG_STATUS_DELETED;
  if (status == wire::LOG_STATUS_OK || status == wire::LOG_STATUS_STALE_EPOCH) {
    const Vote& vote = poll.votes.emplace_back(replica, status == wire::LOG_STATUS_OK, response->state(),
                                               response->stamp().platform());
    const ServerId server_id(replica->server.server_id());
    replicas.record_vote(server_id);
    std::erase(poll.evidence.declared_lost_ids, server_id);
    if (vote.state.trust() == wire::REPLICA_TRUST_UNCONFIRMED) {
      replicas.report_unconfirmed_replica();
    }
  }
}

bool is_decided(const QuorumResponse& poll, const std::set<ServerId>& pending_server_ids,
                const VotePredicate& is_sufficient) {
  if (pending_server_ids.empty() || poll.is_deleted || poll.has_quorum(is_sufficient)) {
    return true;
  }
  return poll.has_quorum() && !wire::has_quorum(poll.membership, [&](const wire::StorageServer& server) {
           return pending_server_ids.contains(ServerId(server.server_id())) ||
                  has_matching_vote(poll, server, is_sufficient);
         });
}

template <typename Request>
Task<QuorumResponse> poll_replicas(ReplicaSet& replicas,
                                   const rpc::Method<Request, wire::LogResponse>& method, Request request,
                                   VotePredicate is_sufficient, Duration straggler_timeout = {}) {
  request.set_log_id(replicas.get_log_id());
  while (true) {
    QuorumResponse poll;
    poll.log_id = replicas.get_log_id();
    poll.membership = replicas.get_membership();
    poll.evidence = replicas.get_quorum_evidence();
    if constexpr (std::same_as<Request, wire::FenceRequest>) {
      request.set_membership_number(poll.membership.number());
    }
    const auto call_replica = [&](std::shared_ptr<RemoteReplica> replica) -> Task<> {
      auto reply = co_await replica->shard->call(method, request);
      add_reply(poll, replicas, replica,
                reply ? Result<wire::LogResponse>(std::move(reply->message)) : Failure(reply.error()));
    };
    const auto is_current = [&] { return poll.membership.number() == replicas.get_membership().number(); };
    co_await call_replicas(
        replicas, call_replica, [&](const auto& pending_server_ids) -> std::optional<Duration> {
          if (is_current() && !is_decided(poll, pending_server_ids, is_sufficient)) {
            return std::nullopt;
          }
          // The first attach of a new disk has nothing to recover.
          const bool has_records =
              std::ranges::any_of(poll.votes, [](const Vote& vote) { return vote.state.last().epoch() > 0; });
          return is_current() && has_records ? straggler_timeout : Duration();
        });
    if (is_current()) {
      co_return std::move(poll);
    }
  }
}

}  // namespace

Task<> call_replicas(const ReplicaSet& replicas, std::function<Task<>(std::shared_ptr<RemoteReplica>)> call,
                     storage_client::DecisionRule rule) {
  auto call_server = [members = replicas.get_replicas(),
                      call = std::move(call)](const wire::StorageServer& server) {
    return call(*std::ranges::find(members, server.server_id(),
                                   [](const auto& replica) { return replica->server.server_id(); }));
  };
  return storage_client::call_until_decided(replicas.get_membership(), std::move(call_server),
                                            std::move(rule));
}

bool QuorumResponse::has_quorum() const {
  return has_quorum([](const Vote&) { return true; });
}

bool QuorumResponse::has_quorum(const VotePredicate& predicate) const {
  wire::Position most_advanced;
  for (const Vote& vote : votes) {
    if (predicate(vote)) {
      most_advanced = std::max(most_advanced, vote.get_last_position());
    }
  }
  const auto get_contribution = [&](const wire::StorageServer& server) {
    for (const Vote& vote : votes) {
      if (vote.replica->server.server_id() == server.server_id() && predicate(vote)) {
        return is_guard_enabled("unconfirmed_vote") ? vote.get_contribution()
                                                    : wire::Contribution::kConfirmedVote;
      }
    }
    return evidence.get_contribution(server, wire::Contribution::kNone);
  };
  return wire::has_trusted_quorum(membership, get_contribution, evidence.get_reached_end(most_advanced));
}

bool QuorumResponse::is_in_every_quorum(const VotePredicate& predicate) const {
  return !wire::has_quorum(membership, [&](const wire::StorageServer& server) {
    return !has_matching_vote(*this, server, predicate);
  });
}

bool QuorumResponse::is_superseded(Epoch epoch) const {
  return is_in_every_quorum([&](const Vote& vote) { return vote.state.promised_epoch() > epoch; });
}

Epoch QuorumResponse::get_max_promised_epoch() const {
  Epoch epoch;
  for (const Vote& vote : votes) {
    epoch = std::max(epoch, Epoch(vote.state.promised_epoch()));
  }
  return epoch;
}

wire::Position QuorumResponse::get_committed_position() const {
  wire::Position position;
  for (const Vote& vote : votes) {
    if (vote.is_accepted) {
      position = std::max(position, wire::decode_position(vote.state.committed()));
    }
  }
  return position;
}

const Vote* QuorumResponse::find_most_advanced() const {
  const Vote* best = nullptr;
  for (const Vote& vote : votes) {
    if (vote.is_accepted && (best == nullptr || vote.get_last_position() > best->get_last_position())) {
      best = &vote;
    }
  }
  return best;
}

Failure QuorumResponse::make_quorum_error() const {
  if (is_deleted) {
    return make_error(ErrorCode::kNotFound, "the log was deleted: log_id={}", log_id);
  }
  return make_error(ErrorCode::kUnavailable, "no quorum of storage servers is available: log_id={}{}", log_id,
                    failures);
}

Task<QuorumResponse> probe_replicas(ReplicaSet& replicas, VotePredicate is_sufficient) {
  return poll_replicas(replicas, wire::kProbe, wire::ProbeRequest(), std::move(is_sufficient));
}

Task<QuorumResponse> fence_replicas(ReplicaSet& replicas, Fence fence, VotePredicate is_sufficient) {
  wire::FenceRequest request;
  request.set_epoch(fence.epoch);
  request.set_max_promised_epoch(fence.max_promised_epoch);
  if (fence.max_record_epoch) {
    request.set_max_record_epoch(*fence.max_record_epoch);
  }
  *request.mutable_holder() = replicas.get_context().holder;
  return poll_replicas(replicas, wire::kFence, std::move(request), std::move(is_sufficient),
                       fence.straggler_timeout);
}

Task<Result<QuorumResponse>> probe_quorum(ReplicaSet& replicas, Duration straggler_timeout) {
  const TimePoint deadline = get_time() + kQuorumTimeout;
  Backoff backoff(5ms, 200ms);
  while (true) {
    QuorumResponse poll = co_await poll_replicas(replicas, wire::kProbe, wire::ProbeRequest(),
                                                 &Vote::is_accepted, straggler_timeout);
    if (poll.has_quorum() && !poll.is_deleted) {
      co_return std::move(poll);
    }
    if (poll.is_deleted || get_time() >= deadline) {
      co_return poll.make_quorum_error();
    }
    co_await backoff.wait_for_retry();
  }
}

}  // namespace handoff::replication
