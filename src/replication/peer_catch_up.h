#pragma once

#include "replication/replica_set.h"

namespace handoff::replication {

// Makes one replica copy from a peer the records that have left the leader's window.
class PeerCatchUp {
 public:
  PeerCatchUp(ReplicaSet& replicas, const RemoteReplica& target) : replicas_(replicas), target_(target) {}

  bool has_source() const { return choose_source() != nullptr; }
  // Returns whether the replica has advanced to a peer's position. Precondition: has_source().
  Task<bool> request_copy(wire::CatchUpUrgency urgency);

 private:
  const RemoteReplica* choose_source() const;

  ReplicaSet& replicas_;
  const RemoteReplica& target_;
  Sequence caught_up_sequence_;
  ServerId failed_source_id_;
};

// Every quorum has each committed record, unless an operator has recovered the log from a minority that
// lacked it. Without such a recovery, an unconfirmed or virtual server may have been rolled back, and the
// third have the record.
Task<bool> check_record_is_lost(ReplicaSet& replicas, wire::Position committed);

}  // namespace handoff::replication
