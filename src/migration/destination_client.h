#pragma once

#include "cache/handoff_types.h"
#include "protocol/migration_methods.h"
#include "rpc/client.h"

namespace handoff::migration {

// The source's connection to the destination of one handoff.
class DestinationClient {
 public:
  DestinationClient(Runtime& runtime, const wire::StartMigrationRequest& request);

  // Returns the address for guest memory. It must succeed before any other call.
  Task<Result<std::string>> prepare_handoff(wire::PrepareRequest request);
  Task<Result<wire::CacheUpdateResult>> update_cache(size_t disk_index, cache::OutgoingUpdate update);
  Task<Result<>> acquire_ownership(wire::AcquireRequest request, Duration timeout);
  Task<Result<wire::GroupStatus>> commit_handoff();
  // Best effort: a destination that misses it gives up after its idle timeout.
  Task<> abort_handoff();

 private:
  template <typename Request, typename Response>
  Task<Result<Response>> call_destination(const rpc::Method<Request, Response>& method, Request request,
                                          Duration timeout, BufferList payload = {});

  rpc::Client client_;
  wire::HandoffId id_;
};

}  // namespace handoff::migration
