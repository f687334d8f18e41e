#pragma once

// What the commands that run or show a rollout share.

#include "cli/command.h"

namespace handoff::cli {

// Appends --log-dir and --report, which store_and_run reads.
Parameters add_runner_parameters(Parameters parameters);

// Stores a record with store_record, then runs it unless another process does. With requires_lease, that
// is an error, so that a script does not take the other process's rollout for a finished one.
Result<Output> store_and_run(
    Invocation& invocation, bool requires_lease,
    const std::function<Result<v1::Rollout>(const client::ApiClient&)>& store_record);

Output make_rollout_output(const v1::Rollout& record);

}  // namespace handoff::cli
