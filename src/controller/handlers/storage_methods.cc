#include "controller/handlers/handler_support.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/storage_reach.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

constexpr int kMaxListedProblemCount = 20;
constexpr size_t kConcurrentComparisonsPerServer = 6;
// How long the reboot check waits for replicas that are catching up.
constexpr Duration kCatchUpTimeout = 3s;
constexpr Duration kCatchUpCheckInterval = 100ms;

v1::StorageServer describe_server(const StorageServer& server) {
  v1::StorageServer description;
  description.set_name(server.get_name());
  description.set_state(server.state);
  description.set_is_decommissioning(server.record.is_decommissioning());
  description.set_replica_count(server.log_ids.size());
  *description.mutable_status() = server.record.status();
  return description;
}

Result<v1::StorageServerList> list_servers(LeadershipTerm& term, const v1::ListRequest& request) {
  v1::StorageServerList list;
  fill_page(term.inventory.list_visible_servers(), request.page_token(), list,
            [&](const StorageServer* server) { return &(*list.add_servers() = describe_server(*server)); });
  return list;
}

Result<v1::StorageServer> get_server(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const StorageServer* const server, term.inventory.find_server(request.name()));
  return describe_server(*server);
}

template <bool kIsDecommissioning>
Result<v1::StorageServer> set_decommissioning(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(StorageServer* const server, term.inventory.find_server(request.name()));
  // A trial selection shows whether the remaining servers suffice.
  stored::StorageServer& trial = term.inventory.edit_without_saving(*server);
  const bool was_decommissioning = trial.is_decommissioning();
  trial.set_is_decommissioning(kIsDecommissioning);
  const auto servers = select_replica_set(term.inventory, term.context.runtime);
  trial.set_is_decommissioning(was_decommissioning);
  if (kIsDecommissioning && !servers) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot decommission storage server {}; add a server first: {}", request.name(),
                      servers.error().message);
  }
  term.inventory.edit_record(*server)->set_is_decommissioning(kIsDecommissioning);
  term.storage_registry.update_state(*server);
  return describe_server(*server);
}

Result<v1::StorageServer> declare_server_lost(LeadershipTerm& term, const v1::DeclareLostRequest& request) {
  ASSIGN_OR_RETURN(StorageServer* const server, term.inventory.find_server(request.name()));
  bool has_lost_replicas =
      term.automatic_recovery.declare_replicas_lost(*server, request.accepts_data_loss());
  const bool is_catalog_waiting =
      !term.inventory.check_writable() && term.catalog.needs_all_members() &&
      std::ranges::count(wire::list_servers(term.catalog.get_witness().layout().membership()), request.name(),
                         &wire::StorageServer::name) > 0;
  if (is_catalog_waiting && request.accepts_data_loss()) {
    term.catalog.accept_unproven_end();
    has_lost_replicas = true;
  }
  if (!server->is_up() || !server->record.status().offline_shards().empty()) {
    {
      const auto record = term.inventory.edit_record(*server);
      record->set_is_declared_lost(true);
      record->set_is_loss_accepted(request.accepts_data_loss());
    }
    term.catalog.get_declarations()[server->get_id()] = request.accepts_data_loss();
    term.storage_registry.update_state(*server);
  } else if (!has_lost_replicas) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "storage server {} has reported within the node timeout, has no offline shard, and no log "
        "waits for it",
        request.name());
  }
  v1::StorageServer description = describe_server(*server);
  description.set_warning(is_catalog_waiting && !request.accepts_data_loss()
                              ? term.inventory.check_writable().error().message
                              : term.automatic_recovery.describe_waits(request.name()));
  return description;
}

Result<wire::Empty> delete_server(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(StorageServer* const server, term.inventory.find_server(request.name()));
  if (server->is_up() || !server->log_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "decommission and stop storage server {} first: is_up={} replica_count={}",
                      request.name(), server->is_up(), server->log_ids.size());
  }
  term.inventory.edit_record(*server)->set_is_superseded(true);
  term.storage_registry.update_state(*server);
  return wire::Empty();
}

// A server answers a listing from memory, so only a write shows that its device still works.
Task<std::set<ServerId>> find_stalled_servers(LeadershipTerm& term, std::set<LogId> log_ids,
                                              std::set<ServerId> excluded_ids) {
  std::vector<ServerId> server_ids;
  for (const LogId log_id : log_ids) {
    for (const ServerId server_id : term.inventory.logs.at(log_id).indexed_server_ids) {
      if (excluded_ids.insert(server_id).second) {
        server_ids.push_back(server_id);
      }
    }
  }
  std::set<ServerId> stalled_ids;
  co_await run_for_each(std::move(server_ids), term.inventory.servers.size(),
                        [&](ServerId server_id) -> Task<> {
                          if (!co_await repair::test_writes(
                                  term.clients, term.inventory.servers.at(server_id).get_descriptor())) {
                            stalled_ids.insert(server_id);
                          }
                        });
  co_return stalled_ids;
}

