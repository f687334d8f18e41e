#include "controller/handlers/pool_status.h"

#include <fmt/ranges.h>

#include "controller/placement/failure_domains.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/layer_chain.h"
#include "controller/storage/volume_usage.h"

namespace handoff::controller {
namespace {

constexpr int kMaxListedNameCount = 100;
constexpr int kMaxWarningDiskCount = 5;
constexpr size_t kMaxRefusedDiskSeriesCount = 1000;
constexpr int kMaxUnrecordedWarningCount = 20;

// The first of `disks` has grown the most.
std::vector<const Disk*> list_refused_disks(const Inventory& inventory, const StorageServer& server) {
  std::vector<const Disk*> disks;
  for (const LogId log_id : decode_ids<LogId>(server.record.status().refused_log_ids())) {
    const auto log = inventory.logs.find(log_id);
    const Disk* const disk =
        log == inventory.logs.end() ? nullptr : find_owning_disk(inventory, log->second.record);
    if (disk != nullptr && !contains_value(disks, disk)) {
      disks.push_back(disk);
    }
  }
  return disks;
}

// Returns an empty string for a standalone disk.
std::string find_vm_name(const Inventory& inventory, const Disk& disk) {
  const auto group = inventory.find_group(disk.group_id);
  return group ? (*group)->record.vm().name() : "";
}

v1::FullStorageServer describe_full_server(const Inventory& inventory, const StorageServer& server) {
  std::set<std::string> disk_names;
  std::set<std::string> vm_names;
  const auto add_disk = [&](const Disk* disk) {
    if (disk != nullptr) {
      disk_names.insert(disk->record.name());
      vm_names.insert(find_vm_name(inventory, *disk));
    }
  };
  const bool refuses_only_growth = server.record.status().refuses_only_growth();
  if (refuses_only_growth) {
    std::ranges::for_each(list_refused_disks(inventory, server), add_disk);
  } else {
    for (const LogId log_id : server.log_ids) {
      add_disk(find_owning_disk(inventory, inventory.logs.at(log_id).record));
    }
  }
  vm_names.erase("");
  const auto copy_first_names = [](const std::set<std::string>& names, auto* field) {
    field->Add(names.begin(), std::ranges::next(names.begin(), kMaxListedNameCount, names.end()));
  };
  v1::FullStorageServer description;
  description.set_name(server.get_name());
  description.set_refuses_only_growth(refuses_only_growth);
  description.set_disk_count(disk_names.size());
  copy_first_names(disk_names, description.mutable_disks());
  description.set_vm_count(vm_names.size());
  copy_first_names(vm_names, description.mutable_vms());
  return description;
}

void add_full_server(const Inventory& inventory, const StorageServer& server, v1::ClusterStatus& status) {
  const auto& description = *status.add_full_storage_servers() = describe_full_server(inventory, server);
  std::string warning =
      description.refuses_only_growth()
          ? fmt::format("storage server {} is nearly full, so it refuses what grows fastest",
                        server.get_name())
          : fmt::format("storage server {} is full, so flushes fail: disk_count={} vm_count={}",
                        server.get_name(), description.disk_count(), description.vm_count());
  std::vector<std::string> names;
  for (const Disk* const disk : list_refused_disks(inventory, server)) {
    const std::string vm_name = find_vm_name(inventory, *disk);
    names.push_back(
        fmt::format("disk {}{}{}", disk->record.name(), vm_name.empty() ? "" : " of vm ", vm_name));
  }
  if (!names.empty()) {
    warning +=
        fmt::format("; refused first: {}", fmt::join(names | std::views::take(kMaxWarningDiskCount), ", "));
  }
  status.add_warnings(std::move(warning));
}

void add_unrecorded_warnings(const LeadershipTerm& term, v1::ClusterStatus& status) {
  const std::vector<UnrecordedGroups::Entry> groups = term.unrecorded_groups.list_groups();
  for (const auto& [host_name, group_id] : groups | std::views::take(kMaxUnrecordedWarningCount)) {
    status.add_warnings(
        fmt::format("group {} (a VM or disk) has no record, and is open on host {}", group_id, host_name));
  }
  const UnrecordedLogs& logs = term.scanner.get_unrecorded_logs();
  for (const auto& [log_id, log] : logs | std::views::take(kMaxUnrecordedWarningCount)) {
    status.add_warnings(describe_unrecorded_log(term.inventory, log));
  }
  if (!groups.empty() || !logs.empty()) {
    status.add_warnings(
        fmt::format("{} groups and {} logs have no record; 'handoff storage export --volume-id' saves their "
                    "data, and 'handoff cluster delete-unrecorded' deletes them",
                    groups.size(), logs.size()));
  }
}

// Only hosts up to version 0.2.0 run these guests.
void add_outdated_guest_warnings(const Inventory& inventory, v1::ClusterStatus& status) {
  if (const std::set<std::string>& names = inventory.outdated_guest_names; !names.empty()) {
    status.add_warnings(
        fmt::format("the first build of version 0.1 booted {} running VMs; stop and start them before you "
                    "upgrade their hosts: {}",
                    names.size(), fmt::join(names | std::views::take(kMaxListedNameCount), ", ")));
  }
}

}  // namespace

void add_pool_status(const LeadershipTerm& term, v1::ClusterStatus& status) {
  const Inventory& inventory = term.inventory;
  const RebuildProgress& rebuild = term.placement_monitor.get_rebuild_progress();
  status.set_rebuild_total_bytes(rebuild.get_total_bytes());
  status.set_rebuild_remaining_bytes(rebuild.get_remaining_bytes());
  if (const std::optional<Duration> remaining_time =
          rebuild.estimate_remaining_time(term.context.options.replica_scan_interval)) {
    status.set_rebuild_remaining_ns(remaining_time->count());
  }
  status.set_storage_machine_count(count_storage_machines(inventory));
  if (status.storage_machine_count() == 1) {
    status.add_warnings("all storage servers are on one machine: its loss loses all data");
  }
  if (const uint64_t log_count = status.replica_health().misplaced_log_count(); log_count > 0) {
    status.add_warnings(
        fmt::format("{} logs have two replicas in one failure domain; they move if {} domains have servers "
                    "with free space",
                    log_count, wire::kReplicaCount));
  }
  // Otherwise the inventory may lack records that the catalog has.
  if (inventory.check_writable()) {
    add_unrecorded_warnings(term, status);
  }
  add_outdated_guest_warnings(inventory, status);
  for (std::string& warning : term.automatic_recovery.list_warnings()) {
    status.add_warnings(std::move(warning));
  }
  for (const auto& [name, server] : inventory.list_visible_servers()) {
    if (!server->is_up()) {
      continue;
    }
    status.set_storage_live_bytes(status.storage_live_bytes() + server->get_live_bytes());
    const wire::StorageStatus& report = server->record.status();
    status.set_scrub_remaining_bytes(status.scrub_remaining_bytes() + report.scrub_remaining_bytes());
    status.set_scrub_remaining_ns(std::max(status.scrub_remaining_ns(), report.scrub_remaining_ns()));
    if (report.is_full()) {
      add_full_server(inventory, *server, status);
    }
  }
  if (const std::optional<uint64_t> max_bytes = compute_max_provisioned_bytes(term.context)) {
    status.set_max_provisioned_bytes(*max_bytes);
  }
}

void add_refused_disk_metrics(const Inventory& inventory, MetricsSnapshot& metrics) {
  std::set<const Disk*> disks;
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.is_up()) {
      continue;
    }
    for (const Disk* const disk : list_refused_disks(inventory, server)) {
      if (disks.size() < kMaxRefusedDiskSeriesCount && disks.insert(disk).second) {
        metrics.add_gauge("handoff_controller_refused_disk",
                          "1 for each disk that a nearly full server refuses, because it has grown fastest.",
                          1, {{"disk", disk->record.name()}, {"vm", find_vm_name(inventory, *disk)}});
      }
    }
  }
}

}  // namespace handoff::controller
