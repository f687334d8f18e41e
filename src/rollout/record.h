#pragma once

// Changes of a rollout's record that need no I/O.

#include "api/rollout_state.h"
#include "common/result.h"

namespace handoff::rollout {

// Copies everything that the operator specifies, except the command and the hosts.
void copy_options(const v1::Rollout& source, v1::Rollout& destination);
// Starts the maintenance of `host` from its drain.
void begin_attempt(v1::RolloutHost& host);
// Clears the pause, and makes the blocked hosts pending. Only failed hosts can be retried, and only hosts
// that are pending, blocked or failed can be skipped.
Result<> prepare_resumption(v1::Rollout& rollout, const std::vector<std::string>& retried_hosts,
                            const std::vector<std::string>& skipped_hosts);

}  // namespace handoff::rollout
