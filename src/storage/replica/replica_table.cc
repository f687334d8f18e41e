#include "storage/replica/replica_table.h"

#include "base/common/threshold.h"

namespace handoff::storage {
namespace {

// Each batch costs one checkpoint.
constexpr Threshold kMinArchiveBatchSize{32, 1};
constexpr size_t kMaxArchiveBatchSize = 512;

}  // namespace

Result<> ReplicaTable::load_replicas() {
  for (const LogId log_id : context_.engine.list_logs(LogId(), std::numeric_limits<size_t>::max())) {
    if (!is_reserved_log_id(log_id)) {
      RETURN_IF_ERROR(add_stored_entry(log_id));
      if (context_.engine.has_dropped_mutation(log_id)) {
        find_entry(log_id)->record_dropped_write();
      }
    }
  }
  // It ends only after an engine fault, which closes the shard.
  scope_.spawn([this]() -> Task<> { std::ignore = co_await archive_tombstones(); });
  return {};
}

Task<Result<>> ReplicaTable::restore_tombstone(LogId log_id) {
  CO_ASSIGN_OR_RETURN(auto attributes, co_await context_.engine.read_archived_attributes(log_id));
  if (!attributes || entries_.contains(log_id)) {
    co_return {};
  }
  context_.engine.set_attributes(log_id, std::move(*attributes));
  co_return add_stored_entry(log_id);
}

Result<> ReplicaTable::add_stored_entry(LogId log_id) {
  ReplicaAttributes attributes;
  if (!attributes.ParseFromString(context_.engine.find_log(log_id)->attributes) ||
      (attributes.has_membership() && !wire::validate_membership(attributes.membership()))) {
    return make_error(ErrorCode::kCorruption, "replica attributes are invalid: log_id={}", log_id);
  }
  Replica& replica = entries_.try_emplace(log_id, context_, log_id, std::move(attributes)).first->second;
  // Only a replica that was never fenced or reconfigured is certain to know of no lease.
  if (replica.get_promised_epoch() > 0 || replica.get_membership_number() > 1) {
    replica.assume_full_lease();
  }
  if (replica.is_tombstone()) {
    // A crash may have preceded the drop. A partly copied log has extents even without a record.
    context_.engine.drop_data(log_id);
    archive_candidates_.insert(log_id);
  }
  return {};
}

void ReplicaTable::release_pin(LogId log_id) {
  if (const auto entry = pin_counts_.find(log_id); --entry->second == 0) {
    pin_counts_.erase(entry);
    if (is_unused_tombstone(log_id)) {
      archive_candidates_.insert(log_id);
      candidate_added_.notify_all();
    }
  }
}

bool ReplicaTable::is_unused_tombstone(LogId log_id) {
  const Replica* entry = find_entry(log_id);
  return entry != nullptr && entry->is_tombstone() && !pin_counts_.contains(log_id);
}

Task<Result<>> ReplicaTable::archive_tombstones() {
  while (true) {
    while (archive_candidates_.size() < kMinArchiveBatchSize) {
      co_await candidate_added_.wait();
    }
    std::map<LogId, std::string> batch;
    while (!archive_candidates_.empty() && batch.size() < kMaxArchiveBatchSize) {
      const LogId log_id = archive_candidates_.extract(archive_candidates_.begin()).value();
      if (is_unused_tombstone(log_id)) {
        batch.emplace(log_id, find_entry(log_id)->get_log().attributes);
      }
    }
    CO_RETURN_IF_ERROR(co_await context_.engine.archive_attributes(batch));
    for (const auto& [log_id, attributes] : batch) {
      // A tombstone that was used meanwhile is pinned, or is a candidate again.
      if (is_unused_tombstone(log_id) && !archive_candidates_.contains(log_id)) {
        entries_.erase(log_id);
        context_.engine.remove_log(log_id);
      }
    }
  }
}

Replica* ReplicaTable::find_entry(LogId log_id) {
  const auto iterator = entries_.find(log_id);
  return iterator == entries_.end() ? nullptr : &iterator->second;
}

Replica& ReplicaTable::get_or_add_entry(LogId log_id) {
  return entries_.try_emplace(log_id, context_, log_id, ReplicaAttributes()).first->second;
}

wire::LogStatus ReplicaTable::check_replica(LogId log_id) {
  const Replica* entry = find_entry(log_id);
  if (entry != nullptr && entry->is_deleted()) {
    return wire::LOG_STATUS_DELETED;
  }
  return entry == nullptr || entry->is_tombstone() ? wire::LOG_STATUS_UNKNOWN_LOG : wire::LOG_STATUS_OK;
}

wire::LogStatus ReplicaTable::check_member(LogId log_id) {
  const wire::LogStatus status = check_replica(log_id);
  if (status != wire::LOG_STATUS_OK) {
    return status;
  }
  const Replica& replica = *find_entry(log_id);
  if (!replica.is_member()) {
    return wire::LOG_STATUS_UNKNOWN_LOG;
  }
  return replica.is_quarantined() ? wire::LOG_STATUS_QUARANTINED : wire::LOG_STATUS_OK;
}

Task<Result<wire::LogResponse>> ReplicaTable::make_response(LogId log_id, wire::LogStatus status) {
  wire::LogResponse response;
  response.set_status(status);
  if (const Replica* entry = find_entry(log_id)) {
    const bool was_tombstone = entry->is_tombstone();
    CO_RETURN_IF_ERROR(co_await wait_for_attributes(log_id));
    if (wire::ReplicaState state = entry->get_durable_state(); !state.membership().members().empty()) {
      *response.mutable_state() = std::move(state);
    } else if (!was_tombstone) {
      // The replica was removed during the wait, and must not be taken for an empty one.
      response.set_status(wire::LOG_STATUS_UNKNOWN_LOG);
    }
  }
  co_return std::move(response);
}

Task<Result<>> ReplicaTable::wait_for_attributes(LogId log_id) {
  const engine::LogState* current = context_.engine.find_log(log_id);
  const engine::LogState* durable = context_.engine.find_durable_log(log_id);
  if (current == nullptr || (durable != nullptr && durable->attributes == current->attributes)) {
    co_return {};
  }
  co_return co_await context_.engine.wait_until_durable(log_id, wire::TRAFFIC_CLASS_SWITCHOVER);
}

}  // namespace handoff::storage
