#include "storage/replica/replica.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/common/scope_exit.h"
#include "base/io/race.h"
#include "protocol/limits.h"
#include "storage/messages/record_codec.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {
namespace {

uint64_t get_remaining_nanoseconds(TimePoint expiry_time) {
  const TimePoint now = get_time();
  return expiry_time > now ? (expiry_time - now).count() : 0;
}

}  // namespace

Replica::Replica(ShardContext& context, LogId log_id, ReplicaAttributes attributes)
    : context_(context),
      log_id_(log_id),
      attributes_(std::move(attributes)),
      is_member_(wire::has_server(attributes_.membership(), context.server_id)) {
  update_counts(1);
  update_untrusted_logs();
  if (!attributes_.has_copied_sequence()) {
    attributes_.set_copied_sequence(is_tombstone() ? Sequence() : get_log().applied.sequence);
    attributes_.clear_legacy_sequence();
  }
  // A replica that has never been verified, and does not say otherwise, may have been written by version 0.1.
  if (!attributes_.has_legacy_sequence()) {
    attributes_.set_legacy_sequence(attributes_.verified_sequence() == 0 ? attributes_.copied_sequence() : 0);
    attributes_.set_upgrade_sequence(attributes_.legacy_sequence());
  }
  if (attributes_.has_damage() && !is_tombstone()) {
    context_.damaged_ranges.add_range(log_id_,
                                      {attributes_.damage().offset(), attributes_.damage().length()});
  }
  update_unverified_logs();
}

bool Replica::is_held_by(const wire::Holder& holder) const {
  return attributes_.holder().incarnation() == holder.incarnation() &&
         attributes_.holder().host_name() == holder.host_name();
}

// A promise that was copied from a peer has no holder. It is free only until its epoch has a record.
bool Replica::is_promised_to_other(Epoch epoch, const wire::Holder& holder) const {
  return epoch == get_promised_epoch() && !is_held_by(holder) &&
         (!is_held_by({}) || get_log().get_last_position().epoch == epoch);
}

// By adopt_copied_epoch, the holder of an epoch that has a record is its writer.
bool Replica::is_written_by_other(Epoch epoch, const wire::Holder& holder) const {
  return epoch == get_promised_epoch() && !is_held_by(holder) && !is_held_by({}) &&
         get_log().get_last_position().epoch == epoch;
}

void Replica::confirm() {
  if (get_trust() != wire::REPLICA_TRUST_CONFIRMED) {
    set_trust_mark(context_.history.get_mark());
    store_attributes();
  }
}

void Replica::record_dropped_write() {
  if (!is_tombstone() && get_trust() != wire::REPLICA_TRUST_CONFIRMED) {
    attributes_.set_has_dropped_write(true);
    store_attributes();
  }
}

void Replica::quarantine(std::string_view cause) {
  log_error("quarantined: log_id={} cause={}", log_id_, cause);
  report_change_to_holder();
  attributes_.set_is_quarantined(true);
  store_attributes();
}

void Replica::set_trust_mark(const TrustMark& mark) {
  *attributes_.mutable_trust_mark() = mark;
  attributes_.clear_is_quarantined();
  attributes_.clear_has_dropped_write();
}

wire::ReplicaTrust Replica::compute_trust(const ReplicaAttributes& attributes) const {
  const TrustMark& mark = context_.history.get_mark();
  if (attributes.is_quarantined() || attributes.trust_mark().generation() != mark.generation()) {
    return wire::REPLICA_TRUST_QUARANTINED;
  }
  return attributes.trust_mark().unconfirmed_start_count() == mark.unconfirmed_start_count()
             ? wire::REPLICA_TRUST_CONFIRMED
             : wire::REPLICA_TRUST_UNCONFIRMED;
}

void Replica::update_untrusted_logs() {
  if (is_member_ && get_trust() != wire::REPLICA_TRUST_CONFIRMED) {
    context_.untrusted_log_ids.insert(log_id_);
  } else {
    context_.untrusted_log_ids.erase(log_id_);
  }
}

