// Snapshots, clones, reverts, deletions and flattenings without faults.

#include "controller/state/layer_chain.h"
#include "tests/simulation/controller/snapshot_fixture.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

class SnapshotTest : public SnapshotFixture<ControllerTest> {
 protected:
  SnapshotTest() : SnapshotFixture(FleetOptions{.host_count = 3}) {}

  void revert_disk(const std::string& name, const std::string& snapshot) {
    call("DetachDisk", format_name(name));
    call("RevertDisk", fmt::format("name: '{}' snapshot: '{}'", name, snapshot));
    attach_to_host(name);
  }
  void create_vm_with_disks(int disk_count, uint64_t size = kGiB) {
    std::string request = "spec { name: 'vm' workload {} } host: 'host-0'";
    for (int index = 0; index < disk_count; ++index) {
      call("CreateDisk", fmt::format("name: 'd{}' size: {}", index, size));
      request += fmt::format(" disks: 'd{}'", index);
    }
    call("CreateVm", request);
  }
};

TEST_F(SnapshotTest, HasUnflushedWritesAndNoLaterOne) {
  add_disk("d");
  write_contents("d", "aaaa");
  const v1::Snapshot snapshot = create_snapshot("s1", "d");
  EXPECT_EQ(snapshot.size(), kGiB);
  write_contents("d", " b.");
  create_snapshot("s2", "d");
  write_contents("d", "c   c");
  EXPECT_EQ(export_snapshot("s1"), "aaaa");
  EXPECT_EQ(export_snapshot("s2/d"), "ab.a");
  EXPECT_EQ(read_contents("d"), "cb.ac");
  EXPECT_EQ(describe_disk("d").layer_count(), 2);
  EXPECT_EQ(describe_disk("d").parent_snapshot(), "s2");
  EXPECT_THAT(list_snapshot_names("disk: 'd'"), ElementsAre("s1", "s2"));
  EXPECT_THAT(list_snapshot_names("disk: 'other'"), testing::IsEmpty());
}

TEST_F(SnapshotTest, CoversADetachedDiskAndOneThatWasNeverAttached) {
  call("CreateDisk", "name: 'd' size: 1048576");
  create_snapshot("empty", "d");
  attach_to_host("d");
  write_contents("d", "ab");
  call("DetachDisk", "name: 'd'");
  create_snapshot("s", "d");
  attach_to_host("d", 1);
  write_contents("d", " cd");
  EXPECT_EQ(export_snapshot("empty"), "");
  EXPECT_EQ(export_snapshot("s"), "ab");
  EXPECT_EQ(read_contents("d"), "acd");
}

TEST_F(SnapshotTest, RefusesInvalidRequestsAndChangesNothing) {
  add_disk("d");
  add_disk("other");
  write_contents("d", "a");
  create_snapshot("s", "d");
  write_contents("d", " b");
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 's' disk: 'other'", kAlreadyExists, "snapshot s"));
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 'a/b' disk: 'd'", kInvalidArgument, "snapshot"));
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 't'", kInvalidArgument, "`disk` or `vm`"));
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 't' vm: 'd'", kNotFound, "vm"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'c' snapshot: 't'", kNotFound, "snapshot"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'c' snapshot: 's/other'", kNotFound, "has no disk"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'c' snapshot: 's' size: 512", kInvalidArgument, "smaller"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'c' snapshot: 's' base_image: 'i'", kInvalidArgument, "both"));
  EXPECT_TRUE(is_refused("DeleteSnapshot", "name: 't'", kNotFound, "snapshot"));
  EXPECT_TRUE(is_refused("RevertDisk", "name: 'd' snapshot: 's'", kFailedPrecondition, "detach it first"));
  call("DetachDisk", "name: 'other'");
  EXPECT_TRUE(is_refused("RevertDisk", "name: 'other' snapshot: 's'", kFailedPrecondition, "is not of disk"));
  call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING");
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 't' disk: 'd'", kFailedPrecondition, "incoming export"));
  EXPECT_EQ(read_contents("d"), "ab");
  hosts[0].get_node().kill();
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 't' disk: 'd'", kFailedPrecondition, "host host-0"));
  EXPECT_THAT(list_snapshot_names(), ElementsAre("s"));
  EXPECT_TRUE(wait_for_layer_count(1));
}

