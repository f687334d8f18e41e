#pragma once

#include "base/metrics/histogram.h"
#include "controller/drain/failure_confirmer.h"
#include "controller/history/vm_history.h"
#include "controller/host/reconciler.h"
#include "protocol/external_migration.pb.h"

namespace handoff::controller {

struct MigrationStatistics {
  size_t active_count = 0;
  // The remaining members cover the migrations that ended during this term.
  std::map<wire::MigrationOutcome, uint64_t> outcome_counts;
  Histogram pauses;
  Histogram completed_durations;
  // Of the attempts that had such a throttle.
  Histogram cpu_throttle_durations;
  Histogram write_throttle_durations;
  // Includes the progress of active migrations.
  uint64_t memory_sent_bytes = 0;
};

// Starts migrations on their source hosts and follows each to its outcome, also after a failover.
class MigrationManager {
 public:
  // Runs inside the batch that stores the outcome.
  using EndCallback = std::function<void(const v1::Migration&)>;

  MigrationManager(const TermContext& context, HostClient& host_client, OwnershipAuthority& authority,
                   GroupManager& groups, Reconciler& reconciler, VmHistory& vm_history, EndCallback on_end);

  // `prototype` provides destination_host, drain_id, attempt and requested_by.
  // Precondition: the group has no migration, and no other operation holds its lock.
  Result<std::shared_ptr<const v1::Migration>> start_migration(Group& group, v1::Migration prototype,
                                                               const wire::MigrationOptions& options);
  // Returns the status of the external migration that libvirt asks for. The first request starts it, or takes
  // over one that awaits libvirt.
  Task<Result<wire::MigrationStatus>> request_external_migration(wire::ExternalMigrationRequest request);
  // An empty `reason` denotes an operator's CancelMigration.
  void cancel_migration(const v1::Migration& migration, const std::string& reason = "");
  // Cancels the group's migration, if it has one, and waits for its outcome. Fails with kTimeout.
  Task<Result<>> end_migration(Group& group, std::string reason);
  // Returns when the migration has an outcome, or at `deadline` with the source's current progress.
  Task<> wait_for_outcome(std::shared_ptr<const v1::Migration> migration, TimePoint deadline);
  // Cancels the failed migrations that the host reports, or whose start may still reach it.
  void cancel_ended_migrations(const wire::HostStatus& status);
  // Precondition: the migration has an outcome.
  void erase_migration(MigrationId migration_id);

  FailureConfirmer& get_failure_confirmer() { return failure_confirmer_; }
  const MigrationStatistics& get_statistics() const { return statistics_; }
  std::vector<const v1::Migration*> list_active_migrations() const;

 private:
  // The source answers at once when there is an outcome, so this delays only the progress metrics.
  static constexpr Duration kProgressInterval = 500ms;
  static constexpr Duration kRetryInterval = 200ms;
  // For a source that reports but does not answer.
  static constexpr Duration kSourceTimeout = 30s;
  static constexpr Duration kCancellationTimeout = 2 * kSourceTimeout;

  struct ActiveMigration {
    std::shared_ptr<Group> group;
    Future<bool> cancel_requested;
    Future<bool> ended;
    bool is_idle = false;
    bool has_slots = true;
  };

  struct OwnerSearch {
    // The handoff may continue, although its source does not answer.
    bool is_in_progress = false;
    std::optional<wire::GroupStatus> owner_status;
    // Neither host has confirmed that the handoff cannot run.
    bool is_unconfirmed = false;
  };

  static wire::MigrationStatus make_final_status(const v1::Migration& migration,
                                                 wire::MigrationOutcome outcome, const std::string& reason);

  void activate_migration(std::shared_ptr<Group> group, std::optional<wire::MigrationOptions> start_options);
  Task<> run_migration(ActiveMigration active, std::optional<wire::MigrationOptions> start_options);
  Task<Result<wire::MigrationStatus>> send_start(Group& group, wire::MigrationOptions options);
  Task<Result<wire::MigrationStatus>> fetch_progress(const Group& group, Duration wait_duration,
                                                     Duration timeout);
  Task<Result<wire::Empty>> send_cancellation(const v1::Migration& migration, std::string host_name);
  Task<wire::MigrationStatus> poll_source(const Group& group, Result<wire::MigrationStatus> status);
  Task<> relay_resumption(const Group& group);
  void set_idle(const v1::Migration& migration, bool is_idle);
  void release_slots(const v1::Migration& migration);
  void record_progress(const Group& group, const v1::Migration& migration, wire::MigrationStatus status);
  Task<OwnerSearch> find_owner(Group& group);
  Task<bool> is_handoff_reported(const Group& group);
  Task<bool> has_timed_out_lease_holder(const Group& group);
  Task<> add_response_delay(const Group& group, wire::MigrationStatus& status);
  Task<> record_destination(Group& group, const wire::MigrationStatus& status);
  Task<> record_ownership(Group& group, wire::MigrationStatus& status, bool is_inherited);
  void finish_migration(Group& group, wire::MigrationStatus status);

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  OwnershipAuthority& authority_;
  GroupManager& groups_;
  Reconciler& reconciler_;
  VmHistory& vm_history_;
  EndCallback on_end_;
  MigrationStatistics statistics_;
  // Whether this term has started a migration.
  bool has_issued_id_ = false;
  std::map<MigrationId, ActiveMigration> active_migrations_;
  std::set<MigrationId> finished_ids_;
  // The failed migrations whose source has never answered, by its name.
  std::map<std::string, std::set<MigrationId>> unanswered_ids_;
  FailureConfirmer failure_confirmer_{context_, host_client_, authority_,
                                      std::bind_front(&MigrationManager::send_cancellation, this)};
  TaskScope tasks_;
};

}  // namespace handoff::controller
