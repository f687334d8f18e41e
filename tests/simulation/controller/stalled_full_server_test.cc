// Devices that stall while their file systems are full.

#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class StalledFullServerTest : public RepairTest {
 protected:
  StalledFullServerTest() : RepairTest(3) {}

  // Another program fills the file systems, and frees the space 10 s before the returned write.
  Result<> write_after_space_is_freed(bool should_stall) {
    create_disk("large");
    const v1::Attachment owner = attach_disk("large");
    const uint64_t capacity_bytes = storage.get_node(0).get_disk().get_options().capacity_bytes;
    for (Node* node : storage.get_nodes()) {
      node->get_disk().get_options().capacity_bytes = node->get_disk().get_used_bytes();
    }
    Result<> result;
    for (uint64_t offset = 0; result && offset < 64 * kMiB; offset += kMiB) {
      result = write_disk(owner, offset, std::string(kMiB, 'a'));
    }
    EXPECT_ERROR(result, ErrorCode::kNoSpace);
    simulation.run_for(2s);
    for (Node* node : storage.get_nodes()) {
      node->get_disk().set_stalled(should_stall);
    }
    simulation.run_for(1s);
    for (Node* node : storage.get_nodes()) {
      node->get_disk().get_options().capacity_bytes = capacity_bytes;
    }
    simulation.run_for(10s);
    storage.get_admin_node().spawn([this](Runtime&) { return end_stalls(); });
    return write_disk(owner, 0, std::string(kBlockSize, 'b'));
  }

  Task<> end_stalls() {
    co_await sleep_for(3s);
    for (Node* node : storage.get_nodes()) {
      node->get_disk().set_stalled(false);
    }
  }
};

TEST_F(StalledFullServerTest, WriteSucceedsWithoutAStall) {
  EXPECT_OK(write_after_space_is_freed(/*should_stall=*/false));
}

TEST_F(StalledFullServerTest, WriteWaitsForTheEndOfTheStall) {
  EXPECT_OK(write_after_space_is_freed(/*should_stall=*/true));
}

}  // namespace
}  // namespace handoff::sim
