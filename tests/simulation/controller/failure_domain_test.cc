#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Six servers, which know no machine until a test restarts them with one.
class FailureDomainTest : public ControllerTest {
 protected:
  static constexpr size_t kDiskCount = 12;
  // Two for each disk, and the catalog.
  static constexpr size_t kLogCount = 2 * kDiskCount + 1;

  FailureDomainTest() : ControllerTest({.host_count = 1, .server_count = 6}) {}

  // Character i of `machines` and of `labels` is for server i. The label '-' is none.
  void restart_servers(std::string_view machines, std::string_view labels = "------") {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.get_options(index).machine = fmt::format("machine-{}", machines[index]);
      storage.get_options(index).failure_domain =
          labels[index] == '-' ? "" : fmt::format("rack-{}", labels[index]);
      storage.restart_server(index);
    }
    simulation.run_for(2s);
  }
  void create_disks() {
    for (size_t index = 0; index < kDiskCount; ++index) {
      call("CreateDisk", fmt::format("name: 'd{}' size: 1048576", index));
      ASSERT_OK(write_disk(
          call<v1::Attachment>("AttachDisk", fmt::format("name: 'd{}' host: 'host-0'", index)), 0, block));
    }
  }
  v1::ClusterStatus get_status() { return call<v1::ClusterStatus>("GetClusterStatus"); }
  void wait_for_repairs() {
    ASSERT_TRUE(wait_until([&] { return get_status().replica_health().repairing_log_count() == 0; }));
  }
  // Counts the disks whose replicas are in fewer than min_count of `domains`, which has one for each server.
  size_t count_disks_with_fewer_domains(std::string_view domains, size_t min_count = 3) {
    size_t disk_count = 0;
    for (size_t index = 0; index < kDiskCount; ++index) {
      const auto disk = call<v1::Disk>("GetDisk", fmt::format("name: 'd{}'", index));
      std::set<char> used_domains;
      for (const auto& member : disk.layout().disks(0).overlay().logs(0).membership().members()) {
        used_domains.insert(domains[storage.get_server_index(member)]);
      }
      disk_count += used_domains.size() < min_count ? 1 : 0;
    }
    return disk_count;
  }
  void expect_distinct_domains(std::string_view domains) {
    wait_for_repairs();
    EXPECT_EQ(count_disks_with_fewer_domains(domains), 0);
    EXPECT_EQ(get_status().replica_health().misplaced_log_count(), 0);
    EXPECT_EQ(get_status().replica_health().degraded_log_count(), 0);
    for (size_t index = 0; index < kDiskCount; ++index) {
      EXPECT_EQ(export_volume(fmt::format("disk: 'd{}'", index)), (Chunks{{0, block}}));
    }
  }

  const std::string block = std::string(4096, 'a');
};

TEST_F(FailureDomainTest, DefaultsToTheMachine) {
  restart_servers("aabbcc");
  create_disks();
  EXPECT_EQ(count_disks_with_fewer_domains("aabbcc"), 0);
  EXPECT_EQ(get_status().storage_machine_count(), 3);
  EXPECT_THAT(get_status().warnings(), IsEmpty());
}

TEST_F(FailureDomainTest, RepairsPlacementsAfterAnUpgrade) {
  create_disks();
  ASSERT_GT(count_disks_with_fewer_domains("aabbcc"), 0);
  restart_servers("aabbcc");
  expect_distinct_domains("aabbcc");
}

TEST_F(FailureDomainTest, RepairsPlacementsAfterARelabellingAndAFailover) {
  restart_servers("abcdef");
  create_disks();
  ASSERT_GT(count_disks_with_fewer_domains("xxxxyz"), 0);
  restart_servers("abcdef", "xxxxyz");
  restart_leader();
  simulation.run_for(5s);
  expect_distinct_domains("xxxxyz");
}

TEST_F(FailureDomainTest, ServerWithoutALabelSharesTheDomainOfItsMachine) {
  restart_servers("aabbcc", "x-y-z-");
  create_disks();
  expect_distinct_domains("aabbcc");
}

TEST_F(FailureDomainTest, ReportsPlacementsThatItCannotRepair) {
  create_disks();
  restart_servers("abcdef", "xxxyyy");
  wait_for_repairs();
  const v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.replica_health().misplaced_log_count(), kLogCount);
  EXPECT_EQ(status.replica_health().degraded_log_count(), kLogCount);
  EXPECT_THAT(status.warnings(), ElementsAre(HasSubstr("25 logs have two replicas in one failure domain")));
  EXPECT_EQ(count_disks_with_fewer_domains("xxxyyy", 2), 0);
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'new' size: 4096", ErrorCode::kFailedPrecondition,
                         "3 failure domains"));
}

TEST_F(FailureDomainTest, PoolOnOneMachineWorksAndSaysSo) {
  restart_servers("aaaaaa");
  create_disks();
  expect_distinct_domains("012345");
  EXPECT_EQ(get_status().storage_machine_count(), 1);
  EXPECT_THAT(get_status().warnings(), ElementsAre(HasSubstr("one machine")));
}

TEST_F(FailureDomainTest, PoolOnTwoMachinesUsesBothUntilAThirdJoins) {
  restart_servers("aaaabb");
  create_disks();
  EXPECT_EQ(count_disks_with_fewer_domains("aaaabb", 2), 0);
  EXPECT_EQ(get_status().replica_health().misplaced_log_count(), kLogCount);
  restart_servers("aaaabc");
  expect_distinct_domains("aaaabc");
}

TEST_F(FailureDomainTest, KeepsTheThirdMachine) {
  restart_servers("aaabbc");
  create_disks();
  EXPECT_TRUE(is_refused("DecommissionStorageServer", "name: 'storage-5'", ErrorCode::kFailedPrecondition,
                         "add a server first"));
  storage.get_node(5).kill();
  simulation.run_for(11min);
  EXPECT_EQ(count_disks_with_fewer_domains("aaabbc"), 0);
  EXPECT_EQ(get_status().replica_health().degraded_log_count(), kLogCount);
}

}  // namespace
}  // namespace handoff::sim
