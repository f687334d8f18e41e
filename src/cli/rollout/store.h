#pragma once

// The rollout records on the controller. The functions block.

#include <functional>

#include "cli/client/api_client.h"

namespace handoff::rollout {

// Returns the name of the only rollout that is not closed, or of the latest if all are closed.
Result<std::string> find_default_rollout(const client::ApiClient& client);
// A controller of version 0.2 also returns the closed ones.
Result<v1::RolloutList> list_unfinished_rollouts(const client::ApiClient& client);
Result<v1::Rollout> load_rollout(const client::ApiClient& client, const std::string& name);
// Returns kStaleEpoch if the stored revision differs. A lease_duration of 0 leaves the lease unchanged.
Result<v1::Rollout> save_rollout(const client::ApiClient& client, const v1::Rollout& rollout,
                                 Duration lease_duration = 0s);
// Loads, modifies and saves the record, and repeats that after a concurrent change.
Result<v1::Rollout> update_rollout(const client::ApiClient& client, const std::string& name,
                                   const std::function<Result<>(v1::Rollout&)>& modify);

// Names and stores `rollout`. If one that is not closed has the same command and hosts, it is returned
// instead, so that repeating a command line reboots no host twice. Any other overlap of hosts is refused.
Result<v1::Rollout> find_or_create_rollout(const client::ApiClient& client, v1::Rollout rollout);

}  // namespace handoff::rollout
