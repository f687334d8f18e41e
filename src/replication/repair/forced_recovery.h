#pragma once

// Continues a log that has lost its quorum, from the replicas that remain. docs/internals/repair.md gives the
// rules.

#include <set>

#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {

// The answers of all members, quarantined ones included, and possibly of learners.
struct Survey {
  ReplicaReplies replies;
  // The servers whose replicas mix sectors as of their position with newer ones, from an unfinished catch-up.
  std::set<ServerId> mixed_server_ids{};
  // LogLayout.known_end, or the start of the log.
  wire::Position known_end{};

  // Whether a majority is not quarantined. Such a log needs no forced recovery, but may wait for an absent
  // member.
  bool has_quorum(const wire::Membership& membership) const;
  // Two virtual votes count unless they lack known_end, because `declare-lost` ends their wait without a
  // recovery.
  bool has_trusted_quorum(const wire::Membership& membership) const;
  // Returns the most advanced replica, or null if no member has one. Of equal ones it prefers a member to a
  // learner, and then one that is not mixed.
  const ReplicaReply* find_source() const;
};

// Changes nothing. Fails if a member shows that `log` was reconfigured, or with kNotFound that it was
// deleted. The servers in down_ids are not called.
Task<Result<Survey>> survey_replicas(rpc::ClientPool& pool, wire::LogLayout log,
                                     std::set<ServerId> down_ids = {});

// Sets survey.mixed_server_ids. Changes no replica.
Task<Result<>> find_mixed_replicas(rpc::ClientPool& pool, LogId log_id, Survey& survey);

// Whether every most advanced member is partly copied from records that no member has. None then accepts a
// new epoch, although `survey` may have a quorum.
Task<bool> has_only_partial_sources(rpc::ClientPool& pool, wire::LogLayout log, const Survey& survey);

// A replacement that fails for lack of a quorum removes its learner unless this is true.
Task<bool> has_copied_data(rpc::ClientPool& pool, LogId log_id, const ReplicaReply& learner);

struct LostSectors {
  uint64_t byte_count = 0;
  uint64_t first_offset = 0;
  // False if a replica that lags may have some of them.
  bool is_certain = true;
};

// Returns the sectors that no replica at the source's position has intact. It reads all data of the source,
// and of the others only if that has lost some. Precondition: `survey` has a source.
Task<Result<LostSectors>> find_lost_sectors(rpc::ClientPool& pool, LogId log_id, const Survey& survey);

struct ForcedRecovery {
  // The new members. Those that answer must be a majority, and must include the source.
  std::vector<wire::StorageServer> members;
  // The recovery fails, with no record changed, if the most advanced replica is now behind this.
  wire::Position minimum;
  // The highest epoch that is known outside storage. The lost replicas may have been the only ones to promise
  // it.
  Epoch promised_epoch;
  // Otherwise the recovery fails, with no record changed, if the source is mixed.
  bool accepts_mixed_source = false;
  // Otherwise it fails with kCorruption if a member lacks a tail record that is corrupt on the source.
  bool accepts_corrupt_tail = false;
  // Above every membership number and epoch that an absent server may have, because it also determines
  // wire::get_min_epoch. After an etcd restore, the recorded ones are no bound.
  uint64_t min_membership_number = 0;
  // These members are not called.
  std::set<ServerId> down_ids{};
};

// Copies the most advanced replica to the new members, and makes them the membership without a quorum of the
// old ones. store_membership receives a number that is higher by 2 or more. It may be cancelled and repeated.
Task<Result<>> force_recovery(rpc::ClientPool& pool, wire::LogLayout log, ForcedRecovery recovery,
                              StoreMembership store_membership);

}  // namespace handoff::repair
