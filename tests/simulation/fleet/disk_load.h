#pragma once

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {

struct DiskLoadOptions {
  bool is_read = false;
  uint64_t request_size = kBlockSize;
  size_t queue_depth = 1;
  // Each queue slot flushes after this many requests. 0 is never.
  uint64_t flush_interval = 0;
  // The requests are random within this prefix of the disk.
  uint64_t range_size = kMiB;
};

// Keeps requests in flight on its own NBD connection, until it is destroyed or one fails.
class DiskLoad {
 public:
  DiskLoad(TestFleet& fleet, const v1::Attachment& attachment, const DiskLoadOptions& options = {});
  ~DiskLoad() { state_->is_stopped = true; }
  DiskLoad(const DiskLoad&) = delete;
  DiskLoad& operator=(const DiskLoad&) = delete;

  // Without flushes.
  uint64_t get_completed_count() const { return state_->completed_count; }
  // The first error of a request.
  const Result<>& get_status() const { return state_->status; }
  // Runs the simulation for `duration`, and returns the requests for each second.
  double measure_iops(Duration duration);

 private:
  struct State {
    bool is_stopped = false;
    uint64_t completed_count = 0;
    Result<> status;
  };

  static Task<Result<>> send_requests(BlockDevice& device, std::shared_ptr<State> state,
                                      DiskLoadOptions options, Runtime& runtime);

  Simulation& simulation_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace handoff::sim
