#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

// Three servers that are 62% live. During an outage of storage-0, the old data is removed, and as much is
// written elsewhere.
class ReturningServerSpaceTest : public ControllerTest {
 protected:
  static constexpr uint64_t kDataSize = 80 * kMiB;

  ReturningServerSpaceTest() : ControllerTest({.host_count = 1}) {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.get_options(index).capacity_bytes = 128 * kMiB;
      storage.restart_server(index);
      simulation.run_for(2s);
    }
  }

  v1::Attachment attach_new_disk(const std::string& name) {
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, kGiB));
    return call<v1::Attachment>("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name));
  }
  void fill_disk(const v1::Attachment& attachment) {
    for (uint64_t offset = 0; offset < kDataSize; offset += kMiB) {
      ASSERT_OK(write_disk(attachment, offset, std::string(kMiB, 'a')));
    }
  }
};

TEST_F(ReturningServerSpaceTest, DeletionThatItMissedFailsNoWrite) {
  const v1::Attachment bystander = attach_new_disk("bystander");
  const v1::Attachment new_disk = attach_new_disk("new");
  fill_disk(attach_new_disk("old"));
  storage.get_node(0).kill();
  call("DetachDisk", "name: 'old'");
  call("DeleteDisk", "name: 'old'");
  simulation.run_for(8s);
  fill_disk(new_disk);
  simulation.run_for(1min);

  storage.get_node(0).restart();
  for (int index = 0; index < 400; ++index) {
    ASSERT_OK(write_disk(bystander, 0, std::string(4096, 'b'))) << "index=" << index;
    simulation.run_for(50ms);
  }
  EXPECT_EQ(call<v1::ClusterStatus>("GetClusterStatus").replica_health().degraded_log_count(), 0);
}

}  // namespace
}  // namespace handoff::sim
