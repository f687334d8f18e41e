#pragma once

#include "host/attachment/attachment.h"
#include "host/migration/admission.h"
#include "host/migration/cache_sender.h"
#include "host/migration/copy_coordinator.h"

namespace handoff::migration {

// Checks the options' ranges and replaces zero values by the defaults.
Result<> resolve_options(wire::MigrationOptions& options);

// The source's side of one handoff attempt, which coordinates the six phases of docs/concepts/handoff.md.
class OutgoingMigration {
 public:
  // Preconditions: `attachment` is the owner, and request.options passed resolve_options.
  // The disks start to converge when the task of wait_for_writeback_slot ends. before_revocation is called
  // when get_revoked_token has changed.
  OutgoingMigration(Runtime& runtime, attachment::Attachment& attachment, wire::StartMigrationRequest request,
                    std::function<Task<>()> wait_for_writeback_slot, std::function<void()> before_revocation);

  // After COMPLETED the caller must destroy the attachment. After FAILED it has lost its ownership or its VM.
  // After any other outcome, the attachment is the owner and its VM runs.
  Task<wire::MigrationOutcome> run();
  // Has no effect once commit has been sent.
  void cancel(std::string reason);
  // The destination's RESUMED record has committed. This has no effect once the commit is revoked.
  void record_resumption() { resumption_reported_.set_value(true); }

  MigrationId get_id() const { return MigrationId(request_.migration_id()); }
  const wire::StartMigrationRequest& get_request() const { return request_; }
  bool has_started_releasing() const { return status_.phase() >= wire::MIGRATION_PHASE_RELEASE; }
  // The destination's token once a revocation may have been sent, or else 0.
  uint64_t get_revoked_token() const { return revoked_token_; }
  wire::MigrationStatus get_status() const;

 private:
  struct Decision {
    wire::MigrationOutcome outcome;
    std::string reason;
  };

  void add_memory_progress(wire::MigrationStatus& status) const;
  void add_brownout(wire::MigrationStatus& status) const;
  void spawn_step(Task<Result<>> step, Future<bool> succeeded = {});
  Task<Result<>> run_until_commit();
  Task<Result<>> prepare_destination();
  Task<Result<>> converge_disks_and_memory();
  Task<Result<>> converge_disks();
  Task<Result<>> defer_convergence();
  Task<> warm_cache_during_copy(uint64_t max_memory_bytes);
  Task<Result<>> maintain_admission_until_stop();
  Task<Result<>> admit_external_copy();
  Task<> release_replies_while_frozen();
  Task<Result<std::string>> pause_guest();
  Task<Result<>> release_guest(std::string vm_state);
  Task<Result<>> enforce_pause_deadline();
  Task<Decision> commit_handoff();
  Task<Decision> commit_or_revoke();
  Task<Decision> wait_for_commit_outcome(TimePoint storage_time);
  Task<bool> revoke_commit();
  Task<Decision> repeat_commit(Future<std::string> first_failure);
  Task<Decision> consult_storage(Future<std::string> first_failure, TimePoint start_time);
  Task<Result<>> resume_on_source();
  Task<Result<>> resume_vm();
  Task<> enter_phase(wire::MigrationPhase phase);
  void record_phase_duration();
  TimePoint get_pause_start_time() const;
  void record_pause();
  void record_pause_breakdown(wire::PauseBreakdown destination_parts);
  Duration get_pause_timeout() const;

  attachment::Attachment& attachment_;
  wire::StartMigrationRequest request_;
  std::function<Task<>()> wait_for_writeback_slot_;
  std::function<void()> before_revocation_;
  wire::MigrationStatus status_;
  TimePoint phase_start_time_ = get_time();
  std::optional<TimePoint> pause_start_time_;
  std::shared_ptr<hypervisor::Interruptions> interruptions_ = std::make_shared<hypervisor::Interruptions>();
  // Appended to the reason if the guest had not resumed when the abort ended.
  std::string resume_delay_note_;
  // Present in an external migration.
  std::optional<Future<bool>> external_copy_allowed_;
  Future<TimePoint> guest_stopped_;
  // From the guest's stop, or from the decision to abort, until it runs again.
  std::shared_ptr<const void> limit_suspension_;
  wire::CommitRequest commit_request_;
  Future<bool> resumption_reported_;
  bool is_commit_revocable_ = true;
  uint64_t revoked_token_ = 0;
  // Set once: COMPLETED means commit, and every other outcome means abort.
  Future<Decision> decision_;
  // Of this migration, within the limit of the host.
  std::shared_ptr<BandwidthLimiter> limiter_;
  DestinationClient destination_;
  std::shared_ptr<MemorySender> memory_sender_;
  // Present from the first convergence of the disks until the decision, if the guest has memory to send.
  std::optional<CopyCoordinator> copy_coordinator_;
  // By disk index, from before this migration.
  std::vector<cache::ThrottleTotals> initial_throttle_totals_;
  CacheSender cache_sender_;
  Admission admission_;
  // Everything that runs before the decision.
  TaskScope steps_;
  // Outlasts the steps, because the final pass may still be in flight at the commit.
  TaskScope reservation_task_;
};

}  // namespace handoff::migration
