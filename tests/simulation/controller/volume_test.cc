#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class VolumeTest : public ControllerTest {
 protected:
  v1::Attachment create_attached_disk(const std::string& options = "size: 1073741824") {
    call("CreateDisk", "name: 'd' " + options);
    return call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  }
  auto create_image() {
    return controllers.call_leader("CreateImage", {encode_request("CreateImage", "name: 'copy' disk: 'd'")});
  }
  bool has_no_replicas() { return count_replicas(0) + count_replicas(1) + count_replicas(2) == 0; }

  const std::string block = std::string(4096, 'x');
};

TEST_F(VolumeTest, RejectsInvalidDisks) {
  import_image("base");
  call("CreateDisk", "name: 'd' size: 512");
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'd' size: 512", kAlreadyExists, "disk d"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: '../e' size: 512", kInvalidArgument, "../e"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'e'", kInvalidArgument, "size=0"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'e' size: 513", kInvalidArgument, "size=513"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'e' size: 17592186044928", kLimitExceeded, "16TiB"));
  EXPECT_TRUE(
      is_refused("CreateDisk", "name: 'e' size: 512 base_image: 'base'", kInvalidArgument, "smaller"));
  EXPECT_TRUE(is_refused("CreateDisk", "name: 'e' base_image: 'missing'", kNotFound, "missing"));
  EXPECT_EQ(call<v1::DiskList>("ListDisks").disks_size(), 1);
}

TEST_F(VolumeTest, ExportsSparseDataOfTheLargestDisk) {
  const v1::Attachment attachment = create_attached_disk("size: 17592186044416");
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'd'").layout().disks(0).overlay().logs_size(), 8);
  const Chunks expected{{0, block}, {32 * kGiB - 512, block}, {16 * kTiB - 4096, block}};
  for (const auto& [offset, data] : expected) {
    ASSERT_OK(write_disk(attachment, offset, data));
  }
  EXPECT_EQ(export_volume("disk: 'd'"), expected);
}

TEST_F(VolumeTest, ExportOfASparseImageDoesNotVisitItsEmptySegments) {
  const Chunks expected{{0, block}, {4 * kMiB - 512, block}, {5 * kTiB, block}, {16 * kTiB - 4096, block}};
  import_image("base", 16 * kTiB, expected);
  call("CreateDisk", "name: 'd' base_image: 'base'");
  for (const char* request : {"image: 'base'", "disk: 'd'"}) {
    const auto start_time = simulation.get_elapsed_time();
    EXPECT_EQ(export_volume(request), expected);
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 1s);
  }
}

// Each log answers with a prefix of another length.
TEST_F(VolumeTest, ExportsAnImageWhoseLogsDifferInFragmentation) {
  Chunks expected;
  for (const uint64_t segment_index : {1, 3, 4, 8}) {
    for (uint64_t index = 0; index < segment_index * 300; ++index) {
      expected[segment_index * 4 * kMiB + index * 1536] = block.substr(0, 512);
    }
  }
  expected[39 * kMiB] = block;
  import_image("base", kGiB, expected);
  EXPECT_TRUE(export_volume("image: 'base'") == expected);
}

TEST_F(VolumeTest, ExportsCloneOverItsBaseImage) {
  const std::string base_data(8192, 'b');
  import_image("base", 9 * kMiB + 100, {{4 * kMiB - 4096, base_data}, {9 * kMiB, std::string(100, 'e')}});
  const std::string last_sector = std::string(100, 'e') + std::string(412, '\0');
  EXPECT_EQ(export_volume("image: 'base'"), (Chunks{{4 * kMiB - 4096, base_data}, {9 * kMiB, last_sector}}));

  ASSERT_OK(write_disk(create_attached_disk("base_image: 'base'"), 4 * kMiB - 512, block));
  const std::string merged = base_data.substr(0, 3584) + block + base_data.substr(0, 512);
  EXPECT_EQ(export_volume("disk: 'd'"), (Chunks{{4 * kMiB - 4096, merged}, {9 * kMiB, last_sector}}));
  EXPECT_EQ(export_volume("disk: 'd' ranges { length: 512 } ranges { offset: 4194304 length: 512 }"),
            (Chunks{{4 * kMiB, block.substr(0, 512)}}));
  EXPECT_TRUE(
      is_refused("ExportVolume", "disk: 'd' ranges { offset: 1 length: 512 }", kInvalidArgument, "offset=1"));
}

TEST_F(VolumeTest, ExportIncludesRecordsThatOnlyOneReachableReplicaHas) {
  const v1::Attachment attachment = create_attached_disk();
  storage.get_node(0).kill();
  ASSERT_OK(write_disk(attachment, 0, block));
  hosts[0].get_node().kill();
  storage.get_node(1).kill();
  storage.restart_server(0);
  EXPECT_EQ(export_volume("disk: 'd'"), (Chunks{{0, block}}));
}

