#pragma once

#include "controller/context/context.h"
#include "controller/context/work_queue.h"
#include "ownership/ownership_group.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {

class LogManager;

// Maintains stored::Log::known_end for the logs of disks and VMs: it is present only while no owner may
// append. specs/known_end.pml models it.
class KnownEnds {
 public:
  // request_repair gets each log with a lagging member whose end has become known.
  KnownEnds(const TermContext& context, LogManager& logs, std::function<void(LogId)> request_repair);

  // Must precede every acquisition, and a sync must follow it. Clears the ends of the group's logs, and
  // returns the layout for that one acquisition, which still has them. Fails, with nothing changed, while a
  // log with a known end has no quorum, because its reinstatement may need that end. Precondition of this and
  // the next method: the caller holds the group's lock.
  Task<Result<wire::GroupLayout>> begin_ownership(const Group& group);
  // Records the positions of an owner that has detached, unless the group may have another owner.
  void end_ownership(const Group& group, const ownership::FinalPositions& positions);
  // If the group has no owner, reads the ends that it lacks from storage, in the background.
  void request_probe(const Group& group);

 private:
  enum class EndState { kKnown, kUnknown };

  std::vector<LogId> list_log_ids(const Group& group, EndState state) const;
  bool needs_probe(const Group& group) const;
  void record_end(LogId log_id, const wire::LogPosition& position);
  Task<Result<repair::ReplicaReplies>> probe_trusted_quorum(LogId log_id, Epoch owner_epoch);
  Task<Result<>> probe_ends(GroupId group_id);

  Inventory& inventory_;
  LogManager& logs_;
  std::function<void(LogId)> request_repair_;
  // The groups whose running probe no acquisition has outdated.
  std::set<GroupId> probed_group_ids_;
  WorkQueue<GroupId> probes_;
};

}  // namespace handoff::controller
