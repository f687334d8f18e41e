#pragma once

#include "common/result.h"

namespace handoff::sim {

// The fleet has 30 VMs per host and one storage server per 10 hosts, all on 25 Gbit/s links. A tenth of the
// hosts drain at once, and each of their VMs has 2 GiB of dirty data.
struct WaveConfig {
  uint64_t seed = 1;
  size_t host_count = 400;
  size_t host_shard_count = 2;
  size_t storage_shard_count = 2;
  size_t vms_per_draining_host = 64;
  // Divides the dirty data of each VM.
  uint64_t data_divisor = 2048;
  // Divides the bandwidth of every link and device.
  uint64_t bandwidth_divisor = 1;
};

// Creates the fleet, drains the wave and verifies its data. Prints the figures of each step.
Result<> run_wave(const WaveConfig& config);

}  // namespace handoff::sim
