#pragma once

#include <functional>
#include <vector>

#include "protocol/membership.h"
#include "protocol/position.h"
#include "protocol/trust.h"
#include "replication/pool_context.h"

namespace handoff::replication {

// Operations share ownership of a replica, because a membership change may remove it at any time.
struct RemoteReplica {
  // The descriptor of `shard`, which has the current address.
  const wire::StorageServer& server;
  std::shared_ptr<ShardClient> shard;
  // The last record of this holder's current epoch that the replica has acknowledged, or 0.
  Sequence matched_sequence;
  // AppendRequest.confirmed_start_id. The replica's votes of that start count as confirmed for this holder.
  StartId confirmed_start_id;
  // Until then, reads prefer other replicas.
  TimePoint read_penalty_end = TimePoint::min();
};

using ReplicaList = std::vector<std::shared_ptr<RemoteReplica>>;

// What one holder knows about one log: its membership, and what a read must include.
class ReplicaSet {
 public:
  ReplicaSet(PoolContext& context, const wire::LogLayout& layout, std::function<void()> on_membership_change);

  PoolContext& get_context() const { return context_; }
  LogId get_log_id() const { return log_id_; }
  const wire::Membership& get_membership() const { return membership_; }
  // Returns the membership with the servers' current addresses.
  wire::Membership describe_membership() const;
  const ReplicaList& get_replicas() const { return replicas_; }

  // Adopts `membership` and returns true if it is valid and has a higher number.
  bool adopt_membership(const wire::Membership& membership);
  // Also adopts changed server addresses and the declared losses, but no known end. Has no effect if `layout`
  // describes another log.
  void update_layout(const wire::LogLayout& layout);

  // Returns whether the replicas that satisfy predicate(const RemoteReplica&) form a quorum.
  template <typename Predicate>
  bool has_quorum(Predicate predicate) const {
    return wire::has_quorum(membership_, [&](const wire::StorageServer& server) {
      return predicate(**find_replica(ServerId(server.server_id())));
    });
  }

  // The epoch of requests; 0 without ownership.
  Epoch get_epoch() const { return epoch_; }
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  wire::Position get_read_floor() const { return read_floor_; }
  void raise_read_floor(wire::Position committed) { read_floor_ = std::max(read_floor_, committed); }

  // The following replace the known_end of the constructor's layout. That one makes only confirmed votes
  // suffice, because its request may have been delayed.
  void set_catalog_end(std::optional<wire::Position> end);
  // Whether this holder knows that no other has committed a record beyond the read floor.
  void set_read_floor_as_end(bool is_end);
  bool is_read_floor_end() const { return is_read_floor_end_; }
  wire::QuorumEvidence get_quorum_evidence() const;
  // A declaration of its loss no longer holds.
  void record_vote(ServerId server_id) { std::erase(evidence_.declared_lost_ids, server_id); }

  // `observer` is called when an unconfirmed replica answers, if this holder has an epoch.
  void set_unconfirmed_observer(std::function<void()> observer) { on_unconfirmed_ = std::move(observer); }
  void report_unconfirmed_replica() const {
    if (epoch_ != 0 && on_unconfirmed_) {
      on_unconfirmed_();
    }
  }

  // An error once the holder has stopped using the log. Operations that retry must check it.
  const Result<>& get_status() const { return status_; }
  void set_error(Error error) { status_ = Failure(std::move(error)); }

  // Notified when a replica's backlog has shrunk, or may no longer be waited for.
  Condition& get_backlog_condition() { return backlog_changed_; }

 private:
  ReplicaList::const_iterator find_replica(ServerId server_id) const;
  void set_membership(const wire::Membership& membership);

  PoolContext& context_;
  LogId log_id_;
  std::function<void()> on_membership_change_;
  std::function<void()> on_unconfirmed_;
  wire::Membership membership_;
  ReplicaList replicas_;
  Epoch epoch_;
  wire::Position read_floor_;
  bool is_read_floor_end_ = false;
  wire::QuorumEvidence evidence_;
  Result<> status_;
  Condition backlog_changed_;
};

}  // namespace handoff::replication
