#include "tests/support/fleet/recovery_check.h"

#include <algorithm>
#include <regex>

#include "base/common/log.h"
#include "base/common/units.h"
#include "protocol/catalog_ids.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::sim {
namespace {

// Covers the controller's longest retry interval and its replica scan interval.
constexpr Duration kProgressTimeout = 150s;
constexpr Duration kScanTimeout = 1s;
constexpr Duration kRecoveryInterval = 60s;
constexpr Duration kShardResetDuration = 10s;
constexpr Duration kAdmissionTimeout = 5s;
constexpr size_t kCatalogReplicaCount = 3;

template <typename... Args>
Failure make_unmet_condition(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::kFailedPrecondition, format, std::forward<Args>(args)...);
}

template <typename Check>
std::invoke_result_t<Check&> retry_until_success(Check check) {
  const TimePoint deadline = get_time() + kProgressTimeout;
  for (Duration interval = 10ms;; interval = std::min<Duration>(interval * 2, 500ms)) {
    auto result = co_await check();
    if (result) {
      co_return result;
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "no progress within {}: {}",
                           format_duration(kProgressTimeout), result.error().message);
    }
    co_await sleep_for(interval);
  }
}

Task<Result<std::string>> check_vm_runs(Fleet& fleet, VmOracle& vm) {
  CO_ASSIGN_OR_RETURN(const auto record, co_await fleet.call_with_name<v1::Vm>("GetVm", vm.name));
  if (record.state() != v1::VM_STATE_RUNNING || vm.guests.size() != 1 || !vm.guests.front()->is_running() ||
      vm.guests.front()->get_host_name() != record.host()) {
    co_return make_unmet_condition(
        "the VM does not run exactly once as recorded: copy_count={} record={{{}}}", vm.guests.size(),
        record.ShortDebugString());
  }
  Guest& guest = *vm.guests.front();
  if (!co_await guest.spawn(guest.scan_disks()).wait_until(get_time() + kScanTimeout)) {
    co_return make_unmet_condition("the guest's requests do not complete: vm={} host={}", vm.name,
                                   record.host());
  }
  co_return record.host();
}

Task<Result<>> check_vm_migrates(Fleet& fleet, const VmOracle& vm) {
  // A drain request that was delayed by a fault may have cordoned a host since check_progress began.
  for (const SimulatedHost& host : fleet.hosts) {
    std::ignore = co_await fleet.call_with_name("UncordonHost", host.get_name());
  }
  CO_ASSIGN_OR_RETURN(const v1::Migration migration, co_await fleet.migrate_vm(vm, ""));
  if (migration.status().outcome() != wire::MIGRATION_OUTCOME_COMPLETED) {
    co_return make_unmet_condition("the VM does not migrate: {}", migration.ShortDebugString());
  }
  co_return {};
}

// A deletion whose response was lost fails with kNotFound when it is repeated.
Task<Result<>> run_command(Fleet& fleet, std::string method_name, std::string name) {
  co_return co_await retry_until_success([&]() -> Task<Result<>> {
    const auto response = co_await fleet.call_with_name(method_name, name);
    if (response || (method_name.starts_with("Delete") && response.error().code == ErrorCode::kNotFound)) {
      co_return {};
    }
    co_return make_unmet_condition("{} {} failed: {}", method_name, name, response.error().message);
  });
}

Task<Result<>> check_and_stop_vm(Fleet& fleet, VmOracle& vm, VmRestarts restarts) {
  // A deletion whose client has disconnected may still wait for its admission.
  if (vm.deletions.sent_count > vm.deletions.answered_count) {
    co_await sleep_for(kAdmissionTimeout);
  }
  if (vm.is_stopped_by_operator) {
    CO_RETURN_IF_ERROR(co_await retry_until_success([&] { return fleet.start_vm(vm); }));
  }
  CO_RETURN_IF_ERROR(co_await wait_until_vm_runs(fleet, vm));
  CO_RETURN_IF_ERROR(co_await retry_until_success([&] { return check_vm_migrates(fleet, vm); }));
  CO_RETURN_IF_ERROR(co_await wait_until_vm_runs(fleet, vm));
  if (restarts == VmRestarts::kForbidden && vm.get_boot_count() > 1) {
    vm.report_violation(
        fmt::format("the VM was restarted without a host failure: boot_count={}", vm.get_boot_count()));
  }
  CO_RETURN_IF_ERROR(co_await run_command(fleet, "StopVm", vm.name));
  CO_RETURN_IF_ERROR(co_await run_command(fleet, "StartVm", vm.name));
  CO_RETURN_IF_ERROR(co_await wait_until_vm_runs(fleet, vm));
  co_return co_await run_command(fleet, "StopVm", vm.name);
}

