#pragma once

#include <cstdint>

namespace handoff::storage_client {

struct PoolCounters {
  uint64_t hedged_read_count = 0;
  // Requested from storage servers outside the host's zone.
  uint64_t cross_zone_read_bytes = 0;
  uint64_t catch_up_count = 0;
  uint64_t request_count = 0;
  uint64_t failed_request_count = 0;
  // A gauge: the size of the committed records that are kept for lagging replicas.
  uint64_t retained_bytes = 0;
};

}  // namespace handoff::storage_client
