#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/common/bandwidth_limiter.h"
#include "base/common/compression_budget.h"
#include "base/io/task_runner.h"
#include "host/attachment/traffic_meter.h"
#include "host/cache/cache_shard.h"
#include "host/hypervisor/hypervisor.h"
#include "host/nbd/server.h"
#include "replication/storage_pool.h"

namespace handoff::hypervisor {
struct CopySchedulers;
}  // namespace handoff::hypervisor

namespace handoff::attachment {

using Hypervisors = std::map<wire::VmSpec::DriverCase, std::unique_ptr<hypervisor::Hypervisor>>;

// The services of one host shard that its attachments use. They outlive the attachments.
struct Environment {
  Runtime& runtime;
  replication::StoragePool& storage_pool;
  cache::CacheShard& cache_shard;
  // Of the whole host: the RAM, warm blocks and writeback of all its migrations.
  std::shared_ptr<BandwidthLimiter> migration_limiter;
  hypervisor::CopySchedulers& copy_schedulers;
  nbd::Server& nbd_server;
  std::string socket_path;
  const Hypervisors& hypervisors;
  // Relays guest memory.
  TaskRunner& transfer_runner;
  // For work that outlives an attachment.
  TaskScope& cleanup_tasks;
  // Null if the host does not compress guest memory.
  std::shared_ptr<CompressionBudget> compression_budget = nullptr;
  // Where other hosts reach this one on the migration network. Empty if it has none.
  std::string migration_address = {};
  std::shared_ptr<TrafficMeter> traffic_meter = std::make_shared<TrafficMeter>();
};

}  // namespace handoff::attachment