TEST_F(SnapshotTest, RefusesTheSnapshotBeyondTheLimitUntilOneIsDeleted) {
  add_disk("d");
  for (int index = 0; index < controller::kMaxSnapshotDepth; ++index) {
    write_contents("d", std::string(index % 10, ' ') + static_cast<char>('a' + index / 10));
    create_snapshot(fmt::format("s{}", index), "d");
  }
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 'last' disk: 'd'", kLimitExceeded, "the limit is 120"));
  delete_snapshot("s0");
  ASSERT_TRUE(wait_for_layer_count(controller::kMaxSnapshotDepth - 1));
  create_snapshot("last", "d");
  EXPECT_EQ(export_snapshot("s1"), "aa");
  EXPECT_EQ(export_snapshot("s54"), "fffffeeeee");
  EXPECT_EQ(export_snapshot("last"), "llllllllll");
}

TEST_F(SnapshotTest, DisksOfAVmShareAnInstant) {
  create_vm_with_disks(2);
  const std::array uris{describe_disk("d0").owner().nbd_uri(), describe_disk("d1").owner().nbd_uri()};
  // Write n goes to disk n % 2, after write n - 1 was acknowledged.
  uint64_t acknowledged_count = 0;
  hosts[0].get_node().spawn([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto first, co_await nbd::connect_to_uri(runtime.get_network(), uris[0]));
    CO_ASSERT_OK_AND_ASSIGN(const auto second, co_await nbd::connect_to_uri(runtime.get_network(), uris[1]));
    for (;; ++acknowledged_count) {
      const Buffer data = Buffer::copy_from(fmt::format("{:512}", acknowledged_count));
      EXPECT_OK(co_await (acknowledged_count % 2 == 0 ? first : second)->write(0, data, false));
      co_await sleep_for(50us);
    }
  });
  std::vector<std::pair<uint64_t, uint64_t>> bounds;
  for (int index = 0; index < 5; ++index) {
    simulation.run_for(10ms);
    const uint64_t min_count = acknowledged_count;
    call("CreateSnapshot", fmt::format("name: 's{}' vm: 'vm'", index));
    bounds.emplace_back(min_count, acknowledged_count + 2);
  }
  EXPECT_EQ(get_vm("vm").restart_count(), 0);
  hosts[0].get_node().kill();
  for (int index = 0; const auto& [min_count, max_count] : bounds) {
    const auto read_counter = [&](const char* disk) {
      return std::stoull(export_volume(fmt::format("snapshot: 's{}/{}'", index, disk)).at(0).substr(0, 512));
    };
    const auto [older, newer] = std::minmax({read_counter("d0"), read_counter("d1")});
    EXPECT_EQ(older + 1, newer);
    EXPECT_GE(newer + 1, min_count);
    EXPECT_LE(newer + 1, max_count);
    ++index;
  }
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'c' snapshot: 's0'", kInvalidArgument, "such as s0/d0"));
}

TEST_F(SnapshotTest, CoversAVmWithTheMostDisksAndLogs) {
  create_vm_with_disks(wire::kMaxDisksPerGroup, 256 * kGiB);
  write_contents("d15", "a         a");
  EXPECT_EQ(call<v1::Snapshot>("CreateSnapshot", "name: 's' vm: 'vm'").disks_size(), wire::kMaxDisksPerGroup);
  write_contents("d15", "b");
  create_snapshot("one", "d15");
  EXPECT_TRUE(
      is_refused("RevertDisk", "name: 'd15' snapshot: 's'", kFailedPrecondition, "stop the vm first"));
  call("StopVm", "name: 'vm'");
  call("RevertDisk", "name: 'd15' snapshot: 's'");
  call("StartVm", "name: 'vm'");
  EXPECT_EQ(read_contents("d15"), "a.........a");
  EXPECT_EQ(export_snapshot("one"), "b.........a");
  EXPECT_THAT(list_snapshot_names("vm: 'vm'"), ElementsAre("s"));
}

