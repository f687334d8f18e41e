#include "controller/handlers/damage_status.h"

#include "controller/state/layer_chain.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxWarningCount = 20;

}  // namespace

void add_damage_status(const Inventory& inventory, v1::ClusterStatus& status) {
  v1::ReplicaHealth& health = *status.mutable_replica_health();
  std::set<LogId> damaged_log_ids;
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.is_up()) {
      continue;
    }
    const wire::StorageStatus& report = server.record.status();
    health.set_unverified_replica_count(health.unverified_replica_count() +
                                        report.unverified_replica_count());
    status.set_repaired_range_count(status.repaired_range_count() + report.repaired_range_count());
    std::ranges::copy_if(decode_ids<LogId>(report.damaged_log_ids()),
                         std::inserter(damaged_log_ids, damaged_log_ids.end()),
                         [&](LogId log_id) { return server.log_ids.contains(log_id); });
  }
  health.set_damaged_log_count(damaged_log_ids.size());
  std::set<std::string> warnings;
  for (auto log_id = damaged_log_ids.begin();
       log_id != damaged_log_ids.end() && warnings.size() < kMaxWarningCount; ++log_id) {
    const stored::Log& log = inventory.logs.at(*log_id).record;
    if (log.is_catalog()) {
      warnings.insert(
          "the catalog's log has sectors that could not be repaired; back up etcd, and run 'handoff storage "
          "verify'");
    } else if (log.has_group_id()) {
      warnings.insert("the replicas of an ownership log differ; run 'handoff storage verify'");
    } else if (log.has_layer_id()) {
      warnings.insert(
          fmt::format("a layer of {} has sectors that could not be repaired; run 'handoff storage verify'",
                      describe_reader(inventory, LayerId(log.layer_id()))));
    } else {
      warnings.insert(fmt::format(
          "{0} {1} has sectors that could not be repaired; run 'handoff storage verify --{0} {1}'",
          log.has_image() ? "image" : "disk", log.has_image() ? log.image() : log.disk()));
    }
  }
  for (const auto& [server_id, server] : inventory.servers) {
    for (const uint64_t log_id : server.record.status().lost_write_log_ids()) {
      const auto log = inventory.logs.find(LogId(log_id));
      if (log == inventory.logs.end() || log->second.record.is_deleted() || server.is_retired() ||
          warnings.size() >= 2 * kMaxWarningCount) {
        continue;
      }
      if (log->second.record.is_catalog()) {
        warnings.insert(fmt::format(
            "the catalog lacks transactions that {} has saved in the files lost-writes-{}-*; check the "
            "objects of the last commands, run 'handoff storage verify', then move or delete the files",
            server.get_name(), log_id));
      } else if (const stored::Log& record = log->second.record; record.has_disk() || record.has_layer_id()) {
        warnings.insert(fmt::format(
            "{} lacks writes that {} has saved in the files lost-writes-{}-*; check the disk, then move "
            "or delete them",
            record.has_disk() ? "disk " + record.disk()
                              : describe_reader(inventory, LayerId(record.layer_id())),
            server.get_name(), log_id));
      }
    }
  }
  status.mutable_warnings()->Add(warnings.begin(), warnings.end());
}

}  // namespace handoff::controller
