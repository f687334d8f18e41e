#include "storage_client/quorum_call.h"

#include "base/io/sync.h"

namespace handoff::storage_client {

Task<> call_until_decided(wire::Membership membership, ServerCall call, DecisionRule rule) {
  const std::vector<wire::StorageServer> servers = wire::list_servers(membership);
  std::set<ServerId> pending_server_ids;
  Condition replied;
  TaskScope calls;
  for (const wire::StorageServer& server : servers) {
    pending_server_ids.insert(ServerId(server.server_id()));
    calls.spawn([&]() -> Task<> {
      co_await call(server);
      pending_server_ids.erase(ServerId(server.server_id()));
      replied.notify_all();
    });
  }
  TimePoint deadline = kNoDeadline;
  while (!pending_server_ids.empty() && get_time() < deadline && co_await replied.wait_until(deadline)) {
    if (const std::optional<Duration> straggler_timeout = rule(pending_server_ids)) {
      deadline = std::min(deadline, get_time() + *straggler_timeout);
    }
  }
}

std::string describe_missing_vote(const wire::StorageServer& server,
                                  const Result<wire::LogResponse>& response) {
  std::string cause;
  if (!response) {
    cause = response.error().message;
  } else if (response->status() != wire::LOG_STATUS_OK) {
    cause = wire::LogStatus_Name(response->status());
  } else if (const auto distrust = wire::describe_distrust(wire::get_vote_contribution(*response))) {
    cause = *distrust;
  } else {
    return "";
  }
  return fmt::format("; {}: {}", server.name(), cause);
}

}  // namespace handoff::storage_client
