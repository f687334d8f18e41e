#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "host/cache/read/base_layer.h"
#include "tests/support/cache/group_records.h"
#include "tests/support/cache/step_observer.h"
#include "tests/support/guards/removable_guards.h"
#include "tests/support/simulator/memory_file.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

constexpr replication::VolumeGeometry kCrashGeometry{VolumeId(1), 64 * kMiB, 4 * kMiB, 2};
// It crosses the boundary of the two logs, and has more blocks than the cache.
constexpr ByteRange kCrashArea{4 * kMiB - 12 * kBlockSize, 24 * kBlockSize};
constexpr uint64_t kCrashCacheSize = 16 * kBlockSize;
constexpr Version kCrashImageVersion = 1000000;

// One process of a host with one disk, which it recovers if `memory` has it.
struct CacheProcess {
  CacheProcess(const sim::MemoryFile& memory, const MemoryVolume& storage,
               uint64_t cache_size = kCrashCacheSize)
      : volume(storage),
        host(node,
             {.capacity_bytes = cache_size, .max_dirty_age = 5ms, .memory_fd = memory.get_descriptor()}),
        recovered(take_group(host.pool, 1)) {
    image.set_version({0, image.get_geometry().size}, kCrashImageVersion);
    if (!recovered) {
      record = allocate_group_record(host.pool);
      disk.emplace(host, volume, base, 0, DiskMemory{.record = record->disks.data()});
      publish_group_record(host.pool, *record, 1);
    } else if (recovered->disks[0].table) {
      disk.emplace(host, volume, base, 0, std::move(recovered->disks[0]));
      node.call([this] { disk->disk.resume_writeback(); });
    }
  }

  bool has_recovered_disk() const { return recovered && disk; }

  sim::Simulation simulation;
  sim::Node& node = simulation.get_default_node();
  MemoryVolume volume;
  MemoryVolume image{{VolumeId(2), 8 * kMiB, 4 * kMiB, 1}};
  std::shared_ptr<MemoryVolumeStore> base = std::make_shared<MemoryVolumeStore>(image);
  TestHost host;
  std::optional<RecoveredGroup> recovered;
  GroupHandle record;
  std::optional<TestDisk> disk;
};

struct CrashState {
  sim::MemoryFile memory;
  MemoryVolume volume;
};

// For each sector of kCrashArea: the last acknowledged version, and that of a write in progress.
struct AllowedVersions {
  std::vector<Version> acknowledged =
      std::vector<Version>(kCrashArea.length / kSectorSize, kCrashImageVersion);
  std::vector<Version> pending = acknowledged;
};

// Returns a description of the first sector that has no allowed version, or that changes with the writeback.
std::string find_violation(CacheProcess& process, const AllowedVersions& allowed) {
  if (!process.has_recovered_disk()) {
    return "the disk was not recovered";
  }
  // The volume would abort on a torn sector.
  process.disk->store.commit_control.hold_completions();
  const Buffer data =
      concatenate_buffers(process.disk->run_task(process.disk->disk.read(kCrashArea)).value());
  for (size_t index = 0; index < allowed.pending.size(); ++index) {
    const auto has_contents = [&](Version version) {
      return data.slice(index * kSectorSize, kSectorSize).as_string_view() ==
             encode_sectors({kCrashArea.offset + index * kSectorSize, kSectorSize}, version).as_string_view();
    };
    if (!has_contents(allowed.acknowledged[index]) && !has_contents(allowed.pending[index])) {
      Version version = 0;
      std::memcpy(&version, data.data() + index * kSectorSize, sizeof(version));
      return fmt::format("{} sector: index={}", has_contents(version) ? "stale" : "torn", index);
    }
  }
  process.disk->store.commit_control.release_completions();
  if (!process.disk->flush_disk() || process.host.get_stats().dirty_bytes() != 0) {
    return "the flush failed";
  }
  const std::vector<Version> versions = decode_sectors(kCrashArea.offset, data);
  for (size_t index = 0; index < versions.size(); ++index) {
    if (process.volume.get_version(kCrashArea.offset + index * kSectorSize).value_or(kCrashImageVersion) !=
        versions[index]) {
      return fmt::format("storage differs from the read: index={}", index);
    }
  }
  return "";
}

// With should_crash_recovery, it also checks a crash at each step of the recovery.
std::string check_crash_state(const CrashState& state, const AllowedVersions& allowed,
                              bool should_crash_recovery) {
  std::vector<CrashState> nested_states;
  std::optional<CacheProcess> process;
  {
    const ScopedStepObserver observer([&] {
      if (should_crash_recovery) {
        nested_states.push_back({state.memory.copy_contents(), state.volume});
      }
    });
    process.emplace(state.memory, state.volume);
  }
  std::string violation = find_violation(*process, allowed);
  for (const CrashState& nested : nested_states) {
    violation = violation.empty() ? check_crash_state(nested, allowed, false) : violation;
  }
  return violation;
}

struct CrashCampaign {
  size_t crash_count = 0;
  std::vector<std::string> violations;
};

