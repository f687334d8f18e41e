#include "controller/drain/host_drain.h"

#include "base/common/log.h"
#include "base/common/units.h"
#include "base/io/backoff.h"
#include "controller/drain/drain_order.h"
#include "controller/drain/drain_report.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/state/vm_crashes.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr Duration kInitialBackoff = 250ms;
constexpr Duration kMaxBackoff = 8s;
constexpr Duration kCapacityRetryInterval = 1s;
// How long a VM waits for a destination, and a host for a blocker that may disappear by itself.
constexpr Duration kBlockerTimeout = 15s;
// With host_restart_timeout, it exceeds the default grace periods before the VMs of a timed-out host restart.
constexpr Duration kRestartMargin = 30s;
constexpr Duration kMinConfirmationInterval = 5ms;
constexpr Duration kMaxConfirmationInterval = 500ms;
// Each such attempt takes the links of both hosts for seconds. The second covers a burst and a slow
// destination.
constexpr uint32_t kMaxDivergedCount = 2;
constexpr int kMaxPauseCount = 50'000;
// For the time left, the fixed work of a migration counts like this many bytes.
constexpr double kMigrationOverheadBytes = 4 * kMiB;

uint64_t count_written_bytes(const wire::CacheStats& cache) {
  return cache.storage_write_bytes() + cache.dirty_bytes();
}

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

HostDrain::HostDrain(const TermContext& context, HostClient& host_client, MigrationManager& migrations,
                     Drain& drain, DrainDestinations& destinations, const std::string& host_name,
                     double start_phase)
    : context_(context),
      host_client_(host_client),
      migrations_(migrations),
      drain_(drain.record),
      request_(drain.record.request()),
      destinations_(destinations),
      entry_(drain.hosts.at(host_name)),
      host_(context.inventory.hosts.at(host_name)),
      initial_written_bytes_(count_written_bytes(host_->cache)),
      window_size_(request_.max_per_source()),
      next_growth_time_(get_time() + std::chrono::duration_cast<Duration>(
                                         start_phase * get_window_growth_interval(request_.hosts_size()))) {
  context_.inventory.edit_without_saving(entry_).mutable_status()->set_active_migration_count(0);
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
  if (!group.record.should_run() || group.record.owner().host() != host_->get_name() ||
      is_externally_managed(group.record)) {
    return false;
  }
  const auto attempts = attempts_.find(group.get_name());
  return attempts == attempts_.end() || !attempts->second.is_left_behind;
}

bool HostDrain::is_movable(const Group& group) const {
  return needs_migration(group) && host_->is_reporting() &&
         !host_->unconfirmed_group_ids.contains(group.get_id());
}

