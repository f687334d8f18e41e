// Faults of the storage servers' disks.

#include "protocol/limits.h"
#include "tests/fault_simulation/fault_context.h"

namespace handoff::sim {
namespace {

constexpr size_t kMaxCorruptionAttemptCount = 8;
// docs/storage.md: a rollback is detected if a reachable witness has seen a later counter.
constexpr Duration kWitnessDuration = 8 * wire::kReportInterval;

Task<bool> is_replaced(Fleet& fleet, wire::StorageServer server) {
  if (fleet.storage.get_server(fleet.storage.get_server_index(server)).server_id() == server.server_id()) {
    co_return false;
  }
  const auto list = co_await fleet.call_api<v1::StorageServerList>("ListStorageServers");
  co_return list&& std::ranges::none_of(list->servers(), [&](const v1::StorageServer& record) {
    return record.status().server().server_id() == server.server_id() && record.replica_count() > 0;
  });
}

// Returns the only server whose data may be damaged now.
Task<Node*> select_damaged_server(FaultContext& context) {
  SimulatedStorage& storage = context.fleet.storage;
  const auto lock = co_await context.damage_mutex.acquire();
  bool may_change_server = true;
  for (const wire::StorageServer& identity : context.damaged_identities) {
    may_change_server = may_change_server && co_await is_replaced(context.fleet, identity);
  }
  const size_t index = may_change_server ? context.random.generate_below(storage.get_server_count())
                                         : storage.get_server_index(context.damaged_identities.back());
  context.damaged_identities.push_back(storage.get_server(index));
  co_return &storage.get_node(index);
}

Task<> wipe_disk(FaultContext& context) {
  Node& node = *co_await select_damaged_server(context);
  node.kill();
  node.get_disk().wipe();
  co_await context.hold_fault("wipe of " + node.get_name());
  node.restart();
}

Task<> roll_back_disk(FaultContext& context) {
  Node& node = *co_await select_damaged_server(context);
  const DiskSnapshot snapshot = node.get_disk().take_snapshot();
  co_await sleep_for(kWitnessDuration);
  node.kill();
  node.get_disk().restore_snapshot(snapshot);
  co_await context.hold_fault("rollback of " + node.get_name());
  node.restart();
  co_await sleep_for(wire::kReportInterval);
}

Task<> fail_sync(FaultContext& context) {
  Node& node = *co_await select_damaged_server(context);
  node.get_disk().fail_next_sync();
  co_await context.hold_fault("failed sync of " + node.get_name());
  // docs/storage.md: the server must live until it has stored or reported its quarantine.
  while (node.get_disk().is_sync_failure_pending()) {
    co_await sleep_for(wire::kReportInterval);
  }
  co_await sleep_for(wire::kReportInterval);
}

Task<> corrupt_sectors(FaultContext& context) {
  Node& node = *co_await select_damaged_server(context);
  size_t occurrence_count = 0;
  for (size_t index = 0; index < kMaxCorruptionAttemptCount && occurrence_count == 0; ++index) {
    VmOracle& vm = context.select_vm();
    const uint64_t offset = align_down(context.random.generate_below(vm.options.region_size), kSectorSize);
    occurrence_count +=
        node.get_disk().corrupt_pattern(context.select_element(vm.disks).get_sector_pattern(offset));
  }
  co_await context.hold_fault(
      fmt::format("corruption of {} sectors of {}", occurrence_count, node.get_name()));
}

// Another program fills the file systems.
Task<> fill_disks(FaultContext& context) {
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

Task<> stall_disk(FaultContext& context) {
  Node& node = context.select_node(context.fleet.storage.get_nodes());
  node.get_disk().set_stalled(true);
  co_await context.hold_fault("disk stall of " + node.get_name());
  node.get_disk().set_stalled(false);
}

Task<> slow_disk(FaultContext& context) {
  Node& node = context.select_node(context.fleet.storage.get_nodes());
  node.get_disk().get_options().sync_latency = context.random.generate_duration(60ms);
  node.get_disk().get_options().read_latency = context.random.generate_duration(20ms);
  co_await context.hold_fault("slow disk of " + node.get_name());
  node.get_disk().get_options() = node.get_options().disk;
}

}  // namespace

std::vector<FaultKind> list_disk_faults() {
  return {
      {.name = "wipe", .inject = wipe_disk},
      {.name = "rollback", .inject = roll_back_disk, .is_exclusive = true},
      {.name = "failed_sync", .inject = fail_sync, .is_exclusive = true},
      {.name = "corruption", .inject = corrupt_sectors},
      {.name = "full_disks", .inject = fill_disks},
      {.name = "disk_stall", .inject = stall_disk},
      {.name = "slow_disk", .inject = slow_disk},
  };
}

}  // namespace handoff::sim
