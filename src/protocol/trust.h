#pragma once

// When the answers of a log's members suffice for a decision. docs/concepts/quarantine.md and
// docs/concepts/platforms.md explain the rule.

#include <optional>

#include "protocol/membership.h"
#include "protocol/position.h"
#include "protocol/storage.pb.h"

namespace handoff::wire {

// What one member contributes to a decision that depends on the state of a log, in ascending weight.
enum class Contribution {
  // It has not answered, or its answer does not count. It may know more than those that do.
  kNone,
  // It is quarantined, or its shard is corrupt.
  kAbstention,
  // It does not vote, and an operator has declared it lost and accepted the loss of its writes.
  kDeclaredLost,
  // Unconfirmed, and it has dropped a write that it may have acknowledged.
  kSuspectVote,
  kUnconfirmedVote,
  // Confirmed, by a machine that may have been reverted with its memory.
  kVirtualVote,
  // Confirmed, by a physical machine.
  kConfirmedVote,
};

// Who knows an end of the log that the most advanced voter has reached. kMissed: it has not reached that end.
enum class KnownEnd { kNone, kFromOwner, kFromCatalog, kMissed };

// What is known about a log apart from the answers of its members.
struct QuorumEvidence {
  KnownEnd get_reached_end(Position most_advanced, uint64_t promised_epoch = 0) const {
    if (end_source != KnownEnd::kNone && most_advanced < end) {
      return KnownEnd::kMissed;
    }
    return promised_epoch <= max_promised_epoch ? end_source : KnownEnd::kNone;
  }
  // Returns the contribution of a member whose answer, if any, gives it `answered`.
  Contribution get_contribution(const StorageServer& server, Contribution answered) const {
    const bool is_declared_lost = std::ranges::count(declared_lost_ids, server.server_id()) > 0;
    return is_declared_lost ? std::max(answered, Contribution::kDeclaredLost) : answered;
  }

  KnownEnd end_source = KnownEnd::kNone;
  Position end{};
  std::vector<uint64_t> declared_lost_ids{};
  // A higher promise may be that of a holder who has written beyond `end`.
  uint64_t max_promised_epoch = UINT64_MAX;
};

// With this, two confirmed votes suffice on any platform.
inline QuorumEvidence assume_no_revert() { return {.end_source = KnownEnd::kFromOwner}; }

inline QuorumEvidence get_quorum_evidence(const LogLayout& log) {
  return {log.has_known_end() ? KnownEnd::kFromCatalog : KnownEnd::kNone,
          decode_position(log.known_end()),
          {log.declared_lost_server_ids().begin(), log.declared_lost_server_ids().end()}};
}

inline Contribution get_confirmed_contribution(Platform platform) {
  return platform == PLATFORM_PHYSICAL ? Contribution::kConfirmedVote : Contribution::kVirtualVote;
}

inline Contribution get_vote_contribution(const ReplicaState& state, Platform platform) {
  if (state.trust() == REPLICA_TRUST_CONFIRMED) {
    return get_confirmed_contribution(platform);
  }
  return state.has_dropped_write() ? Contribution::kSuspectVote : Contribution::kUnconfirmedVote;
}

inline Contribution get_vote_contribution(const LogResponse& response) {
  return get_vote_contribution(response.state(), response.stamp().platform());
}

// Returns why the vote of a replica may not complete a quorum, for error messages.
inline std::optional<std::string_view> describe_distrust(Contribution vote) {
  switch (vote) {
    case Contribution::kVirtualVote:
      return "virtual, and waits for the other replicas or for 'handoff storage declare-lost "
             "--accept-data-loss'";
    case Contribution::kUnconfirmedVote:
      return "unconfirmed since its restart, and waits for the other replicas or for 'handoff storage "
             "declare-lost --accept-data-loss'";
    case Contribution::kSuspectVote:
      return "unconfirmed since its restart, and waits for the other replicas or for 'handoff storage "
             "recover'";
    default:
      return std::nullopt;
  }
}

// An unconfirmed or virtual replica may have forgotten what it shared with one other member. Without other
// evidence, it therefore completes a quorum only if every member votes.
template <std::invocable<const StorageServer&> Function>
bool has_trusted_quorum(const Membership& membership, Function get_contribution,
                        KnownEnd reached_end = KnownEnd::kNone) {
  const auto at_least = [&](Contribution minimum) {
    return [&, minimum](const StorageServer& server) { return get_contribution(server) >= minimum; };
  };
  const auto do_all_contribute = [&](Contribution minimum) {
    return std::ranges::all_of(membership.members(), at_least(minimum)) &&
           std::ranges::all_of(membership.next_members(), at_least(minimum));
  };
  Contribution minimum = Contribution::kConfirmedVote;
  if (reached_end == KnownEnd::kFromCatalog) {
    minimum = Contribution::kUnconfirmedVote;
  } else if (reached_end == KnownEnd::kFromOwner ||
             (reached_end == KnownEnd::kNone && do_all_contribute(Contribution::kDeclaredLost))) {
    minimum = Contribution::kVirtualVote;
  }
  return has_quorum(membership, at_least(minimum)) || do_all_contribute(Contribution::kSuspectVote);
}

}  // namespace handoff::wire
