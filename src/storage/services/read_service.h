#pragma once

#include "storage/scrub/copy_verifier.h"

namespace handoff::storage {

// The requests that read a replica. Data that fails its checksum is the error kCorruption, and is repaired.
class ReadService {
 public:
  ReadService(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber, CopyVerifier& verifier)
      : context_(context), replicas_(replicas), scrubber_(scrubber), verifier_(verifier) {}

  Task<Result<rpc::Reply<wire::ReadResponse>>> handle_read(const wire::ReadRequest& request);
  Task<Result<rpc::Reply<wire::ReadTailResponse>>> handle_read_tail(const wire::ReadTailRequest& request);

 private:
  // An epoch of 0 is not checked.
  wire::LogStatus check_epoch(LogId log_id, Epoch epoch);
  // Also makes `minimum` readable.
  wire::LogStatus admit_read(LogId log_id, Epoch epoch, const wire::LogPosition& minimum);
  // Checks the range with the peers of an unverified replica. Returns it, or for allocation_only, a prefix.
  Task<Result<ByteRange>> confirm_range(const wire::ReadRequest& request);
  Task<Result<engine::ExtentData>> read_range(LogId log_id, ByteRange range);

  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
  CopyVerifier& verifier_;
};

}  // namespace handoff::storage
