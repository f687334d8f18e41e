#pragma once

#include <string>

#include "protocol/ownership.pb.h"
#include "replication/log_leader.h"

namespace handoff::replication {

// A log with a full replica admits discards up to this many uncommitted records. With their copies, they stay
// below the tail limit of storage.
inline constexpr size_t kMaxDiscardBacklogCount = 16384;

// Gets a log's recovered metadata. Returns the metadata of its epoch start, or nullopt to keep the value.
using MetadataUpdate = std::function<Result<std::optional<std::string>>(const std::string&)>;

// One holder's handle to a log, across the epochs in which it leads that log.
class ReplicatedLog {
 public:
  ReplicatedLog(PoolContext& context, const wire::LogLayout& layout, LogObserver observer);

  ReplicaSet& get_replicas() { return replicas_; }
  // Returns nullptr unless this holder leads the log.
  LogLeader* find_leader() { return leader_.get(); }

  // Leads the log from `tail`, or from the current leader's records if there is no tail. The future is that
  // of the epoch-start record, which deferred records follow.
  Future<Result<>> start_epoch(Epoch epoch, std::optional<LogTail> tail,
                               std::optional<std::string> metadata = {});
  // For a data log: recovers it and starts `epoch`, which the ownership log has granted. It retries until
  // that succeeds, a higher epoch has superseded this one, or the log is closed or deleted. It fails, and
  // appends nothing, if the log lacks the read floor or contradicts the checkpoint. It waits for the
  // commit of the epoch start, unless the checkpoint has the last write and the size record stays.
  // It also fails if update_metadata does, which may be null.
  Task<Result<>> recover_and_start_epoch(Epoch epoch, Duration straggler_timeout = {},
                                         MetadataUpdate update_metadata = {});

  // For a data log that this holder leads: starts `epoch`, which the ownership log has granted, after
  // withdrawing the uncommitted records. It fails like recover_and_start_epoch. The result is that of
  // start_epoch.
  Task<Result<Future<Result<>>>> continue_at_epoch(Epoch epoch);

  // For the next process of an owner whose last ownership record has owner_epoch.
  wire::LogCheckpoint get_checkpoint(Epoch owner_epoch) const;
  // It applies until recover_and_start_epoch has verified it.
  void restore_checkpoint(const wire::LogCheckpoint& checkpoint);
  // Raises the read floor, and notifies the observer.
  void raise_checkpoint(wire::Position committed);
  // `observer` is called when get_checkpoint has changed: after a commit, before the record's waiters run,
  // and after the verification, before the epoch start is sent.
  void set_checkpoint_observer(std::function<void()> observer) {
    on_checkpoint_change_ = std::move(observer);
  }
  // Fails if the checkpoint shows that the record at `position` is a later owner's.
  Result<> check_record_epoch(wire::Position position) const;

  // Precondition of both: start_epoch was called.
  Future<Result<>> append_record(WindowRecord record);
  Future<Result<>> append_metadata(std::string metadata);
  // Records that are appended from now on wait for the next start_epoch.
  void defer_appends() { is_deferring_ = true; }
  // Defers appends, sends nothing more, and fails the uncommitted records with `error`.
  void stop_leading(const Error& error);
  // Fails all pending and later operations with `error`.
  void close(const Error& error);

  // See VolumeStore for these four.
  Task<Result<>> check_free_space();
  Task<Result<>> wait_for_capacity(Channel channel, bool has_data);
  uint64_t get_record_size(Channel channel) const;
  Duration estimate_flush_latency() const;

 private:
  // Fails if no repetition of the fence for `epoch` can succeed.
  Result<> check_fence_can_succeed(const QuorumResponse& poll, Epoch epoch) const;

  bool has_capacity(Channel channel) const;
  size_t count_uncommitted_records() const;

  ReplicaSet replicas_;
  LogObserver observer_;
  std::function<void()> on_checkpoint_change_ = [] {};
  bool is_deferring_ = true;
  // LogCheckpoint.max_epoch, until the checkpoint is verified.
  std::optional<Epoch> max_record_epoch_;
  std::vector<WindowRecord> deferred_records_;
  uint64_t deferred_cost_ = 0;
  std::unique_ptr<LogLeader> leader_;
};

}  // namespace handoff::replication
