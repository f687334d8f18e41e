#include "ownership/ownership_group.h"

#include "base/common/guards.h"
#include "base/io/race.h"
#include "ownership/holder.h"

namespace handoff::ownership {

<<<<<<< released
constexpr Duration kAcquisitionTimeout = 30s;
constexpr Duration kMinEpochCheckInterval = 50ms;
constexpr Duration kSettleTimeout = 100ms;
constexpr Duration kMaxLatencySampleAge = 100ms;
constexpr Duration kDataLogCheckInterval = 1s;
constexpr Duration kIdleShardPingInterval = 2s;
||||||| 3101ec1
constexpr Duration kAcquisitionTimeout = 30s;
constexpr Duration kSettleTimeout = 100ms;
constexpr Duration kMaxLatencySampleAge = 100ms;
=======
OwnershipGroup::OwnershipGroup(replication::StoragePool& pool, wire::GroupLayout layout)
    : holder_(std::make_unique<Holder>(pool, std::move(layout))),
      source_(*holder_),
      destination_(*holder_),
      commit_probe_(*holder_) {}
>>>>>>> f59c5a9

<<<<<<< released
// Indexed by OwnershipGroup::State.
constexpr std::string_view kStateNames[] = {"unowned",  "acquiring",   "preparing",   "prepared",
                                            "resuming", "owned",       "draining",    "releasing",
                                            "released", "reacquiring", "surrendering"};
||||||| 3101ec1
// Indexed by OwnershipGroup::State.
constexpr std::string_view kStateNames[] = {"unowned", "acquiring", "preparing", "prepared", "resuming",
                                            "owned",   "draining",  "releasing", "released", "reacquiring"};
=======
OwnershipGroup::~OwnershipGroup() = default;
>>>>>>> f59c5a9

replication::VolumeStore& OwnershipGroup::get_disk(size_t disk_index) {
  return holder_->get_logs().get_disk(disk_index);
}

<<<<<<< released
void erase_quorum_evidence(wire::LogLayout& log) {
  log.clear_known_end();
  log.clear_declared_lost_server_ids();
}

const WindowRecord* find_uncommitted_record(std::span<ReplicatedLog* const> logs) {
  for (ReplicatedLog* log : logs) {
    if (const WindowRecord* record = log->find_leader()->find_last_uncommitted_record()) {
      return record;
    }
  }
  return nullptr;
}

// After a forced recovery, a remaining member replies with the new membership, which the probe adopts. A log
// that sends no append would otherwise learn it only from the controller.
Task<> refresh_membership(ReplicaSet& replicas) {
  TaskScope probe;
  probe.spawn([&replicas]() -> Task<> { co_await probe_replicas(replicas); });
  // The next check replaces a probe that still waits for a lost member.
  co_await sleep_for(kDataLogCheckInterval);
}

// No record is sent below the minimum epoch, which a forced recovery may raise after the election.
Task<Result<>> fail_below_min_epoch(std::span<ReplicatedLog* const> logs, uint64_t epoch) {
  while (epoch >= get_min_epoch(logs)) {
    co_await sleep_for(kMinEpochCheckInterval);
  }
  co_return make_error(ErrorCode::kStaleEpoch,
                       "a log was recovered during the acquisition: epoch={} min_epoch={}", epoch,
                       get_min_epoch(logs));
}

// Reads need only a known end of the log, and a full server may never accept the epoch start.
Task<Result<>> continue_data_log(ReplicatedLog& log, uint64_t epoch) {
  CO_ASSIGN_OR_RETURN(const Future<Result<>> start, co_await log.continue_at_epoch(epoch));
  if (log.get_replicas().get_read_floor().sequence == 0) {
    co_return co_await start.wait();
  }
  co_return {};
}

}  // namespace

