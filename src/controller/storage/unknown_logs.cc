#include "controller/storage/unknown_logs.h"

#include <fmt/format.h>

#include "controller/context/work_queue.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentListingCount = 16;

// Returns false if the server could not be searched completely.
Task<bool> collect_unknown_logs(const TermContext& context, const StorageServer& server, LogSearch& search) {
  const auto listing =
      co_await repair::list_logs(context.clients, server.get_descriptor(), /*should_read_disk_sizes=*/true);
  if (!listing) {
    co_return false;
  }
  wire::ProbeRequest request;
  request.set_include_label(true);
  for (const repair::ReplicaSummary& replica : *listing) {
    if (replica.disk_size >= kSectorSize) {
      search.disk_sizes[replica.log_id] = std::max(search.disk_sizes[replica.log_id], replica.disk_size);
    }
    if (context.inventory.logs.contains(replica.log_id)) {
      continue;
    }
    const repair::ReplicaCaller caller(context.clients, replica.log_id);
    const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe, request);
    if (!response) {
      co_return false;
    }
    if (!response->has_state() || !wire::validate_membership(response->state().membership()) ||
        context.inventory.logs.contains(replica.log_id)) {
      continue;
    }
    UnknownLog& log = search.logs[replica.log_id];
    log.layout.set_log_id(replica.log_id);
    if (response->state().membership().number() > log.layout.membership().number()) {
      *log.layout.mutable_membership() = response->state().membership();
    }
    if (stored::LogLabel label; !response->label().empty() && label.ParseFromString(response->label())) {
      log.label = std::move(label);
    }
  }
  co_return true;
}

}  // namespace

Task<LogSearch> search_unknown_logs(const TermContext& context) {
  Inventory& inventory = context.inventory;
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : inventory.servers) {
    if (server.is_up()) {
      server_ids.push_back(server_id);
    }
  }
  LogSearch search;
  std::set<ServerId> searched_ids;
  co_await run_for_each(server_ids, kMaxConcurrentListingCount, [&](ServerId server_id) -> Task<> {
    if (co_await collect_unknown_logs(context, inventory.servers.at(server_id), search)) {
      searched_ids.insert(server_id);
    }
  });
  for (const auto& [log_id, log] : search.logs) {
    inventory.add_absent_servers(log.layout.membership());
  }
  std::vector<std::string> unsearched_names;
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.is_retired() && !searched_ids.contains(server_id)) {
      unsearched_names.push_back(server.get_name());
    }
  }
  // Every log is on two servers or more. A disk whose ownership log was missed could get a second owner.
  if (unsearched_names.size() > 1 && !inventory.is_complete) {
    search.completeness = make_error(
        ErrorCode::kUnavailable, "{} storage servers did not list their logs: {}", unsearched_names.size(),
        sanitize_reason(fmt::to_string(fmt::join(unsearched_names, ", "))));
  }
  co_return std::move(search);
}

Task<Result<UnknownLogs>> find_unknown_logs(const TermContext& context) {
  LogSearch search = co_await search_unknown_logs(context);
  CO_RETURN_IF_ERROR(search.completeness);
  co_return std::move(search.logs);
}

}  // namespace handoff::controller