void Replica::promise_epoch(Epoch epoch, const wire::Holder& holder) {
  HANDOFF_CHECK(epoch >= get_promised_epoch(), "log_id={} epoch={} promised_epoch={}", log_id_, epoch,
                get_promised_epoch());
  if (epoch == get_promised_epoch() && is_held_by(holder)) {
    return;
  }
  has_continuing_holder_ = is_held_by(holder) && !is_held_by({});
  report_change_to_holder();
  previous_leases_expiry_time_ = std::max(previous_leases_expiry_time_, lease_expiry_time_);
  lease_expiry_time_ = TimePoint::min();
  is_lease_dropped_ = false;
  attributes_.set_promised_epoch(epoch);
  *attributes_.mutable_holder() = holder;
  store_attributes();
}

void Replica::raise_epoch(Epoch epoch) {
  if (epoch > get_promised_epoch()) {
    promise_epoch(epoch, {});
  }
}

void Replica::adopt_copied_epoch(Epoch epoch) {
  if (epoch >= get_promised_epoch() && epoch > get_log().get_last_position().epoch) {
    promise_epoch(epoch, {});
  }
}

void Replica::replace_label(const std::string& label) {
  set_label(label);
  store_attributes();
}

void Replica::set_membership(const wire::Membership& membership) {
  report_change_to_holder();
  update_counts(-1);
  *attributes_.mutable_membership() = membership;
  update_counts(1);
  attributes_.clear_excluding_membership_number();
  store_attributes();
}

void Replica::convert_to_tombstone(uint64_t excluding_membership_number) {
  report_change_to_holder();
  update_counts(-1);
  attributes_.clear_membership();
  attributes_.clear_holder();
  attributes_.clear_label();
  attributes_.clear_trust_mark();
  reset_data_attributes();
  attributes_.set_excluding_membership_number(excluding_membership_number);
  // In this order, a crash never leaves a member that has lost its records.
  store_attributes();
  context_.engine.drop_data(log_id_);
}

bool Replica::contains_position(wire::Position position) const {
  const engine::LogState& log = get_log();
  if (has_copied_other_branch(position)) {
    return false;
  }
  if (const engine::RecordHeader* record = log.find_record(position.sequence)) {
    return record->position == position;
  }
  return (position.sequence < log.applied.sequence && position.epoch <= log.applied.epoch) ||
         position == log.applied;
}

bool Replica::commit_position(wire::Position position) {
  if (!contains_position(position)) {
    return false;
  }
  context_.engine.advance_commit(log_id_, position.sequence);
  HANDOFF_CHECK(get_log().applied >= position,
                "a committed position is not readable: log_id={} position=({}, {})", log_id_, position.epoch,
                position.sequence);
  return true;
}

bool Replica::make_readable(wire::Position position) {
  // An owner decides on its uncommitted records from the replies to its fence, which must stay true.
  const bool may_be_withdrawn = has_continuing_holder_ && position.sequence > get_log().applied.sequence &&
                                get_log().get_last_position().epoch < get_promised_epoch();
  return !may_be_withdrawn && commit_position(position) && !is_partly_copied();
}

Result<bool> Replica::merge_records(wire::Position previous, std::vector<engine::Record> records,
                                    wire::TrafficClass traffic_class) {
  const auto is_of_other_branch = [this](const engine::Record& record) {
    return has_copied_other_branch(record.header.position);
  };
  if (!contains_position(previous) || std::ranges::any_of(records, is_of_other_branch)) {
    return false;
  }
  const engine::LogState& log = get_log();
  const Epoch max_epoch = std::max(get_promised_epoch(), log.get_last_position().epoch);
  for (engine::Record& record : records) {
    const wire::Position position = record.header.position;
    // Otherwise a leader of a lower epoch could truncate the record.
    HANDOFF_CHECK(position.epoch <= max_epoch,
                  "a record exceeds the promise: log_id={} epoch={} promised_epoch={}", log_id_,
                  position.epoch, get_promised_epoch());
    if (contains_position(position)) {
      continue;
    }
    if (position.sequence <= log.applied.sequence) {
      // The sender is a deposed leader whose successor has not yet fenced this replica, or the replica has
      // forked.
      return false;
    }
    if (position.sequence <= log.get_last_position().sequence) {
      context_.engine.truncate_tail(log_id_, position.sequence - 1);
    }
    RETURN_IF_ERROR(context_.engine.append_record(log_id_, std::move(record), traffic_class));
  }
  return true;
}

