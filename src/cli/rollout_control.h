#pragma once

// What the commands that run or show a rollout share.

#include "cli/command.h"

namespace handoff::cli {

// Appends --log-dir and --report, which store_and_run reads.
Parameters add_runner_parameters(Parameters parameters);

// What a command does while another process runs the rollout. Only a cancellation may succeed meanwhile, so
// that a script does not take a running rollout for a finished one.
enum class OtherRunnerPolicy { kFail, kWait, kReturn };

// Stores a record with store_record, then runs it unless another process does.
Result<Output> store_and_run(
    Invocation& invocation, OtherRunnerPolicy policy,
    const std::function<Result<v1::Rollout>(const client::ApiClient&)>& store_record);

Output make_rollout_output(const v1::Rollout& record);

}  // namespace handoff::cli
