#pragma once

#include "protocol/host.pb.h"
#include "protocol/ownership.pb.h"
#include "replication/storage_pool.h"

namespace handoff::replication {

enum class InDoubtOutcome { kDestinationResumed, kReacquired, kLost };

// One host's view of the disks of one VM; docs/protocol.md gives the rules. It starts without ownership,
// when only reads are possible, and can become the owner once. At most one operation that changes the
// ownership may run at a time. Each may be cancelled, and the group must outlive its tasks.
class OwnershipGroup {
 public:
  // Precondition: `layout` passed wire::validate_layout.
  OwnershipGroup(StoragePool& pool, wire::GroupLayout layout);
  ~OwnershipGroup();

  VolumeStore& get_disk(size_t disk_index);
  // Contains the newest known memberships.
  wire::GroupLayout get_layout() const;
  // Adopts the memberships that are newer than the known ones.
  void update_layout(const wire::GroupLayout& layout);
  // 0 before the first acquisition.
  uint64_t get_epoch() const;
  // One position per log. After the last append has committed, these are an image's sealed_positions.
  std::vector<wire::Position> get_committed_positions(size_t disk_index) const;

  // Opens all connections and learns the memberships. Fails unless a quorum of every log answers.
  Task<Result<>> connect();
  // Attaches or takes over. A refusal is kFailedPrecondition and names the owner. Fails if no quorum
  // answers. After a failure or cancellation, use a new group.
  Task<Result<>> acquire(wire::OpenMode mode);
  // Stops serving, waits for the appended records and ends ownership. The next attach waits for no lease.
  Task<Result<>> detach();

  // The following operations retry through storage failures: the caller sets the deadline.

  // Source: stops serving, waits for the appended records and commits the release record. Records that
  // are appended after the task has started are not part of the release: they wait for an abort.
  Task<Result<wire::Release>> release(uint64_t migration_id, std::string destination_host);
  // Source that has not sent commit: serves again, at epoch + 2 if the release record was sent. Valid even
  // if release() was cancelled or never started. Fails only with kNotOwner.
  Task<Result<>> abort_release();
  // Source that sent commit and got no answer. It fences the destination only once that has surrendered or
  // its lease has expired. Ownership has ended unless the result is kReacquired.
  Task<InDoubtOutcome> resolve_in_doubt();

  // Destination: starts release.epoch + 1 on every log and sets the read floors. Serves nothing yet.
  Task<Result<>> acquire_released(wire::Release release);
  // Prepared destination: commits the RESUMED record and starts serving. After a failure or cancellation
  // the record may still commit, so the only safe continuations are to call it again or destroy the group.
  Task<Result<>> record_resumed();
  // Destination that has not called record_resumed(): gives up permanently. Valid at any earlier point.
  Task<Result<>> surrender();

  // Whether this is the owner, has not released, and has a valid lease now.
  bool can_serve() const;
  // Waits through release, abort and lease loss. Fails with kNotOwner once ownership has ended or is lost.
  Task<Result<>> wait_until_serving();
  // Returns the cause once another holder has displaced this one. A release or detach is not a loss.
  Task<Error> wait_until_lost();

  // The recently measured time to commit a small record, for the slowest log.
  Duration get_commit_latency() const;
  // Whether a quorum of every log answered its most recent requests.
  bool is_quorum_reachable() const;
};

}  // namespace handoff::replication
