#include "replication/path_check.h"

#include <set>

#include "base/io/combinators.h"
#include "replication/poll.h"

namespace handoff::replication {
namespace {

Task<Result<>> verify_quorum_paths(ReplicaSet& replicas) {
  std::set<ServerId> verified_server_ids;
  std::string failures;
  const auto verify_path = [&](std::shared_ptr<RemoteReplica> replica) -> Task<> {
    if (const Result<> result = co_await replica->shard->verify_path()) {
      verified_server_ids.insert(ServerId(replica->server.server_id()));
    } else {
      failures += fmt::format("; {}: {}", replica->server.name(), result.error().message);
    }
  };
  const auto has_quorum = [&] {
    return replicas.has_quorum([&](const RemoteReplica& replica) {
      return verified_server_ids.contains(ServerId(replica.server.server_id()));
    });
  };
  co_await call_replicas(replicas, verify_path, [&](const auto& /*pending_server_ids*/) {
    return has_quorum() ? std::optional(Duration()) : std::nullopt;
  });
  if (!has_quorum()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "no quorum of storage servers exchanges full-size packets: log_id={}{}",
                         replicas.get_log_id(), failures);
  }
  co_return {};
}

// Nothing else tells the readers of an image that its membership has changed.
Task<Result<>> verify_current_members(ReplicaSet& replicas) {
  const uint64_t membership_number = replicas.get_membership().number();
  const Result<> result = co_await verify_quorum_paths(replicas);
  if (result) {
    co_return {};
  }
  co_await probe_replicas(replicas);
  co_return replicas.get_membership().number() == membership_number ? result
                                                                    : co_await verify_quorum_paths(replicas);
}

}  // namespace

Task<Result<>> verify_paths(std::vector<ReplicatedLog*> logs) {
  std::vector<Task<Result<>>> checks;
  checks.reserve(logs.size());
  for (ReplicatedLog* log : logs) {
    checks.push_back(verify_current_members(log->get_replicas()));
  }
  return run_all(std::move(checks));
}

}  // namespace handoff::replication