OwnershipGroup::OwnershipGroup(StoragePool& pool, wire::GroupLayout layout)
    : context_(*pool.context_), layout_(std::move(layout)) {
  LogObserver observer;
  observer.on_rejection = [this] { schedule_rejection_check(); };
  observer.on_lease_renewal = [this] {
    if (lease_observer_) {
      lease_observer_(ownership_log_->find_leader()->get_lease_end_time());
    }
    changed_.notify_all();
    schedule_data_log_check();
  };
  ownership_log_ = std::make_unique<ReplicatedLog>(context_, layout_.ownership_log(), observer);
  logs_.push_back(ownership_log_.get());
  for (const wire::DiskLayout& disk : layout_.disks()) {
    disks_.push_back(std::make_unique<ReplicatedVolume>(context_, disk.overlay(), observer.on_rejection));
    images_.push_back(disk.has_base() ? pool.share_image(disk.base()) : nullptr);
    for (const auto& log : disks_.back()->get_logs()) {
      data_logs_.push_back(log.get());
      logs_.push_back(log.get());
    }
  }
  for (ReplicatedLog* log : logs_) {
    log->get_replicas().set_unconfirmed_observer([this] { schedule_vouching(); });
  }
  // get_layout passes the layout on to later acquisitions, for which its evidence does not hold.
  erase_quorum_evidence(*layout_.mutable_ownership_log());
  for (wire::DiskLayout& disk : *layout_.mutable_disks()) {
    std::ranges::for_each(*disk.mutable_overlay()->mutable_logs(), erase_quorum_evidence);
  }
}

OwnershipGroup::~OwnershipGroup() { end_ownership(State::kEnded, "the group was closed"); }

VolumeStore& OwnershipGroup::get_disk(size_t disk_index) { return *disks_[disk_index]; }

uint64_t OwnershipGroup::get_epoch() const { return epoch_; }

std::vector<wire::Position> OwnershipGroup::get_committed_positions(size_t disk_index) const {
  return disks_[disk_index]->get_committed_positions();
}

FinalPositions OwnershipGroup::list_committed_positions() const {
  FinalPositions positions;
  for (ReplicatedLog* log : logs_) {
    wire::FinalPosition& entry = *positions.Add();
    entry.set_log_id(log->get_replicas().get_log_id());
    *entry.mutable_position() = wire::encode_position(log->get_replicas().get_read_floor());
  }
  return positions;
}

wire::GroupLayout OwnershipGroup::get_layout() const {
  wire::GroupLayout layout = layout_;
  *layout.mutable_ownership_log()->mutable_membership() =
      ownership_log_->get_replicas().describe_membership();
  for (int index = 0; index < layout.disks_size(); ++index) {
    disks_[index]->copy_memberships_to(*layout.mutable_disks(index)->mutable_overlay());
    if (images_[index]) {
      images_[index]->copy_memberships_to(*layout.mutable_disks(index)->mutable_base());
    }
  }
  return layout;
}
||||||| 3101ec1
const WindowRecord* find_uncommitted_record(std::span<ReplicatedLog* const> logs) {
  for (ReplicatedLog* log : logs) {
    if (const WindowRecord* record = log->find_leader()->find_last_uncommitted_record()) {
      return record;
    }
  }
  return nullptr;
}

}  // namespace

OwnershipGroup::OwnershipGroup(StoragePool& pool, wire::GroupLayout layout)
    : context_(*pool.context_), layout_(std::move(layout)) {
  LogObserver observer;
  observer.on_rejection = [this] { schedule_rejection_check(); };
  observer.on_lease_renewal = [this] {
    if (lease_observer_) {
      lease_observer_(ownership_log_->find_leader()->get_lease_end_time());
    }
    changed_.notify_all();
  };
  ownership_log_ = std::make_unique<ReplicatedLog>(context_, layout_.ownership_log(), observer);
  logs_.push_back(ownership_log_.get());
  for (const wire::DiskLayout& disk : layout_.disks()) {
    disks_.push_back(std::make_unique<ReplicatedVolume>(context_, disk.overlay(), observer.on_rejection));
    images_.push_back(disk.has_base() ? pool.share_image(disk.base()) : nullptr);
    for (const auto& log : disks_.back()->get_logs()) {
      data_logs_.push_back(log.get());
      logs_.push_back(log.get());
    }
  }
}

