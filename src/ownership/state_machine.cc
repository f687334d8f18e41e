#include "ownership/state_machine.h"

#include <array>

#include "base/common/guards.h"
#include "base/common/log.h"

namespace handoff::ownership {
namespace {

std::string_view get_state_name(const State& state) {
  constexpr std::array kNames{"unowned",   "electing", "restarting",   "acquiring",   "resuming",
                              "owned",     "draining", "released",     "reacquiring", "recommitting",
                              "detaching", "detached", "surrendering", "ended"};
  static_assert(kNames.size() == std::variant_size_v<State>);
  return kNames[state.index()];
}

Ended make_takeover_loss(const std::string& host_name, Epoch epoch) {
  return {Ended::kLost, fmt::format("{} took over at epoch {}",
                                    host_name.empty() ? "another host" : "host " + host_name, epoch)};
}

}  // namespace

wire::OwnershipRecord decode_ownership_record(const wire::ReplicaState& replica) {
  wire::OwnershipRecord record;
  if (!record.ParseFromString(replica.metadata())) {
    record.Clear();
    record.set_state(wire::OWNERSHIP_STATE_OWNED);
  }
  record.set_epoch(replica.last().epoch());
  return record;
}

wire::DomainPin decode_pin(const wire::OwnershipRecord& record) {
  const bool is_legacy = record.is_pinned() && record.pinned_host().empty();
  return {.host_name = is_legacy ? record.host_name() : record.pinned_host(),
          .is_exclusive = record.is_pinned(),
          .disk_digest = record.disk_digest()};
}

template <typename... PreviousStates>
void StateMachine::transition_from(State next_state) {
  HANDOFF_CHECK((is_in<PreviousStates...>()),
                "invalid ownership transition: from={} to={} group_id={} epoch={}", get_state_name(state_),
                get_state_name(next_state), group_id_, epoch_);
  state_ = std::move(next_state);
  on_transition_();
}

void StateMachine::record_probed_epoch(Epoch epoch) { transition_from<Unowned>(Unowned{epoch}); }

void StateMachine::start_election() { transition_from<Unowned>(Electing{}); }

void StateMachine::repeat_election() { transition_from<Acquiring>(Electing{}); }

void StateMachine::start_restart(const RestartState& previous) {
  epoch_ = previous.epoch;
  incoming_migration_id_ = previous.incoming_migration_id;
  if (!previous.has_released()) {
    transition_from<Unowned>(Restarting{.is_resuming = previous.phase == RestartPhase::kResuming});
    return;
  }
  OutgoingHandoff handoff{.migration_id = previous.outgoing_migration_id};
  if (previous.phase != RestartPhase::kInDoubt) {
    handoff.status =
        previous.phase == RestartPhase::kRevoked ? OutgoingHandoff::kRevoked : OutgoingHandoff::kAborted;
  }
  transition_from<Unowned>(Released{std::move(handoff)});
}

std::optional<RestartState> StateMachine::get_restart_state() const {
  if (is_in<Unowned, Electing, Acquiring, Surrendering, Ended>()) {
    return std::nullopt;
  }
  RestartState state{
      .phase = is_incoming_handoff_undecided() ? RestartPhase::kResuming : RestartPhase::kOwned,
      .epoch = epoch_,
      .incoming_migration_id = incoming_migration_id_};
  if (const OutgoingHandoff* handoff = find_outgoing_handoff()) {
    // In the order of OutgoingHandoff::Status.
    constexpr std::array kPhases{RestartPhase::kInDoubt, RestartPhase::kAborted, RestartPhase::kRevoked};
    state.phase = kPhases[handoff->status];
    state.outgoing_migration_id = handoff->migration_id;
  }
  return state;
}

wire::OwnershipRecord StateMachine::start_recovered_epoch(Epoch epoch) {
  HANDOFF_CHECK(epoch > epoch_, "the epoch did not increase: group_id={} epoch={} previous_epoch={}",
                group_id_, epoch, epoch_);
  epoch_ = epoch;
  if (const auto* reacquiring = find_state<Reacquiring>()) {
    HANDOFF_CHECK(!is_outgoing_handoff_undecided(), "the handoff is undecided: group_id={} epoch={}",
                  group_id_, epoch_);
    transition_from<Reacquiring>(Recommitting{reacquiring->interruption});
  } else {
    transition_from<Electing>(Acquiring{});
  }
  return create_record(wire::OWNERSHIP_STATE_OWNED);
}

Result<wire::OwnershipRecord> StateMachine::start_resume(const wire::Release& release) {
  RETURN_IF_ERROR(check_state<Unowned>("acquire"));
  if (release.destination_host() != host_name_) {
    return make_error(ErrorCode::kInvalidArgument, "the release is for host {:?}, not for host {}",
                      release.destination_host(), host_name_);
  }
  const std::optional<Epoch> probed_epoch = std::get<Unowned>(state_).probed_epoch;
  HANDOFF_CHECK(probed_epoch.has_value(), "a resume must follow a probe: group_id={}", group_id_);
  // Storage would take a second group's records for repetitions of the first one's.
  if (*probed_epoch > release.epoch()) {
    return make_error(ErrorCode::kStaleEpoch,
                      "the release was already used or aborted: migration_id={} epoch={} current_epoch={}",
                      release.migration_id(), release.epoch(), *probed_epoch);
  }
  epoch_ = Epoch(release.epoch() + kHandoffEpochOffset);
  incoming_migration_id_ = MigrationId(release.migration_id());
  transition_from<Unowned>(Resuming{});
  return create_record(wire::OWNERSHIP_STATE_RESUMED);
}

void StateMachine::start_serving() { transition_from<Acquiring, Recommitting, Resuming, Draining>(Owned{}); }

void StateMachine::start_drain() { transition_from<Owned>(Draining{}); }

// A cancelled detach leaves Detaching, which a release, a reacquisition or another detach may follow.
void StateMachine::record_release(MigrationId migration_id) {
  transition_from<Draining, Detaching>(Released{{.migration_id = migration_id}});
}

void StateMachine::start_reacquisition(TimePoint now) {
  Reacquiring next{.interruption = {.start_time = now, .is_resuming = is_incoming_handoff_undecided()}};
  if (const auto* recommitting = find_state<Recommitting>()) {
    next.interruption = recommitting->interruption;
  } else if (const auto* released = find_state<Released>()) {
    next.interruption.retained_lease_end_time = released->handoff.retained_lease_end_time;
    next.handoff = released->handoff;
  }
  transition_from<Restarting, Resuming, Owned, Draining, Released, Recommitting, Detaching>(std::move(next));
}

wire::OwnershipRecord StateMachine::start_detach(FinalPositions data_positions) {
  transition_from<Draining, Detaching>(Detaching{});
  wire::OwnershipRecord record = create_record(wire::OWNERSHIP_STATE_DETACHED);
  *record.mutable_final_positions() = std::move(data_positions);
  return record;
}

void StateMachine::finish_detach() { transition_from<Detaching>(Detached{}); }

void StateMachine::record_commit_revocation() {
  HANDOFF_CHECK(is_in<Released>(), "a commit was revoked too late: state={} group_id={} epoch={}",
                get_state_name(state_), group_id_, epoch_);
  find_mutable_handoff()->status = OutgoingHandoff::kRevoked;
}

void StateMachine::record_handoff_abort(TimePoint lease_end_time) {
  if (is_outgoing_handoff_undecided()) {
    find_mutable_handoff()->status = OutgoingHandoff::kAborted;
  }
  if (is_in<Released>()) {
    find_mutable_handoff()->retained_lease_end_time = lease_end_time;
  }
}

void StateMachine::record_fenced_replica(const wire::ReplicaState& replica, ServerId server_id) {
  HANDOFF_CHECK(is_in<Reacquiring>(), "a fence needs a reacquisition: state={} group_id={} epoch={}",
                get_state_name(state_), group_id_, epoch_);
  if (OutgoingHandoff* handoff = find_mutable_handoff();
      handoff != nullptr && get_displacement(replica, server_id) == Displacement::kNone) {
    handoff->fenced_replicas.emplace(replica.membership().number(), server_id);
  }
}

wire::OwnershipRecord StateMachine::start_acquisition_abort() {
  transition_from<Resuming>(Surrendering{});
  return create_record(wire::OWNERSHIP_STATE_SURRENDERED);
}

void StateMachine::end_ownership(Ended end) {
  if (!is_in<Ended>()) {
    state_ = std::move(end);
    on_transition_();
  }
}

Displacement StateMachine::get_displacement(const wire::ReplicaState& replica, ServerId server_id) const {
  if (replica.last().epoch() <= epoch_ || !is_guard_enabled("reacquisition_check") ||
      !is_guard_enabled("restart_epoch_check")) {
    return Displacement::kNone;
  }
  const wire::OwnershipState record_state = decode_ownership_record(replica).state();
  const OutgoingHandoff* handoff = find_outgoing_handoff();
  if (handoff != nullptr && replica.last().epoch() == epoch_ + kHandoffEpochOffset) {
    if (handoff->status == OutgoingHandoff::kRevoked || record_state == wire::OWNERSHIP_STATE_PREPARED ||
        record_state == wire::OWNERSHIP_STATE_SURRENDERED) {
      return Displacement::kNone;
    }
    if (record_state == wire::OWNERSHIP_STATE_RESUMED &&
        replica.committed().sequence() < replica.last().sequence()) {
      // A fenced replica can copy the record from a peer, but cannot acknowledge it to the destination.
      const bool is_copy = handoff->fenced_replicas.contains({replica.membership().number(), server_id});
      return is_copy ? Displacement::kNone : Displacement::kUnconfirmed;
    }
  }
  return record_state == wire::OWNERSHIP_STATE_OWNED && replica.committed().epoch() < replica.last().epoch()
             ? Displacement::kUnconfirmed
             : Displacement::kConfirmed;
}

Ended StateMachine::make_displacement_end(const wire::ReplicaState& replica) const {
  const wire::OwnershipRecord record = decode_ownership_record(replica);
  const OutgoingHandoff* handoff = find_outgoing_handoff();
  // A record at the abort epoch was written by the destination of the next handoff.
  const bool is_destination = handoff != nullptr && (record.epoch() <= epoch_ + kAbortEpochOffset ||
                                                     record.migration_id() == handoff->migration_id);
  if (!is_destination) {
    return make_takeover_loss(record.host_name(), Epoch(record.epoch()));
  }
  if (get_displacement(replica) == Displacement::kUnconfirmed) {
    return {Ended::kLost, "storage does not show whether the destination of the handoff has resumed"};
  }
  return {Ended::kHandedOff, "the destination of the handoff has resumed"};
}

std::optional<Ended> StateMachine::find_rejection_end(const wire::LogResponse& rejection,
                                                      RejectingLog log) const {
  if (rejection.status() == wire::LOG_STATUS_DELETED) {
    return Ended{Ended::kLost, "the disk was deleted"};
  }
  if (rejection.status() == wire::LOG_STATUS_BEHIND) {
    return Ended{Ended::kLost, "storage was recovered without some of the flushed writes"};
  }
  // A holder serves, and touches a data log, only after its ownership record has committed.
  const wire::ReplicaState& replica = rejection.state();
  if (log.is_ownership_log && may_have_guest()) {
    if (get_displacement(replica) == Displacement::kConfirmed) {
      return make_displacement_end(replica);
    }
  } else if (replica.last().epoch() > epoch_ || !log.has_accepting_quorum) {
    return make_takeover_loss(replica.holder().host_name(), Epoch(replica.promised_epoch()));
  }
  return std::nullopt;
}

bool StateMachine::is_destination_lease_expired(const wire::ReplicaState& replica) const {
  const Epoch destination_epoch = epoch_ + kHandoffEpochOffset;
  if (replica.promised_epoch() > destination_epoch) {
    return replica.previous_leases_remaining_ns() == 0;
  }
  return replica.promised_epoch() < destination_epoch || replica.lease_remaining_ns() == 0 ||
         decode_ownership_record(replica).state() == wire::OWNERSHIP_STATE_SURRENDERED;
}

Error StateMachine::make_end_error() const {
  return {ErrorCode::kNotOwner, fmt::format("host {} is not the owner: {}: group_id={} epoch={}", host_name_,
                                            std::get<Ended>(state_).reason, group_id_, epoch_)};
}

Error StateMachine::make_state_error(std::string_view operation) const {
  if (is_in<Ended>()) {
    return make_end_error();
  }
  return {ErrorCode::kFailedPrecondition, fmt::format("cannot {} a group that is {}: group_id={} epoch={}",
                                                      operation, get_state_name(state_), group_id_, epoch_)};
}

std::optional<wire::OwnershipRecord> StateMachine::set_pin(wire::DomainPin pin) {
  pin_ = std::move(pin);
  if (!is_in<Owned>() || last_record_pin_ == pin_) {
    return std::nullopt;
  }
  return create_record(wire::OWNERSHIP_STATE_OWNED);
}

void StateMachine::inherit_pin(wire::DomainPin pin) {
  if (pin_.host_name.empty()) {
    pin_ = std::move(pin);
  }
}

wire::OwnershipRecord StateMachine::create_record(wire::OwnershipState record_state) {
  wire::OwnershipRecord record;
  record.set_state(record_state);
  record.set_host_name(host_name_);
  record.set_epoch(epoch_);
  record.set_migration_id(incoming_migration_id_);
  record.set_is_pinned(pin_.is_exclusive);
  record.set_pinned_host(pin_.host_name);
  record.set_disk_digest(pin_.disk_digest);
  last_record_pin_ = pin_;
  return record;
}

const Interruption* StateMachine::find_interruption() const {
  if (const auto* reacquiring = find_state<Reacquiring>()) {
    return &reacquiring->interruption;
  }
  const auto* recommitting = find_state<Recommitting>();
  return recommitting == nullptr ? nullptr : &recommitting->interruption;
}

const OutgoingHandoff* StateMachine::find_outgoing_handoff() const {
  if (const auto* released = find_state<Released>()) {
    return &released->handoff;
  }
  const auto* reacquiring = find_state<Reacquiring>();
  return reacquiring != nullptr && reacquiring->handoff ? &*reacquiring->handoff : nullptr;
}

OutgoingHandoff* StateMachine::find_mutable_handoff() {
  return const_cast<OutgoingHandoff*>(find_outgoing_handoff());
}

bool StateMachine::is_outgoing_handoff_undecided() const {
  const OutgoingHandoff* handoff = find_outgoing_handoff();
  return handoff != nullptr && handoff->status == OutgoingHandoff::kUndecided;
}

bool StateMachine::is_incoming_handoff_undecided() const {
  const Interruption* interruption = find_interruption();
  const auto* restarting = find_state<Restarting>();
  return is_in<Resuming, Surrendering>() || (restarting != nullptr && restarting->is_resuming) ||
         (interruption != nullptr && interruption->is_resuming);
}

}  // namespace handoff::ownership
