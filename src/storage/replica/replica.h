#pragma once

#include "storage/messages/state.pb.h"
#include "storage/replica/shard_context.h"

namespace handoff::storage {

// One log's replica, or its tombstone. The state includes mutations that are not yet durable, so a caller
// must wait for the engine before it reports them.
class Replica {
 public:
  Replica(ShardContext& context, LogId log_id, ReplicaAttributes attributes);

  LogId get_log_id() const { return log_id_; }
  const ReplicaAttributes& get_attributes() const { return attributes_; }
  Epoch get_promised_epoch() const { return Epoch(attributes_.promised_epoch()); }
  uint64_t get_membership_number() const { return attributes_.membership().number(); }
  bool is_held_by(const wire::Holder& holder) const;
  // Whether a fence by `holder` would be the second one for `epoch`.
  bool is_promised_to_other(Epoch epoch, const wire::Holder& holder) const;
  // Whether an append by `holder` would make it the second writer of `epoch`.
  bool is_written_by_other(Epoch epoch, const wire::Holder& holder) const;
  bool is_tombstone() const { return !attributes_.has_membership(); }
  bool is_deleted() const { return is_tombstone() && attributes_.excluding_membership_number() == 0; }
  // False for a learner and a tombstone.
  bool is_member() const { return is_member_; }

  wire::ReplicaTrust get_trust() const { return compute_trust(attributes_); }
  bool is_quarantined() const { return get_trust() == wire::REPLICA_TRUST_QUARANTINED; }
  // For a replica that has everything that it may have acknowledged.
  void confirm();
  // Lasts until the replica is confirmed. It has no effect on a confirmed one, which has every acknowledged
  // write.
  void record_dropped_write();
  // Must precede the loss of acknowledged state. The replica does not vote until it is confirmed.
  void quarantine(std::string_view cause);
  // The next set_membership stores it. An empty mark is trusted only by a shard whose generation and
  // unconfirmed_start_count are 0.
  void set_trust_mark(const TrustMark& mark);

  // A change of either value displaces the holder. Precondition: epoch >= get_promised_epoch().
  void promise_epoch(Epoch epoch, const wire::Holder& holder);
  // Promises `epoch` without a holder, if it is above the promised epoch.
  void raise_epoch(Epoch epoch);
  // Must precede the copy of a peer's records up to `epoch`. It drops a holder that has not appended in that
  // epoch, which may have lost the election to the writer of those records.
  void adopt_copied_epoch(Epoch epoch);
  // The next set_membership stores it.
  void set_label(const std::string& label) { attributes_.set_label(label); }
  void replace_label(const std::string& label);
  void set_membership(const wire::Membership& membership);
  void convert_to_tombstone(uint64_t excluding_membership_number);

  const engine::LogState& get_log() const { return *context_.engine.find_log(log_id_); }
  // True also for every position of this or an earlier epoch below the committed one. False for a position
  // on another branch than get_copied_position().
  bool contains_position(wire::Position position) const;
  // Makes a committed position readable. Returns false if the replica lacks it.
  bool commit_position(wire::Position position);
  // Like commit_position, but also returns false while the replica is partly copied, and for a record that
  // the holder may be withdrawing.
  bool make_readable(wire::Position position);
  // Skips repetitions, truncates the tail at a conflict and appends the rest. Returns false, without effect,
  // if the replica lacks `previous`. Precondition: `records` passed decode_records.
  Result<bool> merge_records(wire::Position previous, std::vector<engine::Record> records,
                             wire::TrafficClass traffic_class);
  // Waits until the engine has capacity. Calls return in call order, and inherit the class of later ones.
  Task<> wait_for_admission(wire::TrafficClass traffic_class);

  // A catch-up has written some of its extents. The replica's position is still a true lower bound.
  bool is_partly_copied() const;
  void set_copy_cursor(const CopyCursor& cursor);
  // Must precede the installation of a copy. The replica is unverified afterwards. legacy_sequence is that of
  // the source.
  void record_copy(Sequence copied_sequence, Sequence legacy_sequence);
  // The position of the history from which the replica has copied, if it may have versions that it has not
  // applied. Otherwise the applied position.
  wire::Position get_copied_position() const;
  // Empties a replica whose applied records are not in the log's history.
  void discard_data();

  struct Verification {
    wire::Position position;
    Sequence after_sequence;
    uint64_t generation = 0;
  };

  bool is_verified() const { return attributes_.verified_sequence() >= attributes_.copied_sequence(); }
  // Has all of the replica's versions compared with its peers.
  void mark_unverified();
  Verification begin_verification() const {
    return {get_log().applied, Sequence(attributes_.verified_sequence()), verification_generation_};
  }
  // Keeps two comparisons from repairing the same damage.
  Semaphore& get_repair_mutex() { return repair_mutex_; }
  // Has no effect after a mark_unverified or discard_data.
  void finish_verification(const Verification& verification);

  // Stores the span of the log's entries in ShardContext::damaged_ranges. A conflict is remembered until none
  // remains.
  void store_damage(bool has_new_conflict = false);
  // Intact replicas differ in the version `sequence`. Until a verification finds no conflict, the versions up
  // to it are legacy: reads compare their checksums, and copies have no vote. It has no effect for 0.
  void record_conflict(Sequence sequence);
  bool has_conflict() const { return attributes_.damage().has_conflict(); }

  // Renews the holder's lease now and with each of its heartbeats.
  Result<> start_lease();
  // Stops those renewals for the rest of the promised epoch.
  void drop_lease();
  // Assumes that the holder and its predecessors have just renewed their leases.
  void assume_full_lease();

  // Precondition: the replica's creation is durable.
  wire::ReplicaState get_durable_state() const;

 private:
  // Adds the replica to the counts of its context. A `sign` of -1 removes it.
  void update_counts(int sign);
  void store_attributes();
  // Whether a record at `position` proves that the replica has copied versions of another branch.
  bool has_copied_other_branch(wire::Position position) const;
  wire::ReplicaTrust compute_trust(const ReplicaAttributes& attributes) const;
  void update_untrusted_logs();
  void update_unverified_logs();
  void reset_verification(Sequence copied_sequence);
  // Clears the attributes that describe the replica's data.
  void reset_data_attributes();
  TimePoint get_lease_expiry_time() const;
  void stop_renewals();
  void report_change_to_holder();

  ShardContext& context_;
  LogId log_id_;
  ReplicaAttributes attributes_;
  bool is_member_;
  uint64_t verification_generation_ = 0;
  Semaphore repair_mutex_{1};

  // The holder of the promise also had the previous one.
  bool has_continuing_holder_ = false;
  bool is_renewing_ = false;
  bool is_lease_dropped_ = false;
  // While is_renewing_, the lease table may have a later time.
  TimePoint lease_expiry_time_ = TimePoint::min();
  TimePoint previous_leases_expiry_time_ = TimePoint::min();

  // Of the calls of wait_for_admission.
  std::multiset<wire::TrafficClass> waiting_classes_;
  Semaphore admission_mutex_{1};
  Condition urgency_raised_;
};

}  // namespace handoff::storage
