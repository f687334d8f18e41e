#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

// In a template, {path} stands for that field of the result, with the unit that its keys imply.
constexpr std::pair<std::string_view, std::string_view> kRows[] = {
    {"Scenario", "{scenario}, seed {seed}"},
    {"Fleet", "{fleet.hosts} hosts, {fleet.storage_servers} storage servers, {fleet.vms} VMs"},
    {"Guest pause", "p50 {pause_ms.p50}, p99 {pause_ms.p99}, max {pause_ms.max} ({pause_ms.count} pauses)"},
    {"  Stand-ins", "p50 {stand_in_pause_ms.p50}, p99 {stand_in_pause_ms.p99}, max {stand_in_pause_ms.max}"},
    {"  Linux guests",
     "p50 {linux_guests.pause_ms.p50}, p99 {linux_guests.pause_ms.p99}, max {linux_guests.pause_ms.max}"},
    {"    Ping gap",
     "p50 {linux_guests.ping_gap_ms.p50}, max {linux_guests.ping_gap_ms.max}; before the moves, p50 "
     "{linux_guests.ping_gap_before_ms.p50}, max {linux_guests.ping_gap_before_ms.max}"},
    {"    I/O gap",
     "p50 {linux_guests.io_gap_ms.p50}, max {linux_guests.io_gap_ms.max}; before the moves, p50 "
     "{linux_guests.io_gap_before_ms.p50}, max {linux_guests.io_gap_before_ms.max}"},
    {"    Throughput",
     "during/before: disk {linux_guests.disk_throughput.ratio}, RAM "
     "{linux_guests.memory_throughput.ratio}"},
    {"  Host-side bound", "p50 {host_pause_ms.p50}, p99 {host_pause_ms.p99}, max {host_pause_ms.max}"},
    {"  Parts, p50",
     "stop {pause_breakdown_ms.stop.p50}, flush {pause_breakdown_ms.flush.p50}, transfer "
     "{pause_breakdown_ms.transfer.p50}, peer {pause_breakdown_ms.peer_round_trip.p50}, load "
     "{pause_breakdown_ms.load.p50}"},
    {"",
     "storage round trip {pause_breakdown_ms.storage_round_trip.p50}, queue "
     "{pause_breakdown_ms.storage_queue.p50}, sync {pause_breakdown_ms.storage_sync.p50}, resume "
     "{pause_breakdown_ms.resume.p50}"},
    {"  Parts, p99",
     "stop {pause_breakdown_ms.stop.p99}, flush {pause_breakdown_ms.flush.p99}, transfer "
     "{pause_breakdown_ms.transfer.p99}, peer {pause_breakdown_ms.peer_round_trip.p99}, load "
     "{pause_breakdown_ms.load.p99}"},
    {"",
     "storage round trip {pause_breakdown_ms.storage_round_trip.p99}, queue "
     "{pause_breakdown_ms.storage_queue.p99}, sync {pause_breakdown_ms.storage_sync.p99}, resume "
     "{pause_breakdown_ms.resume.p99}"},
    {"Migrations",
     "{migrations.completed} completed, {migrations.aborted} aborted, {migrations.refused} refused, "
     "{migrations.cancelled} cancelled, {migrations.failed} failed"},
    {"",
     "{attempts_per_vm.mean} attempts per VM, {vms_left_behind} VMs left behind, {migrations_per_hour} per "
     "hour"},
    {"Brownout",
     "{cpu_throttle_ms.count} CPU throttles, max {cpu_throttle_ms.max}; {write_throttle_ms.count} write "
     "throttles, max {write_throttle_ms.max}"},
    {"Drain time", "{drain_seconds} for {dirty_bytes_at_start} dirty; floor {drain_floor_seconds}"},
    {"Migrating guests",
     "longest stall {migrating_guests.longest_stall_ms}, completed/offered load "
     "{migrating_guests.throughput_ratio}"},
    {"  Read p99",
     "{migrating_guests.read_p99_ms.before} before, {migrating_guests.read_p99_ms.after_resume} after "
     "resume"},
    {"Other VMs' read p99", "{bystanders.read_p99_ms.before} before, {bystanders.read_p99_ms.during} during"},
    {"Other VMs' flush p99",
     "{bystanders.flush_p99_ms.before} before, {bystanders.flush_p99_ms.during} during"},
    {"Cache hit ratio",
     "{cache.hit_ratio.before} before, {cache.hit_ratio.after_resume} on destinations after resume"},
    {"Base images", "{base_refetch_bytes} read from storage, {cache.base_evicted_bytes} evicted"},
    {"Storage reads",
     "{storage.read_bytes_per_second.before} before, {storage.read_bytes_per_second.during} during"},
    {"Storage writes",
     "amplification {storage.write_amplification}, {storage.stale_epoch_rejections} stale-epoch rejections"},
    {"Pool at time 0",
     "live/capacity {pool.live_ratio}, written/live {pool.overwrite_ratio}, {pool.max_shard_extent_count} "
     "extents in a shard"},
    {"  During the moves", "{pool.drain_relocated_bytes} relocated by garbage collection"},
    {"Displaced VMs", "{displaced_vms.count}, all running elsewhere after {displaced_vms.takeover_seconds}"},
    {"Surviving guests",
     "longest stall {surviving_guests.longest_stall_ms}, {surviving_guests.restarted_vm_count} restarted"},
    {"Between zones",
     "reads {zone_traffic.reads.between_zone_bytes}, writes {zone_traffic.writes.between_zone_bytes}, "
     "replication "
     "{zone_traffic.replication.between_zone_bytes}, migrations "
     "{zone_traffic.migrations.between_zone_bytes}"},
    {"Within zones",
     "reads {zone_traffic.reads.within_zone_bytes}, writes {zone_traffic.writes.within_zone_bytes}, "
     "replication "
     "{zone_traffic.replication.within_zone_bytes}, migrations {zone_traffic.migrations.within_zone_bytes}"},
    {"Checked",
     "{checks.checked_read_count} reads, {checks.audited_bytes} on {checks.audited_disk_count} disks, the "
     "replicas of {checks.compared_log_count} logs"},
    {"VMs", "{vms_stuck} unresponsive, {vms_running_twice} running twice, {vm_restart_count} restarts"},
};
constexpr std::string_view kUsageTemplate =
    "peak {peak_process_memory_bytes} and {peak_process_descriptors} descriptors per process; CPU "
    "{cpu_seconds}";
