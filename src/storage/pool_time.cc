#include "storage/pool_time.h"

namespace handoff::storage {
namespace {

wire::PoolTime get_min_time(const PoolClockReading& reading) {
  return wire::extrapolate_min_time({reading.clock_id, Duration(reading.pool_time_ns)},
                                    TimePoint(Duration(reading.response_time_ns)));
}

Duration get_age(const PoolClockReading& reading) {
  return get_time() - TimePoint(Duration(reading.request_time_ns));
}

Duration get_max_time(const PoolClockReading& reading) {
  const Duration age = get_age(reading);
  return Duration(reading.pool_time_ns) + age + wire::get_max_pool_time_drift(reading.clock_id, age);
}

void store_reading(PoolClockReading& reading, uint64_t clock_id, int64_t pool_time_ns,
                   int64_t request_time_ns, int64_t response_time_ns) {
  // A crash must not leave the fields of two readings.
  reading.clock_id = 0;
  reading.pool_time_ns = pool_time_ns;
  reading.request_time_ns = request_time_ns;
  reading.response_time_ns = response_time_ns;
  reading.clock_id = clock_id;
}

}  // namespace

wire::PoolTime get_pool_time(const BootRecord& record) {
  return record.readings.front().clock_id == 0 ? wire::PoolTime() : get_min_time(record.readings.front());
}

std::vector<wire::PoolTimeBounds> list_pool_times(const BootRecord& record) {
  std::vector<wire::PoolTimeBounds> pool_times;
  for (const PoolClockReading& reading : record.readings) {
    if (reading.clock_id != 0) {
      wire::PoolTimeBounds& bounds = pool_times.emplace_back();
      wire::set_pool_time(bounds, get_min_time(reading));
      bounds.set_max_pool_time_ns(get_max_time(reading).count());
    }
  }
  return pool_times;
}

void synchronize_pool_time(BootRecord& record, wire::PoolTime controller_time, TimePoint request_time) {
  if (!controller_time.is_valid()) {
    return;
  }
  PoolClockReading& current = record.readings.front();
  if (current.clock_id != 0 && current.clock_id != controller_time.clock_id) {
    PoolClockReading& oldest = *std::ranges::min_element(
        record.readings.begin() + 1, record.readings.end(), {}, [](const PoolClockReading& reading) {
          return std::pair(reading.clock_id != 0, reading.request_time_ns.load());
        });
    store_reading(oldest, current.clock_id, current.pool_time_ns, current.request_time_ns,
                  current.response_time_ns);
  }
  store_reading(current, controller_time.clock_id, controller_time.time.count(),
                request_time.time_since_epoch().count(), get_time().time_since_epoch().count());
}

std::optional<Duration> detect_lost_time(BootRecord& record, wire::PoolTime min_time) {
  if (!min_time.is_valid()) {
    return std::nullopt;
  }
  for (const PoolClockReading& reading : record.readings) {
    if (reading.clock_id == min_time.clock_id &&
        min_time.time > get_max_time(reading) + wire::kMaxPoolClockLag) {
      // In the other order, a crash would hide the lag from the next process.
      record.start_id = 0;
      record.clear_readings();
      return min_time.time - Duration(reading.pool_time_ns) - get_age(reading);
    }
  }
  return std::nullopt;
}

}  // namespace handoff::storage
