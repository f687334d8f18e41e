#pragma once

#include <functional>
#include <set>
#include <string>

#include "replication/replica_set.h"
#include "storage_client/quorum_call.h"

namespace handoff::replication {

struct Vote {
  std::shared_ptr<RemoteReplica> replica;
  // False if the replica rejected a fence.
  bool is_accepted = false;
  wire::ReplicaState state;
  wire::Platform platform = wire::PLATFORM_UNDECLARED;

  wire::Contribution get_contribution() const { return wire::get_vote_contribution(state, platform); }
  wire::Position get_last_position() const { return wire::decode_position(state.last()); }
};

using VotePredicate = std::function<bool(const Vote&)>;

// The answers of a log's replicas to one probe or fence, all under one membership.
struct QuorumResponse {
  LogId log_id;
  wire::Membership membership;
  wire::QuorumEvidence evidence;
  std::vector<Vote> votes;
  bool is_deleted = false;
  // Why replicas did not vote, for error messages.
  std::string failures;

  // Whether a quorum voted, or voted and satisfies `predicate`. wire::has_trusted_quorum has the rule.
  bool has_quorum() const;
  bool has_quorum(const VotePredicate& predicate) const;
  // Whether every quorum contains a replica whose vote satisfies `predicate`.
  bool is_in_every_quorum(const VotePredicate& predicate) const;
  // Whether every quorum contains a replica that has promised a higher epoch than `epoch`.
  bool is_superseded(Epoch epoch) const;
  Epoch get_max_promised_epoch() const;
  wire::Position get_committed_position() const;
  // Returns the accepted vote with the highest last position, or nullptr if there is none.
  const Vote* find_most_advanced() const;
  // Explains the lack of an accepting quorum.
  Failure make_quorum_error() const;
};

// The fields of wire::FenceRequest, and how long to wait for the remaining votes once the poll is decided.
struct Fence {
  Epoch epoch;
  Epoch max_promised_epoch;
  std::optional<Epoch> max_record_epoch;
  Duration straggler_timeout{};
};

// storage_client::call_until_decided for the current replicas.
Task<> call_replicas(const ReplicaSet& replicas, std::function<Task<>(std::shared_ptr<RemoteReplica>)> call,
                     storage_client::DecisionRule rule);

// Both return once a quorum has accepted (and satisfies `is_sufficient`), or once a quorum has voted and that
// is impossible, or when all requests have ended. They adopt a newer membership and poll its replicas.
Task<QuorumResponse> probe_replicas(ReplicaSet& replicas, VotePredicate is_sufficient = &Vote::is_accepted);
Task<QuorumResponse> fence_replicas(ReplicaSet& replicas, Fence fence,
                                    VotePredicate is_sufficient = &Vote::is_accepted);

// Repeats the probe for a short time if no quorum answers.
Task<Result<QuorumResponse>> probe_quorum(ReplicaSet& replicas, Duration straggler_timeout = {});

}  // namespace handoff::replication
