#pragma once

#include "ownership/commit_probe.h"
#include "ownership/destination.h"
#include "ownership/source.h"
#include "ownership/state_machine.h"
#include "protocol/host.pb.h"
#include "protocol/log_end.pb.h"
#include "replication/storage_pool.h"

namespace handoff::ownership {

struct IoStall {
  // Empty if requests are served.
  std::string reason;
  // The unreachable servers of a log without a quorum.
  std::vector<ServerId> server_ids;
};

// One host's view of the disks of one VM; docs/internals/protocol.md gives the rules. It starts without
// ownership, when only reads are possible, and can become the owner once. At most one operation that changes
// the ownership may run at a time. Each may be cancelled, and the group must outlive its tasks.
class OwnershipGroup {
 public:
  // Precondition: `layout` passed wire::validate_layout.
  OwnershipGroup(replication::StoragePool& pool, wire::GroupLayout layout);
  ~OwnershipGroup();

  replication::VolumeStore& get_disk(size_t disk_index);
  // In the order of wire::list_chain. A sealing layer must not be read before the group has been acquired.
  std::vector<std::shared_ptr<replication::VolumeStore>> get_chain(size_t disk_index) const;
  // Contains the newest known memberships and chains. Once the group has been acquired, no layer is sealing.
  wire::GroupLayout get_layout() const;
  // Adopts the memberships and chains that are newer than the known ones.
  void update_layout(const wire::GroupLayout& layout);
  // `observer` is called when update_layout has changed the result of get_chain.
  void set_chain_observer(std::function<void(size_t disk_index)> observer);
  // Returns GroupStatus.layout_digest.
  uint64_t compute_layout_digest() const;
  // 0 before the first acquisition.
  Epoch get_epoch() const;
  // One position per log. After the last append has committed, these are an image's sealed_positions.
  std::vector<wire::Position> get_committed_positions(size_t disk_index) const;
  // Of the ownership log, and then of the data logs.
  FinalPositions list_committed_positions() const;
  // The same once detach_disks has committed its record. Empty until then.
  const FinalPositions& get_final_positions() const { return final_positions_; }
  // For reacquire_after_restart and probe_promised_epoch.
  wire::LogCheckpoints list_checkpoints() const;
  // Adopts the membership of `log`, and returns where that log ends. Fails unless this is the owner.
  Result<wire::LogEnd> read_log_end(const wire::LogLayout& log);