std::vector<Group*> HostDrain::list_candidates() const {
  std::vector<Group*> groups;
  std::vector<Group*> diverged_groups;
  for (Group* const group : list_groups_in_drain_order(context_.inventory, *host_)) {
    const auto attempts = attempts_.find(group->get_name());
    (attempts != attempts_.end() && attempts->second.diverged_count > 0 ? diverged_groups : groups)
        .push_back(group);
  }
  groups.insert(groups.end(), diverged_groups.begin(), diverged_groups.end());
  return groups;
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
  // machine, bridges and anti-affinity groups.
  std::map<std::tuple<int64_t, std::string, std::vector<std::string> >, Error> errors_by_demand;
  for (Group* const candidate : list_candidates()) {
    Group& group = *candidate;
    if (group.is_busy() || !group.record.opening_host().empty() || !is_movable(group) ||
        is_sealing(context_.inventory, group.record)) {
      continue;
    }
    VmAttempts& attempts = attempts_[group.get_name()];
    if (attempts.retry_time <= now) {
      std::tuple key(group.demand.memory_bytes, group.record.vm().qemu().machine().SerializeAsString(),
                     group.demand.anti_affinity_groups);
      for (const wire::BridgeRequirement& bridge : group.demand.bridges) {
        bridge.AppendToString(&std::get<std::string>(key));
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
  for (const GroupId group_id : host_->group_ids) {
    const Group& group = *context_.inventory.groups.at(group_id);
    if (!group.migration && is_movable(group)) {
      claims.push_back({&group, &destinations_.get_policy()});
    }
  }
}

Result<> HostDrain::start_migration(Group& group, const VmAttempts& attempts, TimePoint& wake_time) {
  ASSIGN_OR_RETURN(const auto destination, destinations_.select_host(group, attempts.hints, wake_time));
  v1::Migration prototype;
  prototype.set_destination_host(destination->get_name());
  prototype.set_drain_id(drain_.id());
  prototype.set_requested_by(drain_.requested_by());
  prototype.set_attempt(attempts.count + 1);
  ASSIGN_OR_RETURN(const auto migration,
                   migrations_.start_migration(group, std::move(prototype), request_.options()));
  track_migration(*migration);
  return {};
}

void HostDrain::track_migration(const v1::Migration& migration) {
  VmAttempts& attempts = attempts_[migration.vm()];
  attempts.count = migration.attempt();
  attempts.reason = migration.status().reason();
  if (!is_pending(migration) && migration.status().memory().has_diverged()) {
    ++attempts.diverged_count;
  }
  // The drain does not retry a migration that the operator has cancelled.
  attempts.is_left_behind = attempts.count >= request_.max_attempts() ||
                            attempts.diverged_count >= kMaxDivergedCount || migration.is_cancel_requested();
  if (is_pending(migration)) {
    migration_ids_.insert(MigrationId(migration.id()));
    destinations_.record_start(*context_.inventory.groups.at(GroupId(migration.status().group_id())));
    if (migration_ids_.size() > window_size_) {
      window_size_ = migration_ids_.size();
      next_growth_time_ = get_time() + get_window_growth_interval(request_.hosts_size());
    }
  } else {
    migration_ids_.erase(MigrationId(migration.id()));
    ++attempts.hints.failure_counts[migration.destination_host()];
    attempts.retry_time =
        get_time() + compute_backoff_delay(kInitialBackoff, kMaxBackoff, attempts.count - 1);
  }
  if (migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
    attempts_.erase(migration.vm());
  }
  context_.inventory.edit_without_saving(entry_).mutable_status()->set_active_migration_count(
      migration_ids_.size());
}

void HostDrain::record_end(const v1::Migration& migration) {
  track_migration(migration);
  destinations_.record_end(migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED);
  const auto record = context_.inventory.edit_record(entry_);
  count_outcome(*record->mutable_migrations(), migration.status().outcome());
  const uint64_t sent_bytes = migration.status().memory().sent_bytes();
  record->set_sent_memory_bytes(record->sent_memory_bytes() + sent_bytes);
  if (migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
    const Group& group = *context_.inventory.groups.at(GroupId(migration.status().group_id()));
    record->set_moved_memory_bytes(record->moved_memory_bytes() +
                                   std::min(sent_bytes, get_populated_memory_bytes(group)));
    v1::DrainHost& status = *record->mutable_status();
    status.set_unavoidable_resent_bytes(status.unavoidable_resent_bytes() +
                                        static_cast<uint64_t>(api::compute_unavoidable_resent_bytes(
                                            migration.status().memory(), status.link_bytes_per_second())));
    if (!has_crashed(group)) {
      record->mutable_interruption_counts()->erase(group.get_id());
    }
  }
  if (migration.status().has_brownout()) {
    add_brownout(*record->mutable_status(), migration.vm(), migration.status().brownout());
  }
  if (migration.status().pause_ns() > 0 && record->pauses_ns_size() < kMaxPauseCount) {
    record->add_pauses_ns(migration.status().pause_ns());
  }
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
  for (const MigrationId migration_id : migration_ids_) {
    migrations_.cancel_migration(*context_.inventory.migrations.at(migration_id), reason);
  }
}

bool HostDrain::has_crashed(const Group& group) const {
  const auto initial = entry_.record.interruption_counts().find(group.get_id());
  return initial != entry_.record.interruption_counts().end() &&
         (count_interruptions(group.record) != initial->second ||
          (group.record.should_run() && !group.record.has_owner()));
}

void HostDrain::add_metrics(v1::DrainHost& status) const {
  status.set_remaining_vm_count(host_->load.vm_count);
  const wire::CacheStats& cache = host_->cache;
  status.set_dirty_bytes(cache.dirty_bytes());
  status.set_written_bytes(status.written_bytes() +
                           std::max(count_written_bytes(cache), initial_written_bytes_) -
                           initial_written_bytes_);
  status.set_memory_bytes_at_start(entry_.record.moved_memory_bytes());
  status.set_memory_sent_bytes(entry_.record.sent_memory_bytes());
  status.set_memory_remaining_bytes(0);
  for (const auto& [group_id, initial_count] : entry_.record.interruption_counts()) {
    if (const auto group = context_.inventory.find_group(GroupId(group_id)); group && has_crashed(**group)) {
      status.set_crashed_vm_count(status.crashed_vm_count() + 1);
      status.set_memory_bytes_at_start(
          status.memory_bytes_at_start() +
          (host_->group_ids.contains(GroupId(group_id)) ? 0 : get_populated_memory_bytes(**group)));
    }
  }
  for (const GroupId group_id : host_->group_ids) {
    const Group& group = *context_.inventory.groups.at(group_id);
    const wire::MemoryProgress& memory =
        group.migration ? group.migration->status().memory() : wire::MemoryProgress::default_instance();
    const uint64_t populated_bytes = get_populated_memory_bytes(group);
    status.set_memory_bytes_at_start(status.memory_bytes_at_start() + populated_bytes);
    status.set_memory_sent_bytes(status.memory_sent_bytes() + memory.sent_bytes());
    status.set_memory_remaining_bytes(status.memory_remaining_bytes() +
                                      (memory.pass_count() > 0 ? memory.remaining_bytes() : populated_bytes));
    status.set_memory_dirty_bytes_per_second(status.memory_dirty_bytes_per_second() +
                                             memory.dirty_bytes_per_second());
    status.set_throttle_percentage(std::max(status.throttle_percentage(), memory.throttle_percentage()));
  }
}

// Extrapolates the progress so far, which includes the pages and blocks that had to be sent again.
std::optional<Duration> HostDrain::estimate_remaining_duration(const v1::DrainHost& status) const {
  const double total = status.memory_bytes_at_start() + status.dirty_bytes_at_start() +
                       kMigrationOverheadBytes * status.vm_count_at_start();
  const double remaining = status.memory_remaining_bytes() +
                           std::min(status.dirty_bytes(), status.dirty_bytes_at_start()) +
                           kMigrationOverheadBytes * status.remaining_vm_count();
  const double elapsed_ns = context_.get_wall_time_ns() - drain_.start_time_ns();
  const bool has_busy_guest = std::ranges::any_of(migration_ids_, [this](MigrationId migration_id) {
    return has_unpredictable_end(context_.inventory.migrations.at(migration_id)->status().memory());
  });
  if (remaining >= total || elapsed_ns <= 0 || has_busy_guest || !host_->is_reporting()) {
    return std::nullopt;
  }
  return Duration(static_cast<int64_t>(std::min(elapsed_ns * remaining / (total - remaining), 1e18)));
}

v1::DrainHost HostDrain::describe_progress() const {
  v1::DrainHost status = entry_.record.status();
  add_metrics(status);
  if (const auto duration = estimate_remaining_duration(status)) {
    status.set_estimated_remaining_ns(duration->count());
  }
  for (const auto& [name, attempts] : attempts_) {
    const auto group = attempts.reason.empty() ? nullptr : context_.inventory.find_vm(name).value_or(nullptr);
    if (group && group->hosts.contains(host_->get_name())) {
      add_blocker(status, group->get_kind(), name, attempts.reason);
    }
  }
  return status;
}

bool HostDrain::has_pending_work() const {
  const auto is_moving_or_movable = [this](GroupId group_id) {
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
  for (const GroupId group_id : host_->group_ids) {
    const Group& group = *context_.inventory.groups.at(group_id);
    const auto attempts = group.record.has_vm() ? attempts_.find(group.get_name()) : attempts_.end();
    const bool has_attempts = attempts != attempts_.end() && group.record.should_run() && !group.migration;
    add_blocker(status, get_blocker_kind(group), group.get_name(),
                has_attempts && !attempts->second.reason.empty() ? attempts->second.reason
                                                                 : describe_blocking_group(group, *host_));
    is_transient |=
        group.is_busy() || (group.record.has_vm() && !(has_attempts && attempts->second.is_left_behind));
  }
  const wire::HostStatus& reported = host_status ? **host_status : wire::HostStatus::default_instance();
  for (const std::string& name : reported.unmanaged_domains()) {
    add_unmanaged_domain(status, name);
    is_transient = true;
  }
  for (const wire::GroupStatus& group : reported.groups()) {
    if (!host_->group_ids.contains(GroupId(group.group_id()))) {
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
    v1::DrainHost status = entry_.record.status();
    const bool is_transient = list_blockers(host_status, status);
    const Duration idle_duration = get_time() - start_time;
    // Such a VM becomes movable when its host returns, or is restarted elsewhere.
    const bool has_waiting_vm = std::ranges::any_of(host_->group_ids, [this](GroupId group_id) {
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
    if (host_status) {
      record_cache_state(*host_, **host_status);
    }
    add_metrics(status);
    status.set_end_time_ns(context_.get_wall_time_ns());
    log_info("host drain ended: drain_id={} host={} blocker_count={}", drain_.id(), status.name(),
             status.blockers_size());
    {
      const auto record = context_.inventory.edit_record(entry_);
      *record->mutable_status() = std::move(status);
      record->clear_interruption_counts();
    }
    context_.inventory.notify_host_changed(host_->get_name());
    co_return;
  }
}

}  // namespace handoff::controller
