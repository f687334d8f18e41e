#include "storage/replica/lease_table.h"

#include "protocol/limits.h"

namespace handoff::storage {

Result<> LeaseTable::renew_lease(const wire::Holder& holder) {
  RETURN_IF_ERROR(renew_entry(holder));
  return {};
}

Result<wire::HeartbeatResponse> LeaseTable::process_heartbeat(const wire::Holder& holder,
                                                              const wire::LeaseGeneration& generation) {
  ASSIGN_OR_RETURN(Entry* const entry, renew_entry(holder));
  wire::HeartbeatResponse response;
  response.mutable_generation()->set_table_id(entry->table_id);
  response.mutable_generation()->set_counter(entry->counter);
  std::vector<LogId>& changes = entry->changed_log_ids;
  if (generation.table_id() != entry->table_id || generation.counter() > entry->counter ||
      entry->counter - generation.counter() > changes.size()) {
    response.set_all_logs_changed(true);
    return response;
  }
  changes.erase(changes.begin(),
                changes.end() - static_cast<ptrdiff_t>(entry->counter - generation.counter()));
  response.mutable_changed_log_ids()->Add(changes.begin(), changes.end());
  return response;
}

void LeaseTable::record_change(const wire::Holder& holder, LogId log_id) {
  const auto iterator = entries_.find({Incarnation(holder.incarnation()), holder.host_name()});
  if (iterator == entries_.end()) {
    return;
  }
  Entry& entry = iterator->second;
  if (entry.changed_log_ids.size() == kMaxChangeCount) {
    entry.changed_log_ids.clear();
  }
  entry.changed_log_ids.push_back(log_id);
  ++entry.counter;
}

TimePoint LeaseTable::get_expiry_time(const wire::Holder& holder) const {
  const auto iterator = entries_.find({Incarnation(holder.incarnation()), holder.host_name()});
  return iterator == entries_.end() ? TimePoint::min() : iterator->second.expiry_time;
}

Result<LeaseTable::Entry*> LeaseTable::renew_entry(const wire::Holder& holder) {
  const TimePoint now = get_time();
  if (now >= next_sweep_time_) {
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time + kIdlePeriod <= now; });
    next_sweep_time_ = now + kIdlePeriod;
  }
  const auto [iterator, is_new] =
      entries_.try_emplace({Incarnation(holder.incarnation()), holder.host_name()});
  if (entries_.size() > kMaxHolderCount) {
    entries_.erase(iterator);
    return make_error(ErrorCode::kLimitExceeded, "lease table is full: holder_count={}", entries_.size());
  }
  Entry& entry = iterator->second;
  if (is_new) {
    // Nonzero, so that it differs from the empty generation of a first heartbeat.
    entry.table_id = runtime_.generate_random() | 1;
  }
  entry.expiry_time = now + wire::kLeaseDuration;
  return &entry;
}

}  // namespace handoff::storage
