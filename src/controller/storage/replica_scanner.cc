#include "controller/storage/replica_scanner.h"

#include <fmt/ranges.h>

#include "base/common/log.h"
#include "base/io/combinators.h"

namespace handoff::controller {
namespace {

constexpr Duration kFailedScanInterval = 5s;

}  // namespace

ReplicaScanner::ReplicaScanner(const TermContext& context, LogManager& logs, StorageRepair& repair)
    : context_(context), logs_(logs), repair_(repair) {
  tasks_.spawn(scan_periodically());
}

Future<ReplicaScanner::ServerIds> ReplicaScanner::request_scan() {
  scan_requested_.notify_all();
  return requested_scan_ ? *requested_scan_ : requested_scan_.emplace();
}

void ReplicaScanner::invalidate_listing(ServerId server_id) {
  invalidated_ids_.insert(server_id);
  repair_.get_health_tracker().set_listed_shards(server_id, {});
  validating_scan_ = request_scan();
}

Task<> ReplicaScanner::wait_for_invalidated_listings(TimePoint deadline) {
  while (validating_scan_ && !validating_scan_->is_ready() && get_time() < deadline) {
    co_await validating_scan_->wait_until(deadline);
  }
}

Task<Result<>> ReplicaScanner::confirm_memberships() {
  std::vector<std::string> names;
  for (const ServerId server_id : co_await request_scan().wait()) {
    const StorageServer& server = context_.inventory.servers.at(server_id);
    if (!server.is_retired() && !server.record.is_declared_lost()) {
      names.push_back(server.get_name());
    }
  }
  if (!names.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "a log's members may be outdated, because these storage servers did not list their "
                         "logs; start each, or run 'handoff storage declare-lost' for it: {}",
                         sanitize_reason(fmt::to_string(fmt::join(names, ", "))));
  }
  co_return {};
}

Task<> ReplicaScanner::scan_periodically() {
  while (true) {
    if (!requested_scan_) {
      const Duration interval = context_.options.replica_scan_interval;
      co_await scan_requested_.wait_until(
          get_time() + (has_failed_listing_ ? std::min(interval, kFailedScanInterval) : interval));
    }
    const Future<ServerIds> result =
        std::exchange(requested_scan_, std::nullopt).value_or(Future<ServerIds>());
    result.set_value(co_await scan_servers());
  }
}

Task<ReplicaScanner::ServerIds> ReplicaScanner::scan_servers() {
  create_expectations();
  invalidated_ids_.clear();
  ServerIds unlisted_ids;
  std::vector<ServerId> up_ids;
  for (const auto& [server_id, server] : context_.inventory.servers) {
    unlisted_ids.insert(server_id);
    if (server.is_up()) {
      up_ids.push_back(server_id);
    }
  }
  // The shards that have answered in every pass, by server ID.
  std::map<ServerId, std::set<uint64_t>> listed_shards;
  co_await run_for_each(up_ids, kMaxConcurrentListingCount, [&](ServerId server_id) -> Task<> {
    listed_shards[server_id] = co_await collect_expectations(server_id);
  });
  unrecorded_logs_ = std::exchange(next_unrecorded_logs_, {});
  co_await run_for_each(up_ids, kMaxConcurrentListingCount, [&](ServerId server_id) -> Task<> {
    const StorageServer& server = context_.inventory.servers.at(server_id);
    const Listing listing = co_await list_replicas(server);
    check_replicas(server, listing);
    std::erase_if(listed_shards.at(server_id),
                  [&](uint64_t index) { return !listing.shard_indexes.contains(index); });
  });
  // Only now have all replicas of a log been compared with each other.
  const bool had_failed_listing = std::exchange(has_failed_listing_, false);
  for (auto& [server_id, shard_indexes] : listed_shards) {
    const StorageServer& server = context_.inventory.servers.at(server_id);
    const size_t unlisted_count = server.get_descriptor().shard_count() - shard_indexes.size();
    if (unlisted_count == 0) {
      unlisted_ids.erase(server_id);
    } else if (std::cmp_greater(unlisted_count, server.record.status().offline_shards_size())) {
      has_failed_listing_ = true;
      if (!had_failed_listing) {
        log_warning(
            "storage server did not list its replicas, which count as degraded: server={} shard_count={}",
            server.get_name(), unlisted_count);
      }
    }
    if (!invalidated_ids_.contains(server_id)) {
      repair_.get_health_tracker().set_listed_shards(server_id, std::move(shard_indexes));
    }
  }
  co_return unlisted_ids;
}

