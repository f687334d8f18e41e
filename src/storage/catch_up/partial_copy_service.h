#pragma once

#include "protocol/repair.pb.h"
#include "storage/replica/replica_table.h"

namespace handoff::storage {

// A catch-up writes versions beyond the replica's position. If a forced recovery discards the records of
// those versions, their sequences are used again, so it must find them, and lower or discard them.
class PartialCopyService {
 public:
  PartialCopyService(ShardContext& context, ReplicaTable& replicas)
      : context_(context), replicas_(replicas) {}

  Task<Result<wire::ResolvePartialCopyResponse>> handle_resolve(
      const wire::ResolvePartialCopyRequest& request);

 private:
  Task<Result<wire::ResolvePartialCopyResponse>> inspect_versions(const Replica& replica, uint64_t offset,
                                                                  Sequence after_sequence);
  Task<Result<wire::ResolvePartialCopyResponse>> list_lost_ranges(LogId log_id, uint64_t offset);
  Result<> apply_first_record(Replica& replica);
  // Returns the offset from which to continue.
  Task<Result<uint64_t>> lower_versions(Replica& replica, uint64_t offset);

  ShardContext& context_;
  ReplicaTable& replicas_;
};

}  // namespace handoff::storage