// Runs random requests, and recovers from a crash at each of their steps.
CrashCampaign crash_at_every_step(int request_count) {
  std::mt19937_64 random(sim::get_seed());
  const sim::MemoryFile memory;
  CacheProcess process(memory, MemoryVolume(kCrashGeometry));
  TestDisk& disk = *process.disk;
  disk.store.commit_control.set_latency([&] { return random() % 3000 * 1us; });
  disk.store.acknowledgement_control.set_latency([&] { return random() % 3000 * 1us; });
  AllowedVersions allowed;
  CrashCampaign campaign;
  ByteRange range;
  for (Version version = 1; std::cmp_less_equal(version, request_count); ++version) {
    // Half of the requests overlap the previous one.
    const uint64_t first_index = version > 1 && random() % 2 == 0
                                     ? (range.offset - kCrashArea.offset) / kSectorSize
                                     : random() % allowed.pending.size();
    const uint64_t count = std::min<uint64_t>(1 + random() % 14, allowed.pending.size() - first_index);
    range = {kCrashArea.offset + first_index * kSectorSize, count * kSectorSize};
    const auto begin_write = [&](Version next) { std::fill_n(&allowed.pending[first_index], count, next); };
    std::vector<CrashState> states;
    const auto save_state = [&] { states.push_back({memory.copy_contents(), process.volume}); };
    {
      const ScopedStepObserver observer(save_state);
      if (const uint64_t choice = random() % 20; choice < 9) {
        begin_write(version);
        EXPECT_OK(disk.write_version(range, version, /*force_unit_access=*/choice == 0));
      } else if (choice < 13) {
        begin_write(0);
        EXPECT_OK(disk.run_task(disk.disk.write_zeroes(range, false)));
      } else if (choice < 19) {
        EXPECT_THAT(disk.read_versions(range),
                    testing::ElementsAreArray(&allowed.pending[first_index], count));
      } else {
        EXPECT_OK(disk.flush_disk());
      }
    }
    const auto check_states = [&] {
      for (const CrashState& state : std::exchange(states, {})) {
        if (std::string violation = check_crash_state(state, allowed, ++campaign.crash_count % 7 == 0);
            !violation.empty()) {
          campaign.violations.push_back(fmt::format("{} request={}", violation, version));
        }
      }
    };
    check_states();
    allowed.acknowledged = allowed.pending;
    save_state();
    check_states();
  }
  return campaign;
}

TEST(CacheCrashTest, KeepsEveryAcknowledgedWriteAfterACrashAtAnyStep) {
  const CrashCampaign campaign = crash_at_every_step(200);
  EXPECT_THAT(campaign.violations, testing::IsEmpty());
  EXPECT_GT(campaign.crash_count, 1000);
}

TEST(CacheCrashTest, HasTornAndStaleSectorsWithoutThePublicationOrder) {
  const ScopedGuardRemoval removal("publication_order");
  EXPECT_THAT(crash_at_every_step(100).violations,
              testing::AllOf(testing::Contains(testing::StartsWith("torn sector")),
                             testing::Contains(testing::StartsWith("stale sector"))));
}

// A process whose storage commits nothing, with a dirty block, a zero range and a block of the base image.
class CacheRecoveryTest : public testing::Test {
 protected:
  static constexpr ByteRange kDirtyRange = get_block_range(3);
  static constexpr ByteRange kZeroRange{kMiB, 12 * kMiB};
  static constexpr ByteRange kBaseRange = get_block_range(9);
  static constexpr ByteRange kCleanRange = get_block_range(20);

  CacheRecoveryTest() {
    TestDisk& disk = *crashed.disk;
    EXPECT_OK(disk.write_version(kCleanRange, 4, /*force_unit_access=*/true));
    EXPECT_THAT(disk.read_versions(kBaseRange), has_version(kCrashImageVersion));
    disk.store.commit_control.hold_completions();
    EXPECT_OK(disk.run_task(disk.disk.write_zeroes(kZeroRange, false)));
    EXPECT_OK(disk.write_version(kDirtyRange, 5));
  }

  RegionTables& get_tables() const {
    return *reinterpret_cast<RegionTables*>(reinterpret_cast<std::byte*>(crashed.record.get()) -
                                            offsetof(RegionTables, groups));
  }
  Block& find_block(ByteRange range) {
    return *std::ranges::find(crashed.host.pool.get_region().get_slab(0), range.offset, &Block::offset);
  }
  CacheProcess& restart(uint64_t cache_size = kMiB) {
    restarted.reset();
    copy = memory.copy_contents();
    return restarted.emplace(copy, crashed.volume, cache_size);
  }
  // Whether a restart recovers the disk while `word` has the value corrupt_value.
  bool recovers_with_word(uint64_t& word, uint64_t corrupt_value) {
    const uint64_t original_value = std::exchange(word, corrupt_value);
    const bool has_recovered = restart().has_recovered_disk();
    word = original_value;
    return has_recovered;
  }

  sim::MemoryFile memory;
  CacheProcess crashed{memory, MemoryVolume(kCrashGeometry), kMiB};
  sim::MemoryFile copy;
  std::optional<CacheProcess> restarted;
};

