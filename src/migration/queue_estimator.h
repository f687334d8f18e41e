#pragma once

#include "attachment/attachment.h"

namespace handoff::migration {

// Estimates how long the pause would wait for the disk requests that a guest has queued in its hypervisor.
class QueueEstimator {
 public:
  struct Estimate {
    uint64_t request_count;
    Duration duration;
    bool can_be_saved;
  };

  explicit QueueEstimator(attachment::Attachment& attachment) : attachment_(attachment) {}

  // Samples the queue until stop_sampling. Precondition: the attachment has a VM.
  void start_sampling();
  void stop_sampling() { sampling_.cancel_all(); }
  // Returns nullopt from start_sampling until the first sample.
  const std::optional<Estimate>& get_estimate() const { return estimate_; }

 private:
  Task<> sample_queue();

  attachment::Attachment& attachment_;
  std::optional<Estimate> estimate_ = Estimate{};
  TaskScope sampling_;
};

}  // namespace handoff::migration
