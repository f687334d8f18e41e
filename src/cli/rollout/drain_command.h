#pragma once

// Rollout.drain_command asks a cloud manager to move its VMs. Its success only permits the host's drain,
// which alone decides whether the host is safe to reboot. It may therefore be repeated, as by another runner.

#include "cli/rollout/step.h"

namespace handoff::rollout {

enum class DrainCommandState {
  kNotStarted,
  // `host` has the reason. After a failure, it has left the state DRAINING.
  kRunningOrFailed,
  kSucceeded,
};

// Ends the command if the rollout must stop. A rollout without the command has kSucceeded.
Result<DrainCommandState> poll_drain_command(RolloutStep& step, v1::RolloutHost& host);
// Precondition: poll_drain_command has returned kNotStarted in this step.
Result<> start_drain_command(RolloutStep& step, v1::RolloutHost& host);

}  // namespace handoff::rollout
