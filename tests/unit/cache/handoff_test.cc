#include "protocol/extents.h"
#include "tests/support/guards/removable_guards.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CacheHandoffTest : public CacheFixture {
 protected:
  void complete_handoff() {
    ASSERT_OK(source.run_task(source.disk.flush_for_switchover()));
    ASSERT_OK(transfer_update(source, destination));
  }

  void warm_destination() {
    for (int round = 0; round < 100; ++round) {
      ASSERT_OK_AND_ASSIGN(const bool has_more, transfer_update(source, destination, 256 * kKiB));
      if (!has_more) {
        return;
      }
    }
    FAIL() << "warming did not end in 100 rounds";
  }

  TestHost destination_host = create_host({.capacity_bytes = 8 * kMiB});
  TestDisk source{host, volume, base};
  TestDisk destination{destination_host, volume, base};
};

TEST_F(CacheHandoffTest, WarmingEndsWhileTheGuestRewritesTheBlocksThatItHasRead) {
  constexpr ByteRange kRange{0, 512 * kKiB};
  ASSERT_OK(source.write_version(kRange, 1));
  EXPECT_THAT(source.read_versions(kRange), has_version(1));
  bool has_more = true;
  for (Version version = 2; has_more; ++version) {
    ASSERT_LT(version, 50);
    ASSERT_OK_AND_ASSIGN(has_more, transfer_update(source, destination, 64 * kKiB));
    simulation.run_for(1ms);
    ASSERT_OK(source.write_version(kRange, version));
    ASSERT_OK(source.run_task(source.disk.flush()));
    // The first update has seen only dirty blocks.
    has_more = has_more || version == 2;
  }
}

// Each case also runs without revalidation, where it must return the stale version.
class RevalidationTest : public CacheHandoffTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr ByteRange kRange = get_block_range(5);

  RevalidationTest() {
    if (!GetParam()) {
      guard_removal.emplace("revalidation");
    }
  }

  void start_with_version(Version version) {
    volume.set_version(get_block_range(0, 64), version);
    ASSERT_OK(transfer_update(source, destination));
  }

  static auto has_fresh_version(Version fresh, Version stale) {
    return has_version(GetParam() ? fresh : stale);
  }

  std::optional<ScopedGuardRemoval> guard_removal;
};

TEST_P(RevalidationTest, DropsBlockCachedBeforeTheFirstUpdate) {
  volume.set_version(kRange, 1);
  EXPECT_THAT(destination.read_versions(kRange), has_version(1));
  ASSERT_OK(source.write_version(kRange, 2));
  complete_handoff();
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(2, 1));
}

TEST_P(RevalidationTest, DropsBlockCachedByReadahead) {
  start_with_version(1);
  for (uint64_t index = 0; index < 3; ++index) {
    EXPECT_THAT(destination.read_versions(get_block_range(index)), has_version(1));
  }
  ASSERT_OK(source.write_version(kRange, 2));
  complete_handoff();
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(2, 1));
}

TEST_P(RevalidationTest, DropsAllocationEntryThatSelectsTheBaseImage) {
  ASSERT_OK(transfer_update(source, destination));
  EXPECT_THAT(destination.read_versions(kRange), has_version(kBaseVersion));
  ASSERT_OK(source.write_version(kRange, 2));
  complete_handoff();
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(2, kBaseVersion));
  EXPECT_EQ(destination_host.get_stats().base_cached_bytes(), kBlockSize);
}

TEST_P(RevalidationTest, DiscardsAllocationMapFillInFlight) {
  ASSERT_OK(transfer_update(source, destination));
  EXPECT_THAT(destination.read_versions({16 * kMiB, kBlockSize}), has_version(0));
  destination.store.read_control.hold_completions();
  ASSERT_OK(source.write_version(kRange, 2));
  complete_handoff();
  destination.store.read_control.release_completions();
  simulation.run_for(10ms);
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(2, kBaseVersion));
}

TEST_P(RevalidationTest, ReissuesReadWhoseFillIsInFlight) {
  start_with_version(1);
  destination.store.read_control.hold_completions();
  const auto read = destination.start_task(destination.read_versions_async(kRange));
  ASSERT_OK(source.write_version(kRange, 2));
  complete_handoff();
  destination.store.read_control.release_completions();
  EXPECT_THAT(destination.run_task(read.wait()), has_fresh_version(2, 1));
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(2, 1));
}