Task<Result<>> check_replica_health(Fleet& fleet) {
  CO_ASSIGN_OR_RETURN(const auto status, co_await fleet.call_api<v1::ClusterStatus>("GetClusterStatus"));
  const v1::ReplicaHealth& health = status.replica_health();
  if (health.degraded_log_count() + health.unavailable_log_count() + health.repairing_log_count() > 0) {
    co_return make_unmet_condition("replicas are not healthy: {}", health.ShortDebugString());
  }
  co_return {};
}

// Returns true if `problem` lists only corruption that faults have injected, and deducts that from the
// fleet's count, so that no block is excused twice.
bool deduct_injected_corruption(Fleet& fleet, const std::string& problem) {
  const std::regex pattern(
      R"([:;] (\S+) had (\d+) bytes from offset \d+ on(?: and (\d+) elsewhere)? corrupt)");
  for (std::sregex_iterator match(problem.begin(), problem.end(), pattern), end; match != end; ++match) {
    uint64_t& remaining_bytes = fleet.injected_corrupt_bytes[match->str(1)];
    const uint64_t byte_count = std::stoull(match->str(2)) + std::stoull("0" + match->str(3));
    if (byte_count > remaining_bytes) {
      return false;
    }
    remaining_bytes -= byte_count;
  }
  // An injected sync failure waits for the next sync, which can follow the end of the faults. No other cause
  // excuses an uncompared server.
  const std::regex absence_pattern(
      R"([:;] \S+ was not compared: shard \d+ is offline: sync \S+: Input/output error)");
  const std::string remainder =
      std::regex_replace(std::regex_replace(problem, pattern, ""), absence_pattern, "");
  return remainder.find_first_of(":;") == std::string::npos;
}

Task<Result<v1::StorageVerification>> compare_all_replicas(Fleet& fleet) {
  CO_RETURN_IF_ERROR(co_await check_replica_health(fleet));
  CO_ASSIGN_OR_RETURN(auto verification, co_await fleet.call_api<v1::StorageVerification>("VerifyStorage"));
  if (verification.unverified_log_count() > 0 && verification.mismatched_log_count() == 0) {
    co_return make_unmet_condition("replicas cannot be compared: {}", verification.ShortDebugString());
  }
  // The verification repairs the injected corruption that no read has found, so a repetition must be clean.
  if (verification.mismatched_log_count() > 0 &&
      std::cmp_equal(verification.problems_size(),
                     verification.mismatched_log_count() + verification.unverified_log_count()) &&
      std::ranges::all_of(verification.problems(),
                          std::bind_front(deduct_injected_corruption, std::ref(fleet)))) {
    co_return make_unmet_condition("replicas have corrupt blocks: {}", verification.ShortDebugString());
  }
  co_return verification;
}

Task<Result<>> check_vms_and_replicas(Fleet& fleet, VmRestarts restarts) {
  std::vector<Task<Result<>>> vm_checks;
  for (auto& [name, vm] : fleet.vms) {
    vm_checks.push_back(check_and_stop_vm(fleet, vm, vm.is_reserved ? VmRestarts::kAllowed : restarts));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(vm_checks)));
  CO_ASSIGN_OR_RETURN(const auto verification,
                      co_await retry_until_success([&] { return compare_all_replicas(fleet); }));
  if (verification.mismatched_log_count() > 0) {
    co_return make_error(ErrorCode::kCorruption, "violation: replicas differ: {}",
                         verification.ShortDebugString());
  }
  co_return {};
}

