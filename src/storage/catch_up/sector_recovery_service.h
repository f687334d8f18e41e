#pragma once

#include "storage/scrub/scrubber.h"

namespace handoff::storage {

// Replaces a member's lost extents with the copies of another replica, before that is removed or emptied.
class SectorRecoveryService {
 public:
  SectorRecoveryService(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  Task<Result<wire::RecoverSectorsResponse>> handle_sector_recovery(
      const wire::RecoverSectorsRequest& request);

 private:
  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
};

}  // namespace handoff::storage
