#include "controller/storage/volume_usage.h"

#include "base/common/units.h"
#include "base/io/combinators.h"
#include "controller/context/work_queue.h"
#include "controller/state/layer_chain.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

constexpr Duration kMaxUsageQueryDelay = 20ms;
constexpr Duration kUsageRefreshTimeout = 500ms;
// A server counts a write at its next checkpoint.
constexpr Duration kServerUsageDelay = 3s;
constexpr size_t kMaxConcurrentUsageRequestCount = 16;

std::vector<LogId> collect_charged_log_ids(const Inventory& inventory, const stored::Volume& volume,
                                           VolumeId disk_id, LayerId parent_id) {
  std::vector<LogId> log_ids = decode_ids<LogId>(volume.log_ids());
  for (bool is_shared = false; parent_id != 0;) {
    const stored::Layer& layer = inventory.layers.at(parent_id).record;
    const LayerReferences& references = inventory.get_references(parent_id);
    is_shared |= references.count_children() > 1;
    if (!references.snapshot_name.empty() || (is_shared && layer.disk_id() != disk_id)) {
      break;
    }
    std::ranges::copy(decode_ids<LogId>(layer.volume().log_ids()), std::back_inserter(log_ids));
    parent_id = LayerId(layer.parent_layer_id());
  }
  return log_ids;
}

const StorageServer* find_current_member(const Inventory& inventory, LogId log_id) {
  const auto log = inventory.logs.find(log_id);
  if (log == inventory.logs.end() || !log->second.record.is_created()) {
    return nullptr;
  }
  for (const ServerId server_id : decode_ids<ServerId>(log->second.record.member_ids())) {
    const StorageServer& server = inventory.servers.at(server_id);
    if (is_shard_online(server, log_id) && !contains_value(log->second.lagging_server_ids, server_id)) {
      return &server;
    }
  }
  return nullptr;
}

Task<Result<>> fetch_used_bytes(const TermContext& context, std::vector<LogId> log_ids) {
  co_await run_for_each(std::move(log_ids), kMaxConcurrentUsageRequestCount, [&](LogId log_id) -> Task<> {
    const StorageServer* const server = find_current_member(context.inventory, log_id);
    if (server == nullptr) {
      co_return;
    }
    const auto live_bytes =
        co_await repair::try_fetch_live_bytes(context.clients, server->get_descriptor(), log_id);
    if (const auto log = context.inventory.logs.find(log_id);
        live_bytes && log != context.inventory.logs.end()) {
      log->second.live_bytes = live_bytes;
    }
  });
  co_return {};
}

// A server that is only down still has its space, and one that is being emptied has none.
uint64_t compute_usable_bytes(const Inventory& inventory) {
  uint64_t capacity_bytes = 0;
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.is_retired() && !server.needs_replacement) {
      capacity_bytes += server.record.status().capacity_bytes();
    }
  }
  return capacity_bytes / wire::kReplicaCount;
}

}  // namespace

std::vector<LogId> list_charged_log_ids(const Inventory& inventory, const stored::Disk& disk) {
  return collect_charged_log_ids(inventory, disk.volume(), get_disk_id(disk),
                                 LayerId(disk.parent_layer_id()));
}

std::vector<LogId> list_charged_log_ids(const Inventory& inventory, const stored::Layer& layer) {
  return collect_charged_log_ids(inventory, layer.volume(), VolumeId(layer.disk_id()),
                                 LayerId(layer.parent_layer_id()));
}

std::vector<LogId> list_charged_log_ids(const Inventory& inventory, const stored::Snapshot& snapshot) {
  std::vector<LogId> log_ids;
  for (const stored::SnapshotDisk& disk : snapshot.disks()) {
    std::ranges::copy(list_charged_log_ids(inventory, inventory.layers.at(LayerId(disk.layer_id())).record),
                      std::back_inserter(log_ids));
  }
  return log_ids;
}

uint64_t sum_used_bytes(const Inventory& inventory, const std::vector<LogId>& log_ids) {
  uint64_t used_bytes = 0;
  for (const LogId log_id : log_ids) {
    used_bytes += inventory.logs.at(log_id).live_bytes.value_or(0);
  }
  return used_bytes;
}

Task<> refresh_used_bytes(const TermContext& context, std::vector<LogId> log_ids) {
  std::ignore = co_await run_with_timeout(fetch_used_bytes(context, std::move(log_ids)), kUsageRefreshTimeout,
                                          "a listing of replicas");
}

Task<> UsageRefresher::refresh_for_query(std::vector<LogId> log_ids) {
  if (slots_.get_available_count() == 0) {
    co_return;
  }
  Semaphore::Permit slot = co_await slots_.acquire();
  const Future<bool> has_ended;
  tasks_.spawn([this, has_ended, log_ids = std::move(log_ids), slot = std::move(slot)]() -> Task<> {
    co_await refresh_used_bytes(context_, log_ids);
    has_ended.set_value(true);
  });
  co_await has_ended.wait_until(get_time() + kMaxUsageQueryDelay);
}

void UsageRefresher::refresh_after_seal(std::vector<LogId> log_ids) {
  tasks_.spawn([this, log_ids = std::move(log_ids)]() -> Task<> {
    co_await sleep_for(kServerUsageDelay);
    const Semaphore::Permit slot = co_await slots_.acquire();
    co_await refresh_used_bytes(context_, log_ids);
  });
}

std::optional<uint64_t> compute_max_provisioned_bytes(const TermContext& context) {
  const uint64_t ratio = context.options.max_overcommit_ratio;
  if (ratio == 0) {
    return std::nullopt;
  }
  return std::min(compute_usable_bytes(context.inventory), UINT64_MAX / ratio) * ratio;
}

Result<> check_overcommit(const TermContext& context, uint64_t added_bytes) {
  const std::optional<uint64_t> max_bytes = compute_max_provisioned_bytes(context);
  const uint64_t provisioned_bytes = context.inventory.provisioned_bytes;
  if (!max_bytes || added_bytes == 0 || provisioned_bytes + added_bytes <= *max_bytes) {
    return {};
  }
  return make_error(
      ErrorCode::kLimitExceeded,
      "another {} would exceed the overcommit limit: the disks have {} of at most {}, which is {} "
      "times the pool's {}; delete disks, add servers or raise the controllers' "
      "--max-overcommit-ratio",
      format_size(added_bytes), format_size(provisioned_bytes), format_size(*max_bytes),
      context.options.max_overcommit_ratio, format_size(compute_usable_bytes(context.inventory)));
}

}  // namespace handoff::controller
