#pragma once

// How a holder obtains an epoch without a release from the previous owner. docs/internals/protocol.md has the
// rules.

#include <span>

#include "ownership/state_machine.h"
#include "protocol/host.pb.h"
#include "replication/poll.h"
#include "replication/replicated_log.h"

namespace handoff::ownership {

using replication::Fence;
using replication::QuorumResponse;
using replication::ReplicatedLog;
using replication::Vote;
using replication::VotePredicate;

// No guest is paused during an attach or a takeover, so they also wait this long for the replicas beyond a
// quorum. One of those has the only copy of a committed record if a voter's rollback was not detected.
inline constexpr Duration kElectionStragglerTimeout = 200ms;

inline Fence make_election_fence(Epoch promised_epoch, Epoch min_epoch = Epoch()) {
  return {.epoch = std::max(promised_epoch, min_epoch) + kElectionEpochOffset,
          .max_promised_epoch = promised_epoch};
}

// Returns the lowest epoch that the known memberships of all `logs` allow.
Epoch get_min_epoch(std::span<ReplicatedLog* const> logs);

// Returns one poll with a quorum for each log, in the same order.
Task<Result<std::vector<QuorumResponse>>> probe_logs(std::span<ReplicatedLog* const> logs,
                                                     Duration straggler_timeout = {});

struct Election {
  Epoch epoch;
  replication::LogTail ownership_tail;
  // The previous owner has not detached, or has discarded its unflushed writes.
  bool is_takeover = false;
  wire::DomainPin pin;
};

// Returns once a quorum of the ownership log, logs[0], has promised a new epoch and all earlier leases have
// expired. It appends nothing and does not fence the data logs. check_request, unless it is null, is called
// before each fence and after the lease wait, and its error ends the election. It fails if a quorum has a
// record of an epoch above max_owner_epoch.
Task<Result<Election>> win_election(std::span<ReplicatedLog* const> logs, wire::OpenMode mode,
                                    Epoch max_owner_epoch, std::function<Result<>()> check_request);

}  // namespace handoff::ownership
