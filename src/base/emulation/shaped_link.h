#pragma once

#include <mutex>
#include <optional>

#include "base/common/token_bucket.h"
#include "base/io/task.h"

namespace handoff::daemon {

// One direction of an emulated link. Thread-safe.
class LinkDirection {
 public:
  // 0 is unlimited.
  explicit LinkDirection(uint64_t bytes_per_second);

  // The bytes that one connection may transfer per round.
  size_t get_quantum() const { return quantum_; }
  // Returns the time at which the link will have transferred `size` bytes and all earlier reservations.
  TimePoint reserve_bytes(size_t size);

 private:
  size_t quantum_;
  std::mutex mutex_;
  std::optional<TokenBucket> bucket_;
};

// One connection's fair share of a LinkDirection. The connection transfers a quantum without waiting, and
// then waits until the link has caught up. Busy connections therefore alternate, and a small message on an
// otherwise idle connection does not wait at all.
class LinkShare {
 public:
  explicit LinkShare(LinkDirection& direction) : direction_(direction) {}

  // Waits until the connection may transfer at least one byte, and returns how many.
  Task<size_t> wait_for_allowance();
  // Precondition: `size` is at most the last allowance.
  void charge_bytes(size_t size);

 private:
  LinkDirection& direction_;
  size_t round_bytes_ = 0;
  TimePoint round_end_time_ = TimePoint::min();
};

// The full-duplex link that all shards of a process share.
struct ShapedLink {
  ShapedLink(uint64_t bytes_per_second, Duration send_delay);

  LinkDirection send_direction;
  LinkDirection receive_direction;
  const Duration delay;
  // The bytes of one connection that may be delayed at a time; enough to saturate the link.
  const size_t window_size;
};

}  // namespace handoff::daemon
