#pragma once

#include "storage/catch_up/export_client.h"
#include "storage/replica/replica.h"

namespace handoff::storage {

// Must precede the emptying of `replica`. Has `source` copy the sectors that it has lost from `replica`, and
// saves those that it cannot identify to a file. Precondition: the export of `source` has begun.
Task<Result<>> preserve_intact_copies(ShardContext& context, const Replica& replica, ExportClient& source,
                                      wire::TrafficClass traffic_class);

}  // namespace handoff::storage
