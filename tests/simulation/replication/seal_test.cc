// An acquisition whose layout has turned an overlay into a sealing layer.

#include "protocol/layers.h"
#include "protocol/membership.h"
#include "protocol/min_epoch.h"
#include "protocol/size_record.h"
#include "replication/repair/forced_recovery.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

using testing::HasSubstr;

class SealTest : public AttachedGroupTest {
 protected:
  explicit SealTest(wire::Platform platform = wire::PLATFORM_PHYSICAL)
      : AttachedGroupTest(sim::get_seed(), {.server_count = 6, .platform = platform}) {}

  // Changes only `layout`, and returns its previous value.
  wire::GroupLayout add_sealing_layer() {
    const wire::GroupLayout previous = layout;
    wire::DiskLayout& disk = *layout.mutable_disks(0);
    *disk.add_layers() = disk.overlay();
    disk.mutable_layers(0)->set_is_sealing(true);
    *disk.mutable_overlay() = create_group().disks(0).overlay();
    return previous;
  }

  // Replaces the group of first_host with one that has `layout`, and returns its reacquisition.
  Task<Result<>> replace_group() {
    const Epoch epoch = first_host.group->get_epoch();
    wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
    first_host.open_group(layout);
    return first_host.group->reacquire_after_restart(epoch, std::move(checkpoints));
  }

  static wire::VolumeLayout get_layer(const Host& host) {
    return host.group->get_layout().disks(0).layers(0);
  }

  // On a host that knows only `layer`.
  Result<uint64_t> read_layer(const wire::VolumeLayout& layer, uint64_t block_index) {
    third_host.restart_process();
    const auto store = third_host.node.call([&] { return third_host.pool->open_image(layer); });
    return third_host.run(read_version(*store, block_index));
  }

  void recover_from_server_2(wire::VolumeLayout& volume) {
    storage.restart_server(2);
    storage.get_node(0).kill();
    storage.get_node(1).kill();
    reset_connections(storage.get_admin_node());
    const repair::ForcedRecovery recovery{
        .members = {storage.get_server(2), storage.get_server(3), storage.get_server(4)},
        .min_membership_number = wire::kMinEpochStride};
    for (wire::LogLayout& log : *volume.mutable_logs()) {
      ASSERT_OK(storage.get_admin_node().run(
          repair::force_recovery(storage.get_admin_pool(), log, recovery, create_membership_store(log))));
    }
    storage.restart_server(0);
    storage.restart_server(1);
    heal_and_drop_traffic(first_host);
  }
};

TEST_F(SealTest, OwnerSealsEveryLogAndThenWritesOnlyTheNewOverlay) {
  ASSERT_OK(first_host.write_block(kBlocksPerSegment, 2));
  add_sealing_layer();
  ASSERT_OK(first_host.run(replace_group()));
  ASSERT_OK(first_host.write_block(0, 3));

  const wire::VolumeLayout layer = get_layer(first_host);
  EXPECT_OK(wire::validate_layout(first_host.group->get_layout()));
  EXPECT_FALSE(layer.is_sealing());
  EXPECT_FALSE(layer.is_sealed_after_takeover());
  EXPECT_EQ(read_layer(layer, 0).value(), 1);
  EXPECT_EQ(read_layer(layer, kBlocksPerSegment).value(), 2);
  EXPECT_EQ(first_host.read_block(0).value(), 3);
  for (size_t server_index = 0; server_index < 3; ++server_index) {
    EXPECT_EQ(wire::decode_position(get_replica_state(server_index, layer.logs(1)).committed()),
              wire::decode_position(layer.sealed_positions(1)));
  }
}

TEST_F(SealTest, OwnerNeedsNoSealedLogForItsHandoff) {
  add_sealing_layer();
  ASSERT_OK(first_host.run(replace_group()));
  for (const wire::LogLayout& log : layout.disks(0).layers(0).logs()) {
    ASSERT_OK(storage.get_admin_node().run(repair::delete_log(storage.get_admin_pool(), log)));
  }
  simulation.run_for(10s);

  ASSERT_OK(first_host.write_block(0, 2));
  ASSERT_OK(complete_handoff(first_host, second_host));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(SealTest, LayoutFromBeforeTheSealIsRefused) {
  const wire::GroupLayout previous = add_sealing_layer();
  ASSERT_OK(first_host.run(replace_group()));
  crash_host(first_host);

  layout = previous;
  const Result<> refused = acquire_group(second_host, wire::OPEN_MODE_TAKEOVER);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("later snapshot"));
  // A catalog that has lost the snapshot would choose another successor.
  add_sealing_layer();
  EXPECT_ERROR(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kFailedPrecondition);
}

