#pragma once

// A shard's pool time, which advances with its machine's clock, also while the process is not running.

#include <optional>

#include "common/clock.h"
#include "storage/boot_record.h"

namespace handoff::storage {

// A host passes on only a lower bound.
enum class PoolTimeSource { kController, kHost };

// Returns a lower bound, or 0 until the shard has received a pool time since the boot.
uint64_t get_pool_time_ns(const BootRecord& record);

// Adopts a controller's time. If drift does not explain why received_time_ns is ahead, the machine was paused
// or reverted with its memory: the result is the lost time, and `record` no longer vouches for any start.
std::optional<Duration> synchronize_pool_time(BootRecord& record, uint64_t received_time_ns,
                                              PoolTimeSource source);

}  // namespace handoff::storage
