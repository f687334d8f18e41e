#pragma once

#include "host/group_table.h"
#include "rpc/server.h"

namespace handoff::host {

// Registers the requests of a handoff's source (protocol/migration.proto) for the groups of one shard.
// is_local_group tells whether this shard serves a group_id.
void register_handoff_requests(rpc::Server& server, GroupTable& table,
                               std::function<bool(uint64_t)> is_local_group);

}  // namespace handoff::host
