#include "controller/handlers/cluster_summary.h"

#include "base/common/units.h"
#include "controller/handlers/catalog_methods.h"
#include "controller/handlers/damage_status.h"
#include "controller/handlers/drain_metrics.h"
#include "controller/handlers/pool_status.h"
#include "controller/state/vm_state.h"
#include "controller/term/term.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

void add_node(v1::ClusterStatus& status, const char* role, const auto& descriptor, v1::NodeState state) {
  v1::Node& node = *status.add_nodes();
  node.set_name(descriptor.name());
  node.set_role(role);
  node.set_state(state);
  node.set_address(descriptor.address());
}

const char* get_cause_label(HostHealth::Cause cause) {
  switch (cause) {
    case HostHealth::Cause::kNone:
      return "none";
    case HostHealth::Cause::kAddress:
      return "address";
    case HostHealth::Cause::kStorage:
      return "storage";
    case HostHealth::Cause::kVmFailures:
      return "vm_failures";
  }
}

void add_state_metrics(const LeadershipTerm& term, const v1::ClusterStatus& status,
                       MetricsSnapshot& metrics) {
  for (const char* role : {"storage", "host"}) {
    for (int state = v1::NodeState_MIN; state <= v1::NodeState_MAX; ++state) {
      const auto is_match = [&](const v1::Node& node) {
        return node.role() == role && node.state() == state;
      };
      metrics.add_gauge("handoff_controller_nodes", "Hosts and storage servers by state.",
                        std::count_if(status.nodes().begin(), status.nodes().end(), is_match),
                        {{"role", role}, {"state", wire::get_enum_name(static_cast<v1::NodeState>(state))}});
    }
  }
  for (const auto& [name, host] : term.inventory.hosts) {
    if (host->state == v1::NODE_STATE_UNHEALTHY) {
      metrics.add_gauge("handoff_controller_host_unhealthy", "1 for each host in the state unhealthy.", 1,
                        {{"host", name}, {"cause", get_cause_label(host->diagnosis.cause)}});
    }
  }
  std::array<uint64_t, v1::VmState_ARRAYSIZE> vm_counts{};
  for (const auto& [name, group] : term.inventory.vms) {
    ++vm_counts.at(get_vm_state(term.inventory, *group));
  }
  for (int state = v1::VmState_MIN; state <= v1::VmState_MAX; ++state) {
    metrics.add_gauge("handoff_controller_vms", "VMs by state.", vm_counts.at(state),
                      {{"state", wire::get_enum_name(static_cast<v1::VmState>(state))}});
  }
}

void add_migration_metrics(const MigrationStatistics& statistics, MetricsSnapshot& metrics) {
  metrics.add_gauge("handoff_controller_active_migrations", "Migrations without an outcome.",
                    statistics.active_count);
  for (int outcome = wire::MIGRATION_OUTCOME_COMPLETED; outcome <= wire::MigrationOutcome_MAX; ++outcome) {
    const auto count = statistics.outcome_counts.find(static_cast<wire::MigrationOutcome>(outcome));
    metrics.add_counter("handoff_controller_migrations_total", "Ended migrations by outcome.",
                        count == statistics.outcome_counts.end() ? 0 : count->second,
                        {{"outcome", wire::get_enum_name(static_cast<wire::MigrationOutcome>(outcome))}});
  }
  metrics.add_duration_histogram("handoff_controller_migration_pause_seconds",
                                 "Guest pauses, as the hosts report them.", statistics.pauses);
  metrics.add_duration_histogram("handoff_controller_migration_duration_seconds",
                                 "Durations of completed migrations.", statistics.completed_durations);
}

<<<<<<< released
// Returns null if the guest runs normally. Stalled storage precedes a network fault, and QEMU cannot answer
// while it waits for it.
const VmCondition* find_vm_condition(const Host& host, const Group& group) {
  const auto found = host.vm_conditions.find(group.get_id());
  const bool is_reported =
      found != host.vm_conditions.end() && !((found->second.condition == wire::VM_CONDITION_UNRESPONSIVE ||
                                              found->second.condition == wire::VM_CONDITION_DISCONNECTED) &&
                                             host.stall_reasons.contains(group.get_id()));
  return is_reported ? &found->second : nullptr;
}

