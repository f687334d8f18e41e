#pragma once

#include "controller/operations/log_manager.h"
#include "protocol/limits.h"

namespace handoff::replication {
class OwnershipGroup;
}

namespace handoff::controller {

// Long enough for the lease of a holder that has just stopped renewing it to expire.
inline constexpr Duration kLeaseExpiryTimeout = wire::kLeaseDuration + 1s;

// Reads and ends a group's ownership directly on storage, which is the authority for it.
// Precondition of every method: the caller holds the group's lock.
class OwnershipAuthority {
 public:
  OwnershipAuthority(const Context& context, HostClient& host_client, LogManager& logs)
      : context_(context), inventory_(context.inventory), host_client_(host_client), logs_(logs) {}

  // Allocates and creates the logs that the group lacks. Fails if an ownership log without a record has one
  // of its disks, which is possible after an etcd restore.
  Task<Result<>> create_missing_logs(Group& group);

  // Fails if storage shows a live owner, or an ownership log without a record that has one of the disks.
  // Succeeds if too few servers answer to show either, so that a disk with lost logs can be deleted.
  Task<Result<>> check_disks_are_unused(Group& group);

  // Returns the mode that acquires the group without displacing a live owner. Fails with
  // kFailedPrecondition, naming the owner, if there still is one after `timeout`. It first repeats an
  // interrupted delete_ownership_log.
  Task<Result<wire::OpenMode>> select_open_mode(Group& group, Duration timeout);

  // Returns the epoch of the latest ownership record.
  Task<Result<uint64_t>> read_owner_epoch(Group& group);

  // Returns the writer of the latest ownership record.
  Task<Result<std::string>> read_owner_name(Group& group);

  // Fails, and records the VM as stopped, if it was stopped after the etcd backup from which its record
  // stems.
  Task<Result<>> adopt_unknown_stop(Group& group);

  // Detaches the group in place of an owner that has crashed, which also recovers its logs. The ownership
  // record says whether the VM is meant to run.
  Task<Result<>> force_detachment(Group& group);

  // Deletes the ownership log, so that no delayed command can acquire the group once its disks belong to
  // another one. Fails if the group has a live owner.
  Task<Result<>> delete_ownership_log(Group& group);

 private:
  struct LeaseState {
    bool is_detached = false;
    bool is_vm_stopped = false;
    bool is_expired_at_quorum = false;
    uint64_t promised_epoch = 0;
    uint64_t owner_epoch = 0;
    std::string owner_name;
    // The host names of the live leases. An empty name stands for an unknown holder.
    std::set<std::string> holders;
  };

  Task<Result<>> check_disks_are_unclaimed(const Group& group);
  bool is_deletion_started(const Group& group) const;
  Task<Result<LeaseState>> probe_leases(Group& group);
  Task<Result<wire::OpenMode>> wait_for_open_mode(Group& group, Duration timeout);
  Task<bool> have_holders_dropped(Group& group, const LeaseState& leases);
  Task<Result<std::unique_ptr<replication::OwnershipGroup>>> acquire_group(Group& group, wire::OpenMode mode);

  const Context& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  LogManager& logs_;
};

}  // namespace handoff::controller
