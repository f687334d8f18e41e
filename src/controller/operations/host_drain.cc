#include "controller/operations/host_drain.h"

#include "common/log.h"
#include "common/units.h"
#include "controller/operations/drain_report.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

// journal/drain-scheduling.md has the measurements.
constexpr Duration kWindowGrowthInterval = 50ms;
constexpr Duration kInitialBackoff = 250ms;
constexpr uint32_t kMaxBackoffDoublingCount = 5;
constexpr Duration kCapacityRetryInterval = 1s;
// How long a VM waits for a destination, and a host for a blocker that may disappear by itself.
constexpr Duration kBlockerTimeout = 15s;
// With host_restart_timeout, it exceeds the default grace periods before the VMs of a silent host restart.
constexpr Duration kRestartMargin = 30s;
constexpr Duration kMinConfirmationInterval = 5ms;
constexpr Duration kMaxConfirmationInterval = 500ms;
constexpr int kMaxPauseCount = 50'000;

void count_outcome(v1::MigrationCounts& counts, wire::MigrationOutcome outcome) {
  switch (outcome) {
    case wire::MIGRATION_OUTCOME_COMPLETED:
      return counts.set_completed(counts.completed() + 1);
    case wire::MIGRATION_OUTCOME_ABORTED:
      return counts.set_aborted(counts.aborted() + 1);
    case wire::MIGRATION_OUTCOME_REFUSED:
      return counts.set_refused(counts.refused() + 1);
    case wire::MIGRATION_OUTCOME_CANCELLED:
      return counts.set_cancelled(counts.cancelled() + 1);
    default:
      return counts.set_failed(counts.failed() + 1);
  }
}

}  // namespace

HostDrain::HostDrain(const Context& context, HostClient& host_client, MigrationManager& migrations,
                     Drain& drain, DrainDestinations& destinations, const std::string& host_name,
                     double start_phase)
    : context_(context),
      host_client_(host_client),
      migrations_(migrations),
      drain_(drain.record),
      request_(drain.record.request()),
      destinations_(destinations),
      record_(drain.hosts.at(host_name)),
      host_(context.inventory.hosts.at(host_name)),
      window_size_(request_.max_per_source()),
      next_growth_time_(get_time() +
                        std::chrono::duration_cast<Duration>(start_phase * kWindowGrowthInterval)) {
  record_.mutable_status()->set_active_migration_count(0);
}

bool HostDrain::has_free_slot(TimePoint& wake_time) const {
  if (make_migration_limit(request_.max_per_source()).is_reached(host_->outgoing_migrations)) {
    return false;
  }
  if (migration_ids_.size() < window_size_ || get_time() >= next_growth_time_) {
    return true;
  }
  wake_time = std::min(wake_time, next_growth_time_);
  return false;
}

bool HostDrain::needs_migration(const Group& group) const {
  if (!group.record.should_run() || group.record.owner().host() != host_->get_name()) {
    return false;
  }
  const auto attempts = attempts_.find(group.get_name());
  return attempts == attempts_.end() || !attempts->second.is_left_behind;
}

bool HostDrain::is_movable(const Group& group) const {
  return needs_migration(group) && host_->is_reporting() &&
         !host_->unconfirmed_group_ids.contains(group.get_id());
}

HostDrain::StartResult HostDrain::start_next_migration(TimePoint& wake_time) {
  const TimePoint now = get_time();
  // The destinations may share the source's outage, and return after it.
  if (!host_->is_reporting()) {
    for (auto& [name, attempts] : attempts_) {
      attempts.capacity_deadline.reset();
    }
  }
  // A placement that fails may examine every host, so its failure is reused for the VMs of the same size,
  // machine and bridges.
  std::map<std::pair<int64_t, std::string>, Error> errors_by_demand;
  for (const uint64_t group_id : host_->group_ids) {
    Group& group = *context_.inventory.groups.at(group_id);
    if (group.is_busy() || !group.record.opening_host().empty() || !is_movable(group)) {
      continue;
    }
    VmAttempts& attempts = attempts_[group.get_name()];
    if (attempts.retry_time <= now) {
      std::pair key(group.demand.memory_bytes, group.record.vm().qemu().machine().SerializeAsString());
      for (const wire::BridgeRequirement& bridge : group.demand.bridges) {
        bridge.AppendToString(&key.second);
      }
      if (!errors_by_demand.contains(key) || destinations_.has_reservation(group)) {
        const Result<> start = start_migration(group, attempts, wake_time);
        if (start || start.error().code == ErrorCode::kLimitExceeded) {
          attempts.capacity_deadline.reset();
          if (!start && attempts.count == 0) {
            attempts.reason = start.error().message;
          }
          return start ? StartResult::kStarted : StartResult::kDestinationsBusy;
        }
        errors_by_demand.emplace(key, start.error());
      }
      attempts.reason = errors_by_demand.at(key).message;
      attempts.capacity_deadline = attempts.capacity_deadline.value_or(now + kBlockerTimeout);
      attempts.is_left_behind = now >= *attempts.capacity_deadline;
      attempts.retry_time = now + kCapacityRetryInterval;
    }
    wake_time = std::min(wake_time, attempts.retry_time);
  }
  return StartResult::kNothingToStart;
}

