// The final comparison of the replicas excuses only the corruption that a fault has injected.

#include "tests/support/fleet/recovery_check.h"

#include <gmock/gmock.h>

#include "tests/support/simulator/assertions.h"

namespace handoff::sim {
namespace {

class RecoveryCheckTest : public testing::Test {
 protected:
  // No guest reads the image, so only the final comparison finds the corrupt block.
  void SetUp() override {
    const Buffer sector = generate_image_data({0, kSectorSize});
    for (Node* node : fleet.storage.get_nodes()) {
      if (const size_t count = node->get_disk().corrupt_pattern(sector.as_string_view()); count > 0) {
        server_name = node->get_name();
        corrupt_bytes = count * kBlockSize;
        return;
      }
    }
    FAIL() << "no server has the image";
  }

  Fleet fleet;
  std::string server_name;
  uint64_t corrupt_bytes = 0;
};

TEST_F(RecoveryCheckTest, ExcusesInjectedCorruption) {
  fleet.injected_corrupt_bytes[server_name] = corrupt_bytes;
  EXPECT_OK(check_recovery(fleet));
}

TEST_F(RecoveryCheckTest, ReportsCorruptionThatWasInjectedOnlyOnAnotherServer) {
  fleet.injected_corrupt_bytes[server_name == "storage-0" ? "storage-1" : "storage-0"] = corrupt_bytes;
  EXPECT_ERROR(check_recovery(fleet), ErrorCode::kCorruption);
}

TEST_F(RecoveryCheckTest, ReportsAnUncomparedServerWithoutAnInjectedSyncFailure) {
  fleet.injected_corrupt_bytes[server_name] = corrupt_bytes;
  Node& node = fleet.storage.get_node(server_name == "storage-0" ? 1 : 0);
  fleet.get_operator_node().spawn([&node](Runtime&) -> Task<> {
    co_await sleep_for(1us);
    node.kill();
    co_await sleep_for(2s);
    node.restart();
  });
  const Result<> result = check_recovery(fleet);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("was not compared"));
}

TEST(LostVmRecordTest, IsAViolationAfterTheLastDeletionWasSuperseded) {
  Fleet fleet;
  VmOracle& vm = fleet.create_vm(0, {.queue_depth = 0});
  ASSERT_OK(fleet.run(fleet.stop_vm(vm, "DeleteVm")));
  ASSERT_OK(fleet.run(fleet.start_vm(vm)));
  ASSERT_OK(fleet.get_verdict());

  // The oracle does not see this deletion.
  ASSERT_OK(fleet.run(fleet.call_with_name("DeleteVm", vm.name)));
  EXPECT_ERROR(check_recovery(fleet, VmRestarts::kAllowed), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace handoff::sim
