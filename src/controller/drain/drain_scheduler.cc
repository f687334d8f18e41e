#include "controller/drain/drain_scheduler.h"

#include "base/common/log.h"
#include "controller/drain/drain_report.h"
#include "controller/state/cordons.h"
#include "controller/state/vm_crashes.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

// Only the base-image counter depends on this interval. Everything else notifies.
constexpr Duration kMaxIdleDuration = 1s;
// Limits the cost of VMs that fit nowhere, each of which asks for new reservations.
constexpr Duration kMinReservationInterval = 250ms;

// Returns the options in text format, without what only identifies the hosts or the caller.
std::string format_options(v1::DrainRequest request, bool includes_preferences) {
  request.clear_hosts();
  request.clear_selector();
  request.clear_rollout();
  request.clear_should_measure();
  if (!includes_preferences) {
    request.clear_preferred_destinations();
    request.clear_avoided_destinations();
  }
  if (request.options().ByteSizeLong() == 0) {
    request.clear_options();
  }
  if (request.max_attempts() == kDefaultMaxAttempts) {
    request.clear_max_attempts();
  }
  std::sort(request.mutable_allowed_destinations()->begin(), request.mutable_allowed_destinations()->end());
  std::sort(request.mutable_preferred_destinations()->begin(),
            request.mutable_preferred_destinations()->end());
  return request.ShortDebugString();
}

// A `request` without options matches any running drain. A rollout derives its preferences from its progress.
Result<> check_is_repetition(const v1::Drain& drain, const v1::DrainRequest& request) {
  const std::string running_options = format_options(drain.request(), request.rollout().empty());
  const std::string requested_options = format_options(request, request.rollout().empty());
  if (!requested_options.empty() && requested_options != running_options) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "drain {} is draining the same hosts with other options; wait for it or cancel it: "
                      "running={{{}}} requested={{{}}}",
                      drain.id(), running_options, requested_options);
  }
  return {};
}

void record_start(stored::DrainHost& record, const Inventory& inventory, const Host& host,
                  const v1::DrainRequest& request) {
  record.clear_was_uncordoned();
  *record.mutable_status() = make_drain_host(inventory, host, request);
  for (const GroupId group_id : host.group_ids) {
    if (const stored::Group& group = inventory.groups.at(group_id)->record;
        group.has_vm() && group.has_owner()) {
      (*record.mutable_interruption_counts())[group_id] = count_interruptions(group);
    }
  }
}

void revoke_safe_to_reboot(v1::DrainHost& status) {
  status.set_is_safe_to_reboot(false);
  add_blocker(status, "host", status.name(), "it was uncordoned after its drain had ended");
}

}  // namespace

DrainScheduler::ActiveDrain::ActiveDrain(Inventory& inventory, SharedReservations& reservations,
                                         DestinationRankings& rankings,
                                         std::shared_ptr<Drain> activated_drain)
    : drain(std::move(activated_drain)),
      destinations(inventory, reservations, rankings, drain->record.request()) {}

DrainScheduler::DrainScheduler(const TermContext& context, HostClient& host_client,
                               const HostRegistry& host_registry, MigrationManager& migrations,
                               SharedReservations& reservations)
    : context_(context),
      inventory_(context.inventory),
      host_client_(host_client),
      host_registry_(host_registry),
      migrations_(migrations),
      reservations_(reservations) {
  reservations_.list_drain_claims = std::bind_front(&DrainScheduler::list_claims, this);
  for (const auto& [drain_id, drain] : inventory_.drains) {
    if (drain->is_active()) {
      activate_drain(drain);
    }
  }
  for (const auto& [migration_id, migration] : inventory_.migrations) {
    if (HostDrain* host = find_host_drain(*migration)) {
      host->track_migration(*migration);
    }
  }
  tasks_.spawn(schedule_forever());
}

