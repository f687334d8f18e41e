#include "controller/operations/drain_report.h"

#include "common/histogram.h"
#include "controller/state/capacity_reservations.h"
#include "controller/state/replica_placement.h"

namespace handoff::controller {
namespace {

constexpr int kMaxBlockerCount = 100;

void add_counts(v1::MigrationCounts& total, const v1::MigrationCounts& counts) {
  total.set_completed(total.completed() + counts.completed());
  total.set_aborted(total.aborted() + counts.aborted());
  total.set_refused(total.refused() + counts.refused());
  total.set_cancelled(total.cancelled() + counts.cancelled());
  total.set_failed(total.failed() + counts.failed());
}

// `free` becomes nullopt if a host has no limit.
void add_free_capacity(std::optional<uint64_t>& free, uint64_t limit, uint64_t used) {
  free = free && limit != 0 ? std::optional(*free + limit - std::min(limit, used)) : std::nullopt;
}

void describe_destinations(const Inventory& inventory, const PlacementPolicy& policy, v1::DrainPlan& plan) {
  std::optional<uint64_t> free_vm_count = 0;
  std::optional<uint64_t> free_memory_bytes = 0;
  for (const auto& [name, host] : inventory.hosts) {
    if (policy.accepts_host(*host)) {
      plan.set_destination_host_count(plan.destination_host_count() + 1);
      add_free_capacity(free_vm_count, host->record.max_vm_count(), host->load.vm_count);
      add_free_capacity(free_memory_bytes, host->record.vm_memory_capacity_bytes(), host->load.memory_bytes);
    }
  }
  if (free_vm_count) {
    plan.set_free_vm_count(*free_vm_count);
  }
  if (free_memory_bytes) {
    plan.set_free_memory_bytes(*free_memory_bytes);
  }
}

// Copies what placement reads, so that a dry run can add its planned moves to the loads.
HostMap copy_hosts(const HostMap& hosts) {
  HostMap copies;
  for (const auto& [name, host] : hosts) {
    Host& copy = *(copies[name] = std::make_shared<Host>());
    copy.record = host->record;
    copy.state = host->state;
    copy.load = host->load;
  }
  return copies;
}

// The controller cannot command such a host to start a migration.
bool is_unreachable(const Host& host) {
  return host.is_reporting() && host.diagnosis.cause == HostHealth::Cause::kAddress;
}

bool is_movable(const Group& group, const Host& source) {
  return group.record.has_vm() && source.is_reporting() && !is_unreachable(source) &&
         !source.stall_reasons.contains(group.get_id());
}

CapacityReservations::Claims list_claims(const Inventory& inventory, const v1::DrainRequest& request,
                                         const PlacementPolicy& policy) {
  CapacityReservations::Claims claims;
  for (const std::string& name : request.hosts()) {
    const Host& source = *inventory.hosts.at(name);
    for (const uint64_t group_id : source.group_ids) {
      if (const Group& group = *inventory.groups.at(group_id); is_movable(group, source)) {
        claims.push_back({&group, &policy});
      }
    }
  }
  return claims;
}

Result<> plan_move(HostSelector& selector, CapacityReservations& reservations, HostNameSet& changed_names,
                   const Group& group, const Host& source, v1::DrainPlan& plan) {
  if (!is_movable(group, source)) {
    return Failure(Error{ErrorCode::kFailedPrecondition, describe_blocking_group(group, source)});
  }
  const PlacementHints hints{
      .is_allowed = [&](const Host& host) { return reservations.has_unreserved_capacity(host, group); }};
  ASSIGN_OR_RETURN(const auto destination, selector.select_host(group.demand, hints));
  reservations.release_reservation(group);
  destination->load.add_demand(group.demand);
  changed_names.insert(destination->get_name());
  v1::PlannedMove& move = *plan.add_moves();
  move.set_vm(group.get_name());
  move.set_source_host(source.get_name());
  move.set_destination_host(destination->get_name());
  return {};
}

}  // namespace

PlacementPolicy make_placement_policy(const v1::DrainRequest& request) {
  const auto to_set = [](const auto& names) { return std::set<std::string>(names.begin(), names.end()); };
  return {.allowed_hosts = to_set(request.allowed_destinations()),
          .preferred_hosts = to_set(request.preferred_destinations()),
          .incoming_limit = make_migration_limit(request.max_per_destination())};
}

void add_blocker(v1::DrainHost& host, const std::string& kind, const std::string& name,
                 const std::string& reason) {
  if (host.blockers_size() < kMaxBlockerCount) {
    v1::Blocker& blocker = *host.add_blockers();
    blocker.set_kind(kind);
    blocker.set_name(name);
    blocker.set_reason(sanitize_reason(reason));
  }
}

std::string describe_blocking_group(const Group& group, const Host& host) {
  if (!group.record.has_vm()) {
    return fmt::format("the standalone disk is exported by host {}; transfer or detach it", host.get_name());
  }
  if (host.is_reporting() && host.stall_reasons.contains(group.get_id())) {
    return "the VM is stalled: " + host.stall_reasons.at(group.get_id());
  }
  if (group.migration) {
    return fmt::format("migration {} has no outcome yet: {}", group.migration->id(),
                       group.migration->status().reason());
  }
  if (!group.reason.empty()) {
    return group.reason;
  }
  return fmt::format("the VM is still on host {}{}", host.get_name(),
                     host.is_reporting() ? "" : ", which is not up");
}

v1::DrainHost make_drain_host(const Host& host) {
  v1::DrainHost status;
  status.set_name(host.get_name());
  status.set_vm_count_at_start(host.load.vm_count);
  status.set_remaining_vm_count(host.load.vm_count);
  status.set_dirty_bytes_at_start(host.cache.dirty_bytes());
  status.set_dirty_bytes(host.cache.dirty_bytes());
  return status;
}

Duration compute_drain_floor(const Inventory& inventory, const v1::DrainRequest& request) {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  const auto to_rate = [](uint64_t limit) { return limit == 0 ? kUnlimited : static_cast<double>(limit); };
  double storage_rate = 0;
  for (const auto& [server_id, server] : inventory.servers) {
    storage_rate += server.is_up() ? to_rate(server.record.status().max_bytes_per_second()) : 0;
  }
  double total_bytes = 0;
  double seconds = 0;
  for (const std::string& name : request.hosts()) {
    const double dirty_bytes = inventory.hosts.at(name)->cache.dirty_bytes();
    total_bytes += dirty_bytes;
    seconds = std::max(seconds, dirty_bytes / to_rate(request.max_bytes_per_second()));
  }
  if (storage_rate > 0) {
    seconds = std::max(seconds, kReplicaCount * total_bytes / storage_rate);
  }
  return Duration(static_cast<int64_t>(std::min(1e9 * seconds, 1e18)));
}

v1::Drain summarize_drain(const Context& context, const Drain& drain) {
  v1::Drain summary = drain.record;
  const int64_t end_time_ns = drain.is_active() ? context.get_wall_time_ns() : summary.end_time_ns();
  summary.set_elapsed_ns(std::max<int64_t>(0, end_time_ns - summary.start_time_ns()));
  if (drain.is_active()) {
    summary.set_state(v1::DRAIN_STATE_RUNNING);
  }
  Histogram pauses;
  v1::MigrationCounts& counts = *summary.mutable_migrations();
  for (const auto& [name, record] : drain.hosts) {
    v1::DrainHost& status = *summary.add_hosts() = record.status();
    if (!status.is_finished()) {
      const Host& host = *context.inventory.hosts.at(name);
      status.set_remaining_vm_count(host.load.vm_count);
      status.set_dirty_bytes(host.cache.dirty_bytes());
    }
    summary.set_vm_count_at_start(summary.vm_count_at_start() + status.vm_count_at_start());
    summary.set_remaining_vm_count(summary.remaining_vm_count() + status.remaining_vm_count());
    summary.set_dirty_bytes_at_start(summary.dirty_bytes_at_start() + status.dirty_bytes_at_start());
    summary.set_dirty_bytes(summary.dirty_bytes() + status.dirty_bytes());
    counts.set_active(counts.active() + status.active_migration_count());
    add_counts(counts, record.migrations());
    for (const uint64_t pause_ns : record.pauses_ns()) {
      pauses.record(pause_ns);
    }
  }
  v1::PauseSummary& pause = *summary.mutable_pause();
  pause.set_count(pauses.get_count());
  pause.set_p50_ns(pauses.get_quantile(0.5));
  pause.set_p99_ns(pauses.get_quantile(0.99));
  pause.set_max_ns(pauses.get_max());
  return summary;
}

Task<v1::DrainPlan> plan_drain(const Inventory& inventory, const v1::DrainRequest& request,
                               Duration migration_duration) {
  PlacementPolicy policy = make_placement_policy(request);
  policy.excluded_hosts.insert(request.hosts().begin(), request.hosts().end());
  const uint32_t destination_slot_count = std::exchange(policy.incoming_limit, {}).max_busy;
  const uint32_t source_slot_count = make_migration_limit(request.max_per_source()).max_busy;
  v1::DrainPlan plan;
  plan.set_is_feasible(true);
  describe_destinations(inventory, policy, plan);

  const HostMap current_hosts = inventory.hosts;
  const HostMap planned_hosts = copy_hosts(current_hosts);
  const auto changed_names = std::make_shared<HostNameSet>();
  CapacityReservations reservations;
  reservations.reserve_capacity(planned_hosts, {list_claims(inventory, request, policy)});
  HostSelector selector(planned_hosts, changed_names, std::move(policy));
  Duration duration = compute_drain_floor(inventory, request);
  for (const std::string& name : request.hosts()) {
    // The event loop must renew the leader's lease while a large wave is placed.
    co_await sleep_for(0s);
    const Host& source = *current_hosts.at(name);
    v1::DrainHost& status = *plan.add_hosts() = make_drain_host(source);
    if (!source.is_reporting()) {
      add_blocker(status, "host", name, "the host is not up");
    } else if (is_unreachable(source)) {
      add_blocker(status, "host", name, source.describe_state());
    }
    for (const uint64_t group_id : source.group_ids) {
      const Group& group = *inventory.groups.at(group_id);
      if (const Result<> move = plan_move(selector, reservations, *changed_names, group, source, plan);
          !move) {
        add_blocker(status, group.get_kind(), group.get_name(), move.error().message);
      }
    }
    plan.set_is_feasible(plan.is_feasible() && status.blockers().empty());
    plan.set_required_memory_bytes(plan.required_memory_bytes() + source.load.memory_bytes);
    plan.set_dirty_bytes(plan.dirty_bytes() + status.dirty_bytes());
    const int64_t round_count = align_up(source.load.vm_count, source_slot_count) / source_slot_count;
    duration = std::max(duration, round_count * migration_duration);
  }
  if (const int64_t slot_count = int64_t{plan.destination_host_count()} * destination_slot_count) {
    duration = std::max(duration, plan.moves_size() * migration_duration / slot_count);
  }
  plan.set_estimated_duration_ns(duration.count());
  co_return plan;
}

}  // namespace handoff::controller
