#pragma once

#include "host/group_table.h"
#include "host/host_options.h"
#include "rpc/server.h"

namespace handoff::host {

// Everything that one event loop of a host owns, in dependency order.
struct HostShard {
  HostShard(Runtime& runtime, size_t shard_index, const HostOptions& options, cache::CachePool& cache_pool,
            const std::string& socket_path, std::unique_ptr<Listener> nbd_listener)
      : storage_pool(runtime, options.name, options.max_replica_wait, options.platform),
        cache_shard(cache_pool, shard_index),
        nbd_server(std::move(nbd_listener)),
        hypervisors(options.create_hypervisors(runtime, shard_index)),
        groups({runtime, storage_pool, cache_shard, nbd_server, socket_path, hypervisors}),
        rpc_server(runtime) {}

  replication::StoragePool storage_pool;
  cache::CacheShard cache_shard;
  nbd::Server nbd_server;
  attachment::Hypervisors hypervisors;
  GroupTable groups;
  rpc::Server rpc_server;
};

}  // namespace handoff::host
