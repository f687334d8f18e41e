#pragma once

// Changes of a rollout's record.

#include "api/rollout_state.h"
#include "base/common/result.h"

namespace handoff::rollout {

// Copies everything that the operator specifies, except the command and the hosts.
void copy_options(const v1::Rollout& source, v1::Rollout& destination);
// Starts the maintenance of `host` from its drain.
void begin_attempt(v1::RolloutHost& host);
void set_start_deadline(v1::Rollout& rollout, int64_t time_ns);
// Whether the host has blockers, all of which are VMs, for which more capacity may help.
bool has_only_vm_blockers(const v1::DrainHost& host);
// For the reason of a blocker, which becomes that of a deferred host.
bool is_capacity_shortage(std::string_view reason);

struct Resumption {
  // Failed hosts.
  std::vector<std::string> retried_hosts;
  // Hosts that are pending, blocked or failed.
  std::vector<std::string> skipped_hosts;
  // Hosts whose command was started on another machine. They fail, and can also be retried or skipped.
  std::vector<std::string> ended_hosts;
};

// Clears the pause, and makes the blocked hosts pending.
Result<> prepare_resumption(v1::Rollout& rollout, const Resumption& resumption = {});

}  // namespace handoff::rollout
