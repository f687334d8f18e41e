#pragma once

#include "base/io/sync.h"
#include "storage_client/link_meter.h"

namespace handoff::storage_client {

// Starts the large reads of a pool one after another on a slow link. If they shared it, none would complete
// before the last, and the replies to flushes would wait behind all of them.
class ReadQueue {
 public:
  // One read in flight.
  class Entry {
   public:
    Entry(ReadQueue& queue, uint64_t size)
        : queue_(queue), size_(size), burst_size_(queue.reads_.add_payload(size)) {}
    ~Entry() {
      queue_.reads_.remove_payload(size_);
      queue_.reads_.record_burst(burst_size_, get_time() - start_time_);
      queue_.read_ended_.notify_all();
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

   private:
    ReadQueue& queue_;
    const uint64_t size_;
    const uint64_t burst_size_;
    const TimePoint start_time_ = get_time();
  };

  explicit ReadQueue(const LinkMeter& writes) : writes_(writes) {}

  // Callers proceed in arrival order. The entry must follow without a suspension.
  Task<> wait_for_capacity(uint64_t size) {
    const Semaphore::Permit head = co_await waiters_.acquire();
    // Reads from a server that does not answer must not block the others.
    const TimePoint deadline =
        get_time() + std::min(2 * estimate_transfer_time(size), flow::kMaxReplyInterval);
    while (reads_.get_in_flight_bytes() > 0 && get_time() < deadline &&
           estimate_transfer_time(reads_.get_in_flight_bytes() + size) > flow::kMaxReplyInterval / 2) {
      co_await read_ended_.wait_until(deadline);
    }
  }

  // How long the link delays a read that starts now.
  Duration estimate_delay() const {
    return std::min<Duration>(estimate_transfer_time(reads_.get_in_flight_bytes()),
                              flow::kMaxReplyInterval / 2);
  }

 private:
  // The latency of reads includes the device's, and the estimate from writes may be outdated.
  Duration estimate_transfer_time(uint64_t size) const {
    const Duration write_time = writes_.estimate_transfer_time(size).value_or(0s);
    return std::min(write_time, reads_.estimate_transfer_time(size).value_or(write_time));
  }

  const LinkMeter& writes_;
  LinkMeter reads_;
  Semaphore waiters_{1};
  Condition read_ended_;
};

}  // namespace handoff::storage_client