TEST_F(SealTest, MergeMayWriteTheLogsUnderAnotherVolumeIdAndKeepsTheSeal) {
  const wire::GroupLayout previous = add_sealing_layer();
  ASSERT_OK(first_host.run(replace_group()));
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));

  layout = previous;
  layout.mutable_disks(0)->mutable_overlay()->set_volume_id(12345);
  resize_disk(2 * kGiB);
  ASSERT_OK(acquire_group(second_host));
  ASSERT_OK(second_host.write_block(1, 2));
  const wire::SizeRecord record = wire::decode_size_record(get_replica_state(0, get_data_log()).metadata());
  EXPECT_EQ(record.size(), 2 * kGiB);
  EXPECT_EQ(record.sealed_volume_id(), previous.disks(0).overlay().volume_id());
}

TEST_F(SealTest, SealAfterADetachIsWholeForEveryLaterOwner) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  add_sealing_layer();
  ASSERT_OK(acquire_group(second_host));
  EXPECT_FALSE(get_layer(second_host).is_sealed_after_takeover());
  crash_host(second_host);

  ASSERT_OK(acquire_group(first_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_FALSE(get_layer(first_host).is_sealed_after_takeover());
  EXPECT_EQ(read_layer(get_layer(first_host), 0).value(), 1);
}

TEST_F(SealTest, SealHasTheEpochOfAnEarlierTakeover) {
  crash_host(first_host);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  const Epoch takeover_epoch = second_host.group->get_epoch();
  ASSERT_OK(second_host.run(second_host.group->detach_disks()));

  add_sealing_layer();
  ASSERT_OK(acquire_group(third_host));
  EXPECT_EQ(get_layer(third_host).last_loss_epoch(), takeover_epoch);
}

TEST_F(SealTest, SealAfterADiscardingDetachmentHasALossEpoch) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks(/*has_discarded_writes=*/true)));
  add_sealing_layer();
  ASSERT_OK(acquire_group(second_host));
  EXPECT_EQ(get_layer(second_host).last_loss_epoch(), second_host.group->get_epoch());
}

TEST_F(SealTest, SealAfterATakeoverIsMarkedForEveryLaterOwnerAndFencesTheOldOne) {
  add_sealing_layer();
  first_host.node.freeze();
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  const wire::VolumeLayout layer = get_layer(second_host);
  EXPECT_TRUE(layer.is_sealed_after_takeover());
  ASSERT_OK(second_host.run(second_host.group->detach_disks()));
  first_host.node.thaw();
  EXPECT_ERROR(first_host.write_block(0, 2), ErrorCode::kNotOwner);
  EXPECT_EQ(read_layer(layer, 0).value(), 1);

  ASSERT_OK(acquire_group(second_host));
  EXPECT_TRUE(get_layer(second_host).is_sealed_after_takeover());
}

TEST_F(SealTest, SealFailsIfARecoveryHasDroppedAFlushedWrite) {
  storage.get_node(2).kill();
  ASSERT_OK(first_host.write_block(0, 2));
  first_host.node.freeze();
  recover_from_server_2(*layout.mutable_disks(0)->mutable_overlay());
  first_host.node.thaw();
  add_sealing_layer();

  // Only the layout has the positions, as it does after a crash of the daemon.
  const Epoch epoch = first_host.group->get_epoch();
  const wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
  first_host.open_group(layout);
  first_host.node.call([&] { first_host.group->raise_read_floors(checkpoints); });
  first_host.open_group(first_host.group->get_layout());
  const Result<> result = first_host.run(first_host.group->reacquire_after_restart(epoch, {}));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("without some of the flushed writes"));
}

TEST_F(SealTest, SealContinuesAboveTheMinimumEpochOfARecovery) {
  first_host.node.freeze();
  wire::VolumeLayout recovered = layout.disks(0).overlay();
  recover_from_server_2(recovered);
  first_host.node.thaw();
  add_sealing_layer();

  ASSERT_OK(first_host.run(replace_group()));
  EXPECT_GT(get_layer(first_host).sealed_positions(0).epoch(), wire::kMinEpochStride);
  EXPECT_EQ(read_layer(get_layer(first_host), 0).value(), 1);
}

