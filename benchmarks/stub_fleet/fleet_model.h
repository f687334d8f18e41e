#pragma once

#include <atomic>

#include "controller/metadata/metadata_store.h"
#include "protocol/report.pb.h"

namespace handoff::stub {

// A fleet whose every record follows from an index. Each VM has one disk with three data logs, and a quarter
// of the disks are clones of one image.
struct FleetModel {
  static constexpr size_t kLogsPerVm = 4;
  static constexpr size_t kImageLogCount = 32;
  static constexpr size_t kZoneCount = 3;

  size_t host_count = 0;
  size_t server_count = 0;
  size_t vms_per_host = 30;
  size_t shard_count = 8;
  // The VMs of a host have 900 GiB on average.
  uint64_t host_memory_gib = 2048;
  // Node i is in zone i % kZoneCount. Precondition: server_count is a multiple of that.
  bool has_zones = false;
  // From then on, the nodes of zone 0 neither report nor answer.
  std::atomic<TimePoint> zone_loss_time = kNoDeadline;
  // Each host has a witness of every storage shard, as after many migrations.
  bool has_aged_witnesses = false;
  std::vector<std::string> controller_addresses;
  uint64_t cluster_id = 0;

  // Returns a pseudorandom ID, from which get_index recovers the index.
  static uint64_t make_id(size_t index);
  static size_t get_index(uint64_t id);
  // The durable counter of every shard, which syncs every millisecond.
  static uint64_t get_durable_counter();

  bool is_lost(size_t node_index) const {
    return node_index % kZoneCount == 0 && zone_loss_time.load() != kNoDeadline;
  }
  // Never returns for a node that is lost.
  Task<> wait_if_lost(size_t node_index) const;
  size_t get_vm_count() const { return host_count * vms_per_host; }
  size_t get_log_count() const { return get_vm_count() * kLogsPerVm + kImageLogCount; }
  std::array<size_t, 3> list_member_indexes(size_t log_index) const;
  // Includes those of the VM's image.
  std::vector<size_t> list_log_indexes(size_t vm_index) const;
  uint64_t get_memory_bytes(size_t vm_index) const;

  // Without groups and volatile fields.
  wire::HostStatus describe_host(size_t host_index) const;
  wire::StorageStatus describe_server(size_t server_index) const;
  wire::GroupStatus describe_owned_group(size_t vm_index, size_t host_index, uint64_t epoch) const;
  wire::GroupStatus describe_initial_group(size_t vm_index) const;

  // Returns the catalog's records. Each refers only to earlier ones.
  std::vector<controller::Mutation> list_records() const;
};

}  // namespace handoff::stub
