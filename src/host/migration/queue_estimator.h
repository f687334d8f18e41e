#pragma once

#include "host/attachment/attachment.h"
#include "host/migration/destination_client.h"
#include "host/migration/queue_model.h"

namespace handoff::migration {

// Estimates how long the pause would wait for the disk requests that a guest has queued in its hypervisor.
class QueueEstimator {
 public:
  struct Estimate {
    uint64_t request_count;
    Duration duration;
    bool can_be_saved;
  };

  QueueEstimator(attachment::Attachment& attachment, DestinationClient& destination)
      : attachment_(attachment), destination_(destination) {}

  // Samples the queue until stop_sampling. Precondition: the attachment has a VM.
  void start_sampling();
  void stop_sampling() { sampling_.cancel_all(); }
  // Returns nullopt from start_sampling until the first sample.
  const std::optional<Estimate>& get_estimate() const { return estimate_; }
  // For a queue that prevents the admission: makes a following sample measure the link to the destination,
  // which may lower the estimate.
  void request_link_measurement() { is_measurement_requested_ = true; }
  // What each request that the hypervisor saves adds to the pause.
  Duration get_saved_request_duration() const { return saved_request_duration_; }

 private:
  DiskCounters read_counters(size_t disk_index) const;
  Task<> sample_queue();
  Task<> measure_link_if_requested();
  Task<> measure_link();
  Task<Result<Duration>> measure_saved_request_duration();

  attachment::Attachment& attachment_;
  DestinationClient& destination_;
  Duration saved_request_duration_ = attachment::kSavedRequestDuration;
  bool is_measurement_requested_ = false;
  bool is_link_measured_ = false;
  int measurement_count_ = 0;
  TimePoint next_measurement_time_ = TimePoint::min();
  std::optional<Estimate> estimate_ = Estimate{};
  TaskScope sampling_;
};

}  // namespace handoff::migration
