#pragma once

#include "base/io/sharded.h"
#include "host/host_shard.h"

namespace handoff::host {

// Registers wire::kSampleDiskTraffic on the server of the shard that `runtime` runs.
void register_traffic_requests(rpc::Server& server, Runtime& runtime, Sharded<HostShard>& shards);

}  // namespace handoff::host
