#include "controller/handlers/cluster_summary.h"

#include "controller/context/vm_state.h"
#include "controller/handlers/catalog_methods.h"
#include "controller/handlers/damage_status.h"
#include "controller/handlers/drain_metrics.h"
#include "controller/handlers/pool_status.h"
#include "controller/placement/zones.h"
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
  node.set_zone(descriptor.zone());
}

void describe_process(const wire::StorageStatus& report, v1::Node& node) {
  node.set_version(report.software_version());
  node.set_boot_id(report.boot_id());
  node.set_incarnation(report.incarnation());
  *node.mutable_machine_addresses() = report.machine_addresses();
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
    ++vm_counts.at(get_vm_state(term.context, *group));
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

}  // namespace

v1::ClusterStatus summarize_cluster(const LeadershipTerm& term) {
  const Inventory& inventory = term.inventory;
  v1::ClusterStatus status;
  for (const auto& [name, server] : inventory.list_visible_servers()) {
    if (!server->record.is_superseded()) {
      add_node(status, "storage", server->get_descriptor(), server->state);
      describe_process(server->record.status(), *status.mutable_nodes()->rbegin());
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
    status.mutable_nodes()->rbegin()->set_version(host->software_version);
    status.mutable_nodes()->rbegin()->set_boot_id(host->boot_id);
    status.mutable_nodes()->rbegin()->set_reason(host->describe_state());
    status.mutable_nodes()->rbegin()->set_certificate_expiry_time_ns(host->certificate_expiry_time_ns);
    status.mutable_nodes()->rbegin()->set_platform(host->platform ? wire::get_enum_name(*host->platform)
                                                                  : "");
  }
  status.set_provisioned_bytes(inventory.provisioned_bytes);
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
  add_zone_status(inventory, status);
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
    if (!server.refuses_only_growth()) {
      metrics.add_gauge("handoff_controller_full_server_vms", "VMs with a replica on a server that is full.",
                        server.vm_count(), {{"server", server.name()}});
    }
  }
  add_refused_disk_metrics(term.inventory, metrics);
  for (const v1::Zone& zone : status.zones()) {
    metrics.add_gauge("handoff_controller_zone_is_lost",
                      "1 while most hosts or most storage servers of the zone are down.",
                      zone.is_lost() ? 1 : 0, {{"zone", zone.name()}});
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
