// A host's crash_count rises with its crashes only, also if etcd has no record of a graceful stop.

#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

class CrashCountTest : public OwnershipTest {
 protected:
  void start_host() {
    hosts[0].get_node().restart();
    simulation.run_for(5s);
  }

  uint64_t get_crash_count() { return get_host("host-0").crash_count(); }
};

TEST_F(CrashCountTest, GracefulStopsThatTheBackupLacksAreNoCrashes) {
  const Backup backup = create_backup();
  for (int stop_count = 0; stop_count < 3; ++stop_count) {
    stop_host(0);
    restore_backup(backup);
    start_host();
    EXPECT_EQ(get_crash_count(), 0);
  }
}

TEST_F(CrashCountTest, AGracefulStopWithoutAControllerIsNoCrash) {
  disconnect_from_controllers({&hosts[0].get_node()});
  stop_host(0);
  // The announcement would otherwise still be in transit.
  restart_leader();
  topology.heal_partitions();
  start_host();
  EXPECT_EQ(get_crash_count(), 0);
}

TEST_F(CrashCountTest, ACrashBetweenGracefulStopsCounts) {
  const Backup backup = create_backup();
  stop_host(0);
  start_host();
  start_host();
  EXPECT_EQ(get_crash_count(), 1);
  stop_host(0);
  restore_backup(backup);
  start_host();
  EXPECT_EQ(get_crash_count(), 1);
}

}  // namespace
}  // namespace handoff::sim
