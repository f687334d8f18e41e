#pragma once

#include "base/metrics/metrics.h"
#include "host/host_shard.h"

namespace handoff::host {

// The sum over all shards describes the host.
MetricsSnapshot collect_shard_metrics(HostShard& shard);

}  // namespace handoff::host
