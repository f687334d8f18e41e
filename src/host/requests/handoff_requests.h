#pragma once

#include "base/rpc/server.h"
#include "host/directory/revocation_list.h"
#include "host/group_table.h"

namespace handoff::host {

// Registers the requests of a handoff's source (protocol/migration.proto) for the groups of one shard.
// is_local_group tells whether this shard serves a group_id.
void register_handoff_requests(rpc::Server& server, GroupTable& table, RevocationList& revocations,
                               uint64_t incarnation, std::function<bool(GroupId)> is_local_group);

// Returns a listener for the RPC server that gives memory channels to the incoming handoffs of `table`.
std::unique_ptr<Listener> divert_memory_channels(std::unique_ptr<Listener> listener, GroupTable& table,
                                                 TaskScope& link_probes);

}  // namespace handoff::host
