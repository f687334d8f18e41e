#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

TEST(UnconfirmedUnknownLogTest, DiskBesideALostMemberIsRebuiltForARecovery) {
  TestFleet fleet;
  const auto backup = fleet.controllers.get_store().create_backup();
  fleet.create_disk(kDiskName, kMiB, /*has_base_image=*/false);
  ASSERT_OK(fleet.connect(fleet.attach_disk(fleet.source)).write_blocks(0, 'a'));
  ASSERT_OK(fleet.run(fleet.call_with_name("DetachDisk", kDiskName)));
  fleet.simulation.run_for(2s);
  fleet.storage.get_node(0).cut_power();
  fleet.storage.get_node(2).cut_power();
  fleet.storage.get_node(2).get_disk().wipe();
  fleet.restore_backup(backup);
  fleet.end_faults();
  fleet.simulation.run_for(1min);
  ASSERT_OK(fleet.run(fleet.accept_loss_of_server("storage-2")));
  fleet.simulation.run_for(10s);

  ASSERT_OK(fleet.run(fleet.call_with_name("GetDisk", kDiskName)));
  v1::RecoverStorageRequest request;
  request.set_accepts_data_loss(true);
  ASSERT_OK(fleet.run(fleet.call_api("RecoverStorage", request)));
  EXPECT_EQ(fleet.connect(fleet.attach_disk(fleet.destination)).read_block(0).value(), 'a');
  EXPECT_OK(check_recovery(fleet));
}

}  // namespace
}  // namespace handoff::sim
