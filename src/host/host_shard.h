#pragma once

#include "base/rpc/server.h"
#include "host/early_writeback.h"
#include "host/group_table.h"
#include "host/host_options.h"

namespace handoff::host {

// Everything that one event loop of a host owns, in dependency order.
struct HostShard {
  HostShard(Runtime& runtime, size_t shard_index, const HostOptions& options, cache::CachePool& cache_pool,
            std::shared_ptr<BandwidthLimiter> migration_limiter, hypervisor::CopySchedulers& copy_schedulers,
            const std::string& socket_path, std::unique_ptr<Listener> nbd_listener)
      : storage_pool(runtime, options.name, options.max_replica_wait, options.platform),
        cache_shard(cache_pool, shard_index),
        nbd_server(std::move(nbd_listener)),
        hypervisors(options.create_hypervisors(runtime, shard_index)),
        groups({runtime, storage_pool, cache_shard, std::move(migration_limiter), copy_schedulers, nbd_server,
                socket_path, hypervisors, *options.transfer_runner, cleanup_tasks, options.compression_budget,
                options.migration_address},
               options.record_store.get()),
        rpc_server(runtime) {
    storage_pool.set_link_priority(cache_shard.get_link_priority());
    storage_pool.set_zone(options.zone);
  }

  replication::StoragePool storage_pool;
  cache::CacheShard cache_shard;
  nbd::Server nbd_server;
  attachment::Hypervisors hypervisors;
  TaskScope cleanup_tasks;
  GroupTable groups;
  EarlyWriteback early_writeback{groups};
  TaskScope link_probes;
  rpc::Server rpc_server;
};

}  // namespace handoff::host
