#pragma once

#include <functional>

#include "base/io/network.h"
#include "base/io/sync.h"
#include "host/hypervisor/workload/guest.pb.h"
#include "tools/guest/guest_memory.h"

namespace handoff::guest {

// Sends the RAM of a stand-in guest in passes, as a hypervisor does. The first pass has all pages, and each
// later one the pages that the guest has changed since the start of the previous one.
class MemorySender {
 public:
  // Starts once `listener` has accepted channel_count connections. get_write_count returns the guest's
  // number of page writes.
  MemorySender(const GuestMemory& memory, uint64_t boot_id, std::function<uint64_t()> get_write_count,
               std::unique_ptr<Listener> listener, size_t channel_count);

  // Returns at `deadline`, or when the next pass would take at most downtime_limit at the rate of the last
  // 100 ms.
  Task<Result<wire::MemoryCopyStatus>> wait_until_converged(Duration downtime_limit, TimePoint deadline);
  // Precondition: the guest has stopped.
  void start_final_pass() { stopped_.set_value(true); }
  // Returns when the final pass and the ends of the streams are written.
  Task<Result<>> wait_until_finished() const { return finished_.wait(); }
  // Closes the channels, and fails the calls in progress.
  void cancel();

 private:
  struct PageRange {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  Task<Result<>> send_live_passes(std::unique_ptr<Listener> listener, size_t channel_count);
  Task<Result<>> send_pass(bool is_final);
  void update_rate();
  // The size of the next pass.
  uint64_t get_dirty_bytes(uint64_t write_count) const;
  std::vector<PageRange> list_dirty_ranges(uint64_t write_count) const;
  Task<Result<>> send_ranges(size_t channel_index, std::vector<PageRange> ranges, bool is_final);

  const GuestMemory& memory_;
  const uint64_t boot_id_;
  const std::function<uint64_t()> get_write_count_;
  std::vector<std::unique_ptr<Stream>> channels_;
  Duration downtime_limit_{};
  // At the start of the latest pass.
  uint64_t write_count_ = 0;
  uint64_t pass_count_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t remaining_bytes_ = 0;
  // Of the last interval that has ended, and the start of the current one.
  double bytes_per_second_ = 0;
  TimePoint interval_start_time_;
  uint64_t interval_start_bytes_ = 0;
  const Future<Result<>> converged_;
  const Future<bool> stopped_;
  const Future<Result<>> finished_;
  TaskScope passes_;
};

}  // namespace handoff::guest