// The owner vouches for the new overlay as it does for the old one.
TEST_F(SealTest, OwnerSealsOnTwoRebootedServers) {
  add_sealing_layer();
  storage.get_node(2).kill();
  for (const size_t server_index : {0, 1}) {
    storage.get_node(server_index).cut_power();
    storage.restart_server(server_index);
  }
  reset_connections(first_host.node);
  const auto sealed = first_host.start(replace_group());
  for (int count = 0; count < 10; ++count) {
    simulation.run_for(500ms);
    first_host.node.call([&] { first_host.group->record_controller_confirmation(get_time()); });
  }

  ASSERT_OK(first_host.run(sealed.wait(), 1s));
  EXPECT_OK(first_host.write_block(0, 2));
}

class VirtualSealTest : public SealTest {
 protected:
  VirtualSealTest() : SealTest(wire::PLATFORM_VIRTUAL) {}
};

TEST_F(VirtualSealTest, OwnerNeedsOnlyTwoServers) {
  add_sealing_layer();
  storage.get_node(2).kill();
  ASSERT_OK(first_host.run(replace_group(), 1s));
  EXPECT_EQ(read_layer(get_layer(first_host), 0).value(), 1);
}

// A disk with the given volume IDs, newest first. The first is the overlay.
wire::DiskLayout make_disk(const std::vector<uint64_t>& volume_ids, uint64_t chain_version,
                           bool is_sealing = false) {
  wire::DiskLayout disk;
  disk.mutable_overlay()->set_volume_id(volume_ids.front());
  for (const uint64_t volume_id : std::span(volume_ids).subspan(1)) {
    wire::VolumeLayout& layer = *disk.add_layers();
    layer.set_volume_id(volume_id);
    layer.set_is_sealing(std::exchange(is_sealing, false));
  }
  disk.set_chain_version(chain_version);
  return disk;
}

TEST(ChainChangeTest, OnlyANewerChainOfTheSameDiskReplacesTheSealedVolumes) {
  struct Case {
    wire::DiskLayout current;
    wire::DiskLayout other;
    wire::DiskLayout expected;
  };
  const wire::DiskLayout plain = make_disk({4, 3, 2, 1}, 5);
  const wire::DiskLayout sealing = make_disk({4, 3, 2, 1}, 5, /*is_sealing=*/true);
  for (auto [current, other, expected] : std::vector<Case>{
           {plain, make_disk({4, 9}, 6), make_disk({4, 9}, 6)},
           {plain, make_disk({4, 9}, 5), plain},
           {plain, make_disk({8, 9}, 6), plain},
           {plain, make_disk({8, 4, 9}, 6), plain},
           {plain, make_disk({8, 4, 9}, 6, true), make_disk({4, 9}, 6)},
           {plain, make_disk({4, 3, 9}, 6, true), make_disk({4, 3, 9}, 6)},
           {plain, make_disk({4, 7, 9}, 6, true), plain},
           {sealing, make_disk({3, 9}, 6), make_disk({4, 3, 9}, 6, true)},
           {sealing, make_disk({4, 3, 9}, 6), make_disk({4, 3, 9}, 6, true)},
           {sealing, make_disk({4, 9}, 6), sealing},
           {sealing, make_disk({8, 4, 9}, 6, true), sealing},
       }) {
    wire::adopt_newer_chain(other, current);
    EXPECT_EQ(current.ShortDebugString(), expected.ShortDebugString()) << other.ShortDebugString();
  }
}

TEST_F(SealTest, MalformedChainsAreRefused) {
  add_sealing_layer();
  ASSERT_OK(wire::validate_layout(layout));
  const std::vector<std::function<void(wire::DiskLayout&)>> changes{
      [](auto& disk) { disk.mutable_layers(0)->clear_is_sealing(); },
      [](auto& disk) { disk.mutable_layers(0)->clear_logs(); },
      [](auto& disk) { disk.mutable_layers(0)->set_volume_id(disk.overlay().volume_id()); },
      [](auto& disk) { *disk.mutable_layers(0)->mutable_logs(1) = disk.overlay().logs(0); },
      [this](auto& disk) { (*disk.add_layers() = create_group().disks(0).overlay()).set_is_sealing(true); },
  };
  for (const auto& change : changes) {
    wire::GroupLayout malformed = layout;
    change(*malformed.mutable_disks(0));
    EXPECT_ERROR(wire::validate_layout(malformed), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace handoff::replication