TEST_P(RevalidationTest, ReissuesReadThatHasCopiedAChangedBlock) {
  start_with_version(1);
  EXPECT_THAT(destination.read_versions(kRange), has_version(1));
  destination.store.read_control.hold_completions();
  const auto read = destination.start_task(destination.read_versions_async({kRange.offset, 2 * kBlockSize}));
  ASSERT_OK(source.write_version(kRange, 2));
  complete_handoff();
  destination.store.read_control.release_completions();
  EXPECT_THAT(std::vector{destination.run_task(read.wait()).at(0)}, has_fresh_version(2, 1));
}

TEST_P(RevalidationTest, DropsEverythingAfterAMissingDelta) {
  start_with_version(1);
  EXPECT_THAT(destination.read_versions(kRange), has_version(1));
  ASSERT_OK(source.write_version(kRange, 2, /*force_unit_access=*/true));
  source.disk.take_update(0);
  complete_handoff();
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(2, 1));
}

TEST_P(RevalidationTest, DropsWarmBlockThatWasDiscarded) {
  ASSERT_OK(source.write_version(kRange, 1, /*force_unit_access=*/true));
  warm_destination();
  ASSERT_OK(source.run_task(source.disk.write_zeroes({0, kGiB}, false)));
  complete_handoff();
  EXPECT_THAT(destination.read_versions(kRange), has_fresh_version(0, 1));
}

INSTANTIATE_TEST_SUITE_P(IsGuardEnabled, RevalidationTest, testing::Bool());

TEST_F(CacheHandoffTest, DeltaDropsOnlyChangedSectorsAndRaisesReadFloors) {
  ASSERT_OK(source.write_version({0, kMiB}, 1, /*force_unit_access=*/true));
  warm_destination();
  ASSERT_OK(source.write_version({0, kSectorSize}, 2));
  complete_handoff();
  EXPECT_EQ(destination_host.get_stats().invalidated_bytes(), kSectorSize);
  EXPECT_THAT(destination.read_versions({kSectorSize, kMiB - kSectorSize}), has_version(1));
  EXPECT_THAT(destination.store.reads, IsEmpty());
  EXPECT_THAT(destination.store.read_floors,
              ElementsAre(wire::Position{Epoch(0), Sequence(2)}, wire::Position{}));
}

TEST_F(CacheHandoffTest, WarmsOnlyTheBaseBlocksThatTheDiskUsesAndTheDestinationLacks) {
  EXPECT_THAT(TestDisk(host, other_volume, base).read_versions({0, 4 * kMiB}), has_version(kBaseVersion));
  EXPECT_THAT(TestDisk(destination_host, other_volume, base).read_versions({0, kMiB}),
              has_version(kBaseVersion));
  EXPECT_THAT(source.read_versions({0, 2 * kMiB}), has_version(kBaseVersion));
  base->reads.clear();
  warm_destination();
  complete_handoff();
  EXPECT_THAT(destination.read_versions({0, 2 * kMiB}), has_version(kBaseVersion));
  EXPECT_THAT(base->reads, IsEmpty());
  EXPECT_THAT(destination.store.reads, IsEmpty());
  EXPECT_EQ(destination_host.get_stats().warmed_bytes(), kMiB);
}

TEST_F(CacheHandoffTest, SendsHottestBlockFirstAndDirtyBlockAfterItsCommit) {
  ASSERT_OK(source.write_version(get_block_range(0, 10), 1, /*force_unit_access=*/true));
  ASSERT_OK(source.write_version(get_block_range(3), 2));
  for (const uint64_t index : {1, 3, 3, 7, 7}) {
    source.read_versions(get_block_range(index));
  }
  ASSERT_OK(transfer_update(source, destination, kBlockSize));
  EXPECT_THAT(destination.read_versions(get_block_range(7)), has_version(1));
  warm_destination();
  EXPECT_EQ(destination_host.get_stats().warmed_bytes(), 9 * kBlockSize);
  ASSERT_OK(source.flush_disk());
  warm_destination();
  EXPECT_THAT(destination.read_versions(get_block_range(3)), has_version(2));
  EXPECT_THAT(destination.store.reads, IsEmpty());
}

TEST_F(CacheHandoffTest, WarmsOnlyTheLatestOfTheWritesThatWereNeverRead) {
  for (const uint64_t offset : {2 * kMiB, 0 * kMiB, 1 * kMiB}) {
    ASSERT_OK(source.write_version({offset, kMiB}, 1, /*force_unit_access=*/true));
  }
  warm_destination();
  EXPECT_EQ(destination_host.get_stats().warmed_bytes(), kMiB);
  EXPECT_THAT(destination.read_versions({kMiB, kBlockSize}), has_version(1));

  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_OK(source.write_version(get_block_range(index), 2, /*force_unit_access=*/true));
  }
  ASSERT_OK(transfer_update(source, destination, 2 * kBlockSize));
  EXPECT_THAT(destination.read_versions(get_block_range(19)), has_version(2));
  EXPECT_THAT(destination.store.reads, IsEmpty());
}