// Admitting all waiting appends at once could take more than the reserve of a server that is collecting
// garbage.
Task<> Replica::wait_for_admission(wire::TrafficClass traffic_class) {
  if (waiting_classes_.empty() && context_.engine.has_capacity(traffic_class)) {
    co_return;
  }
  const auto entry = waiting_classes_.insert(traffic_class);
  const ScopeExit erase_entry([this, entry] { waiting_classes_.erase(entry); });
  if (entry == waiting_classes_.begin()) {
    urgency_raised_.notify_all();
  }
  const Semaphore::Permit permit = co_await admission_mutex_.acquire();
  while (!context_.engine.has_capacity(*waiting_classes_.begin())) {
    const wire::TrafficClass urgent_class = *waiting_classes_.begin();
    const auto wait_for_higher_urgency = [&]() -> Task<Result<>> {
      while (*waiting_classes_.begin() >= urgent_class) {
        co_await urgency_raised_.wait();
      }
      co_return {};
    };
    // The caller receives an engine fault from its wait for durability.
    std::ignore =
        co_await race_tasks(context_.engine.wait_for_capacity(urgent_class), wait_for_higher_urgency());
    if (*waiting_classes_.begin() >= urgent_class) {
      break;
    }
  }
}

bool Replica::is_partly_copied() const {
  return attributes_.has_copy_cursor() &&
         attributes_.copy_cursor().applied_sequence() == get_log().applied.sequence;
}

wire::Position Replica::get_copied_position() const {
  const wire::Position source = wire::decode_position(attributes_.copy_cursor().source_position());
  return source.sequence > get_log().applied.sequence ? source : get_log().applied;
}

bool Replica::has_copied_other_branch(wire::Position position) const {
  const wire::Position copied = get_copied_position();
  return copied != get_log().applied && are_on_different_branches(copied, position);
}

void Replica::set_copy_cursor(const CopyCursor& cursor) {
  *attributes_.mutable_copy_cursor() = cursor;
  store_attributes();
}

void Replica::record_copy(Sequence copied_sequence, Sequence legacy_sequence) {
  if (is_verified()) {
    attributes_.set_verified_sequence(get_log().applied.sequence);
  }
  if (legacy_sequence > std::max(attributes_.verified_sequence(), attributes_.legacy_sequence())) {
    reset_verification(copied_sequence);
    attributes_.set_legacy_sequence(legacy_sequence);
  }
  attributes_.set_copied_sequence(copied_sequence);
  store_attributes();
}

void Replica::discard_data() {
  reset_data_attributes();
  store_attributes();
  context_.engine.drop_data(log_id_);
}

void Replica::mark_unverified() {
  reset_verification(get_log().applied.sequence);
  store_attributes();
}

void Replica::finish_verification(const Verification& verification) {
  if (verification.generation == verification_generation_ &&
      verification.position.sequence > attributes_.verified_sequence()) {
    attributes_.set_verified_sequence(verification.position.sequence);
    attributes_.set_legacy_sequence(0);
    attributes_.set_upgrade_sequence(0);
    store_attributes();
  }
}

void Replica::store_damage(bool has_new_conflict) {
  const std::optional<ByteRange> span = context_.damaged_ranges.find_span(log_id_);
  StoredDamage damage;
  if (span) {
    damage.set_offset(span->offset);
    damage.set_length(span->length);
    damage.set_has_conflict(has_new_conflict || has_conflict());
  }
  if (damage.SerializeAsString() == attributes_.damage().SerializeAsString()) {
    return;
  }
  attributes_.clear_damage();
  if (span) {
    *attributes_.mutable_damage() = damage;
  }
  store_attributes();
}

void Replica::record_conflict(Sequence sequence) {
  if (is_tombstone() || sequence <= attributes_.legacy_sequence()) {
    return;
  }
  const bool is_original = sequence > attributes_.copied_sequence();
  attributes_.set_upgrade_sequence(
      is_original ? sequence : std::max(attributes_.upgrade_sequence(), attributes_.verified_sequence()));
  attributes_.set_legacy_sequence(sequence);
  mark_unverified();
}

