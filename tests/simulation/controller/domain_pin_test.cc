#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

class DomainPinTest : public OwnershipTest {
 protected:
  DomainPinTest() {
    guests.domains["linux"].host_name = "host-0";
    call("AdoptVm", "name: 'linux' host: 'host-0'");
    for (const char* name : {"root", "data"}) {
      call("CreateDisk", fmt::format("name: '{}' size: 1048576", name));
      call("AttachVmDisk", fmt::format("name: 'linux' disk: '{0}' target: '{0}'", name));
    }
  }

  // As libvirt's lock driver does before an external snapshot.
  void start_change() {
    hosts[0].get_node().call([this] {
      guests.running_guests.find("linux")->second.set_pin({.host_name = "host-0", .is_exclusive = true});
    });
  }
};

TEST_F(DomainPinTest, VmSnapshotIsRefusedDuringAChange) {
  EXPECT_OK(try_call("CreateSnapshot", "name: 'before' vm: 'linux'"));
  start_change();
  simulation.run_for(100ms);
  EXPECT_ERROR(try_call("CreateSnapshot", "name: 'during' vm: 'linux'"), ErrorCode::kFailedPrecondition);
  EXPECT_OK(try_call("CreateSnapshot", "name: 'single' disk: 'data'"));
}

TEST_F(DomainPinTest, VmSnapshotIsRejectedIfAChangePrecedesItsSeal) {
  start_call("CreateSnapshot", "name: 'torn' vm: 'linux'");
  wait_for_record<stored::Disk>([](const stored::Disk& disk) { return disk.has_next_volume(); });
  start_change();
  EXPECT_EQ(wait_for_state("CreateSnapshot"), v1::COMMAND_STATE_REJECTED);
  EXPECT_THAT(call<v1::SnapshotList>("ListSnapshots").snapshots(), testing::IsEmpty());
}

}  // namespace
}  // namespace handoff::sim
