#pragma once

// The reports of drains and rollouts. They read the migrations and load samples that the controller still
// keeps.

#include "cli/client/api_client.h"
#include "cli/report/activity.h"

namespace handoff::report {

Result<Page> make_operation_page(const client::ApiClient& client, const v1::Drain& drain);
Result<Page> make_operation_page(const client::ApiClient& client, const v1::Rollout& rollout);

}  // namespace handoff::report
