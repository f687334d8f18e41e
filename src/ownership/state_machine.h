#pragma once

// The ownership protocol of one holder, without I/O or a clock. specs/ownership.pml models it,
// and docs/internals/protocol.md gives the rules. The drivers (attach.cc, source.h, destination.h and
// reacquisition.h) perform the requests, and report their results here.

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <variant>

#include "base/common/clock.h"
#include "base/common/identifiers.h"
#include "base/common/result.h"
#include "ownership/restart_state.h"
#include "protocol/domain_pin.h"
#include "protocol/ownership.pb.h"
#include "protocol/storage.pb.h"

namespace handoff::ownership {

// Offsets from the epoch of a release, and from the highest promised epoch.
inline constexpr uint64_t kHandoffEpochOffset = 1;
inline constexpr uint64_t kAbortEpochOffset = 2;
inline constexpr uint64_t kElectionEpochOffset = 3;

using FinalPositions = google::protobuf::RepeatedPtrField<wire::FinalPosition>;

// An empty log is detached. A value that cannot be parsed counts as owned, which is the safe assumption.
wire::OwnershipRecord decode_ownership_record(const wire::ReplicaState& replica);
wire::DomainPin decode_pin(const wire::OwnershipRecord& record);

struct OutgoingHandoff {
  enum Status {
    kUndecided,
    // The commit was not sent, or a fenced quorum lacks the RESUMED record.
    kAborted,
    // The destination has promised never to serve, so its RESUMED record has no effect.
    kRevoked,
  };

  MigrationId migration_id;
  Status status = kUndecided;
  // Set by an abort. Any other host waits for the released epoch's lease, so the source may serve until then.
  TimePoint retained_lease_end_time = TimePoint::min();
  // The membership numbers and servers of the replicas that were fenced before they had the RESUMED record.
  std::set<std::pair<uint64_t, ServerId>> fenced_replicas;
};

// Lasts from the first fence of a reacquisition until the holder serves again.
struct Interruption {
  TimePoint start_time;
  // See OutgoingHandoff.
  TimePoint retained_lease_end_time = TimePoint::min();
  // The holder is a destination that has not served yet.
  bool is_resuming = false;
};

// Only reads are possible.
struct Unowned {
  // The epoch of the newest ownership record that a probe has found.
  std::optional<Epoch> probed_epoch;
};
// An attach or takeover fences the ownership log, and waits for the earlier leases.
struct Electing {};
// A new process probes whether another holder has followed the previous process.
struct Restarting {
  // See Interruption.
  bool is_resuming = false;
};
// The OWNED record of an attach or takeover was sent.
struct Acquiring {};
// The RESUMED record was sent.
struct Resuming {};
// The only state that appends data records.
struct Owned {};
// A release or detach waits for the appended records.
struct Draining {};
// Every record has committed, and the destination may have the release.
struct Released {
  OutgoingHandoff handoff;
};
// A former owner fences the ownership log, to continue unless another holder may have served.
struct Reacquiring {
  Interruption interruption;
  std::optional<OutgoingHandoff> handoff;
};
// The OWNED record of a reacquisition was sent.
struct Recommitting {
  Interruption interruption;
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
                           Reacquiring, Recommitting, Detaching, Detached, Surrendering, Ended>;

// What the last record of a replica of the ownership log shows about this holder's ownership.
enum class Displacement {
  kNone,
  // Another holder may serve if the record has committed, which the replica does not know.
  kUnconfirmed,
  kConfirmed,
};

// The log of a replica that has rejected this holder's epoch.
struct RejectingLog {
  bool is_ownership_log = false;
  bool has_accepting_quorum = false;
};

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
  bool is_handed_off() const { return is_in<Ended>() && find_state<Ended>()->cause == Ended::kHandedOff; }
  // Precondition: the state is Ended.
  Error make_end_error() const;
  // The epoch of the last ownership record that was sent; 0 before the first.
  Epoch get_epoch() const { return epoch_; }

  // Whether the end of the ownership would cost a guest or its unflushed writes.
  bool may_have_guest() const { return can_reacquire() || is_in<Reacquiring>(); }
  // Whether a rejection may start a reacquisition. One that has not sent its record raises its own fence.
  bool can_reacquire() const { return is_in<Resuming, Owned, Draining, Recommitting, Detaching>(); }
  // Returns nullptr unless a reacquisition is in progress.
  const Interruption* find_interruption() const;
  // Returns nullptr except between a release and the next ownership record.
  const OutgoingHandoff* find_outgoing_handoff() const;
  // Whether the other host of a handoff may have become the owner, which no controller need know.
  bool is_outgoing_handoff_undecided() const;
  bool is_incoming_handoff_undecided() const;

  // Returns nullopt if a next process must not continue this ownership.
  std::optional<RestartState> get_restart_state() const;

  const wire::DomainPin& get_pin() const { return pin_; }
  // Returns a record to append, if this is the owner and its last record has another value.
  std::optional<wire::OwnershipRecord> set_pin(wire::DomainPin pin);
  // Adopts the pin of the recovered log's last record, unless this holder has one.
  void inherit_pin(wire::DomainPin pin);

  // The transitions. One from a state that does not allow it terminates the process. The driver must append
  // a returned record to the ownership log.
  void record_probed_epoch(Epoch epoch);
  void start_election();
  // The epoch of the last election is below the minimum epoch of a log.
  void repeat_election();
  // Enters Released or Restarting.
  void start_restart(const RestartState& previous);
  wire::OwnershipRecord start_recovered_epoch(Epoch epoch);
  // Fails, and changes nothing, if the release is for another host or is outdated.
  // Precondition: record_probed_epoch was called.
  Result<wire::OwnershipRecord> start_resume(const wire::Release& release);
  void start_serving();
  void start_drain();
  void record_release(MigrationId migration_id);
  void record_commit_revocation();
  // The destination will never serve. In Released, the source retains its lease until lease_end_time.
  void record_handoff_abort(TimePoint lease_end_time = TimePoint::min());
  // `replica` has accepted the fence of the reacquisition.
  void record_fenced_replica(const wire::ReplicaState& replica, ServerId server_id);
  void start_reacquisition(TimePoint now);
  wire::OwnershipRecord start_detach(FinalPositions data_positions);
  void finish_detach();
  wire::OwnershipRecord start_acquisition_abort();
  // Has no effect in Ended.
  void end_ownership(Ended end);

  // `replica` is one of the ownership log. server_id is 0 if it is unknown.
  Displacement get_displacement(const wire::ReplicaState& replica, ServerId server_id = ServerId()) const;
  // Precondition: get_displacement is not kNone.
  Ended make_displacement_end(const wire::ReplicaState& replica) const;
  // Returns the end of this ownership if a replica's rejection of its epoch is final.
  std::optional<Ended> find_rejection_end(const wire::LogResponse& rejection, RejectingLog log) const;
  // Source: whether `replica` grants no lease to a destination that could still serve.
  bool is_destination_lease_expired(const wire::ReplicaState& replica) const;

 private:
  template <typename... PreviousStates>
  void transition_from(State next_state);
  Error make_state_error(std::string_view operation) const;
  wire::OwnershipRecord create_record(wire::OwnershipState record_state);
  OutgoingHandoff* find_mutable_handoff();

  const std::string host_name_;
  const GroupId group_id_;
  const std::function<void()> on_transition_;
  State state_;
  wire::DomainPin pin_;
  wire::DomainPin last_record_pin_;
  Epoch epoch_;
  // The handoff that gave the group to this holder, or 0.
  MigrationId incoming_migration_id_;
};

}  // namespace handoff::ownership