Result<std::shared_ptr<Drain>> DrainScheduler::start_drain(const v1::DrainRequest& request,
                                                           const std::string& requested_by) {
  RETURN_IF_ERROR(check_drain_owner(inventory_, request));
  for (const auto& [drain_id, active] : active_drains_) {
    const v1::Drain& record = active.drain->record;
    const auto& names = record.request().hosts();
    if (record.state() == v1::DRAIN_STATE_RUNNING &&
        std::equal(names.begin(), names.end(), request.hosts().begin(), request.hosts().end())) {
      RETURN_IF_ERROR(check_is_repetition(record, request));
      RETURN_IF_ERROR(restart_uncordoned_hosts(active.drain));
      cordon_drained_hosts(inventory_, request);
      // The operator now depends on the drain, so the rollout must not cancel it.
      if (request.rollout().empty() && !record.request().rollout().empty()) {
        inventory_.edit_record(*active.drain)->mutable_request()->clear_rollout();
      }
      return active.drain;
    }
  }
  for (const std::string& name : request.hosts()) {
    RETURN_IF_ERROR(check_not_draining(name));
  }

  const DrainId drain_id{inventory_.cluster.last_drain_id() + 1};
  inventory_.edit_cluster()->set_last_drain_id(drain_id);
  auto drain = inventory_.drains[drain_id] = std::make_shared<Drain>();
  cordon_drained_hosts(inventory_, request);
  for (const std::string& name : request.hosts()) {
    const auto record = inventory_.edit_record(drain->hosts[name]);
    record->set_drain_id(drain_id);
    record_start(*record, inventory_, *inventory_.hosts.at(name), request);
  }
  // Written last, so that a stored drain always has all of its hosts.
  {
    const auto record = inventory_.edit_record(*drain);
    record->set_id(drain_id);
    record->set_requested_by(requested_by);
    *record->mutable_request() = request;
    record->set_start_time_ns(context_.get_wall_time_ns());
    record->set_floor_ns(compute_drain_floor(inventory_, *drain, 0).count());
  }
  log_info("drain started: drain_id={} host_count={} requested_by={:?}", drain_id, request.hosts_size(),
           requested_by);
  activate_drain(drain);
  preparer_.notify_drain_started();
  started_or_ended_.notify_all();
  return drain;
}

void DrainScheduler::activate_drain(const std::shared_ptr<Drain>& drain) {
  const v1::Drain& record = drain->record;
  ActiveDrain& active =
      active_drains_.try_emplace(DrainId(record.id()), inventory_, reservations_, rankings_, drain)
          .first->second;
  reservations_.is_outdated = true;
  next_reservation_time_ = TimePoint::min();
  active.counted_base_read_bytes = host_registry_.get_base_read_bytes();
  active.initial_other_writeback_bytes = count_other_writeback_bytes(inventory_, *drain);
  if (record.request().timeout_ns() != 0) {
    const Duration elapsed(std::max<int64_t>(0, context_.get_wall_time_ns() - record.start_time_ns()));
    active.deadline = get_time() + Duration(record.request().timeout_ns()) - elapsed;
  }
  for (const auto& [name, host] : drain->hosts) {
    if (!host.record.status().is_finished()) {
      const double start_phase = static_cast<double>(active.hosts.size()) / drain->hosts.size();
      active.hosts.try_emplace(name, context_, host_client_, migrations_, *drain, active.destinations, name,
                               start_phase);
    }
  }
  examine_all_hosts(*drain);
}

void DrainScheduler::record_uncordon(const std::string& host_name) {
  for (const auto& [drain_id, active] : active_drains_) {
    const auto host = active.drain->hosts.find(host_name);
    if (host != active.drain->hosts.end() && !host->second.record.was_uncordoned()) {
      const auto record = inventory_.edit_record(host->second);
      record->set_was_uncordoned(true);
      revoke_safe_to_reboot(*record->mutable_status());
    }
  }
}

Result<> DrainScheduler::restart_uncordoned_hosts(const std::shared_ptr<Drain>& drain) {
  for (const auto& [name, host] : drain->hosts) {
    RETURN_IF_ERROR(host.record.was_uncordoned() ? check_not_draining(name) : Result<>());
  }
  for (auto& [name, host] : drain->hosts) {
    if (host.record.was_uncordoned()) {
      record_start(*inventory_.edit_record(host), inventory_, *inventory_.hosts.at(name),
                   drain->record.request());
    }
  }
  activate_drain(drain);
  return {};
}

void DrainScheduler::stop_drain(Drain& drain, v1::DrainState state, const std::string& cancelled_by) {
  if (drain.record.state() == v1::DRAIN_STATE_RUNNING) {
    {
      const auto record = inventory_.edit_record(drain);
      record->set_state(state);
      record->set_cancelled_by(cancelled_by);
    }
    reservations_.is_outdated = true;
    examine_all_hosts(drain);
  }
}

