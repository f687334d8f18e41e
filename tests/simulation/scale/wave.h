#pragma once

#include "base/common/result.h"
#include "base/common/sizes.h"
#include "replication/storage_pool.h"

namespace handoff::sim {

inline constexpr uint64_t kLinkBytesPerSecond = 25'000'000'000 / 8;

// The fleet has 30 VMs per host.
struct WaveConfig {
  uint64_t seed = 1;
  size_t host_count = 400;
  size_t draining_host_count = 40;
  size_t server_count = 40;
  uint64_t device_bytes_per_second = kLinkBytesPerSecond;
  uint64_t link_bytes_per_second = kLinkBytesPerSecond;
  // Added in each direction.
  Duration link_delay{};
  Duration link_jitter{};
  // During the drain, each host and server stops for up to this long at a time, and for a tenth of the time.
  Duration max_preemption{};
  // These devices have slow_bytes_per_second during the drain.
  size_t slow_server_count = 0;
  uint64_t slow_bytes_per_second = 40 * kMiB;
  Duration max_replica_wait = replication::kDefaultMaxReplicaWait;
  size_t host_shard_count = 2;
  size_t storage_shard_count = 2;
  size_t vms_per_draining_host = 64;
  // The sequential dirty data of each draining VM, besides the regions that its oracle checks.
  uint64_t backlog_size = 2 * kGiB;
  // Whether the backlog consists of real bytes. Otherwise they are elided, and no CRC is computed.
  bool is_backlog_real = false;
  // Whether a small message waits for everything that was sent to the same link before it.
  bool has_unbounded_queues = false;
};

// Creates the fleet, drains the wave and verifies its data. Prints the figures of each step.
Result<> run_wave(const WaveConfig& config);

}  // namespace handoff::sim