Task<Result<>> delete_everything(Fleet& fleet) {
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await retry_until_success([&] {
                        return fleet.call_api<v1::SnapshotList>("ListSnapshots");
                      }));
  for (const v1::Snapshot& snapshot : snapshots.snapshots()) {
    CO_RETURN_IF_ERROR(co_await run_command(fleet, "DeleteSnapshot", snapshot.name()));
  }
  for (const auto& [name, vm] : fleet.vms) {
    CO_RETURN_IF_ERROR(co_await run_command(fleet, "DeleteVm", name));
  }
  CO_ASSIGN_OR_RETURN(const auto list, co_await retry_until_success(
                                           [&] { return fleet.call_api<v1::DiskList>("ListDisks"); }));
  for (const v1::Disk& disk : list.disks()) {
    CO_RETURN_IF_ERROR(co_await run_command(fleet, "DetachDisk", disk.name()));
    CO_RETURN_IF_ERROR(co_await run_command(fleet, "DeleteDisk", disk.name()));
  }
  co_return co_await run_command(fleet, "DeleteImage", kImageName);
}

Task<Result<>> check_host_is_empty(Fleet& fleet, const SimulatedHost& host) {
  CO_ASSIGN_OR_RETURN(const wire::HostStatus status, co_await fleet.call_host(host, wire::kGetHostStatus));
  if (!status.groups().empty() || status.cache().dirty_bytes() > 0) {
    co_return make_unmet_condition("a host is not empty: {}", status.ShortDebugString());
  }
  // Shard 0 has the timer of the periodic report.
  for (size_t index = 1; index < host.get_node().get_options().shard_count; ++index) {
    if (host.get_node().get_executor(index).get_next_deadline() != kNoDeadline) {
      co_return make_unmet_condition("an empty host has a timer: host={} shard_index={}", host.get_name(),
                                     index);
    }
  }
  co_return {};
}

Task<Result<>> check_fleet_is_empty(Fleet& fleet) {
  for (const SimulatedHost& host : fleet.hosts) {
    CO_RETURN_IF_ERROR(co_await check_host_is_empty(fleet, host));
  }
  for (const auto& [name, vm] : fleet.vms) {
    if (!vm.guests.empty()) {
      co_return make_unmet_condition("a deleted VM has a guest: vm={} host={}", name,
                                     vm.guests.front()->get_host_name());
    }
  }
  size_t catalog_replica_count = 0;
  for (size_t index = 0; index < fleet.storage.get_server_count(); ++index) {
    CO_ASSIGN_OR_RETURN(const auto logs, co_await repair::list_logs(fleet.storage.get_admin_pool(),
                                                                    fleet.storage.get_server(index)));
    for (const auto& log : logs) {
      if (!wire::is_catalog_log_id(log.log_id)) {
        co_return make_unmet_condition("a server has a replica of a deleted log: server_index={} log_id={}",
                                       index, log.log_id);
      }
      ++catalog_replica_count;
    }
  }
  if (catalog_replica_count != kCatalogReplicaCount) {
    co_return make_unmet_condition("the catalog has {} replicas", catalog_replica_count);
  }
  co_return {};
}

Task<Result<>> check_drains_have_ended(Fleet& fleet) {
  CO_ASSIGN_OR_RETURN(const auto list, co_await fleet.call_api<v1::DrainList>("ListDrains"));
  for (const v1::Drain& drain : list.drains()) {
    if (drain.state() == v1::DRAIN_STATE_RUNNING) {
      co_return make_unmet_condition("a drain is still running: drain_id={}", drain.id());
    }
  }
  co_return {};
}

// The runbook's procedure for a second daemon that took a server's place during its absence, and has ended.
Task<Result<>> give_up_stray_server(Fleet& fleet, std::string name) {
  CO_ASSIGN_OR_RETURN(const auto server,
                      co_await fleet.call_with_name<v1::StorageServer>("GetStorageServer", name));
  if (server.status().server().address().starts_with(name + ":")) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await fleet.call_with_name("DeclareStorageServerLost", name));
  co_return make_unmet_condition("a server has not taken its place back: {}", server.ShortDebugString());
}

