#pragma once

// A shard's bounds of the pool time, which advance with its machine's clock, also while the process is not
// running.

#include <optional>

#include "protocol/pool_clock.h"
#include "protocol/storage.pb.h"
#include "storage/boot_record.h"

namespace handoff::storage {

// Returns a lower bound. It is invalid until a controller has sent the pool time.
wire::PoolTime get_pool_time(const BootRecord& record);

// Returns both bounds of every clock of which `record` has a reading.
std::vector<wire::PoolTimeBounds> list_pool_times(const BootRecord& record);

// A controller has read controller_time after the local request_time. The last reading of another clock is
// kept in place of the oldest one, because a lower bound of that clock may arrive at any later time.
void synchronize_pool_time(BootRecord& record, wire::PoolTime controller_time, TimePoint request_time);

// If min_time exceeds the shard's upper bound of the same clock, the machine was paused or reverted with its
// memory: the result is the lost time, and `record` no longer vouches for any start.
std::optional<Duration> detect_lost_time(BootRecord& record, wire::PoolTime min_time);

}  // namespace handoff::storage