Task<> DrainScheduler::wait_for_end(std::shared_ptr<Drain> drain, TimePoint deadline) {
  while (drain->is_active() && get_time() < deadline) {
    co_await drain_ended_.wait_until(deadline);
  }
}

HostDrain* DrainScheduler::find_host_drain(const v1::Migration& migration) {
  const auto active = active_drains_.find(DrainId(migration.drain_id()));
  if (active == active_drains_.end() || !active->second.hosts.contains(migration.source_host())) {
    return nullptr;
  }
  return &active->second.hosts.at(migration.source_host());
}

void DrainScheduler::record_migration_end(const v1::Migration& migration) {
  if (HostDrain* host = find_host_drain(migration)) {
    host->record_end(migration);
  }
}

v1::Drain DrainScheduler::describe_drain(const Drain& drain) const {
  v1::Drain summary = summarize_drain(context_, drain, [&](const std::string& name) {
    return active_drains_.at(drain.get_id()).hosts.at(name).describe_progress();
  });
  for (v1::DrainHost& status : *summary.mutable_hosts()) {
    if (const auto host = inventory_.find_host(status.name());
        host && status.is_safe_to_reboot() &&
        (!(*host)->record.is_cordoned() || !(*host)->group_ids.empty())) {
      revoke_safe_to_reboot(status);
    }
  }
  return summary;
}

Result<> DrainScheduler::check_not_draining(const std::string& host_name) const {
  for (const auto& [drain_id, active] : active_drains_) {
    if (active.hosts.contains(host_name)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "drain {} is draining host {}; wait for it or cancel it", drain_id, host_name);
    }
  }
  return {};
}

void DrainScheduler::examine_all_hosts(const Drain& drain) {
  for (const auto& [name, host] : drain.hosts) {
    inventory_.notify_host_changed(name);
  }
}

Task<> DrainScheduler::schedule_forever() {
  while (true) {
    TimePoint wake_time = active_drains_.empty() ? kNoDeadline : get_time() + kMaxIdleDuration;
    for (auto& [drain_id, active] : active_drains_) {
      if (get_time() >= active.deadline) {
        stop_drain(*active.drain, v1::DRAIN_STATE_TIMED_OUT);
      } else {
        wake_time = std::min(wake_time, active.deadline);
      }
    }
    HostNameSet examined_names = std::exchange(*changed_names_, {});
    while (!timers_.empty() && timers_.begin()->first <= get_time()) {
      examined_names.insert(timers_.extract(timers_.begin()).value().second);
    }
    for (auto& [drain_id, active] : active_drains_) {
      for (const std::string& name : examined_names) {
        update_source(active, name);
      }
    }
    update_reservations(wake_time);
    start_migrations(examined_names);
    update_reservations(wake_time);
    for (auto& [drain_id, active] : active_drains_) {
      update_drain(active, examined_names);
    }
    if (std::erase_if(active_drains_, [](const auto& entry) { return !entry.second.drain->is_active(); }) >
        0) {
      started_or_ended_.notify_all();
    }
    co_await inventory_.placement_changed.wait_until(
        timers_.empty() ? wake_time : std::min(wake_time, timers_.begin()->first));
  }
}

void DrainScheduler::update_reservations(TimePoint& wake_time) {
  if (!reservations_.is_outdated) {
    return;
  }
  if (get_time() < next_reservation_time_) {
    wake_time = std::min(wake_time, next_reservation_time_);
    return;
  }
  reservations_.update_reservations(inventory_.hosts);
  next_reservation_time_ = get_time() + kMinReservationInterval;
}

std::vector<CapacityReservations::Claims> DrainScheduler::list_claims() const {
  std::vector<CapacityReservations::Claims> claims_by_drain;
  for (const auto& [drain_id, active] : active_drains_) {
    if (active.drain->record.state() == v1::DRAIN_STATE_RUNNING) {
      claims_by_drain.emplace_back();
      for (const auto& [name, host] : active.hosts) {
        host.add_claims(claims_by_drain.back());
      }
    }
  }
  return claims_by_drain;
}

