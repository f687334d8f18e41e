#pragma once

#include "controller/context/context.h"

namespace handoff::controller {

// Each succeeds if the node answers at its address within `timeout`.
Task<Result<>> probe_host_address(const TermContext& context, std::string name, std::string address,
                                  Duration timeout);
Task<Result<>> probe_server_address(const TermContext& context, wire::StorageServer server, Duration timeout);

}  // namespace handoff::controller
