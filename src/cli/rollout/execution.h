#pragma once

// A host's way from the end of its drain to its return to service.

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Returns the path of the files of the host's commands, without an extension.
std::string format_output_stem(const RolloutStep& step, const v1::RolloutHost& host);
HostCommand::Environment make_environment(const RolloutStep& step, const v1::RolloutHost& host,
                                          const v1::Host& status);

// Whether this process can see the processes of the host's command.
bool is_command_local(const v1::RolloutHost& host);

// Makes an empty host `executing`, if its command may start. A later step starts it, from the stored record.
Result<> prepare_command(RolloutStep& step, v1::RolloutHost& host);
// The host leaves `executing` only when no process of its command remains, or the command has succeeded.
Result<> advance_command(RolloutStep& step, v1::RolloutHost& host);
Result<> poll_health(RolloutStep& step, v1::RolloutHost& host);

}  // namespace handoff::rollout
