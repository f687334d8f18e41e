#include "base/emulation/shaped_link.h"

#include <algorithm>

#include "base/common/sizes.h"
#include "base/io/executor.h"

namespace handoff::daemon {
namespace {

constexpr Duration kQuantumDuration = 250us;
constexpr size_t kMinQuantum = 8 * kKiB;
constexpr size_t kMaxQuantum = 256 * kKiB;
// Idle link time up to this duration is credited, so that late timers do not reduce the throughput.
constexpr Duration kBurstDuration = 2ms;
constexpr size_t kMaxWindowSize = 64 * kMiB;

// Returns the bytes transferred in `duration`, at most kMaxWindowSize.
size_t compute_transfer_size(uint64_t bytes_per_second, Duration duration) {
  const double size = static_cast<double>(bytes_per_second) * to_seconds(duration);
  return bytes_per_second == 0 || size > kMaxWindowSize ? kMaxWindowSize : static_cast<size_t>(size);
}

}  // namespace

LinkDirection::LinkDirection(uint64_t bytes_per_second)
    : quantum_(
          std::clamp(compute_transfer_size(bytes_per_second, kQuantumDuration), kMinQuantum, kMaxQuantum)) {
  if (bytes_per_second > 0) {
    bucket_.emplace(bytes_per_second, compute_transfer_size(bytes_per_second, kBurstDuration));
  }
}

TimePoint LinkDirection::reserve_bytes(size_t size) {
  const std::lock_guard lock(mutex_);
  // The clock is read under the lock, so that the bucket sees non-decreasing times.
  const TimePoint now = get_time();
  return bucket_ ? bucket_->reserve_tokens(static_cast<double>(size), now) : now;
}

Task<size_t> LinkShare::wait_for_allowance() {
  if (round_bytes_ == direction_.get_quantum() && get_time() < round_end_time_) {
    co_await sleep_until(round_end_time_);
  }
  if (get_time() >= round_end_time_) {
    round_bytes_ = 0;
  }
  co_return direction_.get_quantum() - round_bytes_;
}

void LinkShare::charge_bytes(size_t size) {
  const TimePoint completion_time = direction_.reserve_bytes(size);
  // The first transfer sets the end of the round, so a connection below its fair share never waits.
  if (round_bytes_ == 0) {
    round_end_time_ = completion_time;
  }
  round_bytes_ += size;
}

ShapedLink::ShapedLink(uint64_t bytes_per_second, Duration send_delay)
    : send_direction(bytes_per_second),
      receive_direction(bytes_per_second),
      delay(send_delay),
      window_size(compute_transfer_size(bytes_per_second, send_delay + kBurstDuration) +
                  2 * send_direction.get_quantum()) {}

}  // namespace handoff::daemon
