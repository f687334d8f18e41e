// A restore brings back the record of a disk whose logs storage has deleted.

#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

class DeletedDiskTest : public OwnershipTest {
 protected:
  DeletedDiskTest() {
    call("CreateDisk", "name: 'deleted' size: 4096");
    call("CreateDisk", "name: 'kept' size: 4096");
    EXPECT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'kept' host: 'host-0'"), 0, data));
    call("DetachDisk", "name: 'kept'");
  }

  Result<wire::Empty> try_create_vm(const std::string& disk_names) {
    return try_call("CreateVm", "spec { name: 'web' workload {} } disks: " + disk_names);
  }

  void delete_disk_and_restore(const Backup& backup) {
    call("DeleteDisk", "name: 'deleted'");
    simulation.run_for(1s);
    restore_backup(backup);
    simulation.run_for(10s);
  }

  void expect_disk_can_be_deleted() {
    EXPECT_OK(try_call("DeleteDisk", "name: 'deleted'"));
    EXPECT_TRUE(wait_until([&] {
      return call<v1::ClusterStatus>("GetClusterStatus").replica_health().unavailable_log_count() == 0;
    }));
    EXPECT_OK(try_create_vm("'kept'"));
    call("StopVm", "name: 'web'");
    EXPECT_THAT(export_volume("disk: 'kept'").at(0), testing::StartsWith(data));
  }

  const std::string data = std::string(kSectorSize, 'x');
};

class DeletedVmDiskTest : public DeletedDiskTest, public testing::WithParamInterface<const char*> {};

TEST_P(DeletedVmDiskTest, VmCanBeDeletedAfterAFailedStart) {
  ASSERT_OK(try_create_vm(GetParam()));
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  delete_disk_and_restore(backup);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_FALSE(try_call("StartVm", "name: 'web'"));
  }
  ASSERT_OK(try_call("DeleteVm", "name: 'web'"));
  expect_disk_can_be_deleted();
}

TEST_P(DeletedVmDiskTest, FailedCreationLeavesNoVm) {
  delete_disk_and_restore(create_backup());
  EXPECT_FALSE(try_create_vm(GetParam()));
  ASSERT_FALSE(try_call("GetVm", "name: 'web'"));
  expect_disk_can_be_deleted();
}

INSTANTIATE_TEST_SUITE_P(Disks, DeletedVmDiskTest,
                         testing::Values("'deleted'", "['deleted', 'kept']", "['kept', 'deleted']"));

TEST_F(DeletedDiskTest, CanBeDetachedAndDeletedAfterAFailedAttach) {
  delete_disk_and_restore(create_backup());
  EXPECT_FALSE(try_call("AttachDisk", "name: 'deleted' host: 'host-0'"));
  EXPECT_OK(try_call("DetachDisk", "name: 'deleted'"));
  EXPECT_FALSE(try_create_vm("'deleted'"));
  expect_disk_can_be_deleted();
}

}  // namespace
}  // namespace handoff::sim