OwnershipGroup::~OwnershipGroup() { end_ownership(State::kEnded, "the group was closed"); }

VolumeStore& OwnershipGroup::get_disk(size_t disk_index) { return *disks_[disk_index]; }

uint64_t OwnershipGroup::get_epoch() const { return epoch_; }

std::vector<wire::Position> OwnershipGroup::get_committed_positions(size_t disk_index) const {
  return disks_[disk_index]->get_committed_positions();
}

wire::GroupLayout OwnershipGroup::get_layout() const {
  wire::GroupLayout layout = layout_;
  *layout.mutable_ownership_log()->mutable_membership() =
      ownership_log_->get_replicas().describe_membership();
  for (int index = 0; index < layout.disks_size(); ++index) {
    disks_[index]->copy_memberships_to(*layout.mutable_disks(index)->mutable_overlay());
    if (images_[index]) {
      images_[index]->copy_memberships_to(*layout.mutable_disks(index)->mutable_base());
    }
  }
  return layout;
}
=======
wire::GroupLayout OwnershipGroup::get_layout() const { return holder_->get_logs().get_layout(); }
>>>>>>> f59c5a9

void OwnershipGroup::update_layout(const wire::GroupLayout& layout) {
  holder_->get_logs().update_layout(layout);
}

Epoch OwnershipGroup::get_epoch() const { return holder_->get_machine().get_epoch(); }

std::vector<wire::Position> OwnershipGroup::get_committed_positions(size_t disk_index) const {
  return holder_->get_logs().get_disk(disk_index).get_committed_positions();
}

Task<Result<>> OwnershipGroup::connect_logs() { return holder_->connect_logs(); }

void OwnershipGroup::set_pinned(bool is_pinned) {
  if (const auto record = holder_->get_machine().set_pinned(is_pinned)) {
    std::ignore = holder_->get_logs().get_ownership_log().append_metadata(record->SerializeAsString());
  }
}

<<<<<<< released
void OwnershipGroup::set_state(State state) {
  const auto is_claimed = [this] { return state_ != State::kUnowned && !has_ended(); };
  auto& claimed_ids = context_.claimed_group_ids;
  if (is_claimed()) {
    claimed_ids.erase(claimed_ids.find(layout_.group_id()));
  }
  state_ = state;
  if (is_claimed()) {
    claimed_ids.insert(layout_.group_id());
  }
  changed_.notify_all();
}

Result<> OwnershipGroup::check_state(std::string_view operation,
                                     std::initializer_list<State> expected_states) const {
  if (has_ended()) {
    return Failure(end_error_);
  }
  if (std::ranges::count(expected_states, state_) == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot {} a group that is {}: group_id={} epoch={}",
                      operation, kStateNames[static_cast<size_t>(state_)], layout_.group_id(), epoch_);
  }
  return {};
}

void OwnershipGroup::set_read_floors_as_ends(bool are_ends) {
  for (ReplicatedLog* log : logs_) {
    log->get_replicas().set_read_floor_as_end(are_ends);
  }
}

void OwnershipGroup::start_serving() {
  set_read_floors_as_ends(true);
  for (const auto& disk : disks_) {
    disk->enable_appends();
  }
  is_handoff_undecided_ = false;
  retained_lease_end_time_ = TimePoint::min();
  set_state(State::kOwned);
}

void OwnershipGroup::end_ownership(State final_state, std::string_view cause) {
  if (has_ended()) {
    return;
  }
  end_error_ = {ErrorCode::kNotOwner,
                fmt::format("host {} is not the owner: {}: group_id={} epoch={}", context_.holder.host_name(),
                            cause, layout_.group_id(), epoch_)};
  set_state(final_state);
  reacquisition_.cancel_all();
  rejection_check_.cancel_all();
  takeover_timer_.cancel_all();
  data_log_check_.cancel_all();
  vouching_.cancel_all();
  for (ReplicatedLog* log : logs_) {
    log->close(end_error_);
  }
  if (final_state == State::kLost) {
    loss_.set_value(end_error_);
  }
}

