#include "host/host_metrics.h"

namespace handoff::host {

MetricsSnapshot collect_shard_metrics(HostShard& shard) {
  MetricsSnapshot snapshot;
  const auto add_gauge = [&](const std::string& name, std::string_view help, uint64_t value) {
    snapshot.add_gauge("handoff_host_" + name, help, static_cast<double>(value));
  };
  const auto add_counter = [&](const std::string& name, std::string_view help, uint64_t value) {
    snapshot.add_counter("handoff_host_" + name + "_total", help, static_cast<double>(value));
  };

  const wire::CacheStats cache = shard.cache_shard.get_stats();
  add_gauge("cache_capacity_bytes", "Configured cache size.", cache.capacity_bytes());
  add_gauge("cached_bytes", "Cached bytes of all layers.", cache.cached_bytes());
  add_gauge("dirty_bytes", "Acknowledged bytes that storage has not committed.", cache.dirty_bytes());
  add_gauge("base_cached_bytes", "Cached base image bytes.", cache.base_cached_bytes());
  add_counter("storage_read_bytes", "Bytes read from storage.", cache.storage_read_bytes());
  add_counter("storage_write_bytes", "Bytes written back, before replication.", cache.storage_write_bytes());
  add_counter("read_hits", "Guest reads served from the cache.", cache.read_hit_count());
  add_counter("read_misses", "Guest reads that waited for storage.", cache.read_miss_count());
  add_counter("invalidated_bytes", "Bytes dropped by revalidation.", cache.invalidated_bytes());
  add_counter("warmed_bytes", "Bytes received from the caches of sources.", cache.warmed_bytes());

  const storage_client::PoolCounters& storage = shard.storage_pool.get_counters();
  add_counter("storage_requests", "Requests to storage servers.", storage.request_count);
  add_counter("failed_storage_requests", "Requests to storage servers that failed.",
              storage.failed_request_count);
  add_counter("hedged_reads", "Reads repeated on another replica.", storage.hedged_read_count);
  add_counter("cross_zone_read_bytes", "Bytes requested from storage servers outside the host's zone.",
              storage.cross_zone_read_bytes);

  wire::HostStatus status;
  shard.groups.add_status(status);
  add_gauge("groups", "VMs and standalone disks, incoming ones included.", status.groups_size());
  add_gauge("active_migrations", "Outgoing migrations in progress.", status.migrations_size());
  shard.groups.get_history().add_metrics(snapshot);
  shard.groups.get_environment().traffic_meter->add_metrics(snapshot);
  return snapshot;
}

}  // namespace handoff::host
