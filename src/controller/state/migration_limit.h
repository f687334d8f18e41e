#pragma once

#include <cstdint>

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

// requested_count is max_per_source or max_per_destination of a drain, where 0 selects the default.
inline MigrationLimit make_migration_limit(uint32_t requested_count) {
  return requested_count == 0 ? kDefaultMigrationLimit : MigrationLimit{requested_count, requested_count};
}

}  // namespace handoff::controller
