#pragma once

#include "cache/handoff_types.h"
#include "migration/memory_sender.h"
#include "protocol/migration_methods.h"
#include "rpc/client.h"

namespace handoff::migration {

// The source's connection to the destination of one handoff.
class DestinationClient {
 public:
  DestinationClient(Runtime& runtime, const wire::StartMigrationRequest& request);

  // It must succeed before any other call.
  Task<Result<>> prepare_handoff(wire::PrepareRequest request);
  // Waits until the destination passes the guest's packets, and meanwhile keeps the cause in wait_reason.
  Task<Result<>> wait_for_network(std::string& wait_reason);
  std::shared_ptr<PausableStream> open_memory_stream() const;
  Task<Result<wire::CacheUpdateResult>> update_cache(size_t disk_index, cache::OutgoingUpdate update);
  // Succeeds if the destination exchanges full-size packets with a quorum of every log, and passes those of
  // the guest.
  Task<Result<>> check_handoff();
  // Returns the time until the destination has acknowledged a payload of `size` bytes. An earlier release
  // fails.
  Task<Result<Duration>> measure_link(size_t size);
  Task<Result<>> acquire_ownership(wire::AcquireRequest request, Duration timeout);
  Task<Result<wire::GroupStatus>> commit_handoff(wire::CommitRequest request);
  // Returns whether the destination has promised never to resume.
  Task<Result<bool>> revoke_commit();
  // Best effort: a destination that misses it aborts after its idle timeout.
  // Returns the destination's own error, or an empty string.
  Task<std::string> abort_handoff();

 private:
  template <typename Request, typename Response>
  Task<Result<Response>> call_destination(const rpc::Method<Request, Response>& method, Request request,
                                          Duration timeout, BufferList payload = {});

  Runtime& runtime_;
  rpc::Client client_;
  wire::HandoffId id_;
  bool is_network_pending_ = false;
};

}  // namespace handoff::migration
