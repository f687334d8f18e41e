#pragma once

#include <functional>

#include "replication/replicated_log.h"

namespace handoff::controller {

// The leader's epoch on the catalog's log. The log needs no lease, because only its holder reads it. Apart
// from check_quorum, at most one operation may run at a time. After one has failed, `acquire` must follow.
class LogHolder {
 public:
  struct Callbacks {
    // Stores in etcd that `epoch` is used. It fails for a deposed leader, which must not fence its successor.
    std::function<Task<Result<>>(Epoch epoch)> reserve_epoch;
    // Receives the cause while appends cannot commit.
    std::function<void(const Error&)> on_outage;
    // Receives the metadata value of each replica that answers an acquisition, even without a quorum.
    std::function<void(const std::string&)> on_metadata;
  };

  // What an acquisition knows from outside the log.
  struct Evidence {
    // No leader has used a higher epoch.
    Epoch max_epoch;
    // The log has had this record.
    wire::Position known_end;
    // No later record has had an effect, so the votes of rebooted members count if one of them has known_end.
    bool is_end_confirmed = false;
  };

  LogHolder(Runtime& runtime, std::string controller_name, const wire::LogLayout& layout,
            Callbacks callbacks);

  // With the newest known membership and addresses.
  wire::LogLayout get_layout();
  void update_layout(const wire::LogLayout& layout) { replicas_.update_layout(layout); }
  Epoch get_epoch() const { return replicas_.get_epoch(); }
  // Of the last record that this holder has committed.
  wire::Position get_position() const { return replicas_.get_read_floor(); }

  // Fences the log, starts a new epoch, and returns the log's metadata value.
  Task<Result<std::string>> acquire(Evidence evidence);
  // Waits for the commit through outages. Fails if the epoch has ended; the records may commit nevertheless.
  Task<Result<>> append_records(std::vector<replication::WindowRecord> records);
  // Precondition: range.length <= wire::kMaxReadSize.
  Task<Result<Buffer>> read_data(ByteRange range);

  // Probes the replicas and confirms the starts of those that have rebooted. Returns whether a quorum
  // answers. Fails if the epoch has ended, or if only an acquisition can tell.
  Task<Result<bool>> check_epoch();
  // Fails unless a quorum answers and still accepts the epoch.
  Task<Result<>> check_quorum();

 private:
  using Starts = std::vector<std::pair<std::shared_ptr<replication::RemoteReplica>, StartId>>;

  Starts list_starts() const;
  static void confirm_starts(const Starts& starts);
  Result<> check_promises(const replication::QuorumResponse& poll) const;
  Task<Result<>> wait_for_commit(Future<Result<>> completion);

  const Callbacks callbacks_;
  replication::PoolContext context_;
  replication::ReplicatedLog log_;
  replication::ReplicaSet& replicas_ = log_.get_replicas();
};

}  // namespace handoff::controller