TEST_F(CacheRecoveryTest, ServesDirtyCleanAndZeroedRangesWithoutStorageReads) {
  CacheProcess& process = restart();
  ASSERT_TRUE(process.has_recovered_disk());
  EXPECT_EQ(process.host.get_stats().dirty_bytes(), kBlockSize);
  EXPECT_THAT(process.disk->read_versions(kDirtyRange), has_version(5));
  EXPECT_THAT(process.disk->read_versions(kCleanRange), has_version(4));
  EXPECT_THAT(process.disk->read_versions({4 * kMiB - kBlockSize, 2 * kBlockSize}), has_version(0));
  EXPECT_THAT(process.disk->store.reads, testing::IsEmpty());
  EXPECT_THAT(process.disk->read_versions(kBaseRange), has_version(kCrashImageVersion));
  EXPECT_THAT(process.base->reads, testing::IsEmpty());

  process.simulation.run_for(100ms);
  EXPECT_EQ(process.volume.get_version(kDirtyRange.offset), 5);
  EXPECT_THAT(process.volume.get_extents(kZeroRange),
              testing::ElementsAre(Extent{kZeroRange, ExtentKind::kZero}));
  EXPECT_EQ(process.volume.get_version(kZeroRange.end()), std::nullopt);
}

TEST_F(CacheRecoveryTest, RefusesADiskWhoseUncommittedStateIsDamaged) {
  Block& block = find_block(kDirtyRange);
  ZeroDescriptor& zero = get_tables().zeros[0];
  for (uint64_t* word : {&block.offset, &block.owner_id, &block.state, &zero.range.offset, &zero.range.length,
                         &zero.owner_id, &zero.checksum, &crashed.record->disks[0].descriptor_count,
                         &get_tables().magic, &get_tables().version}) {
    EXPECT_FALSE(recovers_with_word(*word, 0));
    for (const int bit : {0, 9, 12, 29}) {
      EXPECT_FALSE(recovers_with_word(*word, *word ^ (uint64_t{1} << bit))) << "bit=" << bit;
    }
  }
  EXPECT_FALSE(recovers_with_word(crashed.record->disks[0].redo_state, 1));
  EXPECT_FALSE(recovers_with_word(reinterpret_cast<uint64_t&>(crashed.record->disks[0].checkpoints[1]), 3));
  EXPECT_TRUE(restart().has_recovered_disk());
}

TEST_F(CacheRecoveryTest, DiscardsOnlyTheBlockOfADamagedCleanDescriptor) {
  ASSERT_TRUE(recovers_with_word(find_block(kCleanRange).offset, kBaseRange.offset));
  EXPECT_THAT(restarted->disk->read_versions(kBaseRange), has_version(kCrashImageVersion));
  EXPECT_THAT(restarted->disk->read_versions(kCleanRange), has_version(4));
  EXPECT_THAT(restarted->disk->read_versions(kDirtyRange), has_version(5));
}

TEST_F(CacheRecoveryTest, KeepsOnlyTheBaseImageOfAGroupThatIsNotOwned) {
  crashed.record->state.clear();
  CacheProcess& process = restart();
  EXPECT_FALSE(process.recovered);
  EXPECT_EQ(process.host.get_stats().cached_bytes(), kBlockSize);
  EXPECT_EQ(process.host.get_stats().base_cached_bytes(), kBlockSize);
  EXPECT_EQ(process.host.pool.get_allocator().get_free_count(), kMiB / kBlockSize - 1);
}

TEST_F(CacheRecoveryTest, GrowsAtOnceAndShrinksOnlyWithoutGroups) {
  EXPECT_EQ(restart(4 * kMiB).host.get_stats().capacity_bytes(), 4 * kMiB);
  ASSERT_OK(restarted->disk->write_version({16 * kMiB, 2 * kMiB}, 6));
  EXPECT_THAT(restarted->disk->read_versions(kDirtyRange), has_version(5));

  EXPECT_EQ(restart(64 * kKiB).host.get_stats().capacity_bytes(), kMiB);
  EXPECT_THAT(restarted->disk->read_versions(kDirtyRange), has_version(5));

  crashed.record->state.clear();
  EXPECT_EQ(restart(64 * kKiB).host.get_stats().capacity_bytes(), 64 * kKiB);
}

TEST_F(CacheRecoveryTest, FreesTheBlocksOfAnUnclaimedGroup) {
  copy = memory.copy_contents();
  sim::Simulation simulation;
  TestHost host(simulation.get_default_node(), {.capacity_bytes = kMiB, .memory_fd = copy.get_descriptor()});
  host.node.call([&] { host.shards[0]->discard_unclaimed_groups(); });
  simulation.run_for(1ms);
  EXPECT_EQ(host.pool.get_allocator().get_free_count() + host.shards[0]->get_free_blocks().size(),
            kMiB / kBlockSize - 1);
  EXPECT_FALSE(CacheProcess(copy.copy_contents(), crashed.volume, kMiB).recovered);
}

}  // namespace
}  // namespace handoff::cache
