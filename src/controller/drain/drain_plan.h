#pragma once

// Dry runs of drains.

#include "controller/context/host_client.h"

namespace handoff::controller {

// Places every VM as the drain would, and estimates the drain's duration.
// Precondition: request.hosts exist.
Task<Result<v1::DrainPlan>> plan_drain(const TermContext& context, HostClient& host_client,
                                       const v1::DrainRequest& request);

}  // namespace handoff::controller
