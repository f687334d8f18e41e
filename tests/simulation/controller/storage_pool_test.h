#pragma once

#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {

// One disk that host-0 has attached and written. By default three servers, so that no replica can move.
class StoragePoolTest : public ControllerTest {
 protected:
  explicit StoragePoolTest(FleetOptions options = {.host_count = 2}) : ControllerTest(std::move(options)) {
    call("CreateDisk", "name: 'data' size: 1048576");
    attachment = call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-0'");
    write_block('a');
    simulation.run_for(7s);
  }

  void write_block(char value) {
    block.assign(4096, value);
    ASSERT_OK(write_disk(attachment, 0, block));
  }
  v1::ReplicaHealth get_health() { return call<v1::ClusterStatus>("GetClusterStatus").replica_health(); }
  v1::StorageServer get_server(size_t index) {
    return call<v1::StorageServer>("GetStorageServer", fmt::format("name: 'storage-{}'", index));
  }
  std::string get_shard_path(size_t index) const {
    return fmt::format("/storage/{:016x}/shard-0", storage.get_server(index).server_id());
  }
  void restore_server(size_t index, const DiskSnapshot& snapshot) {
    storage.get_node(index).kill();
    storage.get_node(index).get_disk().restore_snapshot(snapshot);
    storage.get_node(index).restart();
  }

  [[nodiscard]] testing::AssertionResult wait_until_healthy(Duration timeout = 60s) {
    const auto is_healthy = [&] {
      const v1::ReplicaHealth health = get_health();
      return health.degraded_log_count() + health.unavailable_log_count() + health.repairing_log_count() == 0;
    };
    return wait_until(is_healthy, timeout) ? testing::AssertionSuccess()
                                           : testing::AssertionFailure() << get_health().DebugString();
  }

  // Expects three identical, confirmed replicas with the last block. It detaches the disk.
  void expect_intact_disk() {
    simulation.run_for(3s);
    ASSERT_TRUE(wait_until_healthy());
    call("DetachDisk", "name: 'data'");
    EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), testing::IsEmpty());
    EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      EXPECT_EQ(get_server(index).state(), v1::NODE_STATE_UP);
    }
  }

  v1::Attachment attachment;
  std::string block;
};

}  // namespace handoff::sim
