#include "controller/drain/drain_plan.h"

#include <fmt/ranges.h>

#include "base/common/units.h"
#include "base/io/combinators.h"
#include "controller/drain/drain_estimate.h"
#include "controller/drain/drain_order.h"
#include "controller/drain/drain_report.h"
#include "controller/placement/capacity_reservations.h"
#include "controller/state/group_record.h"
#include "protocol/methods/drain_methods.h"

namespace handoff::controller {
namespace {

constexpr Duration kMeasurementTimeout = 10s;
constexpr int kMaxWarningCount = 100;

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

// The controller cannot command such a host to start a migration.
bool is_unreachable(const Host& host) {
  return host.is_reporting() && host.diagnosis.cause == HostHealth::Cause::kAddress;
}

bool is_movable(const Group& group, const Host& source) {
  return group.record.has_vm() && source.is_reporting() && !is_unreachable(source) &&
         !source.stall_reasons.contains(group.get_id()) && check_vm_is_portable(group.record) &&
         !is_externally_managed(group.record);
}

CapacityReservations::Claims list_claims(const Inventory& inventory, const v1::DrainRequest& request,
                                         const PlacementPolicy& policy) {
  CapacityReservations::Claims claims;
  for (const std::string& name : request.hosts()) {
    const Host& source = *inventory.hosts.at(name);
    for (const GroupId group_id : source.group_ids) {
      if (const Group& group = *inventory.groups.at(group_id); is_movable(group, source)) {
        claims.push_back({&group, &policy});
      }
    }
  }
  return claims;
}

Result<> plan_move(const HostMap& hosts, HostSelector& selector, CapacityReservations& reservations,
                   HostNameSet& changed_names, const Group& group, const Host& source, v1::DrainPlan& plan) {
  if (!is_movable(group, source)) {
    return Failure(Error{ErrorCode::kFailedPrecondition, describe_blocking_group(group, source)});
  }
  const PlacementHints hints{
      .is_allowed = [&](const Host& host) { return reservations.has_unreserved_capacity(host, group); }};
  ASSIGN_OR_RETURN(const auto destination, selector.select_host(get_migration_demand(hosts, group), hints));
  reservations.release_reservation(group);
  destination->load.add_demand(group.demand);
  changed_names.insert(destination->get_name());
  if (const auto& files = group.record.vm().qemu().domain().required_files();
      !files.empty() && plan.warnings_size() < kMaxWarningCount) {
    plan.add_warnings(fmt::format("vm {} moves only if host {} has these files: {}", group.get_name(),
                                  destination->get_name(), fmt::join(files, " ")));
  }
  if (group.load.memory().lacks_huge_pages() && plan.warnings_size() < kMaxWarningCount) {
    plan.add_warnings(
        fmt::format("vm {} has no huge pages, which doubles the CPU time of its migration; the log of host "
                    "{} has the cause",
                    group.get_name(), source.get_name()));
  }
  v1::PlannedMove& move = *plan.add_moves();
  move.set_vm(group.get_name());
  move.set_source_host(source.get_name());
  move.set_destination_host(destination->get_name());
  move.set_memory_bytes(get_populated_memory_bytes(group));
  move.set_memory_dirty_bytes_per_second(group.load.memory().dirty_bytes_per_second());
  return {};
}

void add_busy_guest_warnings(const Inventory& inventory, const Host& source, double bytes_per_second,
                             v1::DrainPlan& plan) {
  for (const GroupId group_id : source.group_ids) {
    const Group& group = *inventory.groups.at(group_id);
    if (const uint64_t dirty_rate = group.load.memory().dirty_bytes_per_second();
        has_unpredictable_end(dirty_rate, bytes_per_second) && plan.warnings_size() < kMaxWarningCount) {
      plan.add_warnings(fmt::format(
          "vm {} may be throttled or refused, which the estimate omits: dirty_rate={} transfer_rate={}",
          group.get_name(), format_bandwidth(dirty_rate),
          format_bandwidth(static_cast<uint64_t>(bytes_per_second))));
    }
  }
}

Result<> check_hosts_exist(const Inventory& inventory, const v1::DrainRequest& request) {
  for (const std::string& name : request.hosts()) {
    RETURN_IF_ERROR(inventory.find_host(name));
  }
  return {};
}

// All sources measure at once, each with another destination, so they compete as they would in the drain.
// A host whose measurement fails has no entry, and a warning in `plan`.
Task<MeasuredLoads> measure_hosts(Inventory& inventory, HostClient& host_client,
                                  const v1::DrainRequest& request, const PlacementPolicy& policy,
                                  v1::DrainPlan& plan) {
  std::vector<const Host*> destinations;
  for (const auto& [name, host] : inventory.hosts) {
    if (policy.accepts_host(*host)) {
      destinations.push_back(host.get());
    }
  }
  std::vector<Task<Result<wire::DrainMeasurement>>> calls;
  for (const std::string& name : request.hosts()) {
    wire::MeasureDrainRequest measurement;
    measurement.set_max_bytes_per_second(request.max_bytes_per_second());
    if (!destinations.empty()) {
      const Host& destination = *destinations[calls.size() % destinations.size()];
      measurement.set_destination_host(destination.get_name());
      measurement.set_destination_address(destination.record.address());
    }
    calls.push_back(host_client.call(name, wire::kMeasureDrain, std::move(measurement), kMeasurementTimeout));
  }
  MeasuredLoads loads;
  for (int index = 0; auto& load : co_await collect_results(std::move(calls))) {
    if (load) {
      loads[request.hosts(index)] = std::move(*load);
    } else if (plan.warnings_size() < kMaxWarningCount) {
      plan.add_warnings(
          fmt::format("the measurement of host {} failed, so its migrations may abort and the estimate may "
                      "be too short: {}",
                      request.hosts(index), load.error().message));
    }
    ++index;
  }
  co_return loads;
}

}  // namespace

Task<Result<v1::DrainPlan>> plan_drain(const TermContext& context, HostClient& host_client,
                                       const v1::DrainRequest& request) {
  Inventory& inventory = context.inventory;
  PlacementPolicy policy = make_placement_policy(request);
  policy.excluded_hosts.insert(request.hosts().begin(), request.hosts().end());
  policy.incoming_limit = {};
  v1::DrainPlan plan;
  MeasuredLoads loads;
  if (request.should_measure()) {
    loads = co_await measure_hosts(inventory, host_client, request, policy, plan);
    CO_RETURN_IF_ERROR(check_hosts_exist(inventory, request));
  }
  plan.set_is_feasible(true);
  plan.set_estimated_duration_ns(estimate_drain_duration(inventory, request, loads).count());
  describe_destinations(inventory, policy, plan);

  const HostMap current_hosts = inventory.hosts;
  const HostMap planned_hosts = copy_hosts(current_hosts);
  const auto changed_names = std::make_shared<HostNameSet>();
  CapacityReservations reservations;
  reservations.reserve_capacity(planned_hosts, {list_claims(inventory, request, policy)});
  HostSelector selector(planned_hosts, changed_names, std::move(policy));
  for (const std::string& name : request.hosts()) {
    // The event loop must renew the leader's lease while a large wave is placed.
    co_await sleep_for(0s);
    const Host& source = *current_hosts.at(name);
    v1::DrainHost& status = *plan.add_hosts() = make_drain_host(inventory, source, request);
    if (!source.is_reporting()) {
      add_blocker(status, "host", name, "the host is not up");
    } else if (is_unreachable(source)) {
      add_blocker(status, "host", name, source.describe_state());
    }
    for (const std::string& domain_name : source.unmanaged_domains) {
      // The report may be older than an adoption.
      if (const auto vm = inventory.find_vm(domain_name); !vm || !(*vm)->hosts.contains(name)) {
        add_unmanaged_domain(status, domain_name);
      }
    }
    for (const Group* group : list_groups_in_drain_order(inventory, source)) {
      if (const Result<> move =
              plan_move(current_hosts, selector, reservations, *changed_names, *group, source, plan);
          !move) {
        add_blocker(status, get_blocker_kind(*group), group->get_name(), move.error().message);
      }
    }
    const double measured_rate = loads.contains(name) ? loads.at(name).link_bytes_per_second() : 0;
    add_busy_guest_warnings(inventory, source,
                            api::get_lower_bandwidth(status.link_bytes_per_second(), measured_rate), plan);
    plan.set_is_feasible(plan.is_feasible() && status.blockers().empty());
    plan.set_required_memory_bytes(plan.required_memory_bytes() + source.load.memory_bytes);
    plan.set_memory_bytes(plan.memory_bytes() + status.memory_bytes_at_start());
    plan.set_dirty_bytes(plan.dirty_bytes() + status.dirty_bytes());
  }
  co_return plan;
}

}  // namespace handoff::controller
