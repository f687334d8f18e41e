#include "ownership/state_machine.h"

#include <array>

#include "base/common/guards.h"
#include "base/common/log.h"

namespace handoff::ownership {
namespace {

std::string_view get_state_name(const State& state) {
  constexpr std::array kNames{"unowned",  "electing",     "restarting", "acquiring",   "resuming",
                              "owned",    "draining",     "released",   "reacquiring", "detaching",
                              "detached", "surrendering", "ended"};
  static_assert(kNames.size() == std::variant_size_v<State>);
  return kNames[state.index()];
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

Ended make_takeover_loss(const std::string& host_name, Epoch epoch) {
  return {Ended::kLost, fmt::format("{} took over at epoch {}",
                                    host_name.empty() ? "another host" : "host " + host_name, epoch)};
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

void StateMachine::start_restart(Epoch last_epoch) {
  epoch_ = last_epoch;
  transition_from<Unowned>(Restarting{});
}

wire::OwnershipRecord StateMachine::start_recovered_epoch(Epoch epoch) {
  HANDOFF_CHECK(epoch > epoch_, "the epoch did not increase: group_id={} epoch={} previous_epoch={}",
                group_id_, epoch, epoch_);
  epoch_ = epoch;
  transition_from<Electing, Reacquiring>(Acquiring{});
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

void StateMachine::start_serving() { transition_from<Acquiring, Resuming, Draining>(Owned{}); }

void StateMachine::start_drain() { transition_from<Owned>(Draining{}); }

// A cancelled detach leaves Detaching, which a release, a reacquisition or another detach may follow.
void StateMachine::record_release(MigrationId migration_id) {
  transition_from<Draining, Detaching>(Released{{.migration_id = migration_id}});
}

void StateMachine::start_reacquisition() {
  transition_from<Restarting, Resuming, Owned, Released, Detaching>(Reacquiring{find_outgoing_handoff()});
}

wire::OwnershipRecord StateMachine::start_detach(bool is_vm_stopped) {
  transition_from<Draining, Detaching>(Detaching{});
  wire::OwnershipRecord record = create_record(wire::OWNERSHIP_STATE_DETACHED);
  record.set_is_vm_stopped(is_vm_stopped);
  return record;
}

void StateMachine::finish_detach() { transition_from<Detaching>(Detached{}); }

void StateMachine::record_commit_revocation() {
  OutgoingHandoff handoff = find_outgoing_handoff().value_or(OutgoingHandoff());
  handoff.is_commit_revoked = true;
  transition_from<Released>(Released{handoff});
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

std::optional<Ended> StateMachine::find_displacement(const wire::OwnershipRecord& record) const {
  if (record.epoch() <= epoch_ || !is_guard_enabled("reacquisition_check")) {
    return std::nullopt;
  }
  if (const std::optional<OutgoingHandoff> handoff = find_outgoing_handoff()) {
    if (record.epoch() == epoch_ + kHandoffEpochOffset &&
        (handoff->is_commit_revoked || record.state() == wire::OWNERSHIP_STATE_SURRENDERED)) {
      return std::nullopt;
    }
    // A record at the abort epoch was written by the destination of the next handoff.
    if (record.epoch() <= epoch_ + kAbortEpochOffset || record.migration_id() == handoff->migration_id) {
      return Ended{Ended::kHandedOff, "the destination of the handoff has resumed"};
    }
  }
  return make_takeover_loss(record.host_name(), Epoch(record.epoch()));
}

std::optional<Ended> StateMachine::find_displacement(const wire::LogResponse& rejection,
                                                     bool has_accepting_quorum, Epoch rejecting_epoch) const {
  if (rejection.status() == wire::LOG_STATUS_DELETED) {
    return Ended{Ended::kLost, "the disk was deleted"};
  }
  if (rejection.status() == wire::LOG_STATUS_BEHIND) {
    return Ended{Ended::kLost, "storage was recovered without some of the flushed writes"};
  }
  // Only the aborting source of this holder's handoff fences at the next epoch. It stops if it finds RESUMED.
  const bool is_fenced_by_source =
      is_in<Owned, Resuming>() && rejecting_epoch == epoch_ - kHandoffEpochOffset + kAbortEpochOffset;
  // A record of a higher epoch proves that a quorum has promised that epoch.
  const wire::ReplicaState& replica = rejection.state();
  if (replica.last().epoch() > epoch_ || (!has_accepting_quorum && !is_fenced_by_source)) {
    return make_takeover_loss(replica.holder().host_name(), Epoch(replica.promised_epoch()));
  }
  return std::nullopt;
}

bool StateMachine::is_unconfirmed_resume(const wire::ReplicaState& replica) const {
  return !find_outgoing_handoff().value_or(OutgoingHandoff()).is_commit_revoked &&
         replica.last().epoch() == epoch_ + kHandoffEpochOffset &&
         replica.committed().sequence() < replica.last().sequence() &&
         decode_ownership_record(replica).state() == wire::OWNERSHIP_STATE_RESUMED;
}

bool StateMachine::is_destination_gone(const wire::ReplicaState& replica) const {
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

std::optional<wire::OwnershipRecord> StateMachine::set_pinned(bool is_pinned) {
  is_pinned_ = is_pinned;
  if (!is_in<Owned>() || is_last_record_pinned_ == is_pinned) {
    return std::nullopt;
  }
  return create_record(wire::OWNERSHIP_STATE_OWNED);
}

wire::OwnershipRecord StateMachine::create_record(wire::OwnershipState record_state) {
  wire::OwnershipRecord record;
  record.set_state(record_state);
  record.set_host_name(host_name_);
  record.set_epoch(epoch_);
  record.set_migration_id(incoming_migration_id_);
  record.set_is_pinned(is_pinned_);
  is_last_record_pinned_ = is_pinned_;
  return record;
}

std::optional<OutgoingHandoff> StateMachine::find_outgoing_handoff() const {
  if (const auto* released = find_state<Released>()) {
    return released->handoff;
  }
  const auto* reacquiring = find_state<Reacquiring>();
  return reacquiring == nullptr ? std::nullopt : reacquiring->aborted_handoff;
}

}  // namespace handoff::ownership
