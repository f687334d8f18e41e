#pragma once

#include <string>

#include "host/attachment/attachment.h"
#include "host/migration/cache_sender.h"
#include "host/migration/memory_sender.h"
#include "host/migration/queue_estimator.h"

namespace handoff::migration {

// Decides when a guest may be paused. Each wait fails with kLimitExceeded and the measurements at its
// timeout.
class Admission {
 public:
  Admission(attachment::Attachment& attachment, DestinationClient& destination,
            const CacheSender& cache_sender, Duration pause_deadline, Duration timeout)
      : attachment_(attachment),
        disks_(attachment.get_disks()),
        destination_(destination),
        cache_sender_(cache_sender),
        pause_deadline_(pause_deadline),
        timeout_(timeout) {}

  // Fails with kLimitExceeded if the guest's devices alone would use up the pause deadline. prepare_duration
  // is the time that the destination needed to create the VM.
  Result<> check_device_duration(Duration prepare_duration);
  // Waits until the dirty data fits a short final flush. The timeout restarts whenever it reaches a new low,
  // and a few times if it is falling steadily after a burst.
  Task<Result<>> wait_until_converged();
  // Waits until the pause, estimated from measured rates and latencies, fits the budget, and the destination
  // has just reached a quorum of every log.
  Task<Result<>> wait_until_pause_fits();

  // For a hypervisor that chooses when it stops the guest: repeats the admission until it is cancelled. While
  // that fails, it pauses memory_sender, so that the copy cannot reach the stop.
  Task<Result<>> maintain_admission(hypervisor::VirtualMachine& vm, MemorySender& memory_sender);

  QueueEstimator& get_queue_estimator() { return queue_estimator_; }
  // The current blocking reason with its measurements, or an empty string.
  const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  Task<Result<>> check_destination();
  Task<Result<>> flush_and_check_destination();
  // Precondition of both: the group can serve.
  bool needs_final_flush() const;
  // Returns an empty string unless the pause would now be much longer than on unloaded paths.
  std::string describe_excess_delay(Duration extra_budget) const;
  // Compares a pessimistic estimate with `budget`. With start_time, the commit latency must have been
  // measured since about then.
  std::string find_pause_blocking_reason(Duration budget, std::optional<TimePoint> start_time);

  attachment::Attachment& attachment_;
  attachment::DiskSet& disks_;
  DestinationClient& destination_;
  const CacheSender& cache_sender_;
  Duration pause_deadline_;
  Duration timeout_;
  Duration device_duration_{};
  QueueEstimator queue_estimator_{attachment_, destination_};
  attachment::StallHistory commit_history_;
  std::string wait_reason_;
};

}  // namespace handoff::migration
