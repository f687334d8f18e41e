#include "host/migration_history.h"

#include "base/common/log.h"
#include "protocol/enum_names.h"

namespace handoff::host {
namespace {

constexpr size_t kMaxOutcomeCount = 256;

}  // namespace

void MigrationHistory::add_outcome(const wire::MigrationStatus& status) {
  if (!outcomes_.emplace(status.migration_id(), status).second) {
    return;
  }
  log_info(
      "migration ended: migration_id={} group_id={} outcome={} phase={} epoch={} pause_ms={:.2f} reason={:?}",
      status.migration_id(), status.group_id(), wire::get_enum_name(status.outcome()),
      wire::get_enum_name(status.phase()), status.destination_group().epoch(),
      to_milliseconds(Duration(status.pause_ns())), status.reason());
  insertion_order_.push_back(MigrationId(status.migration_id()));
  if (insertion_order_.size() > kMaxOutcomeCount) {
    outcomes_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  ++outcome_counts_[status.outcome()];
  if (status.pause_ns() != 0) {
    pauses_.record(status.pause_ns());
  }
  outcome_added_.notify_all();
}

const wire::MigrationStatus* MigrationHistory::find_outcome(MigrationId migration_id) const {
  const auto found = outcomes_.find(migration_id);
  return found == outcomes_.end() ? nullptr : &found->second;
}

void MigrationHistory::add_incoming_failure(MigrationId migration_id, std::string cause) {
  incoming_failures_.emplace_front(migration_id, std::move(cause));
  incoming_failures_.resize(std::min(incoming_failures_.size(), kMaxOutcomeCount));
}

std::string MigrationHistory::find_incoming_failure(MigrationId migration_id) const {
  const auto found = std::ranges::find_if(incoming_failures_,
                                          [&](const auto& entry) { return entry.first == migration_id; });
  return found == incoming_failures_.end() ? "" : found->second;
}

void MigrationHistory::add_metrics(MetricsSnapshot& snapshot) const {
  for (const auto& [outcome, count] : outcome_counts_) {
    snapshot.add_counter("handoff_host_migrations_total", "Outgoing migration attempts.",
                         static_cast<double>(count), {{"outcome", wire::get_enum_name(outcome)}});
  }
  snapshot.add_duration_histogram("handoff_host_migration_pause_seconds",
                                  "Guest pause of outgoing migration attempts.", pauses_);
}

}  // namespace handoff::host