  // Opens all connections and learns the memberships. Fails unless a quorum of every log answers.
  Task<Result<>> connect_logs();
  // Attaches or takes over. A refusal is kFailedPrecondition and names the owner. Fails if no quorum
  // answers. After a failure or cancellation, use a new group. It displaces no owner whose epoch exceeds
  // max_owner_epoch. check_request, if set, must succeed before the fence and before the record.
  Task<Result<>> acquire_ownership(wire::OpenMode mode, Epoch max_owner_epoch = Epoch(UINT64_MAX),
                                   std::function<Result<>()> check_request = {});
  // Stops serving, waits for the appended records and ends ownership. The next attach waits for no lease.
  Task<Result<>> detach_disks(bool has_discarded_writes = false);
  // A serving owner below min_epoch starts to reacquire, unless storage is unreachable or has fenced it.
  void raise_epoch(Epoch min_epoch);
  // Continues the ownership of an earlier process of this host, which has ended, whether or not it detached.
  // Fails with kNotOwner, and appends nothing, if the log has a record that is later than last_epoch. It also
  // fails with kNotOwner if a data log contradicts `checkpoints`, as after a forced recovery. It retries
  // through storage failures. It also continues the ownership of a destroyed group of this process. If that
  // had other disks, promised_epoch must be the result of probe_promised_epoch.
  Task<Result<>> reacquire_after_restart(Epoch last_epoch, wire::LogCheckpoints checkpoints,
                                         Epoch promised_epoch = Epoch());
  // The two steps of reacquire_after_restart, for a process that has crashed in any phase. The checkpoints
  // may lack records that were in flight. A source in doubt first waits like Source::resolve_in_doubt.
  // Precondition of restore_state: the group has had no other call.
  void restore_state(const RestartState& state, const wire::LogCheckpoints& checkpoints,
                     Epoch promised_epoch = Epoch());
  Task<Result<>> reacquire_restored(Epoch promised_epoch = Epoch());
  // Whether the ownership has ended because the destination of a handoff has resumed.
  bool is_handed_off() const;
  // Returns nullopt if a next process must not continue this ownership.
  std::optional<RestartState> get_restart_state() const;
  wire::LogCheckpoint get_checkpoint(size_t disk_index, size_t log_index) const;
  // Each is called before the change has an effect on storage or on a guest. on_state_change covers
  // get_restart_state and all checkpoints. They must not change the group.
  void set_restart_observers(
      std::function<void()> on_state_change,
      const std::function<void(size_t disk_index, size_t log_index)>& on_checkpoint_change);
  // Returns the highest epoch that a quorum of any log reports as promised. Fails if the layout predates a
  // resize or a seal, as the reacquisition would. `checkpoints` are those of the group that this one will
  // replace.
  Task<Result<Epoch>> probe_promised_epoch(wire::LogCheckpoints checkpoints);
  // Applies that group's last checkpoints. get_layout then has them as the positions of the sealing layers.
  void raise_read_floors(const wire::LogCheckpoints& checkpoints);

  // Sets the pin of all later records. An owner also appends one, if its last record differs. Without a call,
  // an acquisition keeps the pin of the log's last record.
  void set_pin(wire::DomainPin pin);
  const wire::DomainPin& get_pin() const;
  // Returns when a record with the value of get_pin() has committed. Fails unless the group is served.
  Task<Result<>> wait_for_pin_commit() const;

  Source& get_source() { return source_; }
  Destination& get_destination() { return destination_; }
  CommitProbe& get_commit_probe() { return commit_probe_; }

  // Whether this is the owner, has not released or has aborted the release, and has a valid lease now.
  bool can_serve() const;
  // After each renewal, `observer` gets the time before which no takeover can finish its lease wait. Only a
  // detach shortens that time.
  void set_lease_observer(std::function<void(TimePoint)> observer);
  // Waits through release, abort and lease loss. Fails with kNotOwner once ownership has ended or is lost.
  Task<Result<>> wait_until_serving();
  // Waits until no log has an uncommitted record, not even an empty one that no flush waits for.
  Task<Result<>> wait_for_commits();
  // A virtual machine can be paused with its clocks, so its lease proves nothing about the present. There,
  // this sends heartbeats for a request that has just arrived, and returns the argument of
  // wait_for_lease_confirmation, which must succeed before the request is answered. Elsewhere it is nullopt.
  std::optional<uint64_t> start_lease_confirmation();
  // Like wait_until_serving, and also waits for a quorum's answers to those heartbeats or to later ones.
  Task<Result<>> wait_for_lease_confirmation(uint64_t sequence);
  // Returns the cause once another holder has displaced this one. A release or detach is not a loss.
  Task<Error> wait_until_lost();
  // Says why an owner's requests wait. It sends no request.
  IoStall describe_io_stall() const;

  // Those of the owned logs, for the report that a controller is to confirm. Empty if no replica waits.
  std::map<LogId, uint64_t> list_membership_numbers_to_confirm() const;
  // A controller has answered a report that was collected at report_time: it knows of no other owner, and of
  // no newer membership.
  void record_controller_confirmation(TimePoint report_time);

 private:
  bool is_lease_confirmed(uint64_t sequence) const;

  const std::unique_ptr<Holder> holder_;
  Source source_;
  Destination destination_;
  CommitProbe commit_probe_;
  FinalPositions final_positions_;
};

}  // namespace handoff::ownership