TEST_F(SnapshotTest, WaitsForAMigrationAndFailsNoDrain) {
  create_vms("host-0", 4);
  for (int index = 0; index < 4; ++index) {
    write_contents(fmt::format("host-0.{}", index), std::string(index + 1, 'a'));
  }
  guests.precopy_duration = 2s;
  start_call("CreateSnapshot", "name: 's0' vm: 'host-0.0'");
  const DrainId drain_id{call<v1::Drain>("StartDrain", "hosts: 'host-0'").id()};
  ASSERT_TRUE(wait_until([&] { return get_vm("host-0.1").migration_id() != 0; }));
  for (int index = 1; index < 4; ++index) {
    call("CreateSnapshot", fmt::format("name: 's{0}' vm: 'host-0.{0}'", index));
  }
  const v1::Drain drain = wait_for_drain(drain_id);
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(call<v1::MigrationList>("ListMigrations").migrations_size(), 4);
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(export_snapshot(fmt::format("s{}", index)), std::string(index + 1, 'a'));
    EXPECT_EQ(read_contents(fmt::format("host-0.{}", index)), std::string(index + 1, 'a'));
  }
}

TEST_F(SnapshotTest, RevertServesNoCachedBlockAndKeepsLaterSnapshots) {
  add_disk("d");
  write_contents("d", "aa");
  create_snapshot("s1", "d");
  call("ResizeDisk", fmt::format("name: 'd' size: {}", kLargeSize));
  write_contents("d", " bb       b");
  create_snapshot("s2", "d");
  write_contents("d", "c");
  ASSERT_EQ(read_contents("d"), "cbb.......b");
  revert_disk("d", "s1");
  EXPECT_EQ(describe_disk("d").size(), kGiB);
  EXPECT_EQ(read_contents("d"), "aa");
  write_contents("d", "dddd");
  revert_disk("d", "s2");
  EXPECT_EQ(read_contents("d"), "abb.......b");
  add_clone("c", "s1");
  write_contents("c", "eee");
  revert_disk("c", "s1");
  EXPECT_EQ(read_contents("c"), "aa");
}

TEST_F(SnapshotTest, DeletionHarmsNoCloneAndLeavesNothing) {
  add_disk("d");
  write_contents("d", "aaaa");
  create_snapshot("s", "d");
  add_clone("c1", "s", 1);
  add_disk("c2", fmt::format("snapshot: 's' size: {}", kLargeSize), 2);
  write_contents("d", "b");
  write_contents("c1", " c");
  write_contents("c2", "  .d      d");
  EXPECT_EQ(call<v1::Snapshot>("GetSnapshot", "name: 's'").disks(0).clone_count(), 2);
  delete_snapshot("s");
  simulation.run_for(3s);
  EXPECT_EQ(read_contents("d"), "baaa");
  remove_disk("d");
  simulation.run_for(3s);
  EXPECT_EQ(read_contents("c1"), "acaa");
  remove_disk("c1");
  simulation.run_for(3s);
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_EQ(read_contents("c2"), "aa.d......d");
  EXPECT_EQ(export_contents("disk: 'c2'"), "aa.d......d");
  remove_disk("c2");
  expect_empty_pool();
}

TEST_F(SnapshotTest, SnapshotOutlivesItsDisk) {
  add_disk("d");
  write_contents("d", "ab");
  create_snapshot("s", "d");
  remove_disk("d");
  call("CreateDisk", "name: 'd' size: 1048576");
  EXPECT_TRUE(is_refused("RevertDisk", "name: 'd' snapshot: 's'", kFailedPrecondition, "is not of disk d"));
  call("DeleteDisk", "name: 'd'");
  add_clone("d", "s");
  EXPECT_EQ(read_contents("d"), "ab");
  remove_disk("d");
  delete_snapshot("s");
  expect_empty_pool();
}

