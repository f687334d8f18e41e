#pragma once

#include "controller/vm/ownership_reader.h"
#include "controller/vm/takeover_gate.h"
#include "protocol/limits.h"

namespace handoff::ownership {
class OwnershipGroup;
}

namespace handoff::controller {

// Long enough for the lease of a holder that has just stopped renewing it to expire.
inline constexpr Duration kLeaseExpiryTimeout = wire::kLeaseDuration + 1s;

// Reads and ends a group's ownership directly on storage, which is the authority for it.
// Precondition of every method: the caller holds the group's lock.
class OwnershipAuthority {
 public:
  OwnershipAuthority(const TermContext& context, HostClient& host_client, LogManager& logs,
                     TakeoverGate& takeover_gate)
      : context_(context),
        inventory_(context.inventory),
        host_client_(host_client),
        logs_(logs),
        takeover_gate_(takeover_gate) {}

  // Allocates and creates the logs that the group lacks.
  Task<Result<>> create_missing_logs(Group& group);
  Task<Result<>> create_data_logs(const Group& group);

  // Fails if the record allows an owner and storage shows a live one. If too few servers answer to show
  // that, it succeeds only for a disk whose first log is lost.
  Task<Result<>> check_disks_are_unused(Group& group);

  // Returns the mode that acquires the group without displacing a live owner. Fails with
  // kFailedPrecondition, naming the owner, if there still is one after `timeout`. It first repeats an
  // interrupted delete_ownership_log.
  Task<Result<wire::OpenMode>> select_open_mode(Group& group, Duration timeout);

  // Repeats an interrupted delete_ownership_log. It must precede every acquisition: a request of that
  // deletion may still arrive.
  Task<Result<>> resume_deletion(Group& group);

  // If storage has a tombstone of the ownership log, completes the deletion and drops the log's record.
  Task<Result<>> drop_deleted_log(Group& group);

  // Applies the TakeoverGate to every host that an acquisition with `mode` may displace.
  Task<Result<>> check_takeover(Group& group, wire::OpenMode mode, GracePeriods grace_periods);

  // Returns the epoch of the latest ownership record.
  Task<Result<Epoch>> read_owner_epoch(Group& group);

  // For an open that a controller of version 0.2 has sent: clears has_unanswered_open once it has expired
  // without fencing the recorded owner.
  Task<> resolve_expired_open(Group& group);
  // Clears is_abandoned if storage shows a detachment whose answer was lost, as in a failover.
  Task<Result<>> adopt_unknown_detachment(Group& group);

  // Returns the mode with which force_detachment would acquire the group, or why it may not do so yet.
  Task<Result<wire::OpenMode>> select_detachment_mode(Group& group, GracePeriods grace_periods);
  // Detaches the group in place of an owner that has crashed, which also recovers its logs. It keeps the
  // pin, unless it gets another.
  Task<Result<>> force_detachment(Group& group, GracePeriods grace_periods = GracePeriods::kApply,
                                  std::optional<wire::DomainPin> pin = std::nullopt);

  OwnershipReader& get_reader() { return reader_; }
  KnownEnds& get_known_ends() { return logs_.get_known_ends(); }

  // Deletes the ownership log, so that no delayed command can acquire the group once its disks belong to
  // another one. Fails if the group has a live owner.
  Task<Result<>> delete_ownership_log(Group& group);

  Task<Result<wire::DomainPin>> read_pin(Group& group);

 private:
  Task<Result<>> check_disks_are_lost(const Group& group, Error probe_error);
  bool is_deletion_started(const Group& group) const;
  Task<Result<LeaseState>> probe_leases(Group& group);
  Task<Result<wire::OpenMode>> wait_for_open_mode(Group& group, Duration timeout);
  Task<bool> have_holders_dropped(Group& group, const LeaseState& leases);
  Task<Result<std::unique_ptr<ownership::OwnershipGroup>>> acquire_group(Group& group, wire::OpenMode mode);

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  LogManager& logs_;
  TakeoverGate& takeover_gate_;
  OwnershipReader reader_{inventory_, logs_};
  TimePoint term_start_time_ = get_time();
};

}  // namespace handoff::controller