// Returns the member that has lost its replica to an injected fault, if the other two vote, but not as a
// quorum because of an injected reboot.
Task<std::optional<repair::ReplicaReply>> find_cause_of_recovery(Fleet& fleet, uint64_t log_id,
                                                                 const DataLossServers& data_loss_servers) {
  const repair::ReplicaCaller caller(fleet.storage.get_admin_pool(), LogId(log_id));
  wire::Membership membership;
  for (size_t index = 0; index < fleet.storage.get_server_count(); ++index) {
    const auto probe = co_await caller.call(fleet.storage.get_server(index), wire::kProbe);
    if (probe && probe->state().membership().number() > membership.number()) {
      membership = probe->state().membership();
    }
  }
  size_t voter_count = 0;
  std::optional<repair::ReplicaReply> lost_member;
  bool has_rebooted_voter = false;
  for (const repair::ReplicaReply& reply : co_await caller.probe_servers(membership)) {
    if (!reply.is_ok()) {
      lost_member = data_loss_servers.contains(reply.server.name()) ? reply : lost_member;
      continue;
    }
    ++voter_count;
    const Node& node = fleet.storage.get_node(fleet.storage.get_server_index(reply.server));
    has_rebooted_voter =
        has_rebooted_voter ||
        (reply.get_contribution() != wire::Contribution::kConfirmedVote && node.get_boot_index() > 0);
  }
  co_return voter_count >= 2 && has_rebooted_voter ? lost_member : std::nullopt;
}

// An owner confirms the rebooted replicas of its logs, unless it has lost its state in a graceful restart.
bool has_running_owner(const Fleet& fleet, const v1::LogRecovery& log) {
  const auto vm = fleet.vms.find(log.vm());
  return vm != fleet.vms.end() && std::ranges::any_of(vm->second.guests, [](const Guest* guest) {
           return guest->is_running() && !guest->was_adopted;
         });
}

// The controller knows the final position of a finished image, which suffices beside a quarantined member.
bool can_be_reinstated(const v1::LogRecovery& log, const repair::ReplicaReply& lost_member) {
  return log.subject().starts_with("image ") &&
         log.loss_description().find("import is not known to have finished") == std::string::npos &&
         lost_member.response && lost_member.response->state().trust() == wire::REPLICA_TRUST_QUARANTINED;
}

// The runbook's procedure for servers that rebooted while a log's third member was destroyed. Any other log
// without a quorum prevents it, and so fails the check, as does any write that is lost.
Task<Result<>> recover_unconfirmed_logs(Fleet& fleet, const DataLossServers& data_loss_servers) {
  v1::RecoverStorageRequest request;
  request.set_is_dry_run(true);
  CO_ASSIGN_OR_RETURN(const auto plan,
                      co_await fleet.call_api<v1::StorageRecovery>("RecoverStorage", request));
  std::set<std::string> offline_names;
  for (const v1::LogRecovery& log : plan.logs()) {
    const auto lost_member = co_await find_cause_of_recovery(fleet, log.log_id(), data_loss_servers);
    if (!lost_member || has_running_owner(fleet, log) || can_be_reinstated(log, *lost_member)) {
      co_return make_unmet_condition("no injected fault justifies a recovery: {}", log.ShortDebugString());
    }
    if (log.state() == v1::RECOVERY_STATE_BLOCKED && !lost_member->response) {
      offline_names.insert(lost_member->server.name());
    }
  }
  // A damaged shard that a log depends on stays offline until the operator discards its files.
  for (const std::string& name : offline_names) {
    CO_RETURN_IF_ERROR(co_await fleet.call_with_name("DeclareStorageServerLost", name));
  }
  if (!offline_names.empty()) {
    co_await sleep_for(kShardResetDuration);
    co_return co_await recover_unconfirmed_logs(fleet, data_loss_servers);
  }
  request.set_is_dry_run(plan.logs().empty());
  request.set_accepts_data_loss(true);
  CO_ASSIGN_OR_RETURN(const auto recovery,
                      co_await fleet.call_api<v1::StorageRecovery>("RecoverStorage", request));
  fleet.recovered_log_count += recovery.recovered_log_count();
  co_return {};
}

