#pragma once

// The ownership protocol of one holder, without I/O or a clock. specs/ownership.pml models it,
// and docs/internals/protocol.md gives the rules. The drivers (attach.cc, source.h, destination.h and
// reacquisition.h) perform the requests, and report their results here.

#include <functional>
#include <optional>
#include <string>
#include <variant>

#include "base/common/identifiers.h"
#include "base/common/result.h"
#include "protocol/ownership.pb.h"
#include "protocol/storage.pb.h"

namespace handoff::ownership {

// Offsets from the epoch of a release, and from the highest promised epoch.
inline constexpr uint64_t kHandoffEpochOffset = 1;
inline constexpr uint64_t kAbortEpochOffset = 2;
inline constexpr uint64_t kElectionEpochOffset = 3;

// An empty log is detached. A value that cannot be parsed counts as owned, which is the safe assumption.
wire::OwnershipRecord decode_ownership_record(const wire::ReplicaState& replica);

struct OutgoingHandoff {
  MigrationId migration_id;
  // The destination has promised never to serve.
  bool is_commit_revoked = false;
};

// Only reads are possible.
struct Unowned {
  // The epoch of the newest ownership record that a probe has found.
  std::optional<Epoch> probed_epoch;
};
// An attach or takeover fences the ownership log, and waits for the earlier leases.
struct Electing {};
// A new process probes whether another holder has followed the previous process.
struct Restarting {};
// The OWNED record was sent.
struct Acquiring {};
// The RESUMED record was sent.
struct Resuming {};
// The only state that serves requests.
struct Owned {};
// A release or detach waits for the appended records.
struct Draining {};
// Every record has committed, and the destination may have the release.
struct Released {
  OutgoingHandoff handoff;
};
// A former owner fences the ownership log, to continue unless another holder may have served.
struct Reacquiring {
  std::optional<OutgoingHandoff> aborted_handoff;
};
// The DETACHED record was sent.
struct Detaching {};
// It has committed.
struct Detached {};
// A destination that never served writes SURRENDERED.
struct Surrendering {};
// Final.
struct Ended {
  enum Cause { kClosed, kHandedOff, kLost };
  Cause cause;
  std::string reason;
};

using State = std::variant<Unowned, Electing, Restarting, Acquiring, Resuming, Owned, Draining, Released,
                           Reacquiring, Detaching, Detached, Surrendering, Ended>;

Ended make_takeover_loss(const std::string& host_name, Epoch epoch);

class StateMachine {
 public:
  // on_transition is called after each transition.
  StateMachine(std::string host_name, GroupId group_id, std::function<void()> on_transition)
      : host_name_(std::move(host_name)), group_id_(group_id), on_transition_(std::move(on_transition)) {}

  template <typename... States>
  bool is_in() const {
    return (std::holds_alternative<States>(state_) || ...);
  }
  // Returns nullptr in any other state.
  template <typename ExpectedState>
  const ExpectedState* find_state() const {
    return std::get_if<ExpectedState>(&state_);
  }
  // Fails with kNotOwner in Ended, and with kFailedPrecondition in any other state that is not listed.
  template <typename... States>
  Result<> check_state(std::string_view operation) const {
    return is_in<States...>() ? Result<>() : Failure(make_state_error(operation));
  }
  // Precondition: the state is Ended.
  Error make_end_error() const;
  // The epoch of the last ownership record that was sent; 0 before the first.
  Epoch get_epoch() const { return epoch_; }

  bool is_pinned() const { return is_pinned_; }
  // Returns a record to append, if this is the owner and its last record has another value.
  std::optional<wire::OwnershipRecord> set_pinned(bool is_pinned);

  // The transitions. One from a state that does not allow it terminates the process. The driver must append
  // a returned record to the ownership log.
  void record_probed_epoch(Epoch epoch);
  void start_election();
  void start_restart(Epoch last_epoch);
  wire::OwnershipRecord start_recovered_epoch(Epoch epoch);
  // Fails, and changes nothing, if the release is for another host or is outdated.
  // Precondition: record_probed_epoch was called.
  Result<wire::OwnershipRecord> start_resume(const wire::Release& release);
  void start_serving();
  void start_drain();
  void record_release(MigrationId migration_id);
  void record_commit_revocation();
  void start_reacquisition();
  wire::OwnershipRecord start_detach(bool is_vm_stopped);
  void finish_detach();
  wire::OwnershipRecord start_acquisition_abort();
  // Has no effect in Ended.
  void end_ownership(Ended end);

  // Returns the end of this ownership if another holder may have served after `record`.
  std::optional<Ended> find_displacement(const wire::OwnershipRecord& record) const;
  // The same for a replica's rejection of this holder's epoch. has_accepting_quorum describes that replica's
  // log, and rejecting_epoch is the highest epoch in favor of which any log's replica rejects.
  std::optional<Ended> find_displacement(const wire::LogResponse& rejection, bool has_accepting_quorum,
                                         Epoch rejecting_epoch) const;
  // Source: whether `replica` ends with the destination's RESUMED record, and does not show its commit.
  bool is_unconfirmed_resume(const wire::ReplicaState& replica) const;
  // Source: whether `replica` grants no lease to a destination that could still serve.
  bool is_destination_gone(const wire::ReplicaState& replica) const;

 private:
  template <typename... PreviousStates>
  void transition_from(State next_state);
  Error make_state_error(std::string_view operation) const;
  wire::OwnershipRecord create_record(wire::OwnershipState record_state);
  std::optional<OutgoingHandoff> find_outgoing_handoff() const;

  const std::string host_name_;
  const GroupId group_id_;
  const std::function<void()> on_transition_;
  State state_;
  bool is_pinned_ = false;
  bool is_last_record_pinned_ = false;
  Epoch epoch_;
  // The handoff that gave the group to this holder, or 0.
  MigrationId incoming_migration_id_;
};

}  // namespace handoff::ownership
