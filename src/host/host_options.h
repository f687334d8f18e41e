#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "host/attachment/environment.h"
#include "host/cache/cache_options.h"
#include "host/directory/record_store.h"
#include "replication/storage_pool.h"

namespace handoff::host {

inline std::string get_nbd_socket_name(size_t shard_index) { return fmt::format("nbd-{}.sock", shard_index); }

struct HostOptions {
  std::string name;
  std::string boot_id;
  wire::Platform platform = wire::PLATFORM_PHYSICAL;
  // Called on shard 0.
  std::function<std::vector<std::string>()> get_machine_addresses = [] { return std::vector<std::string>(); };
  std::string listen_address;
  // If empty, the bound address.
  std::string advertise_address;
  // An address of this host on a network for guest memory, with a port other than 0. May be empty.
  std::string migration_address;
  std::vector<std::string> controller_addresses;
  // Both must exist.
  std::string data_directory;
  std::string socket_directory;
  // For libvirt's hook. If empty, the host receives no external migration.
  std::string hook_socket_path;
  cache::CacheOptions cache;
  // If null, no group survives a crash of the daemon.
  std::shared_ptr<RecordStore> record_store;
  // Why the previous daemon has ended, if its launcher has seen it crash.
  std::string crash_cause;
  Duration max_replica_wait = replication::kDefaultMaxReplicaWait;
  std::map<std::string, std::string> labels;
  std::string zone;
  // 0 if it is unknown.
  uint64_t link_bytes_per_second = 0;
  // For placement. 0 means no limit.
  uint64_t vm_memory_capacity_bytes = 0;
  uint64_t max_vm_count = 0;
  // Adds what the drivers support. Called on shard 0.
  std::function<void(wire::HostStatus&)> add_driver_status = [](wire::HostStatus& /*status*/) {};
  std::function<int64_t()> get_certificate_expiry_time_ns = [] { return 0; };
  std::shared_ptr<TaskRunner> transfer_runner = std::make_shared<TaskRunner>();
  // If null, the host does not compress guest memory.
  std::shared_ptr<CompressionBudget> compression_budget;
  // Called once on each shard.
  std::function<attachment::Hypervisors(Runtime& runtime, size_t shard_index)> create_hypervisors;
};

}  // namespace handoff::host