Task<Result<v1::StorageRebootCheck>> check_reboot(LeadershipTerm& term,
                                                  const v1::CheckStorageRebootRequest& request) {
  std::set<ServerId> rebooting_ids;
  for (const std::string& name : request.names()) {
    CO_ASSIGN_OR_RETURN(const StorageServer* const server, term.inventory.find_server(name));
    rebooting_ids.insert(server->get_id());
  }
  if (rebooting_ids.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the check needs at least one storage server");
  }
  std::set<ServerId> excluded_ids = co_await term.scanner.request_scan().wait();
  excluded_ids.insert(rebooting_ids.begin(), rebooting_ids.end());
  std::set<LogId> log_ids;
  for (const ServerId server_id : rebooting_ids) {
    const std::set<LogId>& server_log_ids = term.inventory.servers.at(server_id).log_ids;
    log_ids.insert(server_log_ids.begin(), server_log_ids.end());
    std::ranges::copy(term.repair.list_logs_moving_to(server_id), std::inserter(log_ids, log_ids.end()));
  }
  const std::set<LogId> affected_log_ids = log_ids;
  excluded_ids.merge(co_await find_stalled_servers(term, log_ids, excluded_ids));
  const auto keeps_quorum = [&](LogId log_id) {
    const auto log = term.logs.find_live_log(log_id);
    return !log || term.repair.has_healthy_quorum(**log, excluded_ids);
  };
  const TimePoint deadline = get_time() + kCatchUpTimeout;
  std::erase_if(log_ids, keeps_quorum);
  while (get_time() < deadline &&
         std::ranges::any_of(log_ids, std::bind_front(&StorageRepair::is_repairing, &term.repair))) {
    co_await sleep_for(kCatchUpCheckInterval);
    std::erase_if(log_ids, keeps_quorum);
  }
  const auto reach_problems = co_await find_logs_out_of_reach(term.inventory, term.host_client, term.repair,
                                                              affected_log_ids, excluded_ids);
  for (const auto& [log_id, problem] : reach_problems) {
    log_ids.insert(log_id);
  }
  std::erase_if(log_ids, [&](LogId log_id) { return !term.logs.find_live_log(log_id); });

  v1::StorageRebootCheck check;
  check.set_is_safe(log_ids.empty());
  check.set_blocking_log_count(log_ids.size());
  for (auto log_id = log_ids.begin();
       log_id != log_ids.end() && check.reasons_size() < kMaxListedProblemCount; ++log_id) {
    const Log& log = term.inventory.logs.at(*log_id);
    std::string& reason = *check.add_reasons() =
        describe_log(term.inventory, log.record) + " would lose its quorum:";
    for (const ServerId server_id : log.indexed_server_ids) {
      const char* state = contains_value(log.lagging_server_ids, server_id) ? "lagging" : "current";
      state = excluded_ids.contains(server_id) ? "unreachable" : state;
      reason += fmt::format(" {}={}", term.inventory.servers.at(server_id).get_name(),
                            rebooting_ids.contains(server_id) ? "rebooting" : state);
    }
    for (const ServerId server_id : decode_ids<ServerId>(log.record.nonmember_ids())) {
      if (excluded_ids.contains(server_id) &&
          contains_value(term.repair.list_logs_moving_to(server_id), *log_id)) {
        reason +=
            fmt::format("; {} is about to replace a member", term.inventory.servers.at(server_id).get_name());
      }
    }
    if (reach_problems.contains(*log_id)) {
      reason += "; " + reach_problems.at(*log_id);
    }
  }
  co_return check;
}

Task<Result<v1::RebalancePlan>> rebalance_storage(LeadershipTerm& term, const wire::Empty& /*request*/) {
  // The scan updates the sizes of the logs.
  co_await term.scanner.request_scan().wait();
  v1::RebalancePlan plan;
  plan.set_move_count(term.repair.start_rebalance());
  co_return plan;
}

Result<std::vector<LogId>> list_logs_to_verify(Inventory& inventory,
                                               const v1::VerifyStorageRequest& request) {
  std::vector<LogId> log_ids;
  if (!request.disk().empty()) {
    ASSIGN_OR_RETURN(const Disk* const disk, inventory.find_disk(request.disk()));
    log_ids = list_chain_log_ids(inventory, disk->record);
  }
  if (!request.image().empty()) {
    ASSIGN_OR_RETURN(const Image* const image, inventory.find_image(request.image()));
    std::ranges::copy(decode_ids<LogId>(image->record.volume().log_ids()), std::back_inserter(log_ids));
  }
  if (log_ids.empty()) {
    for (const auto& [log_id, log] : inventory.logs) {
      log_ids.push_back(log_id);
    }
  }
  return log_ids;
}

