// Faults that start at an etcd transaction, where a controller is between two steps of an operation.

#include "base/common/log.h"
#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {
namespace {

constexpr uint64_t kMaxTransactionCount = 4;
constexpr Duration kTransactionTimeout = 1s;
// A host stores the catalog's position within 5 s of its next report.
constexpr Duration kMaxWitnessLag = 6s;

// Returns when etcd has applied one of the next transactions, and the leader has not yet received the
// response.
Task<> wait_for_transaction(FaultContext& context) {
  const MemoryMetadataStore& store = context.fleet.controllers.get_store();
  const TimePoint deadline = get_time() + kTransactionTimeout;
  for (uint64_t count = 1 + context.random.generate_below(kMaxTransactionCount); count > 0; --count) {
    for (const uint64_t size = store.get_written_bytes();
         store.get_written_bytes() == size && get_time() < deadline;) {
      co_await sleep_for(store.delay / 2);
    }
  }
}

Task<> fail_leader(FaultContext& context) {
  co_await wait_for_transaction(context);
  SimulatedControllers& controllers = context.fleet.controllers;
  Node& leader = controllers.get_node(controllers.find_leader().value_or(0));
  if (context.random.generate_bool(0.7)) {
    leader.kill();
    co_await context.restart_later(leader, "kill at a transaction");
  } else {
    leader.freeze();
    co_await context.hold_fault("freeze at a transaction of " + leader.get_name());
    leader.thaw();
  }
}

// The controllers may keep running meanwhile.
void replace_etcd(FaultContext& context, const EtcdBackup& backup) {
  const Duration now = context.random.get_elapsed_time();
  context.unwitnessed_restore_time =
      !backup.records.empty() && now < backup.time + kMaxWitnessLag ? std::optional(now) : std::nullopt;
  const bool restarts_controllers = context.random.generate_bool(0.5);
  log_info("etcd replaced: time={:.6f} key_count={} restarts_controllers={}", to_seconds(now),
           backup.records.size(), restarts_controllers);
  if (restarts_controllers) {
    context.fleet.restore_backup(backup.records);
  } else {
    context.fleet.controllers.get_store().restore_backup(backup.records);
  }
}

// Restores a new backup, or any earlier one.
Task<> restore_etcd(FaultContext& context) {
  co_await wait_for_transaction(context);
  const size_t new_index = context.backups.size();
  context.backups.push_back(context.create_backup());
  co_await context.hold_fault("age of an etcd backup");
  co_await wait_for_transaction(context);
  replace_etcd(context, context.random.generate_bool(0.5) ? context.backups[new_index]
                                                          : context.select_element(context.backups));
}

Task<> empty_etcd(FaultContext& context) {
  co_await wait_for_transaction(context);
  replace_etcd(context, {});
}

}  // namespace

std::vector<FaultKind> list_control_plane_faults() {
  return {
      {.name = "leader_failure", .inject = fail_leader},
      {.name = "etcd_restore", .inject = restore_etcd},
      {.name = "etcd_loss", .inject = empty_etcd},
  };
}

}  // namespace handoff::sim
