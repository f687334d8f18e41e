#include "storage/pool_time.h"

#include "protocol/pool_clock.h"

namespace handoff::storage {
namespace {

// In addition to the drift.
constexpr Duration kMaxClockLag = 1s;

Duration get_max_drift(const BootRecord& record, Duration now) {
  return wire::get_max_pool_time_drift(now - Duration(record.synchronization_time_ns));
}

}  // namespace

uint64_t get_pool_time_ns(const BootRecord& record) {
  if (record.synchronization_time_ns == 0) {
    return 0;
  }
  const Duration now = get_time().time_since_epoch();
  return (now + Duration(record.pool_time_offset_ns) - get_max_drift(record, now)).count();
}

std::optional<Duration> synchronize_pool_time(BootRecord& record, uint64_t received_time_ns,
                                              PoolTimeSource source) {
  if (!wire::is_valid_pool_time(received_time_ns)) {
    return std::nullopt;
  }
  const Duration now = get_time().time_since_epoch();
  const Duration received_offset = Duration(received_time_ns) - now;
  if (record.synchronization_time_ns == 0) {
    record.pool_time_offset_ns = received_offset.count();
    record.synchronization_time_ns = now.count();
    return std::nullopt;
  }
  const Duration offset(record.pool_time_offset_ns);
  const Duration max_drift = get_max_drift(record, now);
  std::optional<Duration> lost_time;
  if (received_offset - offset > kMaxClockLag + max_drift) {
    lost_time = received_offset - offset;
    // Before the offset, which would hide the lag from the next process.
    record.start_id = 0;
  }
  // Small steps from hosts would add up to a lag that nothing reports.
  if (lost_time || source == PoolTimeSource::kController) {
    record.pool_time_offset_ns = std::max(received_offset, offset - max_drift).count();
    record.synchronization_time_ns = now.count();
  }
  return lost_time;
}

}  // namespace handoff::storage