Task<ReplicaScanner::Listing> ReplicaScanner::list_replicas(const StorageServer& server) const {
  std::vector<Task<Result<std::vector<repair::ReplicaSummary>>>> calls;
  calls.reserve(server.get_descriptor().shard_count());
  for (uint32_t index = 0; index < server.get_descriptor().shard_count(); ++index) {
    calls.push_back(repair::list_shard_logs(context_.clients, server.get_descriptor(), index));
  }
  const auto results = co_await collect_results(std::move(calls));
  Listing listing;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) {
      listing.shard_indexes.insert(index);
      listing.replicas.insert(listing.replicas.end(), results[index]->begin(), results[index]->end());
    }
  }
  std::ranges::sort(listing.replicas, {}, &repair::ReplicaSummary::log_id);
  co_return std::move(listing);
}

void ReplicaScanner::create_expectations() {
  const auto rows = context_.inventory.replica_table.get_rows();
  expectations_.clear();
  expectations_.reserve(rows.size());
  expectation_indexes_.clear();
  expectation_indexes_.reserve(rows.size());
  for (const ReplicaTable::Row& row : rows) {
    const Log& log = *row.log;
    if (log.record.is_created()) {
      Expectation expected{.membership_number = log.record.membership_number(),
                           .has_lagging_member = !log.lagging_server_ids.empty()};
      std::copy_n(log.indexed_server_ids.begin(),
                  std::min(log.indexed_server_ids.size(), wire::kReplicaCount), expected.member_ids.begin());
      for (const ServerId server_id : decode_ids<ServerId>(log.record.member_ids())) {
        expected.address_version_sum +=
            context_.inventory.servers.at(server_id).get_descriptor().address_version();
      }
      expectation_indexes_.emplace(log.get_id(), expectations_.size());
      expectations_.push_back(expected);
    }
  }
}

ReplicaScanner::Expectation* ReplicaScanner::find_expectation(LogId log_id) {
  const auto entry = expectation_indexes_.find(log_id);
  return entry == expectation_indexes_.end() ? nullptr : &expectations_[entry->second];
}

std::vector<ReplicaScanner::Expectation*> ReplicaScanner::find_expectations(
    const std::vector<LogId>& log_ids) {
  std::vector<Expectation*> expectations(log_ids.size());
  std::ranges::transform(log_ids, expectations.begin(), [this](LogId log_id) {
    Expectation* const expected = find_expectation(log_id);
    if (expected != nullptr) {
      __builtin_prefetch(expected);
      __builtin_prefetch(&expected->highest_last_position);
    }
    return expected;
  });
  return expectations;
}

Task<std::set<uint64_t>> ReplicaScanner::collect_expectations(ServerId server_id) {
  const StorageServer& server = context_.inventory.servers.at(server_id);
  const Listing listing = co_await list_replicas(server);
  std::vector<LogId> log_ids(listing.replicas.size());
  std::ranges::transform(listing.replicas, log_ids.begin(), &repair::ReplicaSummary::log_id);
  const std::vector<Expectation*> expectations = find_expectations(log_ids);
  for (size_t index = 0; const repair::ReplicaSummary& replica : listing.replicas) {
    Expectation* const expected = expectations[index++];
    const bool is_expected = expected != nullptr &&
                             replica.membership_number <= expected->membership_number &&
                             contains_value(expected->member_ids, server_id);
    if (is_expected || co_await handle_unexpected_replica(server, replica)) {
      expected->position = std::max(
          {expected->position, replica.committed, std::min(replica.last, expected->highest_last_position)});
      expected->highest_last_position = std::max(replica.last, expected->highest_last_position);
    }
  }
  co_return listing.shard_indexes;
}

Task<bool> ReplicaScanner::handle_unexpected_replica(const StorageServer& server,
                                                     repair::ReplicaSummary replica) {
  if (!is_recorded_log(context_.inventory, replica.log_id)) {
    co_await remove_if_deleted(server, replica.log_id);
    // The next scan repeats a failed probe.
    std::ignore = co_await add_unrecorded_replica(context_, server, replica.log_id, next_unrecorded_logs_);
  }
  const auto log = logs_.find_live_log(replica.log_id);
  if (log && replica.membership_number > (*log)->record.membership_number()) {
    co_await adopt_membership(server, replica.log_id);
    co_return false;
  }
  if (!log || find_expectation(replica.log_id) == nullptr) {
    co_return false;
  }
  // A rollback has brought back a replica that was removed, or the catalog has lost the plan to remove it.
  if (!contains_value((*log)->indexed_server_ids, server.get_id()) &&
      !contains_value((*log)->record.nonmember_ids(), server.get_id())) {
    context_.inventory.edit_record(**log)->add_nonmember_ids(server.get_id());
  }
  if (contains_value((*log)->record.nonmember_ids(), server.get_id())) {
    if (replica.membership_number == (*log)->record.membership_number()) {
      (*log)->copied_bytes = replica.live_bytes.value_or(0);
      (*log)->copied_membership_number = replica.membership_number;
    }
    repair_.request_repair(replica.log_id);
  }
  co_return contains_value((*log)->indexed_server_ids, server.get_id());
}

