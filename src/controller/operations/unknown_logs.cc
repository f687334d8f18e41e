#include "controller/operations/unknown_logs.h"

#include "controller/operations/work_queue.h"
#include "repair/repair.h"
#include "repair/replica_calls.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentListingCount = 16;

// Returns false if the server could not be searched completely.
Task<bool> collect_unknown_logs(const Context& context, const StorageServer& server, UnknownLogs& logs) {
  const auto listing = co_await repair::list_logs(context.clients, server.get_descriptor());
  if (!listing) {
    co_return false;
  }
  wire::ProbeRequest request;
  request.set_include_label(true);
  for (const repair::ReplicaSummary& replica : *listing) {
    if (context.inventory.logs.contains(replica.log_id)) {
      continue;
    }
    const repair::ReplicaCaller caller(context.clients, replica.log_id);
    const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe, request);
    if (!response) {
      co_return false;
    }
    if (response->status() != wire::LOG_STATUS_OK) {
      continue;
    }
    UnknownLog& log = logs[replica.log_id];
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

Task<Result<UnknownLogs>> find_unknown_logs(const Context& context) {
  std::vector<uint64_t> server_ids;
  for (const auto& [server_id, server] : context.inventory.servers) {
    if (!server.is_retired()) {
      server_ids.push_back(server_id);
    }
  }
  UnknownLogs logs;
  size_t unsearched_count = 0;
  co_await run_for_each(server_ids, kMaxConcurrentListingCount, [&](uint64_t server_id) -> Task<> {
    const StorageServer& server = context.inventory.servers.at(server_id);
    const bool is_searched = server.is_up() && co_await collect_unknown_logs(context, server, logs);
    unsearched_count += is_searched ? 0 : 1;
  });
  // Every log is on two servers or more. A disk whose ownership log was missed could get a second owner.
  if (unsearched_count > 1) {
    co_return make_error(ErrorCode::kUnavailable, "{} storage servers did not list their logs",
                         unsearched_count);
  }
  co_return std::move(logs);
}

}  // namespace handoff::controller
