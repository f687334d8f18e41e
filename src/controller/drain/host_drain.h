#pragma once

#include "controller/drain/drain_destinations.h"
#include "controller/drain/migration_manager.h"

namespace handoff::controller {

// One host's part of an active drain: chooses the next VM, retries, and decides when the host is finished.
class HostDrain {
 public:
  enum class StartResult { kStarted, kNothingToStart, kDestinationsBusy };

  // `drain` and `destinations` must outlive this object. start_phase, in [0, 1), staggers the hosts of a
  // drain.
  HostDrain(const TermContext& context, HostClient& host_client, MigrationManager& migrations, Drain& drain,
            DrainDestinations& destinations, const std::string& host_name, double start_phase);

  // Lowers wake_time to the end of a backoff that delays a VM.
  StartResult start_next_migration(TimePoint& wake_time);
  // If nothing is left to migrate, asks the host in the background whether it is empty.
  void check_completion();
  // Lowers wake_time to the deadline after which the host is finished although a migration has no outcome.
  void cancel_migrations(TimePoint& wake_time);
  // Adds the VMs that still need a destination.
  void add_claims(CapacityReservations::Claims& claims) const;

  // Derives the retry state of a VM from its latest migration, which an earlier leader may have started.
  void track_migration(const v1::Migration& migration);
  void record_end(const v1::Migration& migration);

  // Returns the current metrics, and the VMs that wait for a retry or for capacity.
  v1::DrainHost describe_progress() const;
  bool is_finished() const { return entry_.record.status().is_finished(); }
  // Lowers wake_time to the time at which the window may grow, if only the window prevents a start.
  bool has_free_slot(TimePoint& wake_time) const;
  // The host with the lowest value gets the next free destination: fewest migrations, then most VMs left.
  std::pair<size_t, int64_t> get_scheduling_rank() const {
    return {migration_ids_.size(), -host_->load.vm_count};
  }

 private:
  struct VmAttempts {
    uint32_t count = 0;
    // The attempts whose guest outran the link at the highest throttle.
    uint32_t diverged_count = 0;
    TimePoint retry_time{};
    std::optional<TimePoint> capacity_deadline;
    PlacementHints hints;
    std::string reason;
    bool is_left_behind = false;
  };

  // Whether the drain would move the VM if its host served it.
  bool needs_migration(const Group& group) const;
  bool is_movable(const Group& group) const;
  // In drain order, except that a VM whose copy has diverged follows all others.
  std::vector<Group*> list_candidates() const;
  Result<> start_migration(Group& group, const VmAttempts& attempts, TimePoint& wake_time);
  Task<> confirm_completion();
  // Returns whether a blocker may disappear without an operator.
  bool list_blockers(const Result<HostStatusPointer>& host_status, v1::DrainHost& status) const;
  // Whether the VM has crashed, alone or with the host, between the start of the drain and its migration.
  bool has_crashed(const Group& group) const;
  void add_metrics(v1::DrainHost& status) const;
  std::optional<Duration> estimate_remaining_duration(const v1::DrainHost& status) const;
  bool has_pending_work() const;

  const TermContext& context_;
  HostClient& host_client_;
  MigrationManager& migrations_;
  const v1::Drain& drain_;
  const v1::DrainRequest& request_;
  DrainDestinations& destinations_;
  DrainHost& entry_;
  std::shared_ptr<Host> host_;
  // The host's count of written bytes when this leader began the drain.
  uint64_t initial_written_bytes_;
  // The key is the VM's name.
  std::map<std::string, VmAttempts> attempts_;
  std::set<MigrationId> migration_ids_;
  // The highest concurrency so far. It grows by one at a time, so that neither the starts nor the pauses of a
  // wave coincide. An explicit max_per_source is its initial value.
  size_t window_size_;
  TimePoint next_growth_time_;
  TimePoint cancellation_deadline_ = kNoDeadline;
  TaskScope confirmation_;
};

}  // namespace handoff::controller
