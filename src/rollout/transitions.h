#pragma once

#include "client/api_client.h"

namespace handoff::rollout {

// Advances each host of `rollout` by at most one state. The caller then saves the record.
//
// Precondition: `rollout` is the stored record. Each effect is justified by that record and is idempotent,
// so the changes may be lost in a crash or to a concurrent update. After an error, discard them.
Result<> advance_hosts(const client::ApiClient& client, const std::string& output_directory,
                       v1::Rollout& rollout);

}  // namespace handoff::rollout