TEST_F(SnapshotTest, CyclesOfCreationAndDeletionGrowNeitherDepthNorSpace) {
  add_disk("d");
  write_contents("d", "aaaaaaaa");
  for (char value = 'b'; value < 'j'; ++value) {
    create_snapshot("s", "d");
    write_contents("d", std::string(6, value) + "..");
    delete_snapshot("s");
    simulation.run_for(1s);
    ASSERT_TRUE(wait_for_layer_count(1));
    EXPECT_EQ(read_contents("d"), std::string(6, value));
    EXPECT_TRUE(wait_until([&] { return describe_disk("d").used_bytes() == 6 * kBlockSize; }));
  }
}

TEST_F(SnapshotTest, DeletionInAnyOrderKeepsTheOtherSnapshots) {
  import_image("base", kMiB, {{0, std::string(8 * kBlockSize, 'z')}});
  add_disk("d", "base_image: 'base'");
  std::map<std::string, std::string> expected;
  for (const char* contents : {"aa", " .b", "c  .", " d  d", ".    e", "  .f"}) {
    write_contents("d", contents);
    const std::string name = fmt::format("s{}", expected.size());
    create_snapshot(name, "d");
    expected[name] = read_contents("d");
  }
  for (const char* name : {"s2", "s0", "s3", "s5", "s1"}) {
    delete_snapshot(name);
    expected.erase(name);
    simulation.run_for(1s);
    ASSERT_TRUE(wait_for_layer_count(expected.size() + (expected.contains("s5") ? 0 : 1)));
    for (const auto& [other, contents] : expected) {
      EXPECT_EQ(export_snapshot(other), contents) << name;
    }
    call("TransferDisk", fmt::format("name: 'd' destination_host: 'host-{}'", expected.size() % 2));
    EXPECT_EQ(read_contents("d"), ".d.fdezz");
  }
}

class SmallPoolSnapshotTest : public SnapshotTest {
 protected:
  SmallPoolSnapshotTest() {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.get_options(index).capacity_bytes = 64 * kMiB;
      storage.restart_server(index);
    }
    simulation.run_for(5s);
  }

  Result<> fill_disk(const std::string& name, uint64_t size, char value) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      RETURN_IF_ERROR(write_disk(describe_disk(name).owner(), offset, std::string(kMiB, value)));
      simulation.run_for(200ms);
    }
    return {};
  }
  bool is_pool_full() { return !call<v1::ClusterStatus>("GetClusterStatus").full_storage_servers().empty(); }
};

TEST_F(SmallPoolSnapshotTest, FullPoolRefusesASnapshotAndADeletionFreesIt) {
  add_disk("d");
  add_disk("other");
  ASSERT_OK(fill_disk("d", 20 * kMiB, 'a'));
  create_snapshot("s", "d");
  ASSERT_OK(fill_disk("d", 20 * kMiB, 'b'));
  ASSERT_FALSE(fill_disk("other", 64 * kMiB, 'c'));
  ASSERT_TRUE(wait_until([&] { return is_pool_full(); }));
  EXPECT_TRUE(is_refused("CreateSnapshot", "name: 't' disk: 'd'", kNoSpace, "is full"));
  delete_snapshot("s");
  ASSERT_TRUE(wait_until([&] { return describe_disk("d").used_bytes() == 20 * kMiB; }));
  EXPECT_TRUE(wait_until([&] { return !is_pool_full(); }));
  remove_disk("other");
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_TRUE(export_volume("disk: 'd'") == (Chunks{{0, std::string(20 * kMiB, 'b')}}));
}

