#pragma once

// What the commands that start or follow a drain share.

#include "base/common/identifiers.h"
#include "cli/framework/command.h"

namespace handoff::cli {

// HOST..., --selector, --to, --timeout and the limits.
Parameters make_drain_parameters();
Result<v1::DrainRequest> make_drain_request(Invocation& invocation);

// Shows progress until the drain ends. An interrupt ends the wait, not the drain.
Result<v1::Drain> follow_drain(Invocation& invocation, DrainId drain_id);
// Follows the drain. The output has an error unless every host is safe to reboot.
Result<Output> wait_for_drain(Invocation& invocation, DrainId drain_id);

Output make_drain_output(const v1::Drain& drain);
// The output has an error unless the plan is feasible.
Output make_plan_output(const v1::DrainPlan& plan);

}  // namespace handoff::cli
