#pragma once

#include "base/io/file_util.h"
#include "tests/simulation/controller/storage_pool_test.h"

namespace handoff::sim {

// Adds the means to place replicas and faults in a pool with spare servers.
class RepairTest : public StoragePoolTest {
 protected:
  using Indexes = std::vector<size_t>;

  explicit RepairTest(size_t server_count, size_t shard_count = 1)
      : StoragePoolTest({.host_count = 2, .server_count = server_count, .shard_count = shard_count}) {}

  void call_for_server(const std::string& method_name, size_t index) {
    call(method_name, fmt::format("name: 'storage-{}'", index));
  }
  void accept_loss_of_server(size_t index) {
    call("DeclareStorageServerLost", fmt::format("name: 'storage-{}' accepts_data_loss: true", index));
  }
  v1::Attachment attach_disk(const std::string& name) {
    return call<v1::Attachment>("AttachDisk",
                                fmt::format("name: '{}' host: 'host-0' mode: ATTACH_MODE_TAKEOVER", name));
  }
  void detach_disk(const std::string& name) { call("DetachDisk", fmt::format("name: '{}'", name)); }
  void create_disk(const std::string& name) {
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, kGiB));
  }
  // Attaches the disk, fills `size` bytes from its start, and detaches it.
  void fill_disk(const std::string& name, uint64_t size, char value) {
    const v1::Attachment owner = attach_disk(name);
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      ASSERT_OK(write_disk(owner, offset, std::string(std::min(kMiB, size - offset), value)));
    }
    detach_disk(name);
  }

  wire::LogLayout get_data_log(const std::string& disk_name) {
    return call<v1::Disk>("GetDisk", fmt::format("name: '{}'", disk_name))
        .layout()
        .disks(0)
        .overlay()
        .logs(0);
  }
  Indexes list_members(const std::string& disk_name) {
    const wire::LogLayout log = get_data_log(disk_name);
    Indexes indexes;
    for (const wire::StorageServer& server : log.membership().members()) {
      indexes.push_back(storage.get_server_index(server));
    }
    return indexes;
  }
  Indexes list_spares(const std::string& disk_name) {
    const Indexes members = list_members(disk_name);
    Indexes indexes;
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      if (std::ranges::count(members, index) == 0) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }
  bool is_member(const std::string& disk_name, size_t index) {
    return std::ranges::count(list_members(disk_name), index) > 0;
  }

  bool is_catalog_member(size_t index) {
    return std::ranges::count(call<v1::Catalog>("GetCatalog").status().members(),
                              fmt::format("storage-{}", index)) > 0;
  }

  void set_device_bandwidth(size_t index, uint64_t bytes_per_second) {
    storage.get_node(index).get_disk().get_options().bytes_per_second = bytes_per_second;
  }
  void declare_servers_lost(const Indexes& indexes) {
    for (const size_t index : indexes) {
      storage.get_node(index).cut_power();
    }
    simulation.run_for(6s);
    for (const size_t index : indexes) {
      call_for_server("DeclareStorageServerLost", index);
    }
  }
  void replace_with_empty_server(size_t index) {
    storage.get_node(index).kill();
    storage.get_node(index).get_disk().wipe();
    storage.restart_server(index);
  }
  // Restarts the server with a shard that does not open, and that is not damaged either.
  void restart_with_offline_shard(size_t index, uint64_t shard_index) {
    Node& node = storage.get_node(index);
    node.kill();
    const std::string path =
        fmt::format("/storage/{:016x}/shard-{}/data", storage.get_server(index).server_id(), shard_index);
    ASSERT_OK(simulation.run(node.get_disk().rename_path(path, "/moved")));
    ASSERT_OK(simulation.run(replace_file(node.get_disk(), path, Buffer::copy_from("not a directory"))));
    node.restart();
    ASSERT_TRUE(wait_until([&] { return get_server(index).status().offline_shards_size() == 1; }));
  }
};

}  // namespace handoff::sim
