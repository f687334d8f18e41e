#pragma once

#include "host/group_life_cycle.h"
#include "host/request_holds.h"

namespace handoff::host {

inline constexpr char kHostStopReason[] = "the host is stopping";
inline constexpr Duration kFlushRetryInterval = 500ms;

// The storage side of a group's close: its revocable preparation, the final flush and the detachment.
class GroupClosing {
 public:
  GroupClosing(const GroupLifeCycle& life_cycle, attachment::Attachment& attachment, RequestHolds& holds)
      : life_cycle_(life_cycle), attachment_(attachment), holds_(holds) {}
  ~GroupClosing() { cancel_preparation(); }
  GroupClosing(const GroupClosing&) = delete;
  GroupClosing& operator=(const GroupClosing&) = delete;

  // Why a close or its preparation has not finished.
  const Error& get_last_error() const { return last_error_; }
  // Lets a close drop the unflushed writes that a full pool refuses. Otherwise dirty data is never dropped.
  void allow_discard_if_full() { should_discard_if_full_ = true; }

  // True for a standalone disk, whose exports a close removes irrevocably, unless prepare_close has just
  // succeeded.
  bool needs_preparation() const;
  // Precondition: needs_preparation(). Flushes while requests are served, and waits for a quorum of every
  // log. It then holds the requests and flushes the rest. kNoSpace if a full server refuses the dirty data.
  // Concurrent calls share the result. The disk is served again unless the close follows a success, or
  // another call follows `deadline`, within 5 s.
  Future<Result<>> prepare_close(TimePoint deadline);
  // Fails a preparation in progress with kUnavailable, and keeps its hold.
  void cancel_preparation();
  // Likewise, but the disk is served again.
  void revoke_preparation();

  // Precondition of the next two: the exports are removed.
  // Returns false if the unflushed writes were discarded on request.
  Task<bool> flush_remaining_writes();
  Task<Result<>> flush_and_detach();

  void record_host_stop() { host_stopping_.set_value(true); }
  // Returns an error 5 s after record_host_stop.
  Task<Result<>> fail_after_host_stop();

 private:
  enum class Preparation { kNone, kRunning, kSucceeded };

  static constexpr char kUncommittedWritesReason[] = "storage has not committed the remaining writes";

  Task<> run_preparation();
  Task<Result<>> flush_until_held_and_clean();
  Task<Result<>> flush_and_reach_quorum();

  const GroupLifeCycle& life_cycle_;
  attachment::Attachment& attachment_;
  RequestHolds& holds_;
  Error last_error_{ErrorCode::kTimeout, kUncommittedWritesReason};
  bool should_discard_if_full_ = false;
  Future<bool> host_stopping_;
  Preparation preparation_ = Preparation::kNone;
  TimePoint preparation_deadline_;
  Future<Result<>> preparation_result_;
  TaskScope preparation_task_;
};

}  // namespace handoff::host
