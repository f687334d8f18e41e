#pragma once

#include <optional>
#include <set>

#include "repair/repair.h"

namespace handoff::repair {

// The members that the controller knows to be away.
struct AbsentServers {
  // They are not called.
  std::set<uint64_t> down_ids;
  // Their shards are corrupt, so they cannot tell what they knew. A server that is only away still can.
  std::set<uint64_t> lost_ids;
};

// Lets the unconfirmed and quarantined replicas of `log` vote again, once they have everything that they may
// have acknowledged. It also creates missing replicas. Fails, with nothing changed, while a member that might
// know more is absent. store_membership receives the same servers under a number that is higher by 2.
// Without should_copy, it leaves out the replicas that are behind. final_position is the log's last record,
// if the caller knows that no writer has followed it. Only that replaces the vote of a member that abstains.
// With is_final_position_verified, it cannot be from an outdated backup, and also replaces that of a server
// that is down.
Task<Result<>> reinstate_replicas(rpc::ClientPool& pool, wire::LogLayout log, AbsentServers absent,
                                  StoreMembership store_membership, bool should_copy = true,
                                  std::optional<wire::Position> final_position = std::nullopt,
                                  bool is_final_position_verified = false);

}  // namespace handoff::repair