std::string OwnershipGroup::encode_record(wire::OwnershipState state) const {
  wire::OwnershipRecord record;
  record.set_state(state);
  record.set_host_name(context_.holder.host_name());
  record.set_epoch(epoch_);
  record.set_migration_id(incoming_migration_id_);
  if (state == wire::OWNERSHIP_STATE_DETACHED) {
    *record.mutable_final_positions() = list_committed_positions();
    record.mutable_final_positions()->DeleteSubrange(0, 1);
  }
  return record.SerializeAsString();
}

std::vector<ReplicatedLog*> OwnershipGroup::list_used_logs() const {
  std::vector<ReplicatedLog*> logs = logs_;
  for (const auto& image : images_) {
    if (image) {
      std::ranges::transform(image->get_logs(), std::back_inserter(logs),
                             [](const auto& log) { return log.get(); });
    }
  }
  return logs;
}

Task<Result<>> OwnershipGroup::check_fitness() {
  std::vector<Task<Result<>>> checks;
  checks.push_back(connect());
  checks.push_back(verify_paths(list_used_logs()));
  return run_all(std::move(checks));
}

Task<Result<>> OwnershipGroup::connect() {
  for (ReplicatedLog* log : list_used_logs()) {
    open_connections(*log);
  }
  // Reads without ownership may be stale, and a release names the ends.
  if (state_ == State::kUnowned) {
    set_read_floors_as_ends(true);
  }
  CO_ASSIGN_OR_RETURN(const auto polls, co_await probe_logs(logs_));
  if (state_ == State::kUnowned) {
    for (size_t index = 0; index < logs_.size(); ++index) {
      logs_[index]->get_replicas().raise_read_floor(polls[index].get_committed_position());
    }
    connected_epoch_ = polls.front().find_most_advanced()->state.last().epoch();
  }
  co_return {};
}

Task<Result<>> OwnershipGroup::acquire(wire::OpenMode mode, uint64_t max_owner_epoch,
                                       std::function<Result<>()> check_request) {
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kUnowned}));
  if (mode != wire::OPEN_MODE_ACQUIRE && mode != wire::OPEN_MODE_TAKEOVER &&
      mode != wire::OPEN_MODE_TAKEOVER_IF_EXPIRED) {
    co_return make_error(ErrorCode::kInvalidArgument, "the open mode does not acquire ownership: mode={}",
                         static_cast<int>(mode));
  }
  if (context_.claimed_group_ids.contains(layout_.group_id())) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the disk is already open on host {}: group_id={}",
                         context_.holder.host_name(), layout_.group_id());
  }
  if (ownership_log_->get_replicas().is_read_floor_end()) {
    // connect() has set floors that are not the ends.
    set_read_floors_as_ends(false);
  }
  set_state(State::kAcquiring);
  const ScopeExit end_unless_acquired([this] {
    if (state_ == State::kAcquiring) {
      end_ownership(State::kEnded, "the acquisition did not complete");
    }
  });
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(run_acquisition(mode, max_owner_epoch, std::move(check_request)),
                                kAcquisitionTimeout, "starting a new epoch on a quorum of storage servers"));
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kAcquiring}));
  start_serving();
  co_return {};
}

Task<Result<>> OwnershipGroup::run_acquisition(wire::OpenMode mode, uint64_t max_owner_epoch,
                                               std::function<Result<>()> check_request) {
  for (ReplicatedLog* log : logs_) {
    open_connections(*log);
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(Election election,
                        co_await win_election(logs_, mode, max_owner_epoch, check_request));
    const Result<> started = co_await race_tasks(
        start_recovered_epoch(election.epoch, std::move(election.ownership_tail), kElectionStragglerTimeout),
        fail_below_min_epoch(logs_, election.epoch));
    if (started || has_ended() || epoch_ >= get_min_epoch(logs_)) {
      co_return started;
    }
    log_info("repeating an election: group_id={} cause={}", layout_.group_id(), started.error().message);
    rejection_check_.cancel_all();
    takeover_timer_.cancel_all();
    for (ReplicatedLog* log : logs_) {
      log->stop_leading(started.error());
    }
    // This displaces only its own record, or an owner that the election has already displaced. It waits for
    // leases again, because the recovery may have erased the fence.
    mode = wire::OPEN_MODE_TAKEOVER;
    max_owner_epoch = epoch_;
  }
}

