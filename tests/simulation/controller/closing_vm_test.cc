#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// The VM "web" has unflushed writes that a full server refuses.
class ClosingVmTest : public OwnershipTest {
 protected:
  ClosingVmTest() {
    set_capacity(64 * kMiB);
    create_vm("web", "host-0");
    call("CreateDisk", fmt::format("name: 'filler' size: {}", kGiB));
    const auto filler = call<v1::Attachment>("AttachDisk", "name: 'filler' host: 'host-1'");
    for (uint64_t offset = 0; write_disk(filler, offset, std::string(kMiB, 'a')); offset += kMiB) {
      simulation.run_for(200ms);
    }
    EXPECT_OK(write_without_flush(get_owner("web"), std::string(kMiB, 'b')));
  }

  void set_capacity(uint64_t capacity_bytes) {
    storage.get_options(0).capacity_bytes = capacity_bytes;
    storage.restart_server(0);
    simulation.run_for(2s);
  }
};

TEST_F(ClosingVmTest, CrashedGuestIsStartingUntilItsWritesAreFlushed) {
  guests.running_guests.find("web")->second.exit.set_value({});
  for (int round = 0; round < 10; ++round) {
    simulation.run_for(3s);
    EXPECT_EQ(get_vm("web").state(), v1::VM_STATE_STARTING);
  }
  EXPECT_THAT(get_vm("web").reason(), HasSubstr("full"));
  set_capacity(kGiB);
  ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
  EXPECT_EQ(get_vm("web").restart_count(), 1);
}

TEST_F(ClosingVmTest, StartFailsUntilTheStopHasEnded) {
  EXPECT_TRUE(is_refused("StopVm", "name: 'web'", ErrorCode::kPending, "full"));
  EXPECT_TRUE(is_refused("StartVm", "name: 'web'", ErrorCode::kNoSpace, "full"));
  EXPECT_EQ(get_vm("web").state(), v1::VM_STATE_STOPPING);
  set_capacity(kGiB);
  ASSERT_TRUE(wait_until([&] { return try_call("StartVm", "name: 'web'").has_value(); }));
  expect_running("web", 2);
}

}  // namespace
}  // namespace handoff::sim
