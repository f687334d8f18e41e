#include "storage/engine/reclamation/admission.h"

#include "protocol/catalog_ids.h"

namespace handoff::engine {
namespace {

// Multiplied by the class's backlog factor.
constexpr uint64_t kPendingBytesUnit = 2 * flow::kMaxBatchSize;
// Other engines free space without a notification.
constexpr Duration kSharedSpacePollInterval = 20ms;

}  // namespace

bool SpaceAdmission::has_capacity(wire::TrafficClass traffic_class, uint64_t slack_bytes) const {
  if (traffic_class == wire::TRAFFIC_CLASS_SWITCHOVER) {
    return true;
  }
  const bool is_guest = traffic_class == wire::TRAFFIC_CLASS_GUEST;
  const size_t factor = is_guest ? kGuestBacklogFactor : kBulkBacklogFactor;
  const uint64_t pending_bytes = engine_.writer.get_pending_bytes();
  if (pending_bytes >= factor * kPendingBytesUnit || !engine_.is_index_backlog_below(factor) ||
      !checkpointer_.is_replay_backlog_below(factor)) {
    return false;
  }
  // The rate of reclamation is only a target. Appends that keep exceeding it must not make the pool full.
  if ((collector_.can_reclaim_space() || engine_.segments.is_free_space_unknown()) &&
      is_space_below(SpaceLevel::kFull, 0)) {
    return false;
  }
  // Bulk traffic is throttled earlier, so that guests wait only if they alone outrun reclamation.
  const uint64_t reserve_bytes = engine_.segments.get_reserve_bytes();
  const uint64_t target_free_bytes =
      static_cast<uint64_t>(SpaceLevel::kThrottled) * reserve_bytes + (is_guest ? 0 : reserve_bytes / 2);
  return engine_.segments.get_free_bytes() >= target_free_bytes + pending_bytes ||
         (pending_bytes <= reserve_bytes / 4 &&
          !collector_.is_behind_appends(static_cast<int64_t>(target_free_bytes),
                                        static_cast<int64_t>(slack_bytes)));
}

Task<Result<>> SpaceAdmission::wait_for_capacity(wire::TrafficClass traffic_class) {
  Semaphore& queue =
      wait_queues_
          .try_emplace(std::clamp(traffic_class, wire::TrafficClass_MIN, wire::TRAFFIC_CLASS_WRITEBACK), 1)
          .first->second;
  const Semaphore::Permit permit = co_await queue.acquire();
  const bool is_space_shared = engine_.get_device_space().engine_count > 1;
  TimePoint poll_time = is_space_shared ? get_time() + kSharedSpacePollInterval : kNoDeadline;
  // The collecting engine's own appends see new space first. The slack keeps them from taking all of it.
  for (uint64_t slack_bytes = 0; engine_.status && !has_capacity(traffic_class, slack_bytes);) {
    co_await engine_.progress.wait_until(poll_time);
    if (get_time() >= poll_time) {
      slack_bytes = engine_.segments.get_reserve_bytes() / 8;
      poll_time = get_time() + kSharedSpacePollInterval;
    }
  }
  co_return engine_.status;
}

// While garbage is being collected or the free space is unknown, appends wait instead of failing.
bool SpaceAdmission::is_full() const {
  if (engine_.segments.is_free_space_unknown()) {
    return false;
  }
  return collector_.can_reclaim_space()
             ? is_space_below(SpaceLevel::kExhausted, engine_.segments.get_reserve_bytes() / 4)
             : is_space_below(SpaceLevel::kFull, 0);
}

Result<> SpaceAdmission::admit_data(LogId log_id, uint64_t data_size, SpaceLevel level) {
  if (data_size > 0 && (wire::is_catalog_log_id(log_id) ? is_catalog_reserve_exhausted(data_size)
                                                        : is_space_below(level, data_size))) {
    return make_error(ErrorCode::kNoSpace, "storage is full: directory={} used_bytes={} capacity_bytes={}",
                      engine_.options.directory, engine_.get_device_space().used_bytes.load(),
                      engine_.segments.get_capacity_bytes());
  }
  engine_.statistics.appended_bytes += data_size;
  engine_.get_device_space().appended_bytes += static_cast<int64_t>(data_size);
  return {};
}

// Garbage collection needs the rest of the last reserve.
bool SpaceAdmission::is_catalog_reserve_exhausted(uint64_t added_bytes) const {
  const DeviceSpace& space = engine_.get_device_space();
  const uint64_t needed_bytes =
      engine_.writer.get_pending_bytes() + added_bytes + engine_.segments.get_reserve_bytes() / 2;
  return static_cast<uint64_t>(space.used_bytes) + needed_bytes > space.physical_capacity_bytes;
}

// The temporary copies of garbage collection do not count, as long as the reserve has room for them.
bool SpaceAdmission::is_space_below(SpaceLevel level, uint64_t added_bytes) const {
  const auto temporary_bytes =
      std::clamp<int64_t>(collector_.get_duplicated_bytes(), 0, engine_.segments.get_reserve_bytes());
  return engine_.segments.is_space_below(
      level, static_cast<int64_t>(engine_.writer.get_pending_bytes() + added_bytes) - temporary_bytes);
}

}  // namespace handoff::engine
