#pragma once

#include <functional>

#include "cli/client/api_client.h"

namespace handoff::rollout {

enum class RunnerRole {
  kLocal,     // Runs a rollout without Rollout.uses_service, and follows one with it.
  kService,   // Runs a rollout with Rollout.uses_service, and returns from one without it.
  kFollower,  // Runs no rollout.
};

struct RunnerOptions {
  RunnerRole role = RunnerRole::kLocal;
  // Absolute. Receives a directory for each rollout, with the output and the state of its commands.
  std::string log_directory;
  // While another runner keeps renewing the lease, follow the rollout instead of returning.
  bool waits_for_other_runner = false;
  // Called after each step with the stored record, and with the error message if no controller answered.
  // An error stops this runner, not the rollout.
  std::function<Result<>(const v1::Rollout&, const std::string& delay_reason)> report_progress;
};

// Acquires the rollout's lease, runs it until it has no remaining work, and returns the final record.
// If it does not wait for another runner, it returns the current record, which has remaining work.
// Unless the rollout is cancelled, each host that the final record shows as done has just answered.
// It waits for an unavailable controller without a time limit.
Result<v1::Rollout> run_rollout(const client::ApiClient& client, const v1::Rollout& rollout,
                                const RunnerOptions& options);

// Returns how long a runner sleeps between its steps.
Duration get_step_interval(const v1::Rollout& rollout);

// Returns the rollout's directory in RunnerOptions::log_directory.
std::string get_output_directory(const std::string& log_directory, const v1::Rollout& rollout);

}  // namespace handoff::rollout