v1::VmState get_condition_state(wire::VmCondition condition) {
  static const std::map<wire::VmCondition, v1::VmState> kStates{
      {wire::VM_CONDITION_PANICKED, v1::VM_STATE_PANICKED},
      {wire::VM_CONDITION_IO_ERROR, v1::VM_STATE_IO_ERROR},
      {wire::VM_CONDITION_INTERNAL_ERROR, v1::VM_STATE_INTERNAL_ERROR},
      {wire::VM_CONDITION_SUSPENDED, v1::VM_STATE_SUSPENDED},
      {wire::VM_CONDITION_PAUSED, v1::VM_STATE_PAUSED},
      {wire::VM_CONDITION_UNRESPONSIVE, v1::VM_STATE_UNRESPONSIVE},
      {wire::VM_CONDITION_DISCONNECTED, v1::VM_STATE_DISCONNECTED}};
  return kStates.contains(condition) ? kStates.at(condition) : v1::VM_STATE_UNKNOWN;
}

// A migration's destination runs the guest before it is recorded as the owner. Precondition: the record of
// `group` has an owner.
const Host& get_guest_host(const LeadershipTerm& term, const Group& group) {
  if (group.migration) {
    const auto destination = term.inventory.find_host(group.migration->destination_host());
    if (destination && (*destination)->state != v1::NODE_STATE_DOWN &&
        (*destination)->running_group_ids.contains(group.get_id())) {
      return **destination;
    }
  }
  return *term.inventory.hosts.at(group.record.owner().host());
}

// The end of a daemon's process looks the same whether it restarts or its machine powers off.
bool is_silent_after_stop(const LeadershipTerm& term, const Host& host) {
  return host.record.is_restarting() && !host.is_timed_out &&
         get_time() > host.reports.get_last_report_time() + term.context.options.node_timeout;
}

||||||| 3101ec1
// Returns null if the guest runs normally. QEMU cannot answer while it waits for stalled storage.
const VmCondition* find_vm_condition(const Host& host, const Group& group) {
  const auto found = host.vm_conditions.find(group.get_id());
  const bool is_reported =
      found != host.vm_conditions.end() && !(found->second.condition == wire::VM_CONDITION_UNRESPONSIVE &&
                                             host.stall_reasons.contains(group.get_id()));
  return is_reported ? &found->second : nullptr;
}

v1::VmState get_condition_state(wire::VmCondition condition) {
  static const std::map<wire::VmCondition, v1::VmState> kStates{
      {wire::VM_CONDITION_PANICKED, v1::VM_STATE_PANICKED},
      {wire::VM_CONDITION_IO_ERROR, v1::VM_STATE_IO_ERROR},
      {wire::VM_CONDITION_INTERNAL_ERROR, v1::VM_STATE_INTERNAL_ERROR},
      {wire::VM_CONDITION_SUSPENDED, v1::VM_STATE_SUSPENDED},
      {wire::VM_CONDITION_PAUSED, v1::VM_STATE_PAUSED},
      {wire::VM_CONDITION_UNRESPONSIVE, v1::VM_STATE_UNRESPONSIVE}};
  return kStates.contains(condition) ? kStates.at(condition) : v1::VM_STATE_UNKNOWN;
}

=======
>>>>>>> f59c5a9
}  // namespace

<<<<<<< released
v1::VmState get_vm_state(const LeadershipTerm& term, const Group& group) {
  return group.migration ? v1::VM_STATE_MIGRATING : get_guest_state(term, group);
}

v1::VmState get_guest_state(const LeadershipTerm& term, const Group& group) {
  if (!group.record.should_run()) {
    return is_attached(group.record) ? v1::VM_STATE_STOPPING : v1::VM_STATE_STOPPED;
  }
  if (!group.record.has_owner() || !group.record.opening_host().empty()) {
    return v1::VM_STATE_STARTING;
  }
  const Host& host = get_guest_host(term, group);
  if (host.state == v1::NODE_STATE_DOWN || is_silent_after_stop(term, host)) {
    return v1::VM_STATE_UNKNOWN;
  }
  // A migration's source ends its copy before the destination is recorded as the owner.
  if (!group.migration && has_guest_ended(host, group)) {
    return v1::VM_STATE_STARTING;
  }
  if (const VmCondition* condition = find_vm_condition(host, group)) {
    return get_condition_state(condition->condition);
  }
  return host.stall_reasons.contains(group.get_id()) ? v1::VM_STATE_STALLED : v1::VM_STATE_RUNNING;
}

