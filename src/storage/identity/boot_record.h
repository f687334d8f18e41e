#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/common/identifiers.h"
#include "base/common/result.h"

namespace handoff::storage {

// A shard's latest stamp, in memory that outlives the process but not the machine's boot. No restore of the
// data directory changes it, so it proves that a restarted shard has everything that it acknowledged.
struct BootRecord {
  std::atomic<StartId> start_id;
  std::atomic<uint64_t> durable_counter = 0;
};

// Returns a zeroed record if the shard has not run since the boot.
using BootRecordOpener =
    std::function<Result<std::shared_ptr<BootRecord>>(ServerId server_id, size_t shard_index)>;

// Maps a POSIX shared memory object. One that was restored from a copy confirms no start.
Result<std::shared_ptr<BootRecord>> open_shared_boot_record(ServerId server_id, size_t shard_index);

}  // namespace handoff::storage
