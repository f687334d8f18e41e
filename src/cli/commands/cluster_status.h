#pragma once

#include "cli/client/client_config.h"
#include "cli/framework/output.h"

namespace handoff::cli {

// Returns the controller's view of the cluster. For a local cluster it is combined with the state of the
// processes, and is available without a controller.
Result<Output> get_cluster_status(client::ClientConfig config);

}  // namespace handoff::cli