// The ownership record commits before any data log is touched. An owner that recovers its own last ownership
// record therefore knows that it is still the leader of the data logs, and needs no recovery there.
Task<Result<>> OwnershipGroup::start_recovered_epoch(uint64_t epoch, LogTail ownership_tail,
                                                     Duration straggler_timeout) {
  epoch_ = epoch;
  outgoing_migration_id_.reset();
  is_commit_revoked_ = false;
  fenced_replicas_.clear();
  const auto owned = ownership_log_->start_epoch(epoch, std::move(ownership_tail),
                                                 encode_record(wire::OWNERSHIP_STATE_OWNED));
  CO_RETURN_IF_ERROR(co_await owned.wait());
  std::vector<Task<Result<>>> starts;
  starts.reserve(data_logs_.size());
  for (ReplicatedLog* log : data_logs_) {
    starts.push_back(log->find_leader() == nullptr ? log->recover_and_start_epoch(epoch, straggler_timeout)
                                                   : continue_data_log(*log, epoch));
  }
  co_return co_await run_all(std::move(starts));
}

Task<> OwnershipGroup::wait_for_reacquisition() {
  while (state_ == State::kReacquiring) {
    co_await changed_.wait();
  }
}

// On success every record has committed, later data records are deferred, and the state is kReleasing.
Task<Result<>> OwnershipGroup::drain_logs(std::string_view operation) {
  // A quorum that another holder has fenced needs a reacquisition first.
  while (state_ == State::kOwned && !ownership_log_->find_leader()->has_accepting_quorum()) {
    co_await changed_.wait();
  }
  co_await wait_for_reacquisition();
  CO_RETURN_IF_ERROR(check_state(operation, {State::kOwned, State::kDraining, State::kReleasing}));
  const State waiting_state = state_ == State::kOwned ? State::kDraining : state_;
  set_state(waiting_state);
  while (const WindowRecord* record = find_uncommitted_record(logs_)) {
    CO_RETURN_IF_ERROR(co_await record->completion.wait());
    CO_RETURN_IF_ERROR(check_state(operation, {waiting_state}));
  }
  for (ReplicatedLog* log : data_logs_) {
    log->defer_appends();
  }
  set_state(State::kReleasing);
  co_return {};
}

// Gives the healthy replicas outside the quorum a short time to receive the end of each log.
Task<> OwnershipGroup::settle_logs() {
  for (ReplicatedLog* log : logs_) {
    log->find_leader()->announce_commit();
  }
  const auto is_settled = [](ReplicatedLog* log) {
    return log->find_leader() == nullptr || log->find_leader()->is_settled();
  };
  const TimePoint deadline = get_time() + kSettleTimeout;
  Backoff backoff(250us, 5ms);
  while (get_time() < deadline && !std::ranges::all_of(logs_, is_settled)) {
    co_await backoff.wait_for_retry();
  }
}

// Heartbeat responses drive this, so that a group needs no timer.
void OwnershipGroup::schedule_data_log_check() {
  if (may_have_guest() && get_time() >= next_data_log_check_time_) {
    next_data_log_check_time_ = get_time() + kDataLogCheckInterval;
    data_log_check_.spawn([this]() -> Task<> { co_return check_data_logs(); });
  }
}

