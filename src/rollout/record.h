#pragma once

// Queries and changes of a rollout's record that need no I/O.

#include "api/rollout.pb.h"
#include "common/result.h"

namespace handoff::rollout {

// True while the host is draining, executing or waiting for health.
bool is_in_progress(const v1::RolloutHost& host);
size_t count_hosts(const v1::Rollout& rollout, v1::RolloutHostState state);
// Returns how many more hosts may leave service.
size_t count_free_slots(const v1::Rollout& rollout);
// False if only an operator can make the rollout continue, or nothing remains.
bool has_remaining_work(const v1::Rollout& rollout);
// True if every host is done or skipped.
bool is_completed(const v1::Rollout& rollout);
// True if the rollout will never touch a host again.
bool is_closed(const v1::Rollout& rollout);

// Returns "running", "paused", "interrupted", "cancelling", "cancelled", "incomplete" or "completed".
std::string get_state_name(const v1::Rollout& rollout);
// For example "3/8 done, 2 draining, 1 failed".
std::string format_progress(const v1::Rollout& rollout);

// Copies everything that the operator specifies, except the command and the hosts.
void copy_options(const v1::Rollout& source, v1::Rollout& destination);
// Starts the maintenance of `host` from its drain.
void begin_attempt(v1::RolloutHost& host);
// Clears the pause, and makes the blocked hosts pending. Only failed hosts can be retried, and only hosts
// that are pending, blocked or failed can be skipped.
Result<> prepare_resumption(v1::Rollout& rollout, const std::vector<std::string>& retried_hosts,
                            const std::vector<std::string>& skipped_hosts);

}  // namespace handoff::rollout
