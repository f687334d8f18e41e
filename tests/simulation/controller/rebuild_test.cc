#include <map>

#include "controller/state/record_keys.h"
#include "protocol/membership.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;

class RebuildTest : public ControllerTest {
 protected:
  RebuildTest() : ControllerTest({.host_count = 1, .server_count = 6}) {}

  void add_disk(uint64_t size) {
    const std::string name = fmt::format("d{}", disk_count++);
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, kGiB));
    const auto attachment =
        call<v1::Attachment>("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name));
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      ASSERT_OK(write_disk(attachment, offset, std::string(kMiB, 'a')));
    }
    call("DetachDisk", fmt::format("name: '{}'", name));
  }
  // The servers of the disk's data log.
  std::set<std::string> list_members(size_t disk_index) {
    const auto disk = call<v1::Disk>("GetDisk", fmt::format("name: 'd{}'", disk_index));
    std::set<std::string> names;
    for (const auto& member : disk.layout().disks(0).overlay().logs(0).membership().members()) {
      names.insert(member.name());
    }
    return names;
  }
  // Also waits until the controller knows the sizes of the logs.
  void limit_devices(uint64_t bytes_per_second) {
    simulation.run_for(40s);
    for (Node* node : storage.get_nodes()) {
      node->get_disk().get_options().bytes_per_second = bytes_per_second;
    }
  }
  void lose_server(size_t index) {
    storage.get_node(index).cut_power();
    simulation.run_for(7s);
    call("DeclareStorageServerLost", fmt::format("name: 'storage-{}'", index));
  }
  v1::ClusterStatus get_status() { return call<v1::ClusterStatus>("GetClusterStatus"); }

  size_t disk_count = 0;
};

TEST_F(RebuildTest, LogsWhoseOtherReplicasShareADomainGoFirst) {
  for (int index = 0; index < 400; ++index) {
    add_disk(kMiB);
  }
  limit_devices(kMiB);
  std::map<std::set<std::string>, std::vector<size_t>> disks_by_peers;
  for (size_t index = 0; index < disk_count; ++index) {
    if (std::set<std::string> peers = list_members(index); peers.erase("storage-0") > 0) {
      disks_by_peers[peers].push_back(index);
    }
  }
  const auto rack = disks_by_peers.extract(
      std::ranges::max_element(disks_by_peers, {}, [](const auto& entry) { return entry.second.size(); }));
  const std::vector<size_t>& endangered_disks = rack.mapped();
  std::vector<size_t> other_disks;
  for (const auto& [peers, disks] : disks_by_peers) {
    other_disks.insert(other_disks.end(), disks.begin(), disks.end());
  }
  ASSERT_GT(endangered_disks.size(), 5U);
  lose_server(0);
  // The rebuild has already been queued when the controller learns of the shared domain.
  for (const std::string& name : rack.key()) {
    const size_t index = name.back() - '0';
    storage.get_options(index).failure_domain = "rack";
    storage.restart_server(index);
  }
  const auto count_remaining = [&](const std::vector<size_t>& disks) {
    return std::ranges::count_if(disks,
                                 [&](size_t index) { return list_members(index).contains("storage-0"); });
  };
  ASSERT_TRUE(wait_until([&] { return count_remaining(endangered_disks) == 0; }, 10min));
  EXPECT_GT(count_remaining(other_disks), std::ssize(other_disks) / 3);
}

// storage-1 answers requests without reporting, like a server that has just returned.
TEST_F(ControllerTest, TheOnlySpareServerReplacesAWipedMemberBeforeOneThatMayReturn) {
  constexpr int kDiskCount = 12;
  for (int index = 0; index < kDiskCount; ++index) {
    call("CreateDisk", fmt::format("name: 'd{}' size: {}", index, kGiB));
    call("AttachDisk", fmt::format("name: 'd{}' host: 'host-0'", index));
  }
  storage.get_options(1).controller_addresses.clear();
  storage.restart_server(1);
  simulation.run_for(15s);
  call("DeclareStorageServerLost", "name: 'storage-1'");
  const ServerId wiped_server_id{storage.get_server(0).server_id()};
  storage.get_node(0).kill();
  storage.get_node(0).get_disk().wipe();
  storage.restart_server(0);
  simulation.run_for(2min);

  for (int index = 0; index < kDiskCount; ++index) {
    const auto disk = call<v1::Disk>("GetDisk", fmt::format("name: 'd{}'", index));
    EXPECT_FALSE(wire::has_server(disk.layout().disks(0).overlay().logs(0).membership(), wiped_server_id))
        << "disk_index=" << index;
  }
}

TEST_F(RebuildTest, ConsecutiveDisksGiveAServerAllOthersAsPeers) {
  std::map<std::string, size_t> shared_log_counts;
  for (size_t index = 0; index < 120; ++index) {
    add_disk(kMiB);
    if (const std::set<std::string> members = list_members(index); members.contains("storage-0")) {
      for (const std::string& name : members) {
        ++shared_log_counts[name];
      }
    }
  }
  // An even share is two fifths.
  for (size_t index = 1; index < 6; ++index) {
    EXPECT_GT(shared_log_counts[fmt::format("storage-{}", index)], shared_log_counts["storage-0"] / 5);
  }
}

