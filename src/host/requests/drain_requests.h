#pragma once

#include "base/io/sharded.h"
#include "host/host_shard.h"

namespace handoff::host {

// Registers the methods of protocol/methods/drain_methods.h on the server of the shard that `runtime` runs.
void register_drain_requests(rpc::Server& server, Runtime& runtime, Sharded<HostShard>& shards);

}  // namespace handoff::host