void OwnershipGroup::check_data_logs() {
  for (ReplicatedLog* log : data_logs_) {
    if (!log->get_replicas().has_quorum(
            [](const RemoteReplica& replica) { return replica.shard->is_responsive(); })) {
      data_log_check_.spawn(refresh_membership(log->get_replicas()));
    }
  }
  if (state_ != State::kOwned) {
    return;
  }
  bool has_blocked_discard = false;
  for (ReplicatedLog* log : data_logs_) {
    log->find_leader()->check_replica_starts(get_time() - kIdleShardPingInterval);
    has_blocked_discard |= log->find_leader()->has_blocked_discard();
  }
  if (has_blocked_discard && get_rejecting_epoch() == 0 && is_quorum_reachable()) {
    log_info("starting a new epoch for a discard that waits behind refused writes: group_id={} epoch={}",
             layout_.group_id(), epoch_);
    start_reacquisition(make_election_fence(epoch_));
  }
}

void OwnershipGroup::raise_epoch(uint64_t min_epoch) {
  if (state_ == State::kOwned && epoch_ < min_epoch && get_rejecting_epoch() == 0 && is_quorum_reachable()) {
    log_info("starting a new epoch to withdraw an unanswered open: group_id={} epoch={}", layout_.group_id(),
             epoch_);
    start_reacquisition(make_election_fence(epoch_, min_epoch - 1));
  }
}

Task<Result<>> OwnershipGroup::commit_detachment() {
  CO_RETURN_IF_ERROR(co_await drain_logs("detach"));
  co_return co_await ownership_log_->append_metadata(encode_record(wire::OWNERSHIP_STATE_DETACHED)).wait();
}

Task<Result<>> OwnershipGroup::detach() {
  if (state_ != State::kUnowned) {
    Result<> detached;
    // The reacquisition after a failed takeover interrupts an attempt.
    do {
      detached = co_await commit_detachment();
    } while (!detached && (state_ == State::kReacquiring || state_ == State::kOwned));
    CO_RETURN_IF_ERROR(detached);
    final_positions_ = list_committed_positions();
  }
  const ScopeExit end_detached([this] { end_ownership(State::kEnded, "the group was detached"); });
  if (state_ == State::kReleasing) {
    set_state(State::kReleased);
    co_await settle_logs();
  }
  co_return {};
}
||||||| 3101ec1
void OwnershipGroup::set_state(State state) {
  const auto is_claimed = [this] { return state_ != State::kUnowned && !has_ended(); };
  auto& claimed_ids = context_.claimed_group_ids;
  if (is_claimed()) {
    claimed_ids.erase(claimed_ids.find(layout_.group_id()));
  }
  state_ = state;
  if (is_claimed()) {
    claimed_ids.insert(layout_.group_id());
  }
  changed_.notify_all();
}

Result<> OwnershipGroup::check_state(std::string_view operation,
                                     std::initializer_list<State> expected_states) const {
  if (has_ended()) {
    return Failure(end_error_);
  }
  if (std::ranges::count(expected_states, state_) == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot {} a group that is {}: group_id={} epoch={}",
                      operation, kStateNames[static_cast<size_t>(state_)], layout_.group_id(), epoch_);
  }
  return {};
}

void OwnershipGroup::start_serving() {
  for (const auto& disk : disks_) {
    disk->enable_appends();
  }
  set_state(State::kOwned);
}

void OwnershipGroup::end_ownership(State final_state, std::string_view cause) {
  if (has_ended()) {
    return;
  }
  end_error_ = {ErrorCode::kNotOwner,
                fmt::format("host {} is not the owner: {}: group_id={} epoch={}", context_.holder.host_name(),
                            cause, layout_.group_id(), epoch_)};
  set_state(final_state);
  reacquisition_.cancel_all();
  rejection_check_.cancel_all();
  takeover_timer_.cancel_all();
  for (ReplicatedLog* log : logs_) {
    log->close(end_error_);
  }
  if (final_state == State::kLost) {
    loss_.set_value(end_error_);
  }
}

std::string OwnershipGroup::encode_record(wire::OwnershipState state, bool is_vm_stopped) const {
  wire::OwnershipRecord record;
  record.set_state(state);
  record.set_host_name(context_.holder.host_name());
  record.set_epoch(epoch_);
  record.set_is_vm_stopped(is_vm_stopped);
  record.set_migration_id(incoming_migration_id_);
  return record.SerializeAsString();
}

