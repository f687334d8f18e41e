#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>

#include "common/result.h"

namespace handoff::storage {

// Unless clock_id is 0: a controller's pool time, and the machine's times before and after that.
struct PoolClockReading {
  std::atomic<uint64_t> clock_id = 0;
  std::atomic<int64_t> pool_time_ns = 0;
  std::atomic<int64_t> request_time_ns = 0;
  std::atomic<int64_t> response_time_ns = 0;
};

// A shard's latest stamp, in memory that outlives the process but not the machine's boot. No restore of the
// data directory changes it, so it can vouch that a restarted shard has everything that it acknowledged.
struct BootRecord {
  void clear_readings() {
    for (PoolClockReading& reading : readings) {
      reading.clock_id = 0;
    }
  }

  std::atomic<uint64_t> start_id = 0;
  std::atomic<uint64_t> durable_counter = 0;
  // The last reading of each recent clock. The first is that of the clock that the shard follows.
  std::array<PoolClockReading, 16> readings;
};

// Returns a zeroed record if the shard has not run since the boot.
using BootRecordOpener =
    std::function<Result<std::shared_ptr<BootRecord>>(uint64_t server_id, size_t shard_index)>;

// Maps a POSIX shared memory object. One that was restored from a copy vouches for no start.
Result<std::shared_ptr<BootRecord>> open_shared_boot_record(uint64_t server_id, size_t shard_index);

}  // namespace handoff::storage