TEST_F(RebuildTest, RebuildDoesNotWaitForARebalanceMoveOfItsLog) {
  call("DecommissionStorageServer", "name: 'storage-5'");
  for (int index = 0; index < 4; ++index) {
    add_disk(32 * kMiB);
  }
  call("RecommissionStorageServer", "name: 'storage-5'");
  simulation.run_for(40s);
  // A move to this server takes more than 8 minutes.
  storage.get_node(5).get_disk().get_options().bytes_per_second = 64 * kKiB;
  call("RebalanceStorage");
  simulation.run_for(10s);
  const auto records = controllers.get_store().create_backup();
  for (size_t disk_index = 0; disk_index < disk_count; ++disk_index) {
    const auto disk = call<v1::Disk>("GetDisk", fmt::format("name: 'd{}'", disk_index));
    const wire::LogLayout& layout = disk.layout().disks(0).overlay().logs(0);
    stored::Log log;
    log.set_id(layout.log_id());
    ASSERT_TRUE(log.ParseFromString(records.at(controller::format_key(log))));
    if (log.planned_move().destination_server_id() != storage.get_server(5).server_id()) {
      continue;
    }
    const auto& members = layout.membership().members();
    const std::string lost_name =
        members[members[0].server_id() == log.planned_move().source_server_id() ? 1 : 0].name();
    // The running move continues, but the rebuild selects another destination.
    call("DecommissionStorageServer", "name: 'storage-5'");
    lose_server(lost_name.back() - '0');
    EXPECT_TRUE(wait_until([&] { return !list_members(disk_index).contains(lost_name); }, 1min));
    return;
  }
  FAIL() << "no data log moves to storage-5";
}

TEST_F(RebuildTest, CopyFromADistantSourceKeepsSeveralPagesInFlight) {
  constexpr uint64_t kSize = 384 * kMiB;
  constexpr Duration kRoundTripTime = 100ms;
  add_disk(kSize);
  simulation.run_for(40s);
  for (Node* sender : storage.get_nodes()) {
    for (Node* receiver : storage.get_nodes()) {
      simulation.get_topology().set_link_options(*sender, *receiver,
                                                 LinkOptions{.delay = kRoundTripTime / 2});
    }
  }
  const std::string lost_name = *list_members(0).begin();
  lose_server(lost_name.back() - '0');
  const Duration serial_duration = kRoundTripTime * static_cast<int64_t>(kSize / wire::kMaxRecordPayloadSize);
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_TRUE(wait_until([&] { return !list_members(0).contains(lost_name); }, 5min));
  EXPECT_LT(to_seconds(simulation.get_elapsed_time() - start_time), to_seconds(serial_duration));
}

TEST_F(RebuildTest, StatusFollowsTheCopyOfOneLargeLog) {
  constexpr uint64_t kSize = 128 * kMiB;
  add_disk(kSize);
  limit_devices(kMiB);
  lose_server(list_members(0).begin()->back() - '0');
  simulation.run_for(70s);
  const v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.rebuild_total_bytes(), kSize);
  EXPECT_THAT(status.rebuild_remaining_bytes(), AllOf(Gt(kSize / 4), Lt(kSize * 3 / 4)));
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_TRUE(wait_until([&] { return get_status().replica_health().degraded_log_count() == 0; }, 5min));
  EXPECT_NEAR(to_seconds(Duration(status.rebuild_remaining_ns())),
              to_seconds(simulation.get_elapsed_time() - start_time), 20);
}

TEST_F(RebuildTest, ReturningServerGivesBackTheOnlyIntactCopyOfABlock) {
  call("CreateDisk", "name: 'd0' size: 1048576");
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd0' host: 'host-0'");
  const std::string pattern = "the only intact copy of this block";
  const std::string block = pattern + std::string(kBlockSize - pattern.size(), 'a');
  ASSERT_OK(write_disk(attachment, 0, block));
  call("DetachDisk", "name: 'd0'");
  simulation.run_for(5s);
  const std::set<std::string> members = list_members(0);
  const size_t absent_index = members.begin()->back() - '0';
  for (const std::string& name : std::set(std::next(members.begin()), members.end())) {
    ASSERT_GT(storage.get_node(name.back() - '0').get_disk().corrupt_pattern(pattern), 0U);
  }
  lose_server(absent_index);
  ASSERT_TRUE(wait_until([&] { return !list_members(0).contains(*members.begin()); }));
  ASSERT_TRUE(wait_until([&] { return get_status().replica_health().damaged_log_count() == 1; }));

  storage.restart_server(absent_index);
  ASSERT_TRUE(wait_until([&] { return count_replicas(absent_index) == 0; }));
  EXPECT_EQ(export_volume("disk: 'd0'"), (Chunks{{0, block}}));
  EXPECT_TRUE(wait_until([&] { return get_status().replica_health().damaged_log_count() == 0; }));
}

TEST_F(RebuildTest, StatusShowsTheScrubOfAllServers) {
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.get_options(index).scrub_bytes_per_second = 128 * kKiB;
    storage.restart_server(index);
  }
  add_disk(16 * kMiB);
  simulation.run_for(2min);
  const v1::ClusterStatus status = get_status();
  EXPECT_THAT(status.scrub_remaining_bytes(), AllOf(Gt(0U), Lt(status.storage_live_bytes())));
  simulation.run_for(Duration(status.scrub_remaining_ns()));
  EXPECT_EQ(get_status().scrub_remaining_bytes(), 0U);
}

}  // namespace
}  // namespace handoff::sim