std::vector<ReplicatedLog*> OwnershipGroup::list_used_logs() const {
  std::vector<ReplicatedLog*> logs = logs_;
  for (const auto& image : images_) {
    if (image) {
      std::ranges::transform(image->get_logs(), std::back_inserter(logs),
                             [](const auto& log) { return log.get(); });
    }
  }
  return logs;
}

Task<Result<>> OwnershipGroup::check_fitness() {
  std::vector<Task<Result<>>> checks;
  checks.push_back(connect());
  checks.push_back(verify_paths(list_used_logs()));
  return run_all(std::move(checks));
}

Task<Result<>> OwnershipGroup::connect() {
  for (ReplicatedLog* log : list_used_logs()) {
    open_connections(*log);
  }
  CO_ASSIGN_OR_RETURN(const auto polls, co_await probe_logs(logs_));
  if (state_ == State::kUnowned) {
    for (size_t index = 0; index < logs_.size(); ++index) {
      logs_[index]->get_replicas().raise_read_floor(polls[index].get_committed_position());
    }
    connected_epoch_ = polls.front().find_most_advanced()->state.last().epoch();
  }
  co_return {};
}

Task<Result<>> OwnershipGroup::acquire(wire::OpenMode mode, uint64_t max_owner_epoch,
                                       std::function<Result<>()> check_request) {
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kUnowned}));
  if (mode != wire::OPEN_MODE_ACQUIRE && mode != wire::OPEN_MODE_TAKEOVER &&
      mode != wire::OPEN_MODE_TAKEOVER_IF_EXPIRED) {
    co_return make_error(ErrorCode::kInvalidArgument, "the open mode does not acquire ownership: mode={}",
                         static_cast<int>(mode));
  }
  if (context_.claimed_group_ids.contains(layout_.group_id())) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the disk is already open on host {}: group_id={}",
                         context_.holder.host_name(), layout_.group_id());
  }
  set_state(State::kAcquiring);
  const ScopeExit end_unless_acquired([this] {
    if (state_ == State::kAcquiring) {
      end_ownership(State::kEnded, "the acquisition did not complete");
    }
  });
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(run_acquisition(mode, max_owner_epoch, std::move(check_request)),
                                kAcquisitionTimeout, "starting a new epoch on a quorum of storage servers"));
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kAcquiring}));
  start_serving();
  co_return {};
}

Task<Result<>> OwnershipGroup::run_acquisition(wire::OpenMode mode, uint64_t max_owner_epoch,
                                               std::function<Result<>()> check_request) {
  for (ReplicatedLog* log : logs_) {
    open_connections(*log);
  }
  CO_ASSIGN_OR_RETURN(Election election,
                      co_await win_election(logs_, mode, max_owner_epoch, std::move(check_request)));
  co_return co_await start_recovered_epoch(election.epoch, std::move(election.ownership_tail),
                                           kElectionStragglerTimeout);
}

// The ownership record commits before any data log is touched. An owner that recovers its own last ownership
// record therefore knows that it is still the leader of the data logs, and needs no recovery there.
Task<Result<>> OwnershipGroup::start_recovered_epoch(uint64_t epoch, LogTail ownership_tail,
                                                     Duration straggler_timeout) {
  epoch_ = epoch;
  outgoing_migration_id_.reset();
  is_commit_revoked_ = false;
  const auto owned = ownership_log_->start_epoch(epoch, std::move(ownership_tail),
                                                 encode_record(wire::OWNERSHIP_STATE_OWNED));
  CO_RETURN_IF_ERROR(co_await owned.wait());
  std::vector<Task<Result<>>> starts;
  starts.reserve(data_logs_.size());
  for (ReplicatedLog* log : data_logs_) {
    starts.push_back(log->find_leader() ? log->start_epoch(epoch, std::nullopt).wait()
                                        : log->recover_and_start_epoch(epoch, straggler_timeout));
  }
  co_return co_await run_all(std::move(starts));
}

Task<> OwnershipGroup::wait_for_reacquisition() {
  while (state_ == State::kReacquiring) {
    co_await changed_.wait();
  }
}

