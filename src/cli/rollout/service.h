#pragma once

#include "cli/rollout/runner.h"

namespace handoff::rollout {

// Runs each rollout that has Rollout.uses_service on its own thread, and logs the changes of its hosts.
// Returns when check_interrupt, which must be thread-safe, fails. Started drains and commands continue.
void serve_rollouts(const client::ApiClient& client, const std::string& log_directory,
                    const std::function<Result<>()>& check_interrupt);

}  // namespace handoff::rollout
