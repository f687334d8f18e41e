#pragma once

#include "controller/operations/known_ends.h"
#include "controller/operations/layout_publisher.h"
#include "repair/replica_calls.h"

namespace handoff::controller {

// The life cycle of logs. A log's record is durable before any replica exists, and remains until no replica
// does, so a crash leaks nothing and a replica without a record is never deleted.
class LogManager {
 public:
  LogManager(const Context& context, LayoutPublisher& layout_publisher);

  // Adds a log with the `parent` field of `prototype`. It uses the servers and shards of colocated_log_id
  // if that is not 0 and they are all in service.
  Result<uint64_t> allocate_log(stored::Log prototype, uint64_t colocated_log_id = 0);
  Result<stored::Volume> allocate_volume(const stored::Log& prototype, uint64_t size, uint64_t segment_size,
                                         uint64_t max_log_count);
  // Creates the replicas of those logs that have none yet.
  Task<Result<>> create_logs(std::vector<uint64_t> log_ids);

  // Marks the log as deleted, if it exists. Its replicas are deleted in the background.
  void delete_log(uint64_t log_id);
  void delete_volume(const stored::Volume& volume);
  // Deletes an ownership log. On success no holder of one of its epochs can serve the group's disks, and
  // their next owner gets a higher epoch. Only for OwnershipAuthority, under the group's lock.
  Task<Result<>> delete_log_at_quorum(uint64_t log_id);
  // If delete_log_at_quorum has begun, passes the ID of the log's group to the function of
  // set_deletion_check.
  void request_deletion_check(uint64_t log_id);
  void set_deletion_check(std::function<void(uint64_t)> check) { deletion_check_ = std::move(check); }
  // probe_log passes `adopter` a membership that is newer than the record.
  using MembershipAdopter = std::function<void(Log&, const wire::Membership&)>;
  void set_membership_adopter(MembershipAdopter adopter) { membership_adopter_ = std::move(adopter); }

  // Returns the OK replies, at least a quorum of the newest membership. Fails with kNotFound if a server has
  // deleted the log.
  Task<Result<repair::ReplicaReplies>> probe_log(uint64_t log_id);
  Task<Result<repair::ReplicaReplies>> probe_layout(wire::LogLayout layout) const;
  KnownEnds& get_known_ends() { return known_ends_; }
  // Fails with kNotFound unless the log exists and is not marked as deleted.
  Result<Log*> find_live_log(uint64_t log_id);
  // Records `membership` and sends it to the hosts. Fails if it lists a server that has never reported.
  Result<> set_membership(Log& log, const wire::Membership& membership);

 private:
  Task<Result<>> create_log(uint64_t log_id);
  Task<std::optional<uint64_t>> delete_remaining_replicas(uint64_t log_id);
  Task<Result<>> fence_released_disks(uint64_t log_id, uint64_t final_epoch);
  Task<Result<>> delete_replicas(uint64_t log_id);

  const Context& context_;
  Inventory& inventory_;
  LayoutPublisher& layout_publisher_;
  // The logs that had neither replicas nor a known end at the start of the term. The catalog may have lost
  // their creation.
  std::set<uint64_t> inherited_log_ids_;
  std::function<void(uint64_t)> deletion_check_;
  MembershipAdopter membership_adopter_;
  WorkQueue deletions_;
  KnownEnds known_ends_{context_, *this};
};

}  // namespace handoff::controller
