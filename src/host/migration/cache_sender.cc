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
// Far below the destination's idle timeout. Writeback repays any tokens that an update owes after that.
constexpr Duration kMaxRateLimitDelay = 1s;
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
    const bool is_limited = get_time() < next_warm_time_;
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

<<<<<<< released
    if (rate_limit_ && payload_size > 0) {
      co_await wait_for_rate_limit(payload_size);
||||||| 3101ec1
    if (max_bytes_per_second_ != 0) {
      co_await sleep_until(update_start_time_ +
                           Duration(Duration(1s) * payload_size / max_bytes_per_second_));
=======
    if (payload_size > 0) {
      next_warm_time_ = limiter_.reserve_bytes(payload_size, get_time());
    }
    if (get_time() < next_warm_time_) {
      // The destination's idle timeout needs updates during a long wait too.
      co_await sleep_until(std::min(next_warm_time_, get_time() + kIdleRoundInterval));
>>>>>>> f59c5a9
    }
  }
  co_return has_more;
}

// Writeback takes its tokens in much smaller amounts, so taking turns would leave it little.
Task<> CacheSender::wait_for_rate_limit(uint64_t byte_count) {
  const TimePoint start_time = get_time();
  const TimePoint max_end_time = start_time + kMaxRateLimitDelay;
  co_await sleep_until(std::min(rate_limit_->reserve_tokens(byte_count, start_time), max_end_time));
  const bool is_awaited = last_warm_round_ < requested_round_;
  if (!is_awaited && disks_.get_writeback_status().dirty_bytes > 0) {
    const Duration share_duration =
        cache::compute_duration(byte_count * kHotSetShareDivisor, max_bytes_per_second_);
    co_await round_requested_.wait_until(std::min(start_time + share_duration, max_end_time));
  }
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
