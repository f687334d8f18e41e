#pragma once

// The storage servers by which the controller determines whether a host reaches storage.

#include "controller/state/inventory.h"

namespace handoff::controller {

// Returns as many reporting servers as a log has replicas, if there are that many. The sample is stable, so
// that a host keeps its connections, and it differs between hosts.
std::vector<const StorageServer*> sample_servers(const Inventory& inventory, const std::string& host_name);

// Returns the names of the reporting servers that the host cannot reach, if they deny it a quorum.
std::vector<std::string> list_denying_servers(const Inventory& inventory, const wire::HostStatus& status);

}  // namespace handoff::controller
