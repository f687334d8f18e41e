#pragma once

#include "storage/messages/peer.pb.h"
#include "storage/replica/replica_table.h"

namespace handoff::storage {

// The requests that bring a payload to a log's replicas ahead of its append. They change no replica.
class ForwardingService {
 public:
  ForwardingService(ShardContext& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {}

  Task<Result<wire::ForwardPayloadResponse>> handle_forward(const wire::ForwardPayloadRequest& request,
                                                            const Buffer& payload);
  Task<Result<wire::StagePayloadResponse>> handle_stage(const wire::StagePayloadRequest& request,
                                                        const Buffer& payload);

 private:
  // Returns the ID of `peer`.
  Task<Result<ServerId>> copy_to_peer(wire::StorageServer peer, const wire::ForwardPayloadRequest& request,
                                      Buffer payload);

  ShardContext& context_;
  ReplicaTable& replicas_;
};

}  // namespace handoff::storage
