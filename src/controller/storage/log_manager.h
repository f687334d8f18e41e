#pragma once

#include "controller/storage/known_ends.h"
#include "controller/storage/layout_publisher.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {

// The life cycle of logs. A log's record is durable before any replica exists, and remains until no replica
// does, so a crash leaks nothing and a replica without a record is never deleted.
class LogManager {
 public:
  // request_repair gets each log that has an adopted membership, or a lagging member and a new known end.
  LogManager(const TermContext& context, LayoutPublisher& layout_publisher,
             std::function<void(LogId)> request_repair);

  // Adds a log with the `parent` field of `prototype`. It uses the servers and shards of colocated_log_id
  // if that is not 0 and they are all in service.
  Result<LogId> allocate_log(stored::Log prototype, LogId colocated_log_id = LogId());
  // Each log is colocated with the log of `predecessor` that has its index, unless a server of that is
  // filling. A disk then depends on no more servers for having snapshots.
  Result<stored::Volume> allocate_volume(const stored::Log& prototype, uint64_t size, uint64_t segment_size,
                                         uint64_t max_log_count, const stored::Volume& predecessor = {});
  // Creates the replicas of those logs that have none yet.
  Task<Result<>> create_logs(std::vector<LogId> log_ids);

  // Marks the log as deleted, if it exists. Its replicas are deleted in the background.
  void delete_log(LogId log_id);
  void delete_volume(const stored::Volume& volume);
  // Erases the record of a log that is not marked as deleted. Its replicas stay, and are then unrecorded.
  void forget_log(LogId log_id);
  void forget_logs(const google::protobuf::RepeatedField<uint64_t>& log_ids);
  uint64_t get_forgotten_count() const { return forgotten_count_; }
  // Deletes those that the volume lacks, and clears the list.
  void delete_reserved_logs(Disk& disk);
  void delete_next_volume(Disk& disk);
  // Deletes the disk's volume, and the logs that it has reserved.
  void delete_disk_logs(Disk& disk);
  // Deletes an ownership log. On success no holder of one of its epochs can serve the group's disks, and
  // their next owner gets a higher epoch. Only for OwnershipAuthority, under the group's lock.
  Task<Result<>> delete_log_at_quorum(LogId log_id);
  // Ends the backoff of the deletions that have failed on a server.
  void retry_deletions() { deletions_.retry_all(); }

  // Returns the OK replies, at least a quorum of the newest membership. Fails with kNotFound if a server has
  // deleted the log.
  Task<Result<repair::ReplicaReplies>> probe_log(LogId log_id);
  Task<Result<repair::ReplicaReplies>> probe_layout(wire::LogLayout layout) const;
  KnownEnds& get_known_ends() { return known_ends_; }
  // Fails with kNotFound unless the log exists and is not marked as deleted.
  Result<Log*> find_live_log(LogId log_id);
  // Records `membership` and sends it to the hosts. Fails if it lists a server that has never reported.
  Result<> set_membership(Log& log, const wire::Membership& membership);
  // Records a membership that storage has and a lossy recovery of the catalog has lost.
  void adopt_membership(Log& log, const wire::Membership& membership);
  // Asks the members of `layout` for such a membership.
  Task<> adopt_newer_membership(wire::LogLayout layout);

 private:
  Task<Result<>> create_log(LogId log_id);
  Task<std::optional<Epoch>> delete_remaining_replicas(LogId log_id);
  Task<Result<>> fence_released_disks(LogId log_id, Epoch final_epoch);
  Task<Result<>> delete_replicas(LogId log_id);

  const TermContext& context_;
  Inventory& inventory_;
  LayoutPublisher& layout_publisher_;
  std::function<void(LogId)> request_repair_;
  // The logs that had neither replicas nor a known end at the start of the term. The catalog may have lost
  // their creation.
  std::set<LogId> inherited_log_ids_;
  uint64_t forgotten_count_ = 0;
  WorkQueue<LogId> deletions_;
  KnownEnds known_ends_{context_, *this, request_repair_};
};

}  // namespace handoff::controller
