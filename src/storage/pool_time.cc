#include "storage/pool_time.h"

namespace handoff::storage {
namespace {

// In addition to the drift.
constexpr Duration kMaxClockLag = 1s;

}  // namespace

wire::PoolTime get_pool_time(const BootRecord& record) {
  if (record.pool_clock_id == 0) {
    return {};
  }
  return wire::extrapolate_min_time({record.pool_clock_id, Duration(record.pool_time_ns)},
                                    TimePoint(Duration(record.response_time_ns)));
}

void synchronize_pool_time(BootRecord& record, wire::PoolTime controller_time, TimePoint request_time) {
  if (!controller_time.is_valid()) {
    return;
  }
  // A crash must not leave the fields of two readings.
  record.pool_clock_id = 0;
  record.pool_time_ns = controller_time.time.count();
  record.request_time_ns = request_time.time_since_epoch().count();
  record.response_time_ns = get_time().time_since_epoch().count();
  record.pool_clock_id = controller_time.clock_id;
}

std::optional<Duration> detect_lost_time(BootRecord& record, wire::PoolTime min_time) {
  if (!min_time.is_valid() || min_time.clock_id != record.pool_clock_id) {
    return std::nullopt;
  }
  const Duration elapsed = get_time() - TimePoint(Duration(record.request_time_ns));
  const Duration lost_time = min_time.time - Duration(record.pool_time_ns) - elapsed;
  if (lost_time <= kMaxClockLag + wire::get_max_pool_time_drift(elapsed)) {
    return std::nullopt;
  }
  // In the other order, a crash would hide the lag from the next process.
  record.start_id = 0;
  record.pool_clock_id = 0;
  return lost_time;
}

}  // namespace handoff::storage
