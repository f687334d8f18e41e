#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// Finds a migration that is being held on entering a phase.
class PhaseWatcher {
 public:
  PhaseWatcher(RunContext& context, const PhaseTrigger& trigger, std::string move_name);

  // Returns a migration of the move for which at least half of the hold remains, or nullopt once the move
  // has ended `repetition_count` times.
  Result<std::optional<v1::Migration>> wait_for_hold(size_t repetition_count);

 private:
  Result<v1::MigrationList> list_active_migrations();
  bool is_hold_recent(const v1::Migration& migration) const;

  RunContext& context_;
  const PhaseTrigger trigger_;
  std::string move_name_;
  // A migration started after its move, and after the last request whose list did not have it.
  TimePoint last_list_time_;
  std::map<uint64_t, TimePoint> earliest_start_times_;
};

}  // namespace handoff::bench
