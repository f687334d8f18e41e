#include "replication/pacing.h"

#include "protocol/catalog_ids.h"
#include "protocol/limits.h"

namespace handoff::replication {
namespace {

// In a flush storm every host waits for credit from every shard, so pings must be infrequent.
constexpr Duration kHealthCheckInterval = 12ms;
constexpr Duration kStatusPollInterval = 250ms;
// Also applies until a replica has replied.
constexpr uint64_t kMinBulkRecordSize = 32 * kKiB;

struct Grant {
  std::shared_ptr<RemoteReplica> replica;
  CreditAccount& account;
  bool is_granted = false;
  bool is_pending = false;

  bool is_awaited() const {
    return is_pending && account.is_pacing() && !replica->shard->are_appends_stalled();
  }
};

std::vector<Grant> create_grants(const ReplicaSet& replicas, uint64_t cost) {
  std::vector<Grant> grants;
  for (const auto& replica : replicas.get_replicas()) {
    ShardClient& shard = *replica->shard;
    CreditAccount& account = replicas.get_context().get_credit_account(shard);
    const bool is_granted = account.try_spend_credit(cost);
    grants.push_back({replica, account, is_granted, !is_granted && shard.is_reachable()});
  }
  return grants;
}

bool has_granting_quorum(const ReplicaSet& replicas, const std::vector<Grant>& grants) {
  return replicas.has_quorum([&](const RemoteReplica& replica) {
    return std::ranges::any_of(
        grants, [&](const Grant& grant) { return grant.is_granted && grant.replica.get() == &replica; });
  });
}

void check_pending_grants(const std::vector<Grant>& grants, TimePoint minority_deadline) {
  for (const Grant& grant : grants) {
    if (grant.is_awaited()) {
      grant.replica->shard->check_health();
      if (get_time() >= minority_deadline) {
        grant.account.suspend_pacing();
      }
    }
  }
}

}  // namespace

Task<Result<>> check_free_space(ReplicaSet& replicas) {
  // Servers keep a reserve for the catalog.
  if (wire::is_catalog_log_id(replicas.get_log_id())) {
    co_return {};
  }
  for (size_t index = 0; index < replicas.get_replicas().size(); ++index) {
    if (!replicas.get_replicas()[index]->shard->is_full()) {
      continue;
    }
    const auto replica = replicas.get_replicas()[index];
    co_await replica->shard->wait_for_health_check();
    if (replica->shard->is_full() && replica->shard->is_responsive()) {
      co_return make_error(ErrorCode::kNoSpace, "storage server {} is full: log_id={}",
                           replica->server.name(), replicas.get_log_id());
    }
  }
  co_return {};
}

uint64_t get_bulk_record_size(const ReplicaSet& replicas) {
  uint64_t size = wire::kMaxRecordPayloadSize;
  for (const auto& replica : replicas.get_replicas()) {
    if (replica->shard->is_reachable()) {
      size = std::min(size, replica->shard->get_bulk_record_size());
    }
  }
  return std::max(size, kMinBulkRecordSize);
}

Task<Result<>> acquire_bulk_credit(ReplicaSet& replicas, uint64_t cost) {
  std::vector<Grant> grants = create_grants(replicas, cost);
  Condition answered;
  TaskScope requests;
  for (Grant& grant : grants) {
    if (grant.is_pending) {
      requests.spawn([&]() -> Task<> {
        grant.is_granted = co_await grant.account.spend_credit(cost);
        grant.is_pending = false;
        answered.notify_all();
      });
    }
  }
  TimePoint minority_deadline = kNoDeadline;
  while (replicas.get_status() && std::ranges::any_of(grants, &Grant::is_pending)) {
    if (!has_granting_quorum(replicas, grants)) {
      co_await answered.wait_until(get_time() + kStatusPollInterval);
      continue;
    }
    if (std::ranges::none_of(grants, &Grant::is_awaited)) {
      break;
    }
    minority_deadline = std::min(minority_deadline, get_time() + replicas.get_context().max_replica_wait);
    const TimePoint check_time = get_time() + kHealthCheckInterval;
    co_await answered.wait_until(check_time);
    if (get_time() >= check_time) {
      check_pending_grants(grants, minority_deadline);
    }
  }
  for (const Grant& grant : grants) {
    grant.replica->credit += grant.is_granted ? cost : 0;
  }
  co_return replicas.get_status();
}

}  // namespace handoff::replication
