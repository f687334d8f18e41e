#pragma once

#include <functional>

#include "cli/client/api_client.h"

namespace handoff::client {

template <typename Operation>
struct WatchOptions {
  // Receives every polled state, the final one included. An error ends the watch, not the operation.
  std::function<Result<>(const Operation&)> report_progress;
  Duration poll_interval = 250ms;
  // The watch fails once no controller has answered for this long.
  Duration outage_timeout = 2min;
};

// These block until the operation has ended, across controller failovers, and return its final state.
Result<v1::Drain> watch_drain(const ApiClient& client, uint64_t drain_id,
                              const WatchOptions<v1::Drain>& options = {});
Result<v1::Migration> watch_migration(const ApiClient& client, uint64_t migration_id,
                                      const WatchOptions<v1::Migration>& options = {});
Result<v1::Command> watch_command(const ApiClient& client, uint64_t command_id,
                                  const WatchOptions<v1::Command>& options);

}  // namespace handoff::client
