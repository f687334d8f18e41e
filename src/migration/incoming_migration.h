#pragma once

#include "attachment/attachment.h"
#include "migration/memory_receiver.h"

namespace handoff::migration {

// Returns the time since pause_start_time, or 0 for kNoDeadline: a source of version 0.1.0 sends no start
// time.
Duration measure_pause(TimePoint pause_start_time);

// The destination's side of one handoff attempt. The source's requests are idempotent: each triggers its
// step at most once and returns that step's future, which gets a value even if this object is destroyed.
class IncomingMigration {
 public:
  // Precondition: `attachment` is in incoming mode and has no VM.
  IncomingMigration(Runtime& runtime, attachment::Attachment& attachment, wire::PrepareRequest request);
  ~IncomingMigration();
  IncomingMigration(const IncomingMigration&) = delete;
  IncomingMigration& operator=(const IncomingMigration&) = delete;

  // On success the attachment is the owner and its VM runs. On failure it must be reset or destroyed.
  Task<Result<>> run();

  const wire::HandoffId& get_id() const { return id_; }
  bool has_started_acquiring() const { return acquire_requested_.is_ready(); }

  Future<Result<wire::PrepareResponse>> get_prepare_result() const { return prepared_; }
  Future<Result<>> get_resume_result() const { return resumed_; }
  Result<wire::CacheUpdateResult> update_cache(const wire::UpdateCacheRequest& request,
                                               const Buffer& payload);
  // The receiver is closed when this object is destroyed.
  Result<std::shared_ptr<MemoryReceiver>> get_memory_receiver() const;
  Result<wire::CheckNetworkResponse> poll_network();
  // Each call probes the logs again, and fails the previous call if that is pending.
  Future<Result<>> request_check();
  Future<Result<>> request_acquire(wire::AcquireRequest request);
  Future<Result<>> request_commit(const wire::CommitRequest& request);
  // Aborts permanently, unless the commit has been accepted.
  void request_abort(Error cause);
  // Returns the message of an earlier failure, or that of `cause`, with the errors that the VM has reported.
  std::string describe_failure(const Error& cause) const;
  // Also aborts after the commit, while the RESUMED record is in flight. Returns false if that is too late.
  bool try_revoke_commit();

 private:
  Task<Result<>> run_until_commit();
  Task<Result<wire::PrepareResponse>> prepare_attachment();
  Result<> check_network() const;
  Task<Result<>> acquire_ownership(wire::AcquireRequest request);
  Task<Result<>> record_resumed();
  Task<Result<>> resume_as_owner();
  Task<> enforce_idle_timeout();
  Task<> abort_on_vm_exit();
  void fail_pending_requests(const Error& cause);

  attachment::Attachment& attachment_;
  wire::PrepareRequest request_;
  wire::HandoffId id_;
  TimePoint last_request_time_;
  // On this host's clock. kNoDeadline until a commit request has stated it.
  TimePoint pause_start_time_ = kNoDeadline;
  // Set when this destination aborts, before it destroys the VM.
  std::optional<std::string> failure_;
  std::shared_ptr<MemoryReceiver> memory_receiver_;
  Future<Result<wire::PrepareResponse>> prepared_;
  Future<Result<>> checked_;
  Future<wire::AcquireRequest> acquire_requested_;
  Future<Result<>> acquired_;
  Future<bool> commit_requested_;
  // Set if the commit request preceded the start of the epoch, which then starts with the RESUMED record.
  std::optional<wire::Release> committed_release_;
  // Set once: success means commit, and an error means that this destination aborts.
  Future<Result<>> decision_;
  // Set once after a commit: an error means that this destination never serves.
  Future<Result<>> recorded_;
  Future<Result<>> resumed_;
  // Everything that runs before the decision, and then the wait for the RESUMED record.
  TaskScope steps_;
  TaskScope check_;
};

}  // namespace handoff::migration
