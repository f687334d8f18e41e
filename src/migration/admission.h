#pragma once

#include <string>

#include "attachment/attachment.h"
#include "migration/cache_sender.h"
#include "migration/memory_sender.h"
#include "migration/queue_estimator.h"

namespace handoff::migration {

// Decides when a guest may be paused. Each wait fails with kLimitExceeded and the figures at its timeout.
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
  // has just reached a quorum of every log. Each of the pause's steps is a request to the destination and a
  // commit.
  Task<Result<>> wait_until_pause_fits(int step_count);

  // For a hypervisor that chooses when it stops the guest: repeats the admission until it is cancelled. While
  // that fails, it pauses memory_stream, so that the copy cannot reach the stop.
  Task<Result<>> maintain_admission(hypervisor::VirtualMachine& vm, PausableStream& memory_stream);

  QueueEstimator& get_queue_estimator() { return queue_estimator_; }
  // The current obstacle with its figures, or an empty string.
  const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  Task<Result<>> check_destination();
  Task<Result<>> flush_and_check_destination();
  // With start_time, the commit latency must have been measured since about then.
  std::string find_pause_obstacle(int step_count, Duration budget, std::optional<TimePoint> start_time);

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
