#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {
namespace {

class DamagedRecordTest : public OwnershipTest {
 protected:
  DamagedRecordTest() {
    import_image("base");
    create_vm("web", "host-0", "base");
    run_drain("hosts: 'host-0'");
    call("PutRollout", "rollout { name: 'night' }");
    call("CreateDisk", "name: 'd' size: 4096");
    EXPECT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1'"), 0, data));
    call("DetachDisk", "name: 'd'");
  }

  void expect_nothing_is_lost() {
    simulation.run_for(70s);
    expect_running("web", 1);
    EXPECT_THAT(export_volume("disk: 'd'").at(0), testing::StartsWith(data));
  }

  const std::string data = std::string(kSectorSize, 'x');
};

TEST_F(DamagedRecordTest, TheCatalogReplacesEachDamagedRecord) {
  const Backup backup = create_backup();
  for (const auto& [key, value] : backup) {
    for (const std::string& damaged_value :
         {std::string(), value + "\xff", std::string(value.size(), '\0')}) {
      Backup damaged = backup;
      damaged[key] = damaged_value;
      ASSERT_OK(restore_and_compare(simulation, controllers, damaged, 0s)) << key;
      // Witnesses are no records of the catalog, and only a later report replaces one.
      EXPECT_TRUE(key.starts_with("/handoff/witnesses/") || create_backup()[key] != damaged_value) << key;
    }
  }
  expect_nothing_is_lost();
}

TEST_F(DamagedRecordTest, AnEmptyEtcdReplacesAMissingBackup) {
  ASSERT_OK(restore_and_compare(simulation, controllers, {}));
  expect_nothing_is_lost();
}

}  // namespace
}  // namespace handoff::sim
