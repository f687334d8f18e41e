#pragma once

#include "base/rpc/client.h"
#include "host/cache/handoff/handoff_types.h"
#include "host/migration/memory_sender.h"
#include "protocol/methods/migration_methods.h"

namespace handoff::migration {

struct CommitResponse {
  wire::GroupStatus group;
  wire::CommitDetails details;
};

// The source's connection to the destination of one handoff.
class DestinationClient {
 public:
  // destination_token is that of a handoff which an earlier process has prepared, or 0.
  DestinationClient(Runtime& runtime, const wire::StartMigrationRequest& request,
                    uint64_t destination_token = 0);

  uint64_t get_token() const { return id_.destination_token(); }
  // It must succeed before any other call.
  Task<Result<>> prepare_handoff(wire::PrepareRequest request);
  // Waits until the destination passes the guest's packets, and meanwhile keeps the cause in wait_reason.
  Task<Result<>> wait_for_network(std::string& wait_reason);
  MemoryDestination get_memory_destination(const MemoryEnvironment& environment) const {
    return {environment.select_endpoint(client_.get_endpoint(), migration_address_), id_,
            memory_channel_count_};
  }
  Task<Result<wire::CacheUpdateResult>> update_cache(size_t disk_index, cache::OutgoingUpdate update);
  // Succeeds if the destination exchanges full-size packets with a quorum of every log, and passes those of
  // the guest.
  Task<Result<>> check_handoff();
  // Returns the time until the destination has acknowledged a payload of `size` bytes.
  Task<Result<Duration>> measure_link(size_t size);
  // Lets libvirt proceed with an external migration.
  Task<Result<>> admit_handoff();
  // Returns whether the destination has granted the reservation.
  Task<Result<bool>> reserve_switchover(bool is_needed);
  Task<Result<wire::ScheduleCopyResponse>> schedule_copy(wire::CopyDemand demand);
  Task<Result<CommitResponse>> commit_handoff(wire::CommitRequest request);
  // Returns whether the destination has promised never to resume. It repeats the request for as long as a
  // live destination may be silent, which does not count while is_storage_reachable returns false.
  Task<bool> revoke_commit(std::function<bool()> is_storage_reachable);
  // Best effort: a destination that misses it aborts after its idle timeout.
  // Returns the destination's own error, or an empty string.
  Task<std::string> abort_handoff();

 private:
  Failure describe_failure(const Error& error) const;
  template <typename Request, typename Response>
  Task<Result<Response>> call_destination(const rpc::Method<Request, Response>& method, Request request,
                                          Duration timeout, BufferList payload = {});

  rpc::Client client_;
  wire::HandoffId id_;
  bool is_network_pending_ = false;
  uint32_t memory_channel_count_ = 0;
  std::string migration_address_;
};

}  // namespace handoff::migration
