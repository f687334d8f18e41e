#pragma once

#include "common/result.h"
#include "common/sizes.h"

namespace handoff::sim {

// The fleet has 30 VMs per host and one storage server per 10 hosts, all on 25 Gbit/s links. A tenth of the
// hosts drain at once.
struct WaveConfig {
  uint64_t seed = 1;
  size_t host_count = 400;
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
