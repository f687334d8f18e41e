#pragma once

#include <set>

#include "replication/repair/repair.h"

namespace handoff::repair {

struct ReinstatementOptions {
  // These members are not called.
  std::set<ServerId> down_ids{};
  // If false, the replicas that are behind stay untrusted.
  bool should_copy = true;
  // If null, only the evidence in the LogLayout is used.
  ReadEvidence read_evidence{};
};

// Creates the missing replicas of `log`, and lets the unconfirmed and quarantined ones vote again once they
// have everything that they may have acknowledged. Fails, with nothing changed, while a member that might
// have more is absent, unless another has reached log.known_end. store_membership receives the same servers
// under a number that is higher by 2, and must fail if log.known_end has been cleared.
Task<Result<>> reinstate_replicas(rpc::ClientPool& pool, wire::LogLayout log,
                                  StoreMembership store_membership, ReinstatementOptions options = {});

}  // namespace handoff::repair