std::string get_vm_reason(const LeadershipTerm& term, const Group& group) {
  const auto host = term.inventory.find_host(group.record.owner().host()).value_or(nullptr);
  if (const VmCondition* condition =
          host && host->is_reporting() ? find_vm_condition(*host, group) : nullptr) {
    return condition->reason;
  }
  if (host && host->is_reporting() && host->stall_reasons.contains(group.get_id())) {
    return host->stall_reasons.at(group.get_id());
  }
  if (host && host->is_reporting() && group.reason.empty() && has_guest_ended(*host, group)) {
    return fmt::format("the guest has ended, and host {} still has its disks", host->get_name());
  }
  if (host && is_silent_after_stop(term, *host) && group.reason.empty() && group.record.should_run()) {
    return fmt::format(
        "the daemon of host {} has stopped, and the guest may have ended with its machine; "
        "the VM restarts elsewhere unless the daemon returns within {} of its last report or of a later "
        "failover",
        host->get_name(), format_duration(term.context.options.host_restart_timeout));
  }
  return group.reason.empty() && group.record.should_run() ? describe_crashes(group) : group.reason;
}

||||||| 3101ec1
v1::VmState get_vm_state(const LeadershipTerm& term, const Group& group) {
  if (group.migration) {
    return v1::VM_STATE_MIGRATING;
  }
  if (!group.record.should_run()) {
    return is_attached(group.record) ? v1::VM_STATE_STOPPING : v1::VM_STATE_STOPPED;
  }
  if (!group.record.has_owner() || !group.record.opening_host().empty()) {
    return v1::VM_STATE_STARTING;
  }
  const Host& host = *term.inventory.hosts.at(group.record.owner().host());
  if (host.state == v1::NODE_STATE_DOWN) {
    return v1::VM_STATE_UNKNOWN;
  }
  if (const VmCondition* condition = find_vm_condition(host, group)) {
    return get_condition_state(condition->condition);
  }
  return host.stall_reasons.contains(group.get_id()) ? v1::VM_STATE_STALLED : v1::VM_STATE_RUNNING;
}

std::string get_vm_reason(const LeadershipTerm& term, const Group& group) {
  const auto host = term.inventory.find_host(group.record.owner().host()).value_or(nullptr);
  if (const VmCondition* condition =
          host && host->is_reporting() ? find_vm_condition(*host, group) : nullptr) {
    return condition->reason;
  }
  if (host && host->is_reporting() && host->stall_reasons.contains(group.get_id())) {
    return host->stall_reasons.at(group.get_id());
  }
  return group.reason.empty() && group.record.should_run() ? describe_crashes(group) : group.reason;
}

