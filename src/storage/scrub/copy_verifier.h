#pragma once

#include "storage/scrub/scrubber.h"

namespace handoff::storage {

// A copy is only as complete as the index of its source. So the versions that a replica has copied are
// compared with two peers, and until then, each of its reads is.
class CopyVerifier {
 public:
  CopyVerifier(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  // Starts to verify the members in ShardContext::unverified_log_ids, now and whenever it grows.
  void start_verifying();
  // Repairs the copied versions from all peers that answer. The replica is then verified if enough did.
  // Returns true if only a conflict keeps it unverified.
  Task<Result<bool>> verify_replica(Replica& replica);
  // Returns the non-empty prefix of `range` that an unverified replica may serve at `minimum`, or kCorruption
  // if the replicas are in conflict there.
  Task<Result<ByteRange>> check_read(Replica& replica, ByteRange range, wire::Position minimum,
                                     bool is_allocation_only);

 private:
  Task<> spawn_verifications();
  Task<> verify_until_done(Replica& replica);

  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
  std::set<LogId> running_log_ids_;
  Semaphore verification_limit_{8};
  TaskScope scope_;
};

}  // namespace handoff::storage
