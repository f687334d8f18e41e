#pragma once

#include "attachment/attachment.h"
#include "migration/admission.h"
#include "migration/cache_sender.h"

namespace handoff::migration {

// Checks the options' ranges and replaces zero values by the defaults.
Result<> resolve_options(wire::MigrationOptions& options);

// The source's side of one handoff attempt, which coordinates the six phases of docs/handoff.md.
class OutgoingMigration {
 public:
  // Preconditions: `attachment` is the owner, and request.options passed resolve_options.
  OutgoingMigration(Runtime& runtime, attachment::Attachment& attachment,
                    wire::StartMigrationRequest request);

  // After COMPLETED the caller must destroy the attachment. After FAILED it has lost its ownership or its VM.
  // After any other outcome, the attachment is the owner and its VM runs.
  Task<wire::MigrationOutcome> run();
  // Has no effect once commit has been sent.
  void cancel(std::string reason);
  // The destination's RESUMED record has committed. This has no effect once the commit is revoked.
  void record_resumption() { resumption_reported_.set_value(true); }

  uint64_t get_id() const { return request_.migration_id(); }
  bool has_started_releasing() const { return status_.phase() >= wire::MIGRATION_PHASE_RELEASE; }
  wire::MigrationStatus get_status() const;

 private:
  struct Decision {
    wire::MigrationOutcome outcome;
    std::string reason;
  };

  void spawn_step(Task<Result<>> step, Future<bool> succeeded = {});
  Task<Result<>> run_until_commit();
  Task<Result<>> prepare_destination();
  Task<Result<>> converge_disks_and_memory();
  Task<Result<>> maintain_admission_until_stop();
  Task<> suspend_throttle_during_freezes();
  Task<Result<std::string>> pause_guest();
  Task<Result<>> transfer_ownership(std::string vm_state, TimePoint admission_time);
  Task<Result<>> enforce_pause_deadline();
  Task<Decision> commit_handoff();
  Task<Decision> commit_or_revoke();
  Task<Decision> wait_for_commit_outcome();
  Task<bool> revoke_commit();
  Task<Decision> repeat_commit(Future<std::string> first_failure);
  Task<Decision> consult_storage(Future<std::string> first_failure);
  Task<Result<>> resume_on_source();
  Task<Result<>> resume_vm();
  Task<> enter_phase(wire::MigrationPhase phase);
  void record_phase_duration();
  TimePoint get_pause_start_time() const;
  void record_pause();
  Duration get_pause_timeout() const;
  bool has_final_memory() const;
  bool needs_two_steps() const { return has_final_memory() || request_.options().needs_two_steps(); }

  attachment::Attachment& attachment_;
  wire::StartMigrationRequest request_;
  wire::MigrationStatus status_;
  TimePoint phase_start_time_ = get_time();
  std::optional<TimePoint> pause_start_time_;
  std::shared_ptr<hypervisor::Interruptions> interruptions_ = std::make_shared<hypervisor::Interruptions>();
  // Appended to the reason if the guest had not resumed when the abort ended.
  std::string resume_delay_note_;
  Future<TimePoint> guest_stopped_;
  wire::CommitRequest commit_request_;
  Future<bool> resumption_reported_;
  bool is_commit_revocable_ = true;
  // Set once: COMPLETED means commit, and every other outcome means abort.
  Future<Decision> decision_;
  DestinationClient destination_;
  std::shared_ptr<PausableStream> memory_stream_;
  // Shared by the writeback of all disks and the hot set. Null if there is no limit.
  std::shared_ptr<TokenBucket> rate_limit_;
  CacheSender cache_sender_;
  Admission admission_;
  // Everything that runs before the decision.
  TaskScope steps_;
};

}  // namespace handoff::migration