constexpr std::string_view kDeliveryTemplate =
    "{delayed_bytes} delivered late, {replayed_bytes} of it replayed; {stale_epoch_rejections} stale-epoch "
    "rejections";

std::string format_field(const Json& value, const std::string& path) {
  if (!value.is_number()) {
    return value.is_null() ? "n/a" : value.get<std::string>();
  }
  return report::format_number_field(path, value);
}

// Returns nothing if every field is null.
std::string format_row(std::string_view label, std::string_view text_template, const Json& object) {
  std::string row = fmt::format("{:<21}", label);
  bool has_value = false;
  for (size_t start = text_template.find('{'); start != std::string_view::npos;
       start = text_template.find('{')) {
    const size_t end = text_template.find('}');
    const std::string path(text_template.substr(start + 1, end - start - 1));
    const Json& value = *report::find_field(object, path);
    has_value |= !value.is_null();
    row.append(text_template.substr(0, start)).append(format_field(value, path));
    text_template.remove_prefix(end + 1);
  }
  return has_value ? row.append(text_template) + "\n" : "";
}

}  // namespace

std::string format_summary(const Json& result) {
  std::string text;
  for (const auto& [label, text_template] : kRows) {
    text += format_row(label, text_template, result);
  }
  if (result["checks"]["file_system_count"] > 0) {
    text += format_row("File systems", "e2fsck -fn ran on {checks.file_system_count} exported disks", result);
  }
  for (const auto& [role, usage] : result["resources"].items()) {
    text += format_row("Usage: " + role, kUsageTemplate, usage);
  }
  for (const auto& [index, fault] : result["faults"].items()) {
    const char* text_template =
        fault["phase"].is_null() ? "{kind}, fired {fired_count}x" : "{kind} at {phase}, fired {fired_count}x";
    text += format_row("Fault " + index, text_template, fault);
    text += format_row("", kDeliveryTemplate, fault);
  }
  for (const auto& [label, key] :
       {std::pair("Note", "notes"), {"Violation", "violations"}, {"Error", "errors"}}) {
    for (const Json& line : result[key]) {
      text += format_row(label, "{line}", {{"line", line}});
    }
  }
  const bool is_checked = !result["violation_count"].is_null();
  return text + format_row("Result",
                           is_checked ? "{verdict}: {violation_count} violations"
                                      : "{verdict}: violations were NOT CHECKED",
                           result);
}

}  // namespace handoff::bench
