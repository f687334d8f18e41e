#pragma once

#include <algorithm>
#include <cstdint>

#include "base/common/clock.h"

namespace handoff::controller {

// The migrations from or to one host that have no outcome.
struct MigrationCount {
  uint32_t total = 0;
  // Those that wait in the Converge phase with neither RAM nor a backlog of dirty data to send.
  uint32_t idle = 0;
};

struct MigrationLimit {
  uint32_t max_total = UINT32_MAX;
  // Counts the migrations that are not idle.
  uint32_t max_busy = UINT32_MAX;

  bool is_reached(const MigrationCount& count) const {
    return count.total >= max_total || count.total - count.idle >= max_busy;
  }
};

// A few migrations fill a link, and more would only converge more slowly.
inline constexpr MigrationLimit kDefaultMigrationLimit{.max_total = 32, .max_busy = 8};

// Each source adds one migration in this interval, which spreads the starts and the pauses of a wave.
// journal/decisions/drain-scheduling.md has the measurements.
inline Duration get_window_growth_interval(int64_t source_count) {
  return std::min<Duration>(source_count * 10ms, 50ms);
}

// requested_count is max_per_source or max_per_destination of a drain, where 0 selects the default.
inline MigrationLimit make_migration_limit(uint32_t requested_count) {
  return requested_count == 0 ? kDefaultMigrationLimit : MigrationLimit{requested_count, requested_count};
}

}  // namespace handoff::controller
