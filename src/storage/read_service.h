#pragma once

#include "storage/peer.pb.h"
#include "storage/scrubber.h"

namespace handoff::storage {

// The requests that read a replica. Data that fails its checksum is the error kCorruption, and is repaired.
class ReadService {
 public:
  ReadService(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  Task<Result<rpc::Reply<wire::ReadResponse>>> handle_read(const wire::ReadRequest& request);
  Task<Result<rpc::Reply<wire::ReadTailResponse>>> handle_read_tail(const wire::ReadTailRequest& request);
  Task<Result<rpc::Reply<wire::ExtentPage>>> handle_read_versioned(const wire::ReadVersionedRequest& request);
  Task<Result<wire::DigestResponse>> handle_compute_digest(const wire::DigestRequest& request);

 private:
  // Makes `minimum` readable. An epoch of 0 is not checked.
  wire::LogStatus admit_read(uint64_t log_id, uint64_t epoch, const wire::LogPosition& minimum);
  Task<Result<engine::ExtentData>> read_range(uint64_t log_id, ByteRange range,
                                              wire::TrafficClass traffic_class);
  // Adds the extents at page.next_offset() to `page`, with at most one read of data.
  Task<Result<>> extend_digest(uint64_t log_id, wire::DigestResponse& page);

  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
};

}  // namespace handoff::storage