void DrainScheduler::update_source(ActiveDrain& active, const std::string& name) {
  const auto host = active.hosts.find(name);
  if (host == active.hosts.end()) {
    return;
  }
  for (auto& [zone, sources] : active.sources) {
    sources.erase(name);
  }
  TimePoint wake_time = kNoDeadline;
  if (host->second.is_finished()) {
    active.hosts.erase(host);
  } else if (active.drain->record.state() == v1::DRAIN_STATE_RUNNING &&
             host->second.has_free_slot(wake_time)) {
    active.sources[inventory_.hosts.at(name)->record.zone()].insert(
        {host->second.get_scheduling_rank(), name});
  }
  set_timer(name, wake_time);
}

void DrainScheduler::set_timer(const std::string& name, TimePoint wake_time) {
  if (wake_time != kNoDeadline) {
    timers_.emplace(wake_time, name);
  }
}

void DrainScheduler::start_migrations(HostNameSet& examined_names) {
  // Each queue is listed under its first source.
  std::multimap<SourceQueue::Entry, std::pair<ActiveDrain&, SourceQueue&>> candidates;
  const auto add_candidate = [&](ActiveDrain& active, SourceQueue& sources) {
    if (!sources.empty()) {
      candidates.insert({sources.get_first(), {active, sources}});
    }
  };
  for (auto& [drain_id, active] : active_drains_) {
    for (auto& [zone, sources] : active.sources) {
      add_candidate(active, sources);
    }
  }
  while (!candidates.empty()) {
    const auto candidate = candidates.extract(candidates.begin());
    const auto [active, sources] = candidate.mapped();
    const std::string& name = candidate.key().name;
    examined_names.insert(name);
    TimePoint wake_time = kNoDeadline;
    const HostDrain::StartResult result = active.hosts.at(name).start_next_migration(wake_time);
    set_timer(name, wake_time);
    if (result == HostDrain::StartResult::kDestinationsBusy) {
      continue;
    }
    if (result == HostDrain::StartResult::kStarted) {
      update_source(active, name);
    } else {
      sources.erase(name);
    }
    add_candidate(active, sources);
  }
}

void DrainScheduler::update_drain(ActiveDrain& active, const HostNameSet& examined_names) {
  v1::Drain& record = inventory_.edit_without_saving(*active.drain);
  const uint64_t base_read_bytes = host_registry_.get_base_read_bytes();
  record.set_base_refetch_bytes(record.base_refetch_bytes() + base_read_bytes -
                                std::exchange(active.counted_base_read_bytes, base_read_bytes));
  for (const std::string& name : examined_names) {
    if (const auto host = active.hosts.find(name); host != active.hosts.end()) {
      if (record.state() != v1::DRAIN_STATE_RUNNING) {
        TimePoint wake_time = kNoDeadline;
        host->second.cancel_migrations(wake_time);
        set_timer(name, wake_time);
      }
      host->second.check_completion();
    }
  }
  if (active.hosts.empty()) {
    finish_drain(active);
  }
}

void DrainScheduler::finish_drain(const ActiveDrain& active) {
  Drain& drain = *active.drain;
  if (inventory_.drains.size() >= active_drains_.size() + kMaxFinishedDrainCount) {
    inventory_.erase_drain(std::ranges::find_if(inventory_.drains, [](const auto& entry) {
                             return !entry.second->is_active();
                           })->first);
  }
  const auto record = inventory_.edit_record(drain);
  if (std::ranges::all_of(
          drain.hosts, [](const auto& entry) { return entry.second.record.status().is_safe_to_reboot(); })) {
    record->set_state(v1::DRAIN_STATE_COMPLETED);
  } else if (record->state() == v1::DRAIN_STATE_RUNNING) {
    record->set_state(v1::DRAIN_STATE_INCOMPLETE);
  }
  record->set_end_time_ns(context_.get_wall_time_ns());
  // The hosts' reports cover whole intervals.
  const double other_write_rate =
      (std::max(count_other_writeback_bytes(inventory_, drain), active.initial_other_writeback_bytes) -
       active.initial_other_writeback_bytes) /
      to_seconds(std::max(get_time() - active.activation_time, wire::kReportInterval));
  record->set_floor_ns(compute_drain_floor(inventory_, drain, other_write_rate).count());
  log_info("drain ended: drain_id={} state={}", drain.record.id(), wire::get_enum_name(drain.record.state()));
  drain_ended_.notify_all();
}

}  // namespace handoff::controller