std::string describe_finding(const wire::ComparisonFinding& finding) {
  std::string bytes =
      fmt::format("{} bytes from offset {} on", finding.byte_count() - finding.scattered_byte_count(),
                  finding.first_offset());
  if (finding.scattered_byte_count() > 0) {
    bytes += fmt::format(" and {} elsewhere", finding.scattered_byte_count());
  }
  switch (finding.kind()) {
    case wire::FINDING_KIND_MISSING:
      return fmt::format("{} lacked {}", finding.server_name(), bytes);
    case wire::FINDING_KIND_CORRUPT:
      return fmt::format("{} had {} corrupt", finding.server_name(), bytes);
    case wire::FINDING_KIND_DIFFERENT:
      return fmt::format("{} differed from the majority in {}", finding.server_name(), bytes);
    case wire::FINDING_KIND_LOST:
      return fmt::format("{} have no intact copy, and read as EIO until they are overwritten", bytes);
    case wire::FINDING_KIND_CONFLICT:
      return finding.cause().empty() ? bytes + " differ without a majority" : finding.cause();
    case wire::FINDING_KIND_FORKED:
      return fmt::format("{} has records that a later epoch lost", finding.server_name());
    default:
      return fmt::format("{} was not compared: {}", finding.server_name(), finding.cause());
  }
}

bool is_about_down_server(const Inventory& inventory, const wire::LogLayout& layout,
                          const wire::ComparisonFinding& finding) {
  return std::ranges::any_of(wire::list_servers(layout.membership()), [&](const wire::StorageServer& member) {
    const auto server = inventory.servers.find(ServerId(member.server_id()));
    return member.name() == finding.server_name() &&
           (server == inventory.servers.end() || !server->second.is_up());
  });
}

Task<> verify_log(LeadershipTerm& term, v1::StorageVerification& verification, LogId log_id) {
  // The comparison reports a log that cannot be created.
  std::ignore = co_await term.logs.create_logs({log_id});
  const auto log = term.logs.find_live_log(log_id);
  if (!log) {
    co_return;
  }
  std::string problem = describe_log(term.inventory, (*log)->record) + ":";
  const wire::LogLayout layout = build_labeled_log_layout(term.inventory, log_id);
  co_await term.inventory.sync();
  // The comparison reports any replica that this fails to update.
  std::ignore = co_await repair::synchronize_log(term.clients, layout);
  const auto comparison = co_await repair::compare_replicas(term.clients, layout);
  if (!term.logs.find_live_log(log_id)) {
    co_return;
  }
  verification.set_log_count(verification.log_count() + 1);
  if (comparison && comparison->findings.empty()) {
    co_return;
  }
  bool is_mismatched = false;
  size_t down_server_count = 0;
  if (comparison) {
    for (const wire::ComparisonFinding& finding : comparison->findings) {
      is_mismatched |= finding.kind() != wire::FINDING_KIND_NOT_COMPARED;
      down_server_count += is_about_down_server(term.inventory, layout, finding) ? 1 : 0;
      problem += (problem.ends_with(':') ? " " : "; ") + describe_finding(finding);
    }
  } else {
    problem += " " + comparison.error().message;
  }
  verification.set_mismatched_log_count(verification.mismatched_log_count() + (is_mismatched ? 1 : 0));
  verification.set_unverified_log_count(verification.unverified_log_count() + (is_mismatched ? 0 : 1));
  if (!is_mismatched && down_server_count == 1 && comparison->findings.size() == 1) {
    verification.set_partly_compared_log_count(verification.partly_compared_log_count() + 1);
  }
  if (verification.problems_size() < kMaxListedProblemCount) {
    verification.add_problems(sanitize_reason(problem));
  }
}

Task<Result<v1::StorageVerification>> verify_storage(LeadershipTerm& term,
                                                     const v1::VerifyStorageRequest& request) {
  CO_ASSIGN_OR_RETURN(std::vector<LogId> log_ids, list_logs_to_verify(term.inventory, request));
  v1::StorageVerification verification;
  co_await run_for_each(std::move(log_ids), kConcurrentComparisonsPerServer * term.inventory.servers.size(),
                        std::bind_front(verify_log, std::ref(term), std::ref(verification)));
  co_return verification;
}

}  // namespace

void add_storage_methods(ApiRouter& router) {
  router.add_method("ListStorageServers", list_servers);
  router.add_method("GetStorageServer", get_server);
  router.add_method("DecommissionStorageServer", set_decommissioning<true>);
  router.add_method("RecommissionStorageServer", set_decommissioning<false>);
  router.add_method("DeclareStorageServerLost", declare_server_lost);
  router.add_method("DeleteStorageServer", delete_server);
  router.add_method("CheckStorageReboot", check_reboot);
  router.add_method("RebalanceStorage", rebalance_storage);
  router.add_method("VerifyStorage", verify_storage);
}

}  // namespace handoff::controller
