#pragma once

#include <deque>
#include <map>

#include "base/common/identifiers.h"
#include "base/io/sync.h"
#include "base/metrics/metrics.h"
#include "protocol/host.pb.h"

namespace handoff::host {

// The outcomes of one shard's most recent outgoing migrations, which make their requests idempotent.
class MigrationHistory {
 public:
  void add_outcome(const wire::MigrationStatus& status);
  // Returns null if the migration has no recorded outcome.
  const wire::MigrationStatus* find_outcome(MigrationId migration_id) const;
  // `co_await` yields false if no outcome was added before `deadline`.
  [[nodiscard]] Waiter wait_for_outcome(TimePoint deadline) { return outcome_added_.wait_until(deadline); }
  // Why incoming migrations have failed, for a source whose request arrives afterwards. Empty if unknown.
  void add_incoming_failure(MigrationId migration_id, std::string cause);
  std::string find_incoming_failure(MigrationId migration_id) const;
  void add_metrics(MetricsSnapshot& snapshot) const;

 private:
  std::map<MigrationId, wire::MigrationStatus> outcomes_;
  std::deque<MigrationId> insertion_order_;
  std::deque<std::pair<MigrationId, std::string>> incoming_failures_;
  Condition outcome_added_;
  std::map<wire::MigrationOutcome, uint64_t> outcome_counts_;
  Histogram pauses_;
};

}  // namespace handoff::host