TEST_F(CacheHandoffTest, DoesNotSendAHoleThatAnUnacknowledgedCommitHasFilled) {
  EXPECT_THAT(source.read_versions(get_block_range(0)), has_version(kBaseVersion));
  ASSERT_OK(source.write_version(get_block_range(0), 1));
  source.store.acknowledgement_control.hold_completions();
  source.start_task(source.disk.flush());
  simulation.run_for(10ms);
  warm_destination();
  source.store.acknowledgement_control.release_completions();
  complete_handoff();
  EXPECT_THAT(destination.read_versions(get_block_range(0)), has_version(1));
}

TEST_F(CacheHandoffTest, WarmingAFullCacheUsesTheReserveAndEvictsNothing) {
  other_volume.set_version({16 * kMiB, 8 * kMiB}, 1);
  TestDisk unrelated_disk(destination_host, other_volume, base);
  unrelated_disk.read_versions({0, 2 * kMiB});
  unrelated_disk.read_versions({16 * kMiB, 8 * kMiB});
  const uint64_t unrelated_disk_bytes = destination_host.get_stats().cached_bytes();
  ASSERT_OK(source.write_version({0, 4 * kMiB}, 2, /*force_unit_access=*/true));
  warm_destination();
  const wire::CacheStats stats = destination_host.get_stats();
  EXPECT_GE(stats.warmed_bytes(), 512 * kKiB);
  EXPECT_EQ(stats.cached_bytes(), unrelated_disk_bytes + stats.warmed_bytes());
  EXPECT_EQ(stats.base_evicted_bytes(), 0);
}

TEST_F(CacheHandoffTest, SendsTheHotSetAgainAfterAnAbort) {
  ASSERT_OK(source.write_version(get_block_range(0), 1, /*force_unit_access=*/true));
  warm_destination();
  source.disk.end_handoff();
  const OutgoingUpdate outgoing = source.disk.take_update(kMiB);
  EXPECT_TRUE(outgoing.update.delta().is_everything_changed());
  EXPECT_EQ(get_total_size(outgoing.payload), kBlockSize);
}

TEST_F(CacheHandoffTest, RejectsDelayedUpdates) {
  ASSERT_OK(source.write_version(get_block_range(0), 1, /*force_unit_access=*/true));
  const OutgoingUpdate delayed = source.disk.take_update(kMiB);
  ASSERT_OK(source.write_version(get_block_range(0), 2));
  complete_handoff();
  EXPECT_ERROR(destination.disk.apply_update(delayed.update, concatenate_buffers(delayed.payload)),
               ErrorCode::kFailedPrecondition);
  EXPECT_THAT(destination.read_versions(get_block_range(0)), has_version(2));

  ASSERT_OK(destination.write_version(get_block_range(0), 3));
  source.disk.end_handoff();
  EXPECT_ERROR(transfer_update(source, destination), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(destination.read_versions(get_block_range(0)), has_version(3));
}

TEST_F(CacheHandoffTest, RejectsMalformedUpdatesWithoutEffect) {
  ASSERT_OK(source.write_version(get_block_range(0), 1, /*force_unit_access=*/true));
  std::vector<wire::CacheUpdate> updates(6, source.disk.take_update(0).update);
  updates[0].mutable_delta()->add_to();
  wire::add_extent(*updates[1].mutable_delta()->mutable_changed(), {{kGiB, kBlockSize}});
  wire::add_extent(*updates[2].mutable_overlay_data(), {get_block_range(0)});
  wire::add_extent(*updates[3].mutable_overlay_data(), {get_block_range(0), ExtentKind::kZero});
  wire::add_extent(*updates[4].mutable_overlay_holes(), {get_block_range(0)});
  wire::add_extent(*updates[5].mutable_base_offered(), {{8 * kMiB, kBlockSize}});
  for (const wire::CacheUpdate& update : updates) {
    EXPECT_ERROR(destination.disk.apply_update(update, {}), ErrorCode::kInvalidArgument)
        << update.DebugString();
  }
  EXPECT_THAT(destination.store.read_floors, testing::Each(wire::Position{}));
}

}  // namespace
}  // namespace handoff::cache