TEST_F(SmallPoolSnapshotTest, DeletionOfASmallSnapshotSealsNoDiskWhileThePoolIsFull) {
  add_disk("d");
  add_disk("other");
  ASSERT_OK(fill_disk("d", kMiB, 'a'));
  create_snapshot("s", "d");
  ASSERT_OK(fill_disk("d", 20 * kMiB, 'b'));
  ASSERT_FALSE(fill_disk("other", 64 * kMiB, 'c'));
  ASSERT_TRUE(wait_until([&] { return is_pool_full(); }));
  delete_snapshot("s");
  simulation.run_for(10s);
  EXPECT_EQ(describe_disk("d").layer_count(), 1);
  call("DetachDisk", "name: 'other' discard_unflushed: true");
  call("DeleteDisk", "name: 'other'");
  ASSERT_TRUE(wait_until([&] { return describe_disk("d").used_bytes() == 20 * kMiB; }));
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_TRUE(export_volume("disk: 'd'") == (Chunks{{0, std::string(20 * kMiB, 'b')}}));
}

TEST_F(SmallPoolSnapshotTest, MergeKeepsZerosAboveDiscardedDataThatAHostHasCached) {
  add_disk("d");
  ASSERT_OK(fill_disk("d", 28 * kMiB, 'a'));
  create_snapshot("s1", "d");
  simulation.run_for(10s);
  // The host then caches the blocks under the layer's volume ID.
  call("DetachDisk", "name: 'd'");
  attach_to_host("d");
  ASSERT_EQ(read_contents("d"), "aaaaaaaaaa");
  // Each resize adds a log, so both merges must copy their parent.
  call("ResizeDisk", fmt::format("name: 'd' size: {}", kLargeSize));
  write_contents("d", "..");
  create_snapshot("s2", "d");
  call("ResizeDisk", fmt::format("name: 'd' size: {}", 2 * kLargeSize));
  create_snapshot("s3", "d");
  // That copy does not fit, so only the first two blocks are discarded.
  delete_snapshot("s1");
  simulation.run_for(5s);
  ASSERT_TRUE(wait_for_layer_count(3));
  ASSERT_EQ(read_contents("d"), "..aaaaaaaa");

  delete_snapshot("s2");
  ASSERT_TRUE(wait_for_layer_count(2));
  EXPECT_EQ(read_contents("d"), "..aaaaaaaa");
}

TEST_F(SnapshotTest, ListsHaveTheUsedBytesOfNewLayersBeforeTheNextScan) {
  const auto get_listed_bytes = [&] {
    simulation.run_for(5s);
    uint64_t used_bytes = call<v1::DiskList>("ListDisks").disks(0).used_bytes();
    const auto list = call<v1::SnapshotList>("ListSnapshots");
    for (const v1::Snapshot& snapshot : list.snapshots()) {
      used_bytes += snapshot.used_bytes();
    }
    return used_bytes;
  };
  add_disk("d");
  write_contents("d", "aa");
  create_snapshot("s1", "d");
  EXPECT_EQ(get_listed_bytes(), 2 * kBlockSize);
  write_contents("d", " bb");
  create_snapshot("s2", "d");
  delete_snapshot("s1");
  EXPECT_EQ(get_listed_bytes(), 3 * kBlockSize);
  // This merge copies both layers to new logs.
  call("ResizeDisk", fmt::format("name: 'd' size: {}", kLargeSize));
  write_contents("d", "  cc");
  delete_snapshot("s2");
  EXPECT_EQ(get_listed_bytes(), 4 * kBlockSize);
}

class SlowExportSnapshotTest : public SnapshotTest {
 protected:
  // The disk "d" has "aa" in the snapshot "s1", and "ab" in "s2".
  SlowExportSnapshotTest() {
    add_disk("d");
    write_contents("d", "aa");
    create_snapshot("s1", "d");
    write_contents("d", " b");
    create_snapshot("s2", "d");
  }

