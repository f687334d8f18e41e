#include "protocol/catalog_ids.h"
#include "replication/repair/repair.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// Four servers, of which storage-3 receives no replica until a test recommissions it.
class FullServerTest : public ControllerTest {
 protected:
  FullServerTest() : ControllerTest({.host_count = 1, .server_count = 4}) {
    call("DecommissionStorageServer", "name: 'storage-3'");
  }

  void set_capacity(size_t server_index, uint64_t capacity_bytes) {
    storage.get_options(server_index).capacity_bytes = capacity_bytes;
    storage.restart_server(server_index);
    simulation.run_for(2s);
  }
  v1::Attachment attach_new_disk(const std::string& name) {
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, kGiB));
    return call<v1::Attachment>("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name));
  }
  // Writes one MiB every 200 ms.
  Result<> fill_disk(const v1::Attachment& attachment, uint64_t size) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      RETURN_IF_ERROR(write_disk(attachment, offset, std::string(kMiB, 'a')));
      simulation.run_for(200ms);
    }
    return {};
  }
  v1::ClusterStatus get_status() { return call<v1::ClusterStatus>("GetClusterStatus"); }
  uint64_t fetch_catalog_bytes(size_t index) {
    const auto replicas = get_value(
        storage.get_admin_node().run(repair::list_logs(storage.get_admin_pool(), storage.get_server(index))));
    const auto catalog =
        std::ranges::find_if(replicas, wire::is_catalog_log_id, &repair::ReplicaSummary::log_id);
    return catalog == replicas.end() ? 0 : catalog->live_bytes.value();
  }
  // Without those of the catalog, which must not have changed since the server's last report.
  uint64_t get_live_bytes(size_t index) {
    const auto server = call<v1::StorageServer>("GetStorageServer", fmt::format("name: 'storage-{}'", index));
    return server.status().live_bytes() - fetch_catalog_bytes(index);
  }
};

TEST_F(FullServerTest, StatusNamesTheServerAndANewServerEndsTheOutage) {
  set_capacity(0, 64 * kMiB);
  create_vm("web", "host-0");
  const v1::Attachment attachment = attach_new_disk("data");
  EXPECT_ERROR(fill_disk(attachment, 64 * kMiB), ErrorCode::kNoSpace);
  ASSERT_TRUE(wait_until([&] { return !get_status().full_storage_servers().empty(); }));
  const v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.full_storage_servers(0).name(), "storage-0");
  EXPECT_THAT(status.full_storage_servers(0).disks(), ElementsAre("data", "web"));
  EXPECT_THAT(status.full_storage_servers(0).vms(), ElementsAre("web"));
  EXPECT_THAT(status.warnings(), Contains(HasSubstr("storage-0 is full")));

  call("RecommissionStorageServer", "name: 'storage-3'");
  ASSERT_TRUE(wait_until([&] { return get_status().full_storage_servers().empty(); }));
  EXPECT_OK(fill_disk(attachment, 70 * kMiB));
}

TEST_F(FullServerTest, FillingServerShedsReplicasBeforeItIsFull) {
  set_capacity(0, 128 * kMiB);
  std::vector<v1::Attachment> attachments(8);
  for (size_t index = 0; index < attachments.size(); ++index) {
    attachments[index] = attach_new_disk(fmt::format("d{}", index));
  }
  call("RecommissionStorageServer", "name: 'storage-3'");
  for (const v1::Attachment& attachment : attachments) {
    for (uint64_t offset = 0; offset < 20 * kMiB; offset += kMiB) {
      ASSERT_OK(write_disk(attachment, offset, std::string(kMiB, 'a')));
      simulation.run_for(1s);
    }
  }
  simulation.run_for(10s);
  EXPECT_THAT(get_live_bytes(0), testing::AllOf(testing::Gt(64 * kMiB), testing::Le(96 * kMiB)));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), testing::IsEmpty());
}

TEST_F(FullServerTest, RebuildDoesNotFillItsDestination) {
  set_capacity(3, 64 * kMiB);
  std::vector<v1::Attachment> attachments;
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(fill_disk(attachments.emplace_back(attach_new_disk(fmt::format("d{}", index))), 20 * kMiB));
  }
  call("RecommissionStorageServer", "name: 'storage-3'");
  storage.get_node(0).kill();
  simulation.run_for(10min);
  EXPECT_FALSE(wait_until([&] { return !get_status().full_storage_servers().empty(); }));
  EXPECT_EQ(get_live_bytes(3), 40 * kMiB);
  EXPECT_EQ(get_status().replica_health().degraded_log_count(), 2);
  for (const v1::Attachment& attachment : attachments) {
    EXPECT_OK(fill_disk(attachment, kMiB));
  }
}

TEST_F(FullServerTest, StatusShowsTheProgressOfARebuild) {
  storage.get_options(3).device_limits.bytes_per_second = 2 * kMiB;
  storage.restart_server(3);
  for (int index = 0; index < 16; ++index) {
    ASSERT_OK(fill_disk(attach_new_disk(fmt::format("d{}", index)), 6 * kMiB));
  }
  simulation.run_for(1min);
  call("RecommissionStorageServer", "name: 'storage-3'");
  call("DecommissionStorageServer", "name: 'storage-0'");
  simulation.run_for(2s);
  // The catalog has grown since the controller read its size.
  EXPECT_THAT(get_status().rebuild_remaining_bytes(),
              testing::AllOf(testing::Ge(96 * kMiB), testing::Le(96 * kMiB + fetch_catalog_bytes(1))));
  EXPECT_FALSE(get_status().has_rebuild_remaining_ns());
  ASSERT_TRUE(wait_until([&] { return get_status().rebuild_remaining_bytes() <= 48 * kMiB; }));
  EXPECT_THAT(Duration(get_status().rebuild_remaining_ns()),
              testing::AllOf(testing::Gt(1s), testing::Lt(1min)));
  EXPECT_TRUE(wait_until([&] { return get_status().rebuild_remaining_bytes() == 0; }));
}

TEST_F(FullServerTest, RebalanceEqualizesBytes) {
  for (int index = 0; index < 24; ++index) {
    ASSERT_OK(fill_disk(attach_new_disk(fmt::format("d{}", index)), index % 6 == 0 ? 16 * kMiB : 0));
  }
  simulation.run_for(5s);
  call("RecommissionStorageServer", "name: 'storage-3'");
  call("RebalanceStorage");
  simulation.run_for(20s);
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(get_live_bytes(index), 48 * kMiB) << index;
  }
}

}  // namespace
}  // namespace handoff::sim