TEST_F(VolumeTest, DeletesEveryReplicaAlsoOnAServerThatWasDown) {
  import_image("base");
  create_attached_disk("base_image: 'base'");
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "disk d"));
  EXPECT_TRUE(is_refused("DeleteDisk", "name: 'd'", kFailedPrecondition, "host-0"));
  call("DetachDisk", "name: 'd'");
  storage.get_node(0).kill();
  call("DeleteDisk", "name: 'd'");
  call("DeleteImage", "name: 'base'");
  restart_leader();
  storage.restart_server(0);
  EXPECT_TRUE(wait_until([&] { return has_no_replicas(); }));
}

TEST_F(VolumeTest, ImageOfACloneOutlivesTheCloneAndItsBase) {
  import_image("base", 9 * kMiB, {{0, std::string(8192, 'b')}, {8 * kMiB, block}});
  const v1::Attachment attachment = create_attached_disk("size: 107374182400 base_image: 'base'");
  ASSERT_OK(write_disk(attachment, 4096, block));
  ASSERT_OK(write_disk(attachment, 99 * kGiB, block));
  EXPECT_TRUE(is_refused("CreateImage", "name: 'copy' disk: 'd'", kFailedPrecondition, "host-0"));
  call("DetachDisk", "name: 'd'");
  EXPECT_TRUE(is_refused("CreateImage", "name: 'base' disk: 'd'", kAlreadyExists, "image base"));
  EXPECT_TRUE(is_refused("CreateImage", "name: 'copy' disk: 'missing'", kNotFound, "missing"));
  ASSERT_OK(simulation.run(create_image()));
  call("DeleteDisk", "name: 'd'");
  call("DeleteImage", "name: 'base'");
  EXPECT_EQ(call<v1::Image>("GetImage", "name: 'copy'").size(), 100 * kGiB);
  EXPECT_EQ(export_volume("image: 'copy'"),
            (Chunks{{0, std::string(4096, 'b') + block}, {8 * kMiB, block}, {99 * kGiB, block}}));
}

TEST_F(VolumeTest, ImageOfAVmDiskNeedsAStoppedVm) {
  create_vm("d", "host-0");
  EXPECT_TRUE(is_refused("CreateImage", "name: 'copy' disk: 'd'", kFailedPrecondition, "stop the vm"));
  call("StopVm", "name: 'd'");
  EXPECT_OK(simulation.run(create_image()));
}

TEST_F(VolumeTest, AttachmentDuringTheCopyLeavesNoImage) {
  const v1::Attachment attachment = create_attached_disk();
  for (uint64_t offset = 0; offset < kGiB; offset += kMiB) {
    ASSERT_OK(write_disk(attachment, offset, block));
  }
  call("DetachDisk", "name: 'd'");
  const size_t replica_count = count_replicas(0);
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    co_await sleep_for(10ms);
    EXPECT_OK(co_await call_async("AttachDisk", "name: 'd' host: 'host-0'"));
  });
  EXPECT_ERROR(simulation.run(create_image()), kFailedPrecondition);
  EXPECT_TRUE(call<v1::ImageList>("ListImages").images().empty());
  EXPECT_TRUE(wait_until([&] { return count_replicas(0) == replica_count; }));
}

TEST_F(VolumeTest, OutcomeOfAnImageCreationMatchesItsEffectWheneverTheLeaderCrashes) {
  ASSERT_OK(write_disk(create_attached_disk(), 0, block));
  call("DetachDisk", "name: 'd'");
  std::set<v1::CommandState> states;
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    const uint64_t command_id = call<v1::Leader>("CheckLeader").command_id();
    simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
      std::ignore = co_await controllers.call_leader(
          "CreateImage", {encode_request("CreateImage", "name: 'copy' disk: 'd'")}, command_id);
    });
    simulation.run_for(delay);
    restart_leader();
    simulation.run_for(10s);
    const auto command =
        call<v1::Command>("GetCommand", fmt::format("id: {} wait_ns: 60000000000", command_id));
    states.insert(command.state());
    ASSERT_EQ(try_call("GetImage", "name: 'copy'").has_value(),
              command.state() == v1::COMMAND_STATE_SUCCEEDED)
        << "delay_ns=" << delay.count();
    if (command.state() == v1::COMMAND_STATE_SUCCEEDED) {
      v1::CreateImageProgress response;
      ASSERT_TRUE(response.ParseFromString(command.response()));
      EXPECT_EQ(response.image().name(), "copy");
      EXPECT_EQ(export_volume("image: 'copy'"), (Chunks{{0, block}}));
      call("DeleteImage", "name: 'copy'");
    }
  }
  EXPECT_EQ(states, (std::set{v1::COMMAND_STATE_SUCCEEDED, v1::COMMAND_STATE_REJECTED}));
}

