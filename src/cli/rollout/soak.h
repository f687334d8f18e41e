#pragma once

// The test of a patched host: it runs VMs for the soak time, and stays healthy afterwards. Another
// daemon only has to stay up.

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Returns the VMs that the host's drain moved away. They ran there before the patch.
Result<std::set<std::string>> list_former_vms(const RolloutStep& step, const v1::RolloutHost& host);

// Returns the host to service. `status` is its current one.
void begin_soak(v1::RolloutHost& host, const v1::Host& status);
// Only later crashes of the host and of its VMs count.
void reset_crash_counts(v1::RolloutHost& host, const v1::Host& status);
Result<> poll_soak(RolloutStep& step, v1::RolloutHost& host);

// For a host that is done or unhealthy.
Result<> monitor_done_host(RolloutStep& step, v1::RolloutHost& host);
// Asks each host that is done, because a report may be seconds old. One with a problem gets `state`.
Result<> confirm_done_hosts(const client::ApiClient& client, v1::Rollout& rollout,
                            v1::RolloutHostState state);

}  // namespace handoff::rollout
