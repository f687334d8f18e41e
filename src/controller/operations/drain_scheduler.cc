#include "controller/operations/drain_scheduler.h"

#include "common/log.h"
#include "controller/operations/drain_report.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

// Only host timeouts and the base-image counter depend on this interval. Everything else notifies.
constexpr Duration kMaxIdleDuration = 1s;

}  // namespace

DrainScheduler::DrainScheduler(const Context& context, HostClient& host_client,
                               const HostRegistry& host_registry, MigrationManager& migrations)
    : context_(context),
      inventory_(context.inventory),
      host_client_(host_client),
      host_registry_(host_registry),
      migrations_(migrations) {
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

Result<std::shared_ptr<Drain>> DrainScheduler::start_drain(const v1::DrainRequest& request) {
  for (const auto& [drain_id, active] : active_drains_) {
    const v1::Drain& record = active.drain->record;
    const auto& names = record.request().hosts();
    if (record.state() == v1::DRAIN_STATE_RUNNING &&
        std::equal(names.begin(), names.end(), request.hosts().begin(), request.hosts().end())) {
      return active.drain;
    }
  }
  for (const std::string& name : request.hosts()) {
    RETURN_IF_ERROR(check_not_draining(name));
  }

  const uint64_t drain_id = inventory_.cluster.last_drain_id() + 1;
  inventory_.cluster.set_last_drain_id(drain_id);
  inventory_.save_record(inventory_.cluster);
  auto drain = inventory_.drains[drain_id] = std::make_shared<Drain>();
  for (const std::string& name : request.hosts()) {
    Host& host = *inventory_.hosts.at(name);
    host.record.set_is_cordoned(true);
    inventory_.save_record(host.record);
    stored::DrainHost& record = drain->hosts[name];
    record.set_drain_id(drain_id);
    *record.mutable_status() = make_drain_host(host);
    inventory_.save_record(record);
  }
  // Written last, so that a stored drain always has all of its hosts.
  drain->record.set_id(drain_id);
  *drain->record.mutable_request() = request;
  drain->record.set_start_time_ns(context_.get_wall_time_ns());
  drain->record.set_floor_ns(compute_drain_floor(inventory_, request).count());
  inventory_.save_record(drain->record);
  log_info("drain started: drain_id={} host_count={}", drain_id, request.hosts_size());
  activate_drain(drain);
  return drain;
}

void DrainScheduler::activate_drain(const std::shared_ptr<Drain>& drain) {
  const v1::Drain& record = drain->record;
  ActiveDrain& active = active_drains_[record.id()];
  active.drain = drain;
  active.policy = make_placement_policy(record.request());
  active.counted_base_read_bytes = host_registry_.get_base_read_bytes();
  if (record.request().timeout_ns() != 0) {
    const Duration elapsed(std::max<int64_t>(0, context_.get_wall_time_ns() - record.start_time_ns()));
    active.deadline = get_time() + Duration(record.request().timeout_ns()) - elapsed;
  }
  for (const auto& [name, host] : drain->hosts) {
    if (!host.status().is_finished()) {
      const double start_phase = static_cast<double>(active.hosts.size()) / drain->hosts.size();
      active.hosts.try_emplace(name, context_, host_client_, migrations_, *drain, active.policy, name,
                               start_phase);
    }
  }
  inventory_.placement_changed.notify_all();
}

void DrainScheduler::stop_drain(Drain& drain, v1::DrainState state) {
  if (drain.record.state() == v1::DRAIN_STATE_RUNNING) {
    drain.record.set_state(state);
    inventory_.save_record(drain.record);
    inventory_.placement_changed.notify_all();
  }
}

Task<> DrainScheduler::wait_for_end(std::shared_ptr<Drain> drain, TimePoint deadline) {
  while (drain->is_active() && get_time() < deadline) {
    co_await drain_ended_.wait_until(deadline);
  }
}

void DrainScheduler::erase_drain(uint64_t drain_id) {
  const auto node = inventory_.drains.extract(drain_id);
  inventory_.erase_record(node.mapped()->record);
  for (const auto& [name, host] : node.mapped()->hosts) {
    inventory_.erase_record(host);
  }
}

HostDrain* DrainScheduler::find_host_drain(const v1::Migration& migration) {
  const auto active = active_drains_.find(migration.drain_id());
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
  v1::Drain summary = summarize_drain(context_, drain);
  for (v1::DrainHost& status : *summary.mutable_hosts()) {
    if (!status.is_finished()) {
      active_drains_.at(summary.id()).hosts.at(status.name()).add_waiting_vms(status);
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

Task<> DrainScheduler::schedule_forever() {
  while (true) {
    TimePoint wake_time = active_drains_.empty() ? kNoDeadline : get_time() + kMaxIdleDuration;
    for (auto& [drain_id, active] : active_drains_) {
      std::erase_if(active.hosts, [](const auto& entry) { return entry.second.is_finished(); });
      if (get_time() >= active.deadline) {
        stop_drain(*active.drain, v1::DRAIN_STATE_TIMED_OUT);
      } else {
        wake_time = std::min(wake_time, active.deadline);
      }
    }
    start_migrations(wake_time);
    for (auto& [drain_id, active] : active_drains_) {
      update_drain(active);
    }
    std::erase_if(active_drains_, [](const auto& entry) { return !entry.second.drain->is_active(); });
    co_await inventory_.placement_changed.wait_until(wake_time);
  }
}

void DrainScheduler::start_migrations(TimePoint& wake_time) {
  std::multimap<std::pair<size_t, int64_t>, HostDrain*> candidates;
  const auto add_candidate = [&](HostDrain& host) {
    if (host.has_free_slot(wake_time)) {
      candidates.emplace(host.get_scheduling_rank(), &host);
    }
  };
  for (auto& [drain_id, active] : active_drains_) {
    if (active.drain->record.state() == v1::DRAIN_STATE_RUNNING) {
      for (auto& [name, host] : active.hosts) {
        add_candidate(host);
      }
    }
  }
  // The drains whose destinations are all at their limit.
  std::set<uint64_t> saturated_drain_ids;
  while (!candidates.empty()) {
    HostDrain& host = *candidates.extract(candidates.begin()).mapped();
    if (saturated_drain_ids.contains(host.get_drain_id())) {
      continue;
    }
    const HostDrain::StartResult result = host.start_next_migration(wake_time);
    if (result == HostDrain::StartResult::kStarted) {
      add_candidate(host);
    } else if (result == HostDrain::StartResult::kDestinationsBusy) {
      saturated_drain_ids.insert(host.get_drain_id());
    }
  }
}

void DrainScheduler::update_drain(ActiveDrain& active) {
  v1::Drain& record = active.drain->record;
  const uint64_t base_read_bytes = host_registry_.get_base_read_bytes();
  record.set_base_refetch_bytes(record.base_refetch_bytes() + base_read_bytes -
                                std::exchange(active.counted_base_read_bytes, base_read_bytes));
  for (auto& [name, host] : active.hosts) {
    if (record.state() != v1::DRAIN_STATE_RUNNING) {
      host.cancel_migrations();
    }
    host.check_completion();
  }
  if (active.hosts.empty()) {
    finish_drain(*active.drain);
  }
}

void DrainScheduler::finish_drain(Drain& drain) {
  if (std::ranges::all_of(drain.hosts,
                          [](const auto& entry) { return entry.second.status().is_safe_to_reboot(); })) {
    drain.record.set_state(v1::DRAIN_STATE_COMPLETED);
  } else if (drain.record.state() == v1::DRAIN_STATE_RUNNING) {
    drain.record.set_state(v1::DRAIN_STATE_INCOMPLETE);
  }
  if (inventory_.drains.size() >= active_drains_.size() + kMaxFinishedDrainCount) {
    erase_drain(std::ranges::find_if(inventory_.drains, [](const auto& entry) {
                  return !entry.second->is_active();
                })->first);
  }
  drain.record.set_end_time_ns(context_.get_wall_time_ns());
  inventory_.save_record(drain.record);
  log_info("drain ended: drain_id={} state={}", drain.record.id(), wire::get_enum_name(drain.record.state()));
  drain_ended_.notify_all();
}

}  // namespace handoff::controller
