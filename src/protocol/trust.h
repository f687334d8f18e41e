#pragma once

#include "protocol/membership.h"
#include "protocol/storage.pb.h"

namespace handoff::wire {

// What one member contributes to a decision that depends on the state of a log.
enum class Contribution {
  // It has not answered, or its answer does not count. It may know more than those that do.
  kNone,
  // It is quarantined, or its shard is corrupt.
  kAbstention,
  // Unconfirmed, and it has dropped a write that it may have acknowledged.
  kSuspectVote,
  kUnconfirmedVote,
  kConfirmedVote,
};

inline Contribution get_vote_contribution(const ReplicaState& state) {
  if (state.trust() == REPLICA_TRUST_CONFIRMED) {
    return Contribution::kConfirmedVote;
  }
  return state.has_dropped_write() ? Contribution::kSuspectVote : Contribution::kUnconfirmedVote;
}

// An unconfirmed replica may have forgotten what it shared with one other member, so it completes a quorum
// only if every member votes. get_contribution is (const StorageServer&) -> Contribution.
template <typename Function>
bool has_trusted_quorum(const Membership& membership, Function get_contribution) {
  const auto is_confirmed = [&](const StorageServer& server) {
    return get_contribution(server) == Contribution::kConfirmedVote;
  };
  const auto is_voter = [&](const StorageServer& server) {
    return get_contribution(server) > Contribution::kAbstention;
  };
  return has_quorum(membership, is_confirmed) || (std::ranges::all_of(membership.members(), is_voter) &&
                                                  std::ranges::all_of(membership.next_members(), is_voter));
}

}  // namespace handoff::wire
