#pragma once

// The controller's procedures on the replicas of one log. They keep no state: each may be cancelled,
// repeated, or run concurrently by a deposed controller. A LogLayout must be one that was stored in the
// catalog. `pool` must outlive the tasks.

#include <functional>
#include <vector>

#include "base/rpc/client_pool.h"
#include "protocol/position.h"
#include "protocol/repair.pb.h"
#include "protocol/storage.pb.h"
#include "protocol/trust.h"

namespace handoff::repair {

// Creates the replicas. Succeeds once a quorum exists and the other servers have had 100 ms more to answer.
// synchronize_log creates those that are missing.
Task<Result<>> create_log(rpc::ClientPool& pool, wire::LogLayout log);

// Like create_log, for a log that a host may have used, because the catalog may have lost its creation. It
// also succeeds if the log was since reconfigured or deleted.
Task<Result<>> resume_log_creation(rpc::ClientPool& pool, wire::LogLayout log);

// Deletes the log permanently on every server that answers. Succeeds if those form a quorum, and returns the
// highest epoch that they had promised. No higher epoch of the log has reached a quorum, or ever will.
Task<Result<Epoch>> delete_log(rpc::ClientPool& pool, wire::LogLayout log);

// Makes a quorum promise `epoch` or a higher one, unless the log is deleted. `holder` must never append.
Task<Result<>> raise_promised_epoch(rpc::ClientPool& pool, wire::LogLayout log, Epoch epoch,
                                    wire::Holder holder);

// Removes one orphaned replica. excluding_membership_number is 0 if the log was deleted, and otherwise the
// number of a stored membership that does not list `server`. The replica first saves its writes after
// recovered_position, if it has missed a forced recovery.
Task<Result<>> remove_replica(rpc::ClientPool& pool, wire::StorageServer server, LogId log_id,
                              uint64_t excluding_membership_number,
                              std::optional<wire::Position> recovered_position = std::nullopt);

// Removes the replica of a server that `log` does not list. If that was a member, its successors first copy
// from it the sectors that they have lost, as do the members that answer from a learner that has finished a
// copy. Fails, with the replica kept, if one of them cannot.
// lost_member_id is the absent member that `server` is to replace, or 0. A quarantined replica would prevent
// that, so the other members then copy in its place.
Task<Result<>> retire_replica(rpc::ClientPool& pool, wire::LogLayout log, wire::StorageServer server,
                              ServerId lost_member_id = ServerId());

// Returns a membership that the members have in place of that of `log`, as after a catalog recovery.
Task<std::optional<wire::Membership>> find_newer_membership(rpc::ClientPool& pool, wire::LogLayout log);

// Stores `next` only if the stored membership's number is next.number() - 1.
using StoreMembership = std::function<Task<Result<>>(wire::Membership next)>;

// Returns what is known about the end of the log now. No later record commits under a membership that is
// older than the argument's.
using ReadEvidence = std::function<Task<wire::QuorumEvidence>(wire::LogLayout log)>;

// Replaces the member old_server_id, which may be down, and returns the final membership.
// If new_server fails, the old members are restored under a higher number and the result is an error.
// After any error the stored membership may be joint: call finish_replacement until it is not.
// A learner whose copy fails is removed only after recover_sectors, if that is set, has succeeded.
Task<Result<wire::Membership>> replace_member(rpc::ClientPool& pool, wire::LogLayout log,
                                              ServerId old_server_id, wire::StorageServer new_server,
                                              StoreMembership store_membership,
                                              std::function<Task<Result<>>()> recover_sectors = nullptr,
                                              ReadEvidence read_evidence = nullptr);

// Ends the joint membership of `log`. Returns the stored successor: its members are next_members, or the old
// members if the new server cannot catch up.
Task<Result<wire::Membership>> finish_replacement(rpc::ClientPool& pool, wire::LogLayout log,
                                                  StoreMembership store_membership,
                                                  ReadEvidence read_evidence = nullptr);

struct SynchronizationReport {
  // The members that have the membership and everything that was committed before the call.
  std::vector<ServerId> current_server_ids;
  // The other members.
  std::vector<ServerId> failed_server_ids;
  // Those of failed_server_ids that vote, and lack only records that are not known to be committed.
  std::vector<ServerId> available_server_ids;
  // Those of failed_server_ids that did not answer in time.
  std::vector<ServerId> unresponsive_server_ids;
  // The replicas that had to copy from a peer.
  size_t catch_up_count = 0;
};

// Creates missing replicas, sets the membership and makes lagging replicas catch up, whether or not the log
// is attached. Fails if no quorum answers or the membership is joint. A healthy log costs one probe per
// member. Without should_copy, a lagging replica is only reported as failed.
Task<Result<SynchronizationReport>> synchronize_log(rpc::ClientPool& pool, wire::LogLayout log,
                                                    bool should_copy = true);

// Without the allocations of wire::LogSummary, because a scan handles one for each replica of the cluster.
struct ReplicaSummary {
  LogId log_id;
  uint64_t membership_number = 0;
  wire::Position committed;
  wire::Position last;
  wire::ReplicaTrust trust = wire::REPLICA_TRUST_CONFIRMED;
  std::optional<uint64_t> live_bytes;
  std::optional<uint64_t> address_version_sum;
  // From the wire::SizeRecord, or 0. It is meaningful only for the first log of a disk.
  uint64_t disk_size = 0;
};

// Returns the replicas on all shards of `server`, learners included, in ascending log_id order.
Task<Result<std::vector<ReplicaSummary>>> list_logs(rpc::ClientPool& pool, wire::StorageServer server,
                                                    bool should_read_disk_sizes = false);

// The same for one shard. Precondition: `server` is valid.
Task<Result<std::vector<ReplicaSummary>>> list_shard_logs(rpc::ClientPool& pool, wire::StorageServer server,
                                                          uint32_t shard_index,
                                                          bool should_read_disk_sizes = false);
// Both return the live bytes of one replica. If they are unknown, the second returns 0.
// Precondition: `server` is valid.
Task<std::optional<uint64_t>> try_fetch_live_bytes(rpc::ClientPool& pool, wire::StorageServer server,
                                                   LogId log_id);
Task<uint64_t> fetch_live_bytes(rpc::ClientPool& pool, wire::StorageServer server, LogId log_id);

// Fails unless each shard of `server` completes a write.
Task<Result<>> test_writes(rpc::ClientPool& pool, wire::StorageServer server);

struct ComparisonReport {
  // The committed position that every compared replica included.
  wire::Position position;
  // Empty if all members were compared and are identical.
  std::vector<wire::ComparisonFinding> findings;
};

// Makes the members compare all of their data and repair what differs, also while the log is being written.
// Fails if no quorum answers, or if the member that compares does.
Task<Result<ComparisonReport>> compare_replicas(rpc::ClientPool& pool, wire::LogLayout log);

}  // namespace handoff::repair
