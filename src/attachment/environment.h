#pragma once

#include <map>
#include <memory>
#include <string>

#include "cache/cache_shard.h"
#include "hypervisor/hypervisor.h"
#include "nbd/server.h"
#include "replication/storage_pool.h"

namespace handoff::attachment {

using Hypervisors = std::map<wire::VmSpec::DriverCase, std::unique_ptr<hypervisor::Hypervisor>>;

// The services of one host shard that its attachments use. They outlive the attachments.
struct Environment {
  Runtime& runtime;
  replication::StoragePool& storage_pool;
  cache::CacheShard& cache_shard;
  nbd::Server& nbd_server;
  std::string socket_path;
  const Hypervisors& hypervisors;
};

}  // namespace handoff::attachment
