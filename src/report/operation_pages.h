#pragma once

// The reports of drains and rollouts. They read the migrations that the controller still keeps.

#include "client/api_client.h"
#include "report/activity.h"

namespace handoff::report {

// `samples` is the result of a LoadSampler, or empty.
Result<Page> make_operation_page(const client::ApiClient& client, const v1::Drain& drain,
                                 const std::vector<LoadSample>& samples);
Result<Page> make_operation_page(const client::ApiClient& client, const v1::Rollout& rollout,
                                 const std::vector<LoadSample>& samples);

}  // namespace handoff::report
