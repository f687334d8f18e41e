<<<<<<< released
#pragma once

#include "storage/scrub/scrubber.h"

namespace handoff::storage {

// Replaces a member's lost extents with the copies of another replica, before that is removed or emptied.
class SalvageService {
 public:
  SalvageService(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  Task<Result<wire::SalvageResponse>> handle_salvage(const wire::SalvageRequest& request);

 private:
  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
};

}  // namespace handoff::storage
||||||| 3101ec1
=======
#pragma once

#include "storage/catch_up/export_client.h"
#include "storage/scrub/scrubber.h"

namespace handoff::storage {

// Replaces a member's lost extents with the copies of a former member, before that replica is removed.
class SalvageService {
 public:
  SalvageService(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  Task<Result<wire::SalvageResponse>> handle_salvage(const wire::SalvageRequest& request);

 private:
  Task<Result<>> salvage_extent(Replica& replica, wire::StorageServer source, engine::VersionedExtent lost);
  Task<Result<>> copy_applied_version(LogId log_id, ExportClient& source, engine::VersionedExtent lost);
  Task<Result<>> copy_tail_version(AppliedHistory history, LogId log_id, ExportClient& source,
                                   engine::VersionedExtent lost);
  Task<Result<>> store_version(LogId log_id, engine::ExtentData data, engine::VersionedExtent lost);

  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
};

}  // namespace handoff::storage
>>>>>>> f59c5a9