void HostDrain::add_claims(CapacityReservations::Claims& claims) const {
  for (const uint64_t group_id : host_->group_ids) {
    const Group& group = *context_.inventory.groups.at(group_id);
    if (!group.migration && is_movable(group)) {
      claims.push_back({&group, &destinations_.get_policy()});
    }
  }
}

Result<> HostDrain::start_migration(Group& group, const VmAttempts& attempts, TimePoint& wake_time) {
  ASSIGN_OR_RETURN(const auto destination, destinations_.select_host(group, attempts.hints, wake_time));
  wire::MigrationOptions options = request_.options();
  if (request_.max_bytes_per_second() != 0) {
    const uint64_t share_count = std::min<uint64_t>(request_.max_per_source(), host_->load.vm_count);
    const uint64_t share = std::max<uint64_t>(1, request_.max_bytes_per_second() / share_count);
    if (options.max_bytes_per_second() == 0 || options.max_bytes_per_second() > share) {
      options.set_max_bytes_per_second(share);
    }
  }
  v1::Migration prototype;
  prototype.set_destination_host(destination->get_name());
  prototype.set_drain_id(drain_.id());
  prototype.set_attempt(attempts.count + 1);
  ASSIGN_OR_RETURN(const auto migration, migrations_.start_migration(group, std::move(prototype), options));
  track_migration(*migration);
  return {};
}

void HostDrain::track_migration(const v1::Migration& migration) {
  VmAttempts& attempts = attempts_[migration.vm()];
  attempts.count = migration.attempt();
  attempts.reason = migration.status().reason();
  // The drain does not retry a migration that the operator has cancelled.
  attempts.is_left_behind = attempts.count >= request_.max_attempts() || migration.is_cancel_requested();
  if (is_pending(migration)) {
    migration_ids_.insert(migration.id());
    destinations_.record_start(*context_.inventory.groups.at(migration.status().group_id()));
    if (migration_ids_.size() > window_size_) {
      window_size_ = migration_ids_.size();
      next_growth_time_ = get_time() + kWindowGrowthInterval;
    }
  } else {
    migration_ids_.erase(migration.id());
    ++attempts.hints.failure_counts[migration.destination_host()];
    attempts.retry_time =
        get_time() + kInitialBackoff * (1 << std::min(attempts.count - 1, kMaxBackoffDoublingCount));
  }
  if (migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
    attempts_.erase(migration.vm());
  }
  record_.mutable_status()->set_active_migration_count(migration_ids_.size());
}

void HostDrain::record_end(const v1::Migration& migration) {
  track_migration(migration);
  destinations_.record_end(migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED);
  count_outcome(*record_.mutable_migrations(), migration.status().outcome());
  if (migration.status().pause_ns() > 0 && record_.pauses_ns_size() < kMaxPauseCount) {
    record_.add_pauses_ns(migration.status().pause_ns());
  }
  context_.inventory.save_record(record_);
}

void HostDrain::cancel_migrations(TimePoint& wake_time) {
  cancellation_deadline_ = std::min(cancellation_deadline_, get_time() + kBlockerTimeout);
  if (get_time() < cancellation_deadline_) {
    wake_time = std::min(wake_time, cancellation_deadline_);
  }
  const std::string reason = drain_.state() == v1::DRAIN_STATE_TIMED_OUT
                                 ? fmt::format("drain {} reached its timeout of {}", drain_.id(),
                                               format_duration(Duration(request_.timeout_ns())))
                                 : fmt::format("drain {} was cancelled", drain_.id());
  for (const uint64_t migration_id : migration_ids_) {
    migrations_.cancel_migration(*context_.inventory.migrations.at(migration_id), reason);
  }
}

