#include "tools/bench/faults/phase_watcher.h"

#include <numeric>

namespace handoff::bench {
namespace {

constexpr Duration kPollInterval = 10ms;
// The listed phases are up to 500 ms old. Each poll asks the sources of this many migrations directly.
constexpr size_t kMaxRefreshCount = 4;

}  // namespace

PhaseWatcher::PhaseWatcher(RunContext& context, const PhaseTrigger& trigger, std::string move_name)
    : context_(context),
      trigger_(trigger),
      move_name_(std::move(move_name)),
      last_list_time_((*context.activities.lock())[move_name_].start_time.value_or(TimePoint::clock::now())) {
}

Result<std::optional<v1::Migration>> PhaseWatcher::wait_for_hold(size_t repetition_count) {
  while (true) {
    ASSIGN_OR_RETURN(const v1::MigrationList list, list_active_migrations());
    const MoveActivity activity = (*context_.activities.lock())[move_name_];
    if (activity.ended_repetition_count >= repetition_count) {
      return std::nullopt;
    }
    size_t refresh_count = 0;
    for (const v1::Migration& listed : list.migrations()) {
      if (!activity.drain_ids.contains(listed.drain_id()) && !activity.migration_ids.contains(listed.id())) {
        continue;
      }
      v1::Migration migration = listed;
      if (migration.status().phase() < trigger_.phase && refresh_count++ < kMaxRefreshCount) {
        migration =
            context_.client.call(client::kGetMigration, client::make_operation_request(migration.id()))
                .value_or(migration);
      }
      if (is_hold_recent(migration)) {
        return migration;
      }
    }
    RETURN_IF_ERROR(context_.cancellation.sleep_for(kPollInterval));
  }
}

Result<v1::MigrationList> PhaseWatcher::list_active_migrations() {
  const TimePoint request_time = TimePoint::clock::now();
  v1::ListMigrationsRequest request;
  request.set_only_active(true);
  ASSIGN_OR_RETURN(v1::MigrationList list, context_.call_api(client::kListMigrations, request));
  for (const v1::Migration& migration : list.migrations()) {
    earliest_start_times_.try_emplace(migration.id(), last_list_time_);
  }
  last_list_time_ = request_time;
  return list;
}

bool PhaseWatcher::is_hold_recent(const v1::Migration& migration) const {
  const wire::MigrationStatus& status = migration.status();
  if (status.phase() != trigger_.phase || status.outcome() != wire::MIGRATION_OUTCOME_PENDING) {
    return false;
  }
  const Duration earlier_phases(
      std::reduce(status.phase_durations_ns().begin(), status.phase_durations_ns().end()));
  return TimePoint::clock::now() <
         earliest_start_times_.at(migration.id()) + earlier_phases + trigger_.hold_duration / 2;
}

}  // namespace handoff::bench
