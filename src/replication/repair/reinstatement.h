#pragma once

#include <set>

#include "replication/repair/repair.h"

namespace handoff::repair {

// Lets the unconfirmed and quarantined replicas of `log` vote again, once they have everything that they may
// have acknowledged. It also creates missing replicas. Fails, with nothing changed, while a member that might
// know more is absent, unless another has reached log.known_end. The servers in down_ids are not called.
// store_membership receives the same servers under a number that is higher by 2, and must fail if
// log.known_end has been cleared. Without should_copy, it leaves out the replicas that are behind.
Task<Result<>> reinstate_replicas(rpc::ClientPool& pool, wire::LogLayout log, std::set<uint64_t> down_ids,
                                  StoreMembership store_membership, bool should_copy = true,
                                  ReadEvidence read_evidence = nullptr);

}  // namespace handoff::repair
