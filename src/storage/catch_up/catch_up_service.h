#pragma once

#include "storage/catch_up/catch_up_pass.h"
#include "storage/scrub/copy_verifier.h"

namespace handoff::storage {

// The destination side of a catch-up. A transfer is a series of passes, each of which copies what was written
// during the previous one. Short transfers have their own concurrency limit, so that most logs soon regain
// their redundancy. A transfer that a quorum needs waits only for others of its urgency, and has a larger
// share of the bandwidth.
class CatchUpService {
 public:
  CatchUpService(ShardContext& context, ReplicaTable& replicas, CopyVerifier& verifier)
      : context_(context), replicas_(replicas), verifier_(verifier) {}

  // Returns kTimeout while the transfer continues, and kUnavailable if it failed.
  Task<Result<wire::LogResponse>> handle_catch_up(const wire::CatchUpRequest& request);

 private:
  struct Transfer {
    wire::CatchUpRequest request;
    wire::TrafficClass traffic_class;
    bool is_long = false;
    Semaphore::Permit permit{};
  };

  struct TransferHandle {
    Future<Result<>> result;
    // The first request of the highest urgency.
    wire::CatchUpRequest request;
    Condition urgency_raised;
    // It follows a transfer that was running when its request arrived.
    bool is_successor = false;
  };

  Future<Result<>> get_or_start_transfer(const wire::CatchUpRequest& request);
  Task<Result<>> run_preemptible_transfer(TransferHandle& handle);
  Task<Result<>> run_transfer(wire::CatchUpRequest request);
  // Returns the cost of the pass, or nullopt if it was abandoned because it has to wait for a long transfer.
  Task<Result<std::optional<uint64_t>>> run_pass(Transfer& transfer, CatchUpPass& pass);
  Task<> acquire_long_permit(Transfer& transfer);
  // A member that has missed writes may have missed the deletions and discards that made room for them too.
  // Unless a quorum needs it, it therefore copies no data during the first seconds of a shortage.
  bool should_stop_at_shortage(const wire::CatchUpRequest& request);
  // Returns when the shortage or its grace period has ended. Other transfers use the permit meanwhile.
  Task<> wait_for_space(Transfer& transfer);

  ShardContext& context_;
  ReplicaTable& replicas_;
  CopyVerifier& verifier_;
  // Indexed by urgency. A long transfer without urgency exchanges its permit for one of the next limit.
  std::array<Semaphore, wire::CatchUpUrgency_ARRAYSIZE> transfer_limits_{Semaphore(32), Semaphore(32),
                                                                         Semaphore(32)};
  Semaphore long_transfer_limit_{4};
  std::map<LogId, TransferHandle> transfers_;
  // The end of the grace period, or kNoDeadline if no transfer has met the current shortage.
  TimePoint shortage_deadline_ = kNoDeadline;
  TaskScope scope_;
};

}  // namespace handoff::storage
