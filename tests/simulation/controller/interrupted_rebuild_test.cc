#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

constexpr uint64_t kDiskSize = 32 * kMiB;

// One member of a disk's log is being replaced, and about half of the data is copied.
class InterruptedRebuildTest : public SeparateCatalogTest {
 protected:
  InterruptedRebuildTest() : SeparateCatalogTest(8, 8) {
    // A restart resets appended_bytes, which includes the catalog that the fixture has moved away.
    restart_servers({0, 1, 2, 3, 4, 5, 6, 7});
    simulation.run_for(2s);
    call("CreateDisk", fmt::format("name: 'data' size: {}", kDiskSize));
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-0'");
    for (uint64_t offset = 0; offset < kDiskSize; offset += kMiB) {
      EXPECT_OK(write_disk(attachment, offset, std::string(kMiB, 'a')));
    }
    call("DetachDisk", "name: 'data'");
    std::string member_name;
    for (size_t index = 0; index < catalog_indexes.front(); ++index) {
      if (storage.get_status(index).appended_bytes() > 0) {
        member_name = storage.get_server(index).name();
      } else {
        spare_indexes.push_back(index);
        storage.get_node(index).get_disk().get_options().bytes_per_second = kMiB;
      }
    }
    call("DecommissionStorageServer", fmt::format("name: '{}'", member_name));
    EXPECT_TRUE(wait_until([&] { return get_copied_bytes() > kDiskSize / 2; }, 5min));
  }

  uint64_t get_copied_bytes() {
    uint64_t copied_bytes = 0;
    for (const size_t index : spare_indexes) {
      copied_bytes += storage.get_status(index).appended_bytes();
    }
    return copied_bytes;
  }

  void expect_complete_rebuild() {
    ASSERT_TRUE(wait_until(
        [&] {
          return call<v1::ClusterStatus>("GetClusterStatus").replica_health().repairing_log_count() == 0;
        },
        5min));
    EXPECT_GT(get_copied_bytes(), kDiskSize / 4);
    EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), testing::IsEmpty());
  }

  std::vector<size_t> spare_indexes;
};

TEST_F(InterruptedRebuildTest, ContinuesAfterAControllerFailover) {
  restart_leader();
  simulation.run_for(10s);
  expect_complete_rebuild();
  EXPECT_EQ(get_copied_bytes(), kDiskSize);
}

TEST_F(InterruptedRebuildTest, ContinuesAfterTheDestinationRestarts) {
  const size_t index = *std::ranges::max_element(
      spare_indexes, {}, [&](size_t other) { return storage.get_status(other).appended_bytes(); });
  storage.get_node(index).kill();
  simulation.run_for(2s);
  storage.restart_server(index);
  expect_complete_rebuild();
  EXPECT_LT(get_copied_bytes(), kDiskSize * 2 / 3);
}

}  // namespace
}  // namespace handoff::sim
