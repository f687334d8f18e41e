#include "controller/handlers/pool_status.h"

#include <fmt/ranges.h>

#include "controller/placement/failure_domains.h"
#include "controller/placement/replica_placement.h"

namespace handoff::controller {
namespace {

constexpr int kMaxListedNameCount = 100;
constexpr int kMaxUnrecordedWarningCount = 20;

v1::FullStorageServer describe_full_server(const Inventory& inventory, const StorageServer& server) {
  std::set<std::string> disk_names;
  std::set<std::string> vm_names;
  for (const LogId log_id : server.log_ids) {
    const auto disk = inventory.disks.find(inventory.logs.at(log_id).record.disk());
    if (disk == inventory.disks.end()) {
      continue;
    }
    disk_names.insert(disk->first);
    if (const auto group = inventory.find_group(disk->second.group_id); group && (*group)->record.has_vm()) {
      vm_names.insert((*group)->get_name());
    }
  }
  const auto copy_first_names = [](const std::set<std::string>& names, auto* field) {
    field->Add(names.begin(), std::ranges::next(names.begin(), kMaxListedNameCount, names.end()));
  };
  v1::FullStorageServer description;
  description.set_name(server.get_name());
  description.set_disk_count(disk_names.size());
  copy_first_names(disk_names, description.mutable_disks());
  description.set_vm_count(vm_names.size());
  copy_first_names(vm_names, description.mutable_vms());
  return description;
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
      const auto& full_server = *status.add_full_storage_servers() = describe_full_server(inventory, *server);
      status.add_warnings(fmt::format("storage server {} is full, so flushes fail: disk_count={} vm_count={}",
                                      name, full_server.disk_count(), full_server.vm_count()));
    }
  }
}

}  // namespace handoff::controller
