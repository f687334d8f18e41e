#pragma once

#include "host/attachment/attachment.h"
#include "host/hypervisor/memory/copy_scheduler.h"
#include "host/migration/memory_receiver.h"

namespace handoff::migration {

// Returns the time since pause_start_time, or 0 for kNoDeadline, which means that no commit request has
// stated it.
Duration measure_pause(TimePoint pause_start_time);

// The destination's side of one handoff attempt. The source's requests are idempotent: each triggers its
// step at most once and returns that step's future, which gets a value even if this object is destroyed.
class IncomingMigration {
 public:
  // Precondition: `attachment` is in incoming mode and has no VM. on_resuming_change is called when
  // is_resuming has changed, before storage or the source can learn of that.
  IncomingMigration(Runtime& runtime, attachment::Attachment& attachment, wire::PrepareRequest request,
                    std::function<void()> on_resuming_change);
  ~IncomingMigration();
  IncomingMigration(const IncomingMigration&) = delete;
  IncomingMigration& operator=(const IncomingMigration&) = delete;

  // On success the attachment is the owner and its VM runs. On failure it must be reset or destroyed.
  Task<Result<>> run();

  const wire::HandoffId& get_id() const { return id_; }
  const std::string& get_vm_name() const { return request_.vm().name(); }
  // From the RESUMED record on, unless this destination gives up.
  bool is_resuming() const { return is_resuming_; }
  bool has_started_acquiring() const { return acquire_requested_.is_ready(); }

  Future<Result<wire::PrepareResponse>> get_prepare_result() const { return prepared_; }
  Future<Result<>> get_resume_result() const { return resumed_; }
  Result<wire::CacheUpdateResult> update_cache(const wire::UpdateCacheRequest& request,
                                               const Buffer& payload);
  // Returns whether the reservation is granted.
  bool reserve_switchover(bool is_needed);
  wire::ScheduleCopyResponse schedule_copy(wire::CopyDemand demand);
  MemoryReceiver& get_memory_receiver() { return memory_receiver_; }
  // The next three are for an external migration, which alone has an ExternalStart.
  const std::optional<hypervisor::ExternalStart>& get_external_start() const { return external_start_; }
  void record_admission() { admitted_.set_value(true); }
  Future<Result<>> get_vm_creation_result() const { return vm_created_; }
  Result<wire::CheckNetworkResponse> poll_network();
  // Each call probes the logs again, and fails the previous call if that is pending.
  Future<Result<>> request_check();
  // Loads the guest's state and writes nothing to storage.
  Future<Result<>> request_acquire(wire::AcquireRequest request);
  Future<Result<>> request_commit(const wire::CommitRequest& request);
  // Aborts permanently, unless the commit has been accepted.
  void request_abort(Error cause);
  // Returns the message of an earlier failure, or that of `cause`, with the errors that the VM has reported.
  std::string describe_failure(const Error& cause) const;
  // Also aborts after the commit, while the RESUMED record is in flight.
  // Precondition: can_revoke_commit().
  void revoke_commit();
  bool can_revoke_commit() const;
  // Gets its value before the resume result.
  Future<wire::CommitDetails> get_commit_details() const { return commit_details_; }

 private:
  Task<Result<>> run_until_commit();
  Task<Result<wire::PrepareResponse>> prepare_attachment();
  Result<> check_network() const;
  Task<Result<>> create_vm();
  Task<Result<>> check_storage();
  Task<Result<>> load_guest(wire::AcquireRequest request);
  Task<Result<>> resume_as_owner();
  Task<> enforce_idle_timeout();
  Task<> abort_on_vm_exit();
  void set_resuming(bool is_resuming);
  void fail_pending_requests(const Error& cause);

  attachment::Attachment& attachment_;
  wire::PrepareRequest request_;
  std::function<void()> on_resuming_change_;
  bool is_resuming_ = false;
  wire::HandoffId id_;
  TimePoint last_request_time_;
  // On this host's clock. kNoDeadline until a commit request has stated it.
  TimePoint pause_start_time_ = kNoDeadline;
  // The end of the last successful check of storage.
  TimePoint check_time_;
  // The arrival of the first commit request.
  TimePoint commit_time_;
  // Set when this destination aborts, before it destroys the VM.
  std::optional<std::string> failure_;
  TicketQueue::Ticket switchover_ticket_;
  hypervisor::CopyScheduler::Ticket copy_ticket_;
  MemoryReceiver memory_receiver_{get_memory_environment(attachment_.get_environment())};
  Future<Result<wire::PrepareResponse>> prepared_;
  std::optional<hypervisor::ExternalStart> external_start_;
  Future<bool> admitted_;
  Future<Result<>> vm_created_;
  Future<Result<>> checked_;
  Future<wire::AcquireRequest> acquire_requested_;
  Future<Result<>> acquired_;
  Future<bool> commit_requested_;
  wire::Release release_;
  // Set once: success means commit, and an error means that this destination aborts.
  Future<Result<>> decision_;
  // Set once after a commit: an error means that this destination never serves.
  Future<Result<>> recorded_;
  Future<Result<>> resumed_;
  Future<wire::CommitDetails> commit_details_;
  // Everything that runs before the decision, and then the wait for the RESUMED record.
  TaskScope steps_;
  TaskScope check_;
};

}  // namespace handoff::migration
