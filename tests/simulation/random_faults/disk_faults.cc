// Faults of disks.

#include "base/common/log.h"
#include "protocol/limits.h"
#include "replication/repair/repair.h"
#include "tests/simulation/random_faults/fault_context.h"
#include "tests/support/cluster/machine_snapshot.h"

namespace handoff::sim {
namespace {

constexpr size_t kMaxCorruptionAttemptCount = 8;
// Long enough for another server to be damaged and repaired after the snapshot.
constexpr Duration kMaxSnapshotAge = 16s;
// A shard goes offline after 30 s without a completed write.
constexpr Duration kMaxLongStallDuration = 45s;

Task<bool> is_replaced(Fleet& fleet, wire::StorageServer server) {
  if (fleet.storage.get_server(fleet.storage.get_server_index(server)).server_id() == server.server_id()) {
    co_return false;
  }
  const auto list = co_await fleet.call_api<v1::StorageServerList>("ListStorageServers");
  co_return list&& std::ranges::none_of(list->servers(), [&](const v1::StorageServer& record) {
    return record.status().server().server_id() == server.server_id() && record.replica_count() > 0;
  });
}

// The reboot check lists the replicas of every server first.
Task<bool> is_pool_healthy(Fleet& fleet) {
  for (size_t index = 0; index < fleet.storage.get_server_count(); ++index) {
    v1::CheckStorageRebootRequest request;
    request.add_names(fleet.storage.get_node(index).get_name());
    const auto check = co_await fleet.call_api<v1::StorageRebootCheck>("CheckStorageReboot", request);
    if (!check || !check->is_safe() || !fleet.storage.is_serving(index)) {
      co_return false;
    }
  }
  co_return true;
}

// The controller cannot tell a record that a rollback has left on one replica from one that was never
// acknowledged, so the pool counts as healthy before a repair or the next owner has copied it.
Task<bool> lacks_records_of_peers(Fleet& fleet, size_t server_index) {
  SimulatedStorage& storage = fleet.storage;
  std::map<LogId, wire::Position> last_positions;
  // The server itself comes last, so that it has received the records that were in flight.
  for (size_t step = 1; step <= storage.get_server_count(); ++step) {
    const size_t index = (server_index + step) % storage.get_server_count();
    const auto replicas = co_await repair::list_logs(storage.get_admin_pool(), storage.get_server(index));
    if (!replicas) {
      co_return true;
    }
    for (const repair::ReplicaSummary& replica : *replicas) {
      wire::Position& position = last_positions[replica.log_id];
      if (index == server_index && replica.last < position) {
        log_info("a damaged server lacks records: server_index={} log_id={}", index, replica.log_id);
        co_return true;
      }
      position = std::max(position, replica.last);
    }
  }
  co_return false;
}

// Returns the only server whose data may be damaged now, or nullopt if every damage has been repaired.
// Precondition: the caller holds damage_mutex.
Task<std::optional<size_t>> find_damaged_server(FaultContext& context) {
  bool is_repaired = true;
  bool needs_healthy_pool = false;
  for (const Damage& damage : context.damages) {
    needs_healthy_pool = needs_healthy_pool || damage.is_visible;
    is_repaired = is_repaired && !damage.has_second_daemon &&
                  (damage.is_visible || co_await is_replaced(context.fleet, damage.server));
  }
  if (context.damages.empty()) {
    co_return std::nullopt;
  }
  const Damage& latest = context.damages.back();
  const size_t index = context.fleet.storage.get_server_index(latest.server);
  if (!is_repaired || (needs_healthy_pool && !co_await is_pool_healthy(context.fleet)) ||
      (latest.is_visible && !latest.is_repaired && co_await lacks_records_of_peers(context.fleet, index))) {
    co_return index;
  }
  for (Damage& damage : context.damages) {
    damage.is_repaired = true;
  }
  co_return std::nullopt;
}

// Returns null if another server has damage that has not been repaired.
Task<Damage*> try_add_damage(FaultContext& context, size_t server_index) {
  const auto lock = co_await context.damage_mutex.acquire();
  if ((co_await find_damaged_server(context)).value_or(server_index) != server_index) {
    co_return nullptr;
  }
  co_return &context.damages.emplace_back(Damage{context.fleet.storage.get_server(server_index)});
}

Task<> wipe_disk(FaultContext& context) {
  Node& node = context.get_node(*co_await add_damage(context));
  node.kill();
  node.get_disk().wipe();
  co_await context.hold_fault("wipe of " + node.get_name());
  node.restart();
}

// The damage starts with the restore, which destroys the server that has the node by then.
Task<> roll_back_disk(FaultContext& context) {
  const size_t index = context.random.generate_below(context.fleet.storage.get_server_count());
  Node& node = context.fleet.storage.get_node(index);
  const DiskSnapshot snapshot = node.get_disk().take_snapshot();
  co_await sleep_for(context.random.generate_bool(0.5) ? context.generate_fault_duration()
                                                       : context.random.generate_duration(kMaxSnapshotAge));
  Damage* const damage = co_await try_add_damage(context, index);
  if (damage == nullptr) {
    co_return;
  }
  context.random.generate_bool(0.5) ? node.kill() : node.cut_power();
  node.get_disk().restore_snapshot(snapshot);
  co_await context.hold_fault("rollback of " + node.get_name());
  node.restart();
  co_await sleep_for(wire::kReportInterval);
  damage->is_visible = true;
}

// The server returns with its data, although the operator has given it up.
Task<> declare_server_lost(FaultContext& context) {
  Damage& damage = *co_await add_damage(context);
  Node& node = context.get_node(damage);
  node.cut_power();
  co_await sleep_for(controller::ControllerOptions().node_timeout + wire::kReportInterval);
  std::ignore = co_await context.fleet.call_with_name("DeclareStorageServerLost", node.get_name());
  co_await context.restart_later(node, "declared loss");
  damage.is_visible = true;
}

// Only the owners and one other replica have seen what the server forgets, and all of them may crash with it.
// With keeps_memory, no storage machine reboots, so every replica stays confirmed.
Task<> roll_back_without_witness(FaultContext& context, bool keeps_memory) {
  Damage& damage = *co_await add_damage(context);
  Node& node = context.get_node(damage);
  std::vector<Node*> peers = context.fleet.storage.get_nodes();
  std::erase(peers, &node);
  Node& lagging_peer = context.select_node(peers);
  std::erase(peers, &lagging_peer);
  Node& late_peer = context.select_node(peers);

  lagging_peer.kill();
  SimulatedStorage& storage = context.fleet.storage;
  const size_t index = storage.get_server_index(damage.server);
  const DiskSnapshot snapshot = node.get_disk().take_snapshot();
  const auto machine = keeps_memory && storage.is_serving(index)
                           ? std::optional<MachineSnapshot>({storage, index})
                           : std::nullopt;
  co_await sleep_for(context.random.generate_duration(300ms));
  std::vector<Node*> crashed_nodes = context.fleet.get_all_nodes();
  const auto exposure = context.exposure.expose_nodes(crashed_nodes);
  for (Node* crashed : crashed_nodes) {
    machine&& std::ranges::count(storage.get_nodes(), crashed) > 0 ? crashed->kill() : crashed->cut_power();
  }
  machine ? machine->restore_state() : node.get_disk().restore_snapshot(snapshot);
  std::erase(crashed_nodes, &late_peer);
  std::ranges::for_each(crashed_nodes, &Node::restart);
  log_info("unwitnessed rollback: server={} late_peer={}", node.get_name(), late_peer.get_name());
  co_await sleep_for(context.random.generate_duration(20s));
  late_peer.restart();
  damage.is_visible = true;
}

Task<> roll_back_unwitnessed(FaultContext& context) { return roll_back_without_witness(context, false); }

// Precondition: the servers are virtual.
Task<> revert_machine(FaultContext& context) { return roll_back_without_witness(context, true); }

// The destroyed server returns empty, possibly after the operator has declared it lost.
Task<> lose_server_in_power_loss(FaultContext& context) {
  Node& dead_node = context.get_node(*co_await add_damage(context));
  std::vector<Node*> nodes = context.fleet.get_all_nodes();
  {
    const auto exposure = context.exposure.expose_nodes(nodes);
    std::ranges::for_each(nodes, [](Node* node) { node->cut_power(); });
    dead_node.get_disk().wipe();
    std::erase(nodes, &dead_node);
    std::ranges::for_each(nodes, &Node::restart);
  }
  co_await sleep_for(context.random.generate_duration(20s));
  if (context.random.generate_bool(0.5)) {
    std::ignore = co_await context.fleet.accept_loss_of_server(dead_node.get_name());
  }
  co_await context.restart_later(dead_node, "destruction in a power loss");
}

Task<> damage_shard(FaultContext& context) {
  Damage& damage = *co_await add_damage(context);
  Node& node = context.get_node(damage);
  node.kill();
  // It fails if the server has been wiped, or has not yet replaced the same shard.
  std::ignore = node.get_disk().corrupt_byte(
      fmt::format("/storage/{:016x}/shard-{}/index/entries", damage.server.server_id(),
                  context.random.generate_below(damage.server.shard_count())),
      context.random.generate_below(32));
  co_await context.hold_fault("damaged shard of " + node.get_name());
  node.restart();
  damage.is_visible = true;
}

// No data is lost, so any number of servers may be affected.
Task<> fail_devices(FaultContext& context) {
  std::vector<Node*> nodes = context.fleet.storage.get_nodes();
  std::erase_if(nodes, [&](Node*) { return context.random.generate_bool(0.4); });
  for (Node* node : nodes) {
    node->get_disk().set_failed(true);
  }
  co_await context.hold_fault(fmt::format("failure of {} devices", nodes.size()));
  for (Node* node : nodes) {
    node->get_disk().set_failed(false);
  }
}

Task<> fail_sync(FaultContext& context) {
  Node& node = context.select_node(context.fleet.storage.get_nodes());
  node.get_disk().fail_next_sync();
  co_await context.hold_fault("failed sync of " + node.get_name());
}

Task<> corrupt_sectors(FaultContext& context) {
  Damage& damage = *co_await add_damage(context);
  Node& node = context.get_node(damage);
  size_t occurrence_count = 0;
  for (size_t index = 0; index < kMaxCorruptionAttemptCount && occurrence_count == 0; ++index) {
    VmOracle& vm = context.select_vm();
    const uint64_t offset = align_down(context.random.generate_below(vm.options.region_size), kSectorSize);
    occurrence_count +=
        node.get_disk().corrupt_pattern(context.select_element(vm.disks).get_sector_pattern(offset));
  }
  // A start drops a corrupt last batch, which a witness then proves to be a rollback.
  damage.affects_whole_replicas = occurrence_count > 0 && !node.is_running();
  context.fleet.injected_corrupt_bytes[node.get_name()] += occurrence_count * kBlockSize;
  co_await context.hold_fault(
      fmt::format("corruption of {} sectors of {}", occurrence_count, node.get_name()));
}

// Another program fills the file systems.
Task<> fill_disks(FaultContext& context) {
  const auto exposure = context.exposure.expose_pool_to_no_space();
  const std::vector<Node*> nodes = context.fleet.storage.get_nodes();
  for (Node* node : nodes) {
    if (context.random.generate_bool(0.7)) {
      node->get_disk().get_options().capacity_bytes = node->get_disk().get_used_bytes();
    }
  }
  co_await context.hold_fault("full disks");
  for (Node* node : nodes) {
    node->get_disk().get_options().capacity_bytes = node->get_options().disk.capacity_bytes;
  }
}

template <Role kRole>
Task<> stall_disk(FaultContext& context) {
  Node& node = context.select_node(kRole);
  node.get_disk().set_stalled(true);
  co_await context.hold_fault("disk stall of " + node.get_name());
  node.get_disk().set_stalled(false);
}

// The devices of any number of servers, for so long that their shards can go offline.
Task<> stall_devices(FaultContext& context) {
  std::vector<Node*> nodes = context.fleet.storage.get_nodes();
  std::erase_if(nodes, [&](Node*) { return context.random.generate_bool(0.6); });
  for (Node* node : nodes) {
    log_info("device stalls: server={}", node->get_name());
    node->get_disk().set_stalled(true);
  }
  co_await sleep_for(context.random.generate_duration(kMaxLongStallDuration));
  co_await context.hold_fault(fmt::format("stall of {} devices", nodes.size()));
  for (Node* node : nodes) {
    node->get_disk().set_stalled(false);
  }
}

Task<> slow_disk(FaultContext& context) {
  Node& node = context.select_node(context.fleet.storage.get_nodes());
  node.get_disk().get_options().sync_latency = context.random.generate_duration(60ms);
  node.get_disk().get_options().read_latency = context.random.generate_duration(20ms);
  co_await context.hold_fault("slow disk of " + node.get_name());
  node.get_disk().get_options() = node.get_options().disk;
}

}  // namespace

Task<Damage*> add_damage(FaultContext& context) {
  SimulatedStorage& storage = context.fleet.storage;
  const auto lock = co_await context.damage_mutex.acquire();
  const size_t index = (co_await find_damaged_server(context))
                           .value_or(context.random.generate_below(storage.get_server_count()));
  co_return &context.damages.emplace_back(Damage{storage.get_server(index)});
}

std::vector<FaultKind> list_disk_faults() {
  return {
      {.name = "wipe", .inject = wipe_disk},
      {.name = "rollback", .inject = roll_back_disk},
      {.name = "declared_loss", .inject = declare_server_lost},
      {.name = "failed_sync", .inject = fail_sync},
      {.name = "unwitnessed_rollback", .inject = roll_back_unwitnessed, .may_restart_vms = true},
      {.name = "machine_revert", .inject = revert_machine, .may_restart_vms = true},
      {.name = "power_loss_with_dead_server", .inject = lose_server_in_power_loss, .may_restart_vms = true},
      {.name = "damaged_shard", .inject = damage_shard},
      {.name = "failed_devices", .inject = fail_devices},
      {.name = "corruption", .inject = corrupt_sectors},
      {.name = "full_disks", .inject = fill_disks},
      {.name = "disk_stall", .inject = stall_disk<Role::kStorage>},
      {.name = "host_disk_stall", .inject = stall_disk<Role::kHost>},
      {.name = "long_device_stall", .inject = stall_devices},
      {.name = "slow_disk", .inject = slow_disk},
  };
}

}  // namespace handoff::sim
