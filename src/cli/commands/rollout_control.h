#pragma once

// What the commands that run or show a rollout share.

#include "cli/framework/command.h"

namespace handoff::cli {

// Appends the options that select_runner and store_and_run read.
Parameters add_runner_parameters(Parameters parameters);

// Applies --service or --local to `record`.
Result<> select_runner(const Invocation& invocation, v1::Rollout& record);

// What a command does while another process runs the rollout. Only a cancellation may succeed meanwhile, so
// that a script does not take a running rollout for a finished one.
enum class OtherRunnerPolicy { kFail, kWait, kReturn };

// Stores a record with store_record, then runs it unless the service or another process does.
Result<Output> store_and_run(
    Invocation& invocation, OtherRunnerPolicy policy,
    const std::function<Result<v1::Rollout>(const client::ApiClient&)>& store_record);

// Waits for the end of a rollout without running it.
Result<Output> follow_rollout(Invocation& invocation, const v1::Rollout& record);

Command make_serve_command();

Output make_rollout_output(const v1::Rollout& record);

}  // namespace handoff::cli