TEST_F(VolumeTest, FailedImportLeavesNothing) {
  auto truncated = encode_import("base", kMiB, {{0, block}});
  truncated.pop_back();
  EXPECT_ERROR(simulation.run(controllers.call_leader("ImportImage", truncated)), kCancelled);
  for (const Chunks& chunks :
       {Chunks{{kMiB, block}}, Chunks{{0, block}, {512, block}}, Chunks{{0, "short"}}}) {
    EXPECT_ERROR(simulation.run(controllers.call_leader("ImportImage", encode_import("base", kMiB, chunks))),
                 kInvalidArgument);
  }
  EXPECT_TRUE(call<v1::ImageList>("ListImages").images().empty());
  EXPECT_TRUE(wait_until([&] { return has_no_replicas(); }));
}

TEST_F(VolumeTest, ImportIsAtomicWheneverTheControllerCrashes) {
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    call("ListImages");
    simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
      std::ignore =
          co_await controllers.call_leader("ImportImage", encode_import("base", 9 * kMiB, {{0, block}}));
    });
    simulation.run_for(delay);
    restart_leader();
    const bool is_visible = try_call("GetImage", "name: 'base'").has_value();
    outcomes.insert(is_visible);
    if (is_visible) {
      EXPECT_EQ(export_volume("image: 'base'"), (Chunks{{0, block}}));
      call("DeleteImage", "name: 'base'");
    }
    ASSERT_TRUE(wait_until([&] { return has_no_replicas(); })) << to_milliseconds(delay);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(VolumeTest, TransfersDiskToItsIncomingExport) {
  const v1::Attachment source = create_attached_disk();
  EXPECT_TRUE(is_refused("AttachDisk", "name: 'd' host: 'host-1'", kFailedPrecondition, "host-0"));
  const auto incoming =
      call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING");
  EXPECT_FALSE(write_disk(incoming, 0, block));

  const auto migration = call<v1::Migration>("TransferDisk", "name: 'd' destination_host: 'host-1'");
  ASSERT_EQ(migration.status().outcome(), wire::MIGRATION_OUTCOME_COMPLETED) << migration.status().reason();
  EXPECT_THAT(migration.nbd_uris(), testing::ElementsAre(incoming.nbd_uri()));
  EXPECT_EQ(migration.epoch(), source.epoch() + 1);
  EXPECT_OK(write_disk(incoming, 0, block));
  const auto disk = call<v1::Disk>("GetDisk", "name: 'd'");
  EXPECT_EQ(disk.owner().host(), "host-1");
  EXPECT_TRUE(disk.incoming().empty());
}

TEST_F(VolumeTest, TakesOverFromFrozenOwnerWithinFiveSeconds) {
  const v1::Attachment source = create_attached_disk();
  hosts[0].get_node().freeze();
  const Duration start_time = simulation.get_elapsed_time();
  const auto attachment =
      call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 5s);
  EXPECT_GT(attachment.epoch(), source.epoch());
  hosts[0].get_node().thaw();
  simulation.run_for(5s);
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'd'").owner().nbd_uri(), attachment.nbd_uri());
}

TEST_F(VolumeTest, AttachesWithoutTakeoverAfterEveryProcessWasKilled) {
  ASSERT_OK(write_disk(create_attached_disk(), 0, block));
  for (const auto& nodes : {storage.get_nodes(), controllers.get_nodes(), {&hosts[0].get_node()}}) {
    std::ranges::for_each(nodes, &Node::restart);
  }
  ASSERT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1'"), 4096, block));
  EXPECT_EQ(export_volume("disk: 'd'"), (Chunks{{0, block + block}}));
}

TEST_F(VolumeTest, DetachesFromDeadHostOnRequestButNotFromOneWithALiveLease) {
  create_attached_disk();
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, controllers.get_nodes());
  simulation.run_for(7s);
  const std::string takeover = "name: 'd' allow_takeover: true";
  EXPECT_TRUE(is_refused("DetachDisk", takeover, kFailedPrecondition, "lease is live"));
  hosts[0].get_node().kill();
  EXPECT_TRUE(is_refused("DetachDisk", "name: 'd'", kFailedPrecondition, "cannot flush"));
  EXPECT_FALSE(call<v1::Disk>("DetachDisk", takeover).has_owner());
}

TEST_F(VolumeTest, ExportNeedsNoSectorOfTheBaseImageThatTheCloneHasOverwritten) {
  const std::string intact(4096, 'i');
  const std::string damaged(4096, 'd');
  import_image("base", kMiB, {{0, intact}, {64 * kKiB, damaged}, {128 * kKiB, intact}});
  for (Node* node : storage.get_nodes()) {
    ASSERT_GT(node->get_disk().corrupt_pattern(damaged), 0);
  }
  const v1::Attachment attachment = create_attached_disk("base_image: 'base'");
  EXPECT_TRUE(is_refused("ExportVolume", "disk: 'd'", kCorruption, "checksum mismatch"));

  ASSERT_OK(write_disk(attachment, 64 * kKiB, block));
  EXPECT_EQ(export_volume("disk: 'd'"), (Chunks{{0, intact}, {64 * kKiB, block}, {128 * kKiB, intact}}));
}

}  // namespace
}  // namespace handoff::sim
