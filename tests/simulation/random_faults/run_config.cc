#include "tests/simulation/random_faults/run_config.h"

#include "tests/simulation/random_faults/outage_faults.h"

namespace handoff::sim {
namespace {

template <typename T>
T select_value(Scheduler& random, std::initializer_list<T> values) {
  return values.begin()[random.generate_below(values.size())];
}

FleetConfig generate_fleet_config(Scheduler& random) {
  return {
      .seed = random.generate_random(),
      .controller_count = select_value<size_t>(random, {1, 2, 3}),
      .host_count = select_value<size_t>(random, {2, 3, 4}),
      .host_shard_count = select_value<size_t>(random, {1, 2, 3}),
      .cache = {.capacity_bytes = select_value(random, {64 * kKiB, 256 * kKiB, kMiB, 16 * kMiB, 16 * kMiB}),
                .max_dirty_bytes_per_disk = select_value(random, {64 * kKiB, kGiB, kGiB}),
                .max_dirty_age = select_value<Duration>(random, {2ms, 100ms, 30s, 30s}),
                .forwarding_threshold_bytes = select_value<uint64_t>(random, {0, 0, 16 * kKiB, kGiB})},
      .max_replica_wait = select_value<Duration>(random, {1ms, replication::kDefaultMaxReplicaWait}),
      .controller = {.storage_down_timeout = select_value<Duration>(random, {6s, 10min}),
                     .replica_scan_interval = select_value<Duration>(random, {3s, 30s})},
      .storage = {.server_count = select_value<size_t>(random, {3, 4, 5}),
                  .shard_count = select_value<size_t>(random, {1, 2}),
                  .capacity_bytes = select_value(random, {128 * kMiB, 64 * kGiB}),
                  .disk = {.sync_latency = select_value<Duration>(random, {50us, 200us, 2ms})}},
  };
}

GuestOptions generate_guest_options(Scheduler& random) {
  return {
      .disk_count = select_value<size_t>(random, {1, 1, 1, 2, 3}),
      .logs_per_disk = select_value<size_t>(random, {1, 1, 1, 2, 3}),
      .has_base_image = random.generate_bool(0.6),
      .region_size = select_value(random, {128 * kKiB, 128 * kKiB, 512 * kKiB}),
      .queue_depth = select_value<size_t>(random, {1, 2, 4}),
      .max_request_size = select_value(random, {4 * kKiB, 16 * kKiB, 16 * kKiB, 128 * kKiB}),
      .max_request_interval = select_value<Duration>(random, {50ms, 200ms, 2s}),
      .flush_share = select_value(random, {0.0, 0.03, 0.2}),
      .read_share = select_value(random, {0.2, 0.5, 0.8}),
      .discard_share = select_value(random, {0.0, 0.05, 0.3}),
      .fua_share = select_value(random, {0.0, 0.05, 0.5}),
      .reads_while_stopped = random.generate_bool(0.7),
      .precopy_duration = select_value<Duration>(random, {0ms, 2ms, 2ms, 10ms, 80ms}),
      .memory_size = select_value<uint64_t>(random, {0, 0, 0, 512 * kKiB}),
      .final_memory_duration = select_value<Duration>(random, {0ms, 0ms, 1ms, 30ms}),
  };
}

}  // namespace

bool RunConfig::has_fault(std::string_view name) const {
  return std::ranges::count(fault_kinds, name, &FaultKind::name) > 0;
}

std::vector<FaultKind> list_fault_kinds() {
  std::vector<FaultKind> kinds;
  for (const auto list : {list_process_faults, list_network_faults, list_disk_faults, list_operator_actions,
                          list_outage_faults, list_identity_faults, list_control_plane_faults}) {
    std::ranges::copy(list(), std::back_inserter(kinds));
  }
  return kinds;
}

RunConfig generate_run_config(uint64_t seed) {
  Scheduler random(seed);
  RunConfig config{
      .fleet = generate_fleet_config(random),
      .link = {.delay = select_value<Duration>(random, {20us, 50us, 1ms}),
               .jitter = select_value<Duration>(random, {20us, 200us, 2ms})},
      .max_concurrent_fault_count = select_value<size_t>(random, {1, 2, 4}),
      .max_fault_interval = select_value<Duration>(random, {100ms, 1s, 2s}),
      .max_migration_interval = select_value<Duration>(random, {100ms, 300ms, 1s}),
      .duration = select_value<Duration>(random, {10s, 30s, 30s, 60s}),
  };
  config.vms.resize(select_value<size_t>(random, {1, 2, 4}));
  std::ranges::generate(config.vms, [&] { return generate_guest_options(random); });
  const double fault_probability = select_value(random, {0.1, 0.2, 0.5});
  while (config.fault_kinds.empty()) {
    std::ranges::copy_if(list_fault_kinds(), std::back_inserter(config.fault_kinds),
                         [&](const FaultKind&) { return random.generate_bool(fault_probability); });
  }
  if (random.generate_bool(0.3)) {
    config.standalone_disk = generate_guest_options(random);
  }
  config.etcd_delay = select_value<Duration>(random, {100us, 500us, 500us, 10ms});
  config.fleet.uses_qemu_specs = random.generate_bool(0.5);
  config.threshold_seed = seed % 3 == 0 ? seed : 0;
  if (random.generate_bool(0.3) || config.has_fault("etcd_restore") || config.has_fault("etcd_loss")) {
    config.command_operator = generate_guest_options(random);
  }
  if (random.generate_bool(0.1) || config.has_fault("machine_revert")) {
    config.fleet.storage.platform = wire::PLATFORM_VIRTUAL;
  }
  if (random.generate_bool(0.2)) {
    config.fleet.host_platform = wire::PLATFORM_VIRTUAL;
  }
  config.has_snapshots = random.generate_bool(0.3);
  config.fleet.storage.limits_growth = random.generate_bool(0.75);
  config.has_resizes = random.generate_bool(0.3);
  if (random.generate_bool(0.3)) {
    config.disk_operator = generate_guest_options(random);
  }
  config.has_data_loss = random.generate_bool(0.25);
  return config;
}

}  // namespace handoff::sim