// A replica without a record may have data that the catalog has lost, so only another server's tombstone
// proves that its log was deleted.
Task<> ReplicaScanner::remove_if_deleted(const StorageServer& server, LogId log_id) {
  const repair::ReplicaCaller caller(context_.clients, log_id);
  const wire::LogResponse replica =
      (co_await caller.call(server.get_descriptor(), wire::kProbe)).value_or(wire::LogResponse());
  bool is_replica_missing = false;
  for (const wire::StorageServer& member : replica.state().membership().members()) {
    const auto peer = context_.inventory.servers.find(ServerId(member.server_id()));
    if (peer == context_.inventory.servers.end() || !peer->second.is_up()) {
      is_replica_missing = true;
    } else if (&peer->second != &server && !is_replica_missing) {
      const auto response = co_await caller.call(peer->second.get_descriptor(), wire::kProbe);
      is_replica_missing = !response || response->status() != wire::LOG_STATUS_OK;
    }
  }
  if (is_replica_missing && co_await has_tombstone(context_, log_id)) {
    // The next scan repeats a failed removal.
    std::ignore = co_await repair::remove_replica(context_.clients, server.get_descriptor(), log_id, 0);
  }
}

// Every membership is in the catalog before a server sees it, so only a lossy recovery loses one.
Task<> ReplicaScanner::adopt_membership(const StorageServer& server, LogId log_id) {
  const repair::ReplicaCaller caller(context_.clients, log_id);
  const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe);
  const auto log = logs_.find_live_log(log_id);
  if (response && log && response->state().membership().number() > (*log)->record.membership_number()) {
    logs_.adopt_membership(**log, response->state().membership());
  }
}

void ReplicaScanner::check_replicas(const StorageServer& server, const Listing& listing) {
  const std::vector<LogId> log_ids(server.log_ids.begin(), server.log_ids.end());
  const std::vector<Expectation*> expectations = find_expectations(log_ids);
  std::vector<Log*> logs(log_ids.size());
  std::ranges::transform(log_ids, logs.begin(), [this](LogId log_id) {
    Log& log = context_.inventory.logs.at(log_id);
    __builtin_prefetch(&log.live_bytes);
    __builtin_prefetch(&log.seen_position);
    return &log;
  });
  auto replica = listing.replicas.begin();
  for (size_t index = 0; index < log_ids.size(); ++index) {
    const LogId log_id = log_ids[index];
    const Expectation* const expected = expectations[index];
    if (expected == nullptr || !listing.shard_indexes.contains(server.get_shard_index(log_id))) {
      continue;
    }
    Log& log = *logs[index];
    log.seen_position = std::max(log.seen_position, expected->position);
    while (replica != listing.replicas.end() && replica->log_id < log_id) {
      ++replica;
    }
    const bool is_available = replica != listing.replicas.end() && replica->log_id == log_id &&
                              replica->last >= expected->position &&
                              replica->trust == wire::REPLICA_TRUST_CONFIRMED;
    const bool is_lagging = !is_available || replica->membership_number < expected->membership_number;
    if (!is_lagging && replica->address_version_sum &&
        replica->address_version_sum != expected->address_version_sum) {
      repair_.request_repair(log_id);
    }
    // A reverted server stays confirmed, and may have acknowledged a record that only one member has now.
    if (!is_lagging && replica->last < expected->highest_last_position &&
        server.record.status().platform() != wire::PLATFORM_PHYSICAL) {
      repair_.request_repair(log_id);
    }
    if (!is_lagging && replica->live_bytes) {
      log.live_bytes = replica->live_bytes;
    }
    if (!is_lagging && !expected->has_lagging_member) {
      continue;
    }
    std::vector<ServerId>& lagging_ids = log.lagging_server_ids;
    std::erase(lagging_ids, server.get_id());
    std::erase(log.available_server_ids, server.get_id());
    if (is_lagging) {
      lagging_ids.push_back(server.get_id());
      // Each membership is stored before the replicas receive it.
      if (is_available) {
        log.available_server_ids.push_back(server.get_id());
      }
      repair_.request_repair(log_id);
    }
    context_.inventory.replica_table.update_row(log);
  }
}

}  // namespace handoff::controller