// The runbook's procedure for two virtual servers that wait for a destroyed one.
Task<> declare_virtual_servers_lost(Fleet& fleet, const DataLossServers& data_loss_servers) {
  if (fleet.storage.get_options(0).platform == wire::PLATFORM_VIRTUAL) {
    for (const std::string& name : data_loss_servers) {
      const auto response = co_await fleet.accept_loss_of_server(name);
      log_info("declare-lost of {} returned: {}", name, response ? "success" : response.error().message);
    }
  }
}

// The runbook's procedure for a catalog that waits, after a restore of etcd, for a destroyed member.
Task<> declare_catalog_members_lost(Fleet& fleet, const DataLossServers& data_loss_servers) {
  const auto catalog = co_await fleet.call_api<v1::Catalog>("GetCatalog");
  if (fleet.controllers.get_store().get_restore_count() == 0 || !catalog ||
      catalog->status().reason().find("etcd was restored") == std::string::npos) {
    co_return;
  }
  for (const std::string& name : catalog->status().members()) {
    if (data_loss_servers.contains(name)) {
      const auto response = co_await fleet.accept_loss_of_server(name);
      log_info("declare-lost of {} returned: {}", name, response ? "success" : response.error().message);
    }
  }
}

Task<Result<>> check_progress(Fleet& fleet, VmRestarts restarts, const DataLossServers& data_loss_servers,
                              const RecordCheck& check_records, const FinalFault& inject_final_fault) {
  TaskScope recovery;
  recovery.spawn([&]() -> Task<> {
    while (!data_loss_servers.empty()) {
      co_await sleep_for(kRecoveryInterval);
      co_await declare_virtual_servers_lost(fleet, data_loss_servers);
      co_await declare_catalog_members_lost(fleet, data_loss_servers);
      if (const Result<> result = co_await recover_unconfirmed_logs(fleet, data_loss_servers); !result) {
        log_info("no recovery: {}", result.error().message);
      }
    }
  });
  // A drain request that waited in a frozen controller cordons its host only now.
  CO_RETURN_IF_ERROR(co_await retry_until_success([&] { return check_drains_have_ended(fleet); }));
  for (const Node* server : fleet.storage.get_nodes()) {
    CO_RETURN_IF_ERROR(co_await run_command(fleet, "RecommissionStorageServer", server->get_name()));
    CO_RETURN_IF_ERROR(
        co_await retry_until_success([&] { return give_up_stray_server(fleet, server->get_name()); }));
  }
  if (check_records) {
    CO_RETURN_IF_ERROR(co_await check_records());
  }
  for (const SimulatedHost& host : fleet.hosts) {
    CO_RETURN_IF_ERROR(co_await run_command(fleet, "UncordonHost", host.get_name()));
  }
  CO_RETURN_IF_ERROR(co_await check_vms_and_replicas(fleet, restarts));
  if (inject_final_fault) {
    recovery.cancel_all();
    CO_RETURN_IF_ERROR(co_await inject_final_fault());
    CO_RETURN_IF_ERROR(co_await check_vms_and_replicas(fleet, VmRestarts::kAllowed));
  }
  CO_RETURN_IF_ERROR(co_await delete_everything(fleet));
  co_return co_await retry_until_success([&] { return check_fleet_is_empty(fleet); });
}

}  // namespace

Task<Result<std::string>> wait_until_vm_runs(Fleet& fleet, VmOracle& vm) {
  return retry_until_success([&fleet, &vm] { return check_vm_runs(fleet, vm); });
}

Result<> check_recovery(Fleet& fleet, VmRestarts restarts, const DataLossServers& data_loss_servers,
                        const RecordCheck& check_records, const FinalFault& inject_final_fault) {
  RETURN_IF_ERROR(fleet.get_verdict());
  fleet.end_faults();
  Result<> progress =
      fleet.run(check_progress(fleet, restarts, data_loss_servers, check_records, inject_final_fault));
  RETURN_IF_ERROR(fleet.get_verdict());
  return progress;
}

}  // namespace handoff::sim
