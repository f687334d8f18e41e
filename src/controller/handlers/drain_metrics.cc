#include "controller/handlers/drain_metrics.h"

#include "controller/term/term.h"

namespace handoff::controller {
namespace {

void add_host_metrics(const v1::DrainHost& host, MetricsSnapshot& metrics) {
  const auto add_gauge = [&](const std::string& name, std::string_view help, double value) {
    metrics.add_gauge(name, help, value, {{"host", host.name()}});
  };
  add_gauge("handoff_controller_drain_remaining_vms", "VMs on a draining host.", host.remaining_vm_count());
  add_gauge("handoff_controller_drain_memory_sent_bytes", "RAM that a draining host has sent.",
            host.memory_sent_bytes());
  add_gauge("handoff_controller_drain_memory_remaining_bytes", "RAM that a draining host has yet to send.",
            host.memory_remaining_bytes());
  if (host.has_estimated_remaining_ns()) {
    add_gauge("handoff_controller_drain_remaining_seconds", "Estimated time until a draining host is empty.",
              to_seconds(Duration(host.estimated_remaining_ns())));
  }
}

void add_migration_metrics(const v1::Migration& migration, MetricsSnapshot& metrics) {
  const auto add_gauge = [&](const std::string& name, std::string_view help, double value) {
    metrics.add_gauge(name, help, value, {{"vm", migration.vm()}});
  };
  const wire::MemoryProgress& memory = migration.status().memory();
  add_gauge("handoff_controller_migration_memory_sent_bytes", "RAM that a running migration has sent.",
            memory.sent_bytes());
  add_gauge("handoff_controller_migration_memory_remaining_bytes", "RAM that remains in its current pass.",
            memory.remaining_bytes());
  add_gauge("handoff_controller_migration_memory_dirty_bytes_per_second",
            "The rate at which its guest writes RAM.", memory.dirty_bytes_per_second());
  add_gauge("handoff_controller_migration_throttle_ratio",
            "The share of the time for which its vCPUs are stopped.", memory.throttle_percentage() / 100.0);
  const wire::Brownout& brownout = migration.status().brownout();
  add_gauge("handoff_controller_migration_cpu_throttle_seconds",
            "For how long its vCPUs have been throttled.", to_seconds(Duration(brownout.cpu_throttle_ns())));
  add_gauge("handoff_controller_migration_write_throttle_seconds",
            "For how long its writes have been throttled.",
            to_seconds(Duration(brownout.write_throttle_ns())));
  add_gauge("handoff_controller_migration_write_delay_seconds", "The mean delay of its throttled writes.",
            to_seconds(Duration(brownout.mean_write_delay_ns())));
  if (migration.has_estimated_remaining_ns()) {
    add_gauge("handoff_controller_migration_remaining_seconds",
              "Estimated time until a running migration switches over.",
              to_seconds(Duration(migration.estimated_remaining_ns())));
  }
}

}  // namespace

void add_drain_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  metrics.add_counter("handoff_controller_memory_sent_bytes_total", "RAM that all migrations have sent.",
                      term.migrations.get_statistics().memory_sent_bytes);
  metrics.add_duration_histogram("handoff_controller_cpu_brownout_seconds",
                                 "For how long each migration that throttled its guest's vCPUs did so.",
                                 term.migrations.get_statistics().cpu_throttle_durations);
  metrics.add_duration_histogram("handoff_controller_write_brownout_seconds",
                                 "For how long each migration that throttled its guest's writes did so.",
                                 term.migrations.get_statistics().write_throttle_durations);
  for (const auto& [drain_id, drain] : term.inventory.drains) {
    if (drain->is_active()) {
      const v1::Drain summary = term.drains.describe_drain(*drain);
      for (const v1::DrainHost& host : summary.hosts()) {
        if (!host.is_finished()) {
          add_host_metrics(host, metrics);
        }
      }
    }
  }
  for (const v1::Migration* migration : term.migrations.list_active_migrations()) {
    if (migration->status().has_memory()) {
      add_migration_metrics(*migration, metrics);
    }
  }
}

}  // namespace handoff::controller