void HostDrain::add_waiting_vms(v1::DrainHost& status) const {
  for (const auto& [name, attempts] : attempts_) {
    const auto group = attempts.reason.empty() ? nullptr : context_.inventory.find_vm(name).value_or(nullptr);
    if (group && group->hosts.contains(host_->get_name())) {
      add_blocker(status, group->get_kind(), name, attempts.reason);
    }
  }
}

bool HostDrain::has_pending_work() const {
  const auto is_moving_or_movable = [this](uint64_t group_id) {
    const Group& group = *context_.inventory.groups.at(group_id);
    return group.migration || is_movable(group);
  };
  // A migration can ignore its cancellation for as long as storage is unavailable.
  return (!migration_ids_.empty() && get_time() < cancellation_deadline_) ||
         (drain_.state() == v1::DRAIN_STATE_RUNNING &&
          std::ranges::any_of(host_->group_ids, is_moving_or_movable));
}

void HostDrain::check_completion() {
  if (has_pending_work()) {
    confirmation_.cancel_all();
  } else if (confirmation_.empty()) {
    confirmation_.spawn(confirm_completion());
  }
}

bool HostDrain::list_blockers(const Result<HostStatusPointer>& host_status, v1::DrainHost& status) const {
  bool is_transient = !host_status;
  if (!host_status) {
    add_blocker(status, "host", host_->get_name(),
                "cannot confirm that it is empty: " + host_status.error().message);
  }
  for (const uint64_t group_id : host_->group_ids) {
    const Group& group = *context_.inventory.groups.at(group_id);
    const auto attempts = group.record.has_vm() ? attempts_.find(group.get_name()) : attempts_.end();
    const bool has_attempts = attempts != attempts_.end() && group.record.should_run() && !group.migration;
    add_blocker(status, group.get_kind(), group.get_name(),
                has_attempts && !attempts->second.reason.empty() ? attempts->second.reason
                                                                 : describe_blocking_group(group, *host_));
    is_transient |=
        group.is_busy() || (group.record.has_vm() && !(has_attempts && attempts->second.is_left_behind));
  }
  for (const wire::GroupStatus& group :
       (host_status ? **host_status : wire::HostStatus::default_instance()).groups()) {
    if (!host_->group_ids.contains(group.group_id())) {
      add_blocker(status, "host", host_->get_name(),
                  fmt::format("the host still has group {} in the state {}", group.group_id(),
                              wire::get_enum_name(group.state())));
      is_transient = true;
    }
  }
  return is_transient;
}

Task<> HostDrain::confirm_completion() {
  const TimePoint start_time = get_time();
  while (true) {
    const auto host_status = co_await host_client_.fetch_status(host_->get_name());
    v1::DrainHost status = record_.status();
    const bool is_transient = list_blockers(host_status, status);
    const Duration idle_duration = get_time() - start_time;
    // Such a VM becomes movable when its host returns, or is restarted elsewhere.
    const bool has_waiting_vm = std::ranges::any_of(host_->group_ids, [this](uint64_t group_id) {
      return needs_migration(*context_.inventory.groups.at(group_id));
    });
    const Duration timeout =
        has_waiting_vm ? context_.options.host_restart_timeout + kRestartMargin : kBlockerTimeout;
    if (is_transient && idle_duration < timeout && drain_.state() == v1::DRAIN_STATE_RUNNING) {
      co_await sleep_for(std::clamp(idle_duration, kMinConfirmationInterval, kMaxConfirmationInterval));
      continue;
    }
    status.set_is_finished(true);
    status.set_is_safe_to_reboot(status.blockers().empty());
    status.set_remaining_vm_count(host_->load.vm_count);
    status.set_dirty_bytes((host_status ? (*host_status)->cache() : host_->cache).dirty_bytes());
    status.set_end_time_ns(context_.get_wall_time_ns());
    log_info("host drain ended: drain_id={} host={} blocker_count={}", drain_.id(), status.name(),
             status.blockers_size());
    *record_.mutable_status() = std::move(status);
    context_.inventory.save_record(record_);
    context_.inventory.notify_host_changed(host_->get_name());
    co_return;
  }
}

}  // namespace handoff::controller
