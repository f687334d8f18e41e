#include "replication/path_check.h"

#include <set>

#include "io/combinators.h"
#include "replication/poll.h"

namespace handoff::replication {
namespace {

Task<Result<>> verify_quorum_paths(ReplicaSet& replicas) {
  std::set<uint64_t> verified_server_ids;
  std::string failures;
  size_t pending_count = replicas.get_replicas().size();
  Condition finished;
  TaskScope checks;
  for (const auto& replica : replicas.get_replicas()) {
    checks.spawn([&, replica]() -> Task<> {
      if (const Result<> result = co_await replica->shard->verify_path()) {
        verified_server_ids.insert(replica->server.server_id());
      } else {
        failures += fmt::format("; {}: {}", replica->server.name(), result.error().message);
      }
      --pending_count;
      finished.notify_all();
    });
  }
  while (!replicas.has_quorum(
      [&](const Replica& replica) { return verified_server_ids.contains(replica.server.server_id()); })) {
    if (pending_count == 0) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no quorum of storage servers exchanges full-size packets: log_id={}{}",
                           replicas.get_log_id(), failures);
    }
    co_await finished.wait();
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