// On success every record has committed, later data records are deferred, and the state is kReleasing.
Task<Result<>> OwnershipGroup::drain_logs(std::string_view operation) {
  // A quorum that an aborting source has fenced needs a reacquisition, which the later states do not start.
  while (state_ == State::kOwned && !ownership_log_->find_leader()->has_accepting_quorum()) {
    co_await changed_.wait();
  }
  co_await wait_for_reacquisition();
  CO_RETURN_IF_ERROR(check_state(operation, {State::kOwned, State::kDraining, State::kReleasing}));
  const State waiting_state = state_ == State::kOwned ? State::kDraining : state_;
  set_state(waiting_state);
  while (const WindowRecord* record = find_uncommitted_record(logs_)) {
    CO_RETURN_IF_ERROR(co_await record->completion.wait());
    CO_RETURN_IF_ERROR(check_state(operation, {waiting_state}));
  }
  for (ReplicatedLog* log : data_logs_) {
    log->defer_appends();
  }
  set_state(State::kReleasing);
  co_return {};
}

// Gives the healthy replicas outside the quorum a short time to receive the end of each log.
Task<> OwnershipGroup::settle_logs() {
  for (ReplicatedLog* log : logs_) {
    log->find_leader()->announce_commit();
  }
  const auto is_settled = [](ReplicatedLog* log) {
    return log->find_leader() == nullptr || log->find_leader()->is_settled();
  };
  const TimePoint deadline = get_time() + kSettleTimeout;
  Backoff backoff(250us, 5ms);
  while (get_time() < deadline && !std::ranges::all_of(logs_, is_settled)) {
    co_await backoff.wait_for_retry();
  }
}

Task<Result<>> OwnershipGroup::detach(bool is_vm_stopped) {
  if (state_ != State::kUnowned) {
    CO_RETURN_IF_ERROR(co_await drain_logs("detach"));
    const auto detached =
        ownership_log_->append_metadata(encode_record(wire::OWNERSHIP_STATE_DETACHED, is_vm_stopped));
    CO_RETURN_IF_ERROR(co_await detached.wait());
  }
  const ScopeExit end_detached([this] { end_ownership(State::kEnded, "the group was detached"); });
  if (state_ == State::kReleasing) {
    set_state(State::kReleased);
    co_await settle_logs();
  }
  co_return {};
}
=======
bool OwnershipGroup::is_pinned() const { return holder_->get_machine().is_pinned(); }
>>>>>>> f59c5a9

bool OwnershipGroup::can_serve() const {
<<<<<<< released
  if (state_ == State::kReacquiring) {
    return get_time() < retained_lease_end_time_;
  }
  return state_ == State::kOwned &&
         (ownership_log_->find_leader()->has_lease() || !is_guard_enabled("lease_check"));
||||||| 3101ec1
  return state_ == State::kOwned &&
         (ownership_log_->find_leader()->has_lease() || !is_guard_enabled("lease_check"));
=======
  return holder_->get_machine().is_in<Owned>() &&
         (holder_->get_logs().get_ownership_log().find_leader()->has_lease() ||
          !is_guard_enabled("lease_check"));
}

void OwnershipGroup::set_lease_observer(std::function<void(TimePoint)> observer) {
  holder_->set_lease_observer(std::move(observer));
>>>>>>> f59c5a9
}

Task<Result<>> OwnershipGroup::wait_until_serving() {
  while (!can_serve()) {
    if (holder_->get_machine().is_in<Ended>()) {
      co_return Failure(holder_->get_machine().make_end_error());
    }
    co_await holder_->wait_for_change();
  }
  co_return {};
}

Task<Error> OwnershipGroup::wait_until_lost() { return holder_->wait_until_lost(); }

IoStall OwnershipGroup::describe_io_stall() const {
  IoStall stall = holder_->get_logs().describe_missing_quorum();
  if (stall.reason.empty() && holder_->get_machine().is_in<Owned>() && !can_serve()) {
    stall.reason = "its host has no storage lease";
  }
  return stall;
}

}  // namespace handoff::ownership
