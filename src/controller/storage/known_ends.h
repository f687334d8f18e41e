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
  KnownEnds(const TermContext& context, LogManager& logs);

  // Must precede every acquisition, and a sync must follow it. Clears the ends of the group's logs, and
  // returns the layout for that one acquisition, which still has them. Fails, with nothing changed, while a
  // log with a known end has no quorum, because its reinstatement may need that end. Precondition of this and
  // the next method: the caller holds the group's lock.
  Task<Result<wire::GroupLayout>> begin_ownership(const Group& group);
  // Records the positions of an owner that has detached, unless the group may have another owner.
  void end_ownership(const Group& group, const replication::FinalPositions& positions);
  // If the group has no owner, reads the ends that it lacks from storage, in the background.
  void request_probe(const Group& group);
  // `observer` gets each log whose end has become known.
  void set_observer(std::function<void(const Log&)> observer) { observer_ = std::move(observer); }

 private:
  std::vector<uint64_t> list_log_ids(const Group& group, bool has_known_end) const;
  bool needs_probe(const Group& group) const;
  void record_end(uint64_t log_id, const wire::LogPosition& position);
  Task<Result<repair::ReplicaReplies>> probe_trusted_quorum(uint64_t log_id, uint64_t owner_epoch);
  Task<Result<>> probe_ends(uint64_t group_id);

  Inventory& inventory_;
  LogManager& logs_;
  std::function<void(const Log&)> observer_ = [](const Log&) {};
  // The groups whose running probe no acquisition has outdated.
  std::set<uint64_t> probed_group_ids_;
  WorkQueue probes_;
};

}  // namespace handoff::controller
