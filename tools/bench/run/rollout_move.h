#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// A move that reboots its hosts a few at a time is a rolling patch.
inline bool is_rollout(const Move& move) {
  return move.should_reboot && move.wave_size < move.drained_hosts.size();
}

// Runs `handoff rollout` on request.hosts, with the drain options of `request`, and reboots each host once
// its command has run. Returns the drains in the order of their ends, which it also records as waves. A
// rollout that does not complete is cancelled, and is no error.
Result<std::vector<v1::Drain>> run_rollout(RunContext& context, const Move& move,
                                           const v1::DrainRequest& request);

// Restarts the host's daemon after `duration`, and waits until the new process has registered.
Result<> reboot_host(const RunContext& context, const std::string& name, Duration duration);

}  // namespace handoff::bench
