#pragma once

#include "controller/context/host_client.h"
#include "controller/storage/storage_repair.h"

namespace handoff::controller {

// Asks each host that uses one of `log_ids` which of their servers it can reach. Returns the logs that keep a
// healthy quorum without excluded_server_ids, but not for one of their hosts, each with the cause.
Task<std::map<LogId, std::string>> find_logs_out_of_reach(const Inventory& inventory, HostClient& host_client,
                                                          const StorageRepair& repair,
                                                          std::set<LogId> log_ids,
                                                          std::set<ServerId> excluded_server_ids);

}  // namespace handoff::controller