=======
>>>>>>> f59c5a9
v1::ClusterStatus summarize_cluster(const LeadershipTerm& term) {
  const Inventory& inventory = term.inventory;
  v1::ClusterStatus status;
  for (const auto& [name, server] : inventory.list_visible_servers()) {
    if (!server->record.is_superseded()) {
      add_node(status, "storage", server->get_descriptor(), server->state);
      status.mutable_nodes()->rbegin()->set_certificate_expiry_time_ns(
          server->record.status().certificate_expiry_time_ns());
      status.mutable_nodes()->rbegin()->set_platform(wire::get_enum_name(server->record.status().platform()));
      if (!server->is_up() && !server->address_check.is_reachable()) {
        status.mutable_nodes()->rbegin()->set_reason(server->address_check.get_failure_cause());
      }
    }
    if (server->is_up()) {
      status.set_storage_capacity_bytes(status.storage_capacity_bytes() +
                                        server->record.status().capacity_bytes());
      status.set_storage_used_bytes(status.storage_used_bytes() + server->record.status().used_bytes());
    }
  }
  for (const auto& [name, host] : inventory.hosts) {
    add_node(status, "host", host->record, host->state);
    status.mutable_nodes()->rbegin()->set_reason(host->describe_state());
    status.mutable_nodes()->rbegin()->set_certificate_expiry_time_ns(host->certificate_expiry_time_ns);
    status.mutable_nodes()->rbegin()->set_platform(host->platform ? wire::get_enum_name(*host->platform)
                                                                  : "");
  }
  for (const auto& [name, disk] : inventory.disks) {
    status.set_provisioned_bytes(status.provisioned_bytes() + disk.record.volume().size());
  }
  *status.mutable_replica_health() = term.repair.compute_health();
  // The logs that outdated records lack may be in any state, so an operator must not see a healthy pool.
  if (v1::ReplicaHealth& health = *status.mutable_replica_health(); term.catalog.is_outdated()) {
    health.set_log_count(std::max(health.log_count(), health.unavailable_log_count() + 1));
    health.set_degraded_log_count(health.log_count() - health.unavailable_log_count());
    health.set_unhealthy_log_count(health.log_count());
  }
  *status.mutable_catalog() = describe_catalog(term);
  if (status.catalog().is_read_only()) {
    status.add_warnings(status.catalog().reason());
  }
  if (status.catalog().unconfirmed_count() > 0) {
    status.add_warnings(fmt::format("{} records have no effect until 'handoff catalog confirm'",
                                    status.catalog().unconfirmed_count()));
  }
  add_pool_status(term, status);
  add_damage_status(inventory, status);
  status.set_vm_count(inventory.vms.size());
  status.set_disk_count(inventory.disks.size());
  status.set_image_count(
      std::ranges::count_if(inventory.images, [](const auto& entry) { return entry.second.is_complete(); }));
  status.set_active_migration_count(term.migrations.get_statistics().active_count);
  return status;
}

void add_term_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  const v1::ClusterStatus status = summarize_cluster(term);
  const v1::ReplicaHealth& health = status.replica_health();
  const auto add_gauge = [&](const std::string& name, std::string_view help, uint64_t value) {
    metrics.add_gauge("handoff_controller_" + name, help, value);
  };
  add_gauge("catalog_is_read_only", "1 while the leader refuses commands, and restarts and repairs nothing.",
            status.catalog().is_read_only() ? 1 : 0);
  add_gauge("unconfirmed_records", "VMs, disks and images that await a confirmation after a recovery.",
            status.catalog().unconfirmed_count());
  add_gauge("disks", "Disks.", status.disk_count());
  add_gauge("provisioned_bytes", "The sum of the sizes of all disks.", status.provisioned_bytes());
  add_gauge("storage_capacity_bytes", "Capacity of the storage servers that are up.",
            status.storage_capacity_bytes());
  add_gauge("storage_used_bytes", "Used space of the storage servers that are up.",
            status.storage_used_bytes());
  add_gauge("storage_live_bytes", "Used space without garbage.", status.storage_live_bytes());
  add_gauge("storage_machines", "Machines that run storage servers.", status.storage_machine_count());
  add_gauge("misplaced_logs", "Logs with two replicas in one failure domain.", health.misplaced_log_count());
  for (const v1::FullStorageServer& server : status.full_storage_servers()) {
    metrics.add_gauge("handoff_controller_full_server_vms", "VMs with a replica on a server that is full.",
                      server.vm_count(), {{"server", server.name()}});
  }
  add_gauge("logs", "Replicated logs.", health.log_count());
  add_gauge("degraded_logs", "Logs with a quorum, but with an unhealthy or misplaced replica.",
            health.degraded_log_count());
  add_gauge("unavailable_logs", "Logs without a healthy quorum.", health.unavailable_log_count());
  add_gauge("repairing_logs", "Logs with a queued or running repair.", health.repairing_log_count());
  add_gauge("active_drains", "Drains that have not ended.", term.drains.get_active_count());
  add_state_metrics(term, status, metrics);
  add_migration_metrics(term.migrations.get_statistics(), metrics);
  add_drain_metrics(term, metrics);
}

}  // namespace handoff::controller