  void start_export(std::string request) {
    for (Node* controller : controllers.get_nodes()) {
      for (Node* server : storage.get_nodes()) {
        simulation.get_topology().set_link_options(*controller, *server, LinkOptions{.delay = 30ms});
      }
    }
    for (uint64_t offset = 0; offset < kGiB; offset += 16 * kMiB) {
      request += fmt::format(" ranges {{ offset: {} length: {} }}", offset, 16 * kMiB);
    }
    simulation.get_default_node().spawn([this, request](Runtime&) -> Task<> {
      result = co_await controllers.call_leader("ExportVolume", {encode_request("ExportVolume", request)});
    });
    simulation.run_for(100ms);
  }

  std::optional<Result<SimulatedControllers::Messages>> result;
};

TEST_F(SlowExportSnapshotTest, SnapshotCannotBeDeletedDuringItsExport) {
  start_export("snapshot: 's2'");
  EXPECT_TRUE(is_refused("DeleteSnapshot", "name: 's2'", kFailedPrecondition, "in use by an export"));
  delete_snapshot("s1");
  ASSERT_FALSE(result);
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_OK(*result);
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_EQ(export_snapshot("s2"), "ab");
}

TEST_F(SlowExportSnapshotTest, SnapshotsCanBeDeletedDuringAnExportOfTheirDisk) {
  start_export("disk: 'd'");
  delete_snapshot("s2");
  delete_snapshot("s1");
  ASSERT_FALSE(result);
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_OK(*result);
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_EQ(read_contents("d"), "ab");
}

TEST_F(SnapshotTest, FlatteningFreesTheImageOfARunningDiskAndOfItsSnapshots) {
  import_image("base", kMiB, {{0, std::string(6 * kBlockSize, 'z')}});
  add_disk("plain", "base_image: 'base' size: 1073741824");
  add_disk("d", "base_image: 'base'");
  write_contents("plain", "p");
  write_contents("d", "a.");
  create_snapshot("s", "d");
  add_clone("c", "s", 1);
  write_contents("d", "  b");
  EXPECT_EQ(call<v1::Image>("GetImage", "name: 'base'").clone_count(), 3);
  EXPECT_EQ(describe_disk("c").base_image(), "base");
  EXPECT_EQ(call<v1::Disk>("FlattenDisk", "name: 'plain'").base_image(), "");
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "the base of snapshot s"));
  call("FlattenDisk", "name: 'd'");
  call("DeleteImage", "name: 'base'");
  call("FlattenDisk", "name: 'd'");
  simulation.run_for(3s);
  ASSERT_TRUE(wait_for_layer_count(2));
  EXPECT_EQ(read_contents("plain"), "pzzzzz");
  EXPECT_EQ(read_contents("d"), "a.bzzz");
  EXPECT_EQ(read_contents("c"), "a.zzzz");
  EXPECT_EQ(export_snapshot("s"), "a.zzzz");
}

TEST_F(SnapshotTest, FlattenedCloneOutlivesTheLayersOfItsSnapshot) {
  add_disk("d");
  write_contents("d", "aaa");
  create_snapshot("s", "d");
  add_clone("c", "s", 1);
  write_contents("c", "b");
  write_contents("d", "ccc");
  EXPECT_EQ(call<v1::Disk>("FlattenDisk", "name: 'c'").parent_snapshot(), "");
  delete_snapshot("s");
  simulation.run_for(3s);
  EXPECT_EQ(read_contents("d"), "ccc");
  remove_disk("d");
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_EQ(read_contents("c"), "baa");
}

TEST_F(SnapshotTest, ImageOfALayeredDiskHasItsWholeChain) {
  add_disk("d");
  write_contents("d", "aaa");
  create_snapshot("s", "d");
  write_contents("d", " .b");
  call("DetachDisk", "name: 'd'");
  ASSERT_OK(simulation.run(
      controllers.call_leader("CreateImage", {encode_request("CreateImage", "name: 'copy' disk: 'd'")})));
  EXPECT_EQ(export_contents("image: 'copy'"), "a.b");
  EXPECT_EQ(call<v1::StorageVerification>("VerifyStorage", "disk: 'd'").log_count(), 2);
}

}  // namespace
}  // namespace handoff::sim
