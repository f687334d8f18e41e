#include "host/migration/cache_sender.h"

#include "base/io/link_wait.h"
#include "host/cache/write/writeback_meter.h"

namespace handoff::migration {
namespace {

// Once the cache is warm the pause may start at any time, and it waits for the update in flight. The last
// updates of all disks, which are inside the pause, share the same limit.
constexpr uint64_t kMaxWarmBytesPerLateUpdate = 32 * kKiB;
constexpr Duration kIdleRoundInterval = 200ms;
constexpr Duration kLateRoundInterval = 50ms;
// While the migration waits for writeback, the hot set takes at most 1/this of the bandwidth limit.
constexpr int kHotSetShareDivisor = 10;

}  // namespace

Task<Result<>> CacheSender::send_rounds(const LinkPriority& link_priority) {
  while (!is_stopped_) {
    const uint64_t round = ++started_round_count_;
    CO_ASSIGN_OR_RETURN(const bool has_more, co_await send_round());
    if (has_more) {
      co_await wait_for_urgent_transfers(link_priority);
      continue;
    }
    last_warm_round_ = round;
    update_ended_.notify_all();
    if (round >= requested_round_) {
      co_await round_requested_.wait_until(get_time() +
                                           (requested_round_ == 0 ? kIdleRoundInterval : kLateRoundInterval));
    }
  }
  co_return {};
}

Task<Result<bool>> CacheSender::send_round() {
  const bool is_late = requested_round_ != 0 && last_warm_round_ >= requested_round_;
  uint64_t max_warm_bytes = is_late
                                ? kMaxWarmBytesPerLateUpdate
                                : std::clamp(window_.get_size(), flow::kMinTransferSize, flow::kQueueBudget);
  if (const uint64_t limit = limiter_.get_bytes_per_second(); limit != 0) {
    // The limiter's other senders wait behind each update.
    max_warm_bytes = std::clamp(limit / 10, kBlockSize, max_warm_bytes);
  }
  bool has_more = false;
  for (size_t index = 0; index < disks_.get_caches().size() && !is_stopped_; ++index) {
    flow::Window::Permit permit = co_await window_.acquire(max_warm_bytes);
    if (is_stopped_) {
      break;
    }
    cache::CachedDisk& disk = *disks_.get_caches()[index];
    const bool is_limited = get_time() < get_next_warm_time();
    cache::OutgoingUpdate update = disk.take_update(is_limited ? 0 : max_warm_bytes);
    has_more = has_more || is_limited || update.has_more;
    update_start_time_ = get_time();
    const uint64_t payload_size = get_total_size(update.payload);

    permit.set_size(payload_size);
    is_update_in_flight_ = true;
    CO_ASSIGN_OR_RETURN(const auto result, co_await destination_.update_cache(index, std::move(update)));
    CO_RETURN_IF_ERROR(disk.acknowledge_update(result));
    permit.complete();
    is_update_in_flight_ = false;
    last_update_duration_ = get_time() - update_start_time_;
    min_update_duration_ = std::min(min_update_duration_, last_update_duration_);
    update_ended_.notify_all();

    if (payload_size > 0) {
      next_warm_time_ = limiter_.reserve_bytes(payload_size, get_time());
      if (const uint64_t limit = limiter_.get_bytes_per_second(); limit != 0) {
        next_shared_warm_time_ =
            get_time() + cache::compute_duration(payload_size * kHotSetShareDivisor, limit);
      }
    }
    if (const TimePoint warm_time = get_next_warm_time(); get_time() < warm_time) {
      // The destination's idle timeout needs updates during a long wait too.
      co_await round_requested_.wait_until(std::min(warm_time, get_time() + kIdleRoundInterval));
    }
  }
  co_return has_more;
}

// Writeback reserves smaller amounts than an update, so alternating reservations would starve it.
TimePoint CacheSender::get_next_warm_time() const {
  const bool is_awaited = last_warm_round_ < requested_round_;
  const bool should_yield = !is_awaited && disks_.get_writeback_status().dirty_bytes > 0;
  return should_yield ? std::max(next_warm_time_, next_shared_warm_time_) : next_warm_time_;
}

Task<> CacheSender::wait_until_warm(Duration timeout) {
  requested_round_ = started_round_count_ + 1;
  round_requested_.notify_all();
  const TimePoint deadline = get_time() + timeout;
  while (last_warm_round_ < requested_round_ && get_time() < deadline) {
    co_await update_ended_.wait_until(deadline);
  }
  last_warm_round_ = std::max(last_warm_round_, requested_round_);
}

Duration CacheSender::get_round_trip_time() const {
  return std::max<Duration>(last_update_duration_,
                            is_update_in_flight_ ? get_time() - update_start_time_ : 0s);
}

void CacheSender::stop_rounds() { is_stopped_ = true; }

Task<> CacheSender::add_final_updates(wire::AcquireRequest& request) {
  while (is_update_in_flight_) {
    co_await update_ended_.wait();
  }
  for (const auto& disk : disks_.get_caches()) {
    cache::OutgoingUpdate outgoing =
        disk->take_update(kMaxWarmBytesPerLateUpdate / disks_.get_caches().size());
    wire::FinalUpdate& update = *request.add_updates();
    *update.mutable_update() = std::move(outgoing.update);
    update.set_payload(std::string(concatenate_buffers(outgoing.payload).as_string_view()));
  }
}

}  // namespace handoff::migration