void Replica::reset_data_attributes() {
  attributes_.clear_copy_cursor();
  reset_verification(Sequence());
  attributes_.set_legacy_sequence(0);
  attributes_.set_upgrade_sequence(0);
  attributes_.clear_damage();
  context_.damaged_ranges.remove_ranges(log_id_, kWholeDisk);
}

void Replica::reset_verification(Sequence copied_sequence) {
  ++verification_generation_;
  attributes_.set_verified_sequence(0);
  attributes_.set_copied_sequence(copied_sequence);
}

void Replica::update_unverified_logs() {
  if (is_verified()) {
    context_.unverified_log_ids.erase(log_id_);
  } else if (context_.unverified_log_ids.insert(log_id_).second) {
    context_.unverified_log_added.notify_all();
  }
}

Result<> Replica::start_lease() {
  RETURN_IF_ERROR(context_.leases.renew_lease(attributes_.holder()));
  lease_expiry_time_ = get_time() + wire::kLeaseDuration;
  is_renewing_ = true;
  if (is_lease_dropped_) {
    report_change_to_holder();
  }
  return {};
}

void Replica::drop_lease() {
  stop_renewals();
  is_lease_dropped_ = true;
}

void Replica::assume_full_lease() {
  lease_expiry_time_ = get_time() + wire::kLeaseDuration;
  previous_leases_expiry_time_ = lease_expiry_time_;
}

wire::ReplicaState Replica::get_durable_state() const {
  const engine::LogState* log = context_.engine.find_durable_log(log_id_);
  ReplicaAttributes attributes;
  HANDOFF_CHECK(log != nullptr && attributes.ParseFromString(log->attributes), "log_id={}", log_id_);
  wire::ReplicaState state;
  state.set_promised_epoch(attributes.promised_epoch());
  state.set_trust(compute_trust(attributes));
  state.set_has_dropped_write(attributes.has_dropped_write());
  state.mutable_holder()->Swap(attributes.mutable_holder());
  state.mutable_membership()->Swap(attributes.mutable_membership());
  *state.mutable_committed() = wire::encode_position(log->applied);
  *state.mutable_last() = wire::encode_position(log->get_last_position());
  state.set_metadata(log->get_last_metadata());
  const uint64_t previous_remaining = get_remaining_nanoseconds(previous_leases_expiry_time_);
  state.set_previous_leases_remaining_ns(previous_remaining);
  // A promise that is not yet durable has already moved the reported holder's lease to the previous leases.
  const bool is_displaced = state.promised_epoch() != get_promised_epoch() || !is_held_by(state.holder());
  state.set_lease_remaining_ns(is_displaced ? previous_remaining
                                            : get_remaining_nanoseconds(get_lease_expiry_time()));
  return state;
}

void Replica::update_counts(int sign) {
  context_.replica_count += is_tombstone() ? 0 : sign;
  for (const wire::StorageServer& member : attributes_.membership().members()) {
    if (member.server_id() == context_.server_id) {
      continue;
    }
    const auto entry = context_.shared_log_counts.try_emplace({member.name(), member.address()}).first;
    entry->second += sign;
    if (entry->second == 0) {
      context_.shared_log_counts.erase(entry);
    }
  }
}

void Replica::store_attributes() {
  is_member_ = wire::has_server(attributes_.membership(), context_.server_id);
  context_.engine.set_attributes(log_id_, attributes_.SerializeAsString());
  update_untrusted_logs();
  update_unverified_logs();
}

TimePoint Replica::get_lease_expiry_time() const {
  return is_renewing_ ? std::max(lease_expiry_time_, context_.leases.get_expiry_time(attributes_.holder()))
                      : lease_expiry_time_;
}

void Replica::stop_renewals() {
  lease_expiry_time_ = get_lease_expiry_time();
  is_renewing_ = false;
}

void Replica::report_change_to_holder() {
  if (is_renewing_) {
    context_.leases.record_change(attributes_.holder(), log_id_);
    stop_renewals();
  }
}

}  // namespace handoff::storage
