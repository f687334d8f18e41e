// Runs concurrent guest operations and repeated handoffs on tiny caches, with random storage latencies, and
// compares every result with a per-sector history of the writes.

#include <random>

#include "base/io/combinators.h"
#include "tests/support/cache/test_host.h"
#include "tests/support/guards/removable_guards.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::cache {
namespace {

// The tested sectors span a segment boundary and the unaligned ends of the base image and the disk.
constexpr uint64_t kSectorCount = 509;
constexpr uint64_t kFirstOffset = 4 * kMiB - 256 * kSectorSize;
constexpr uint64_t kDiskSize = kFirstOffset + kSectorCount * kSectorSize;
constexpr uint64_t kImageSize = kFirstOffset + 403 * kSectorSize;
constexpr Version kBaseVersion = 1;

// One guest and its disk, which moves between two hosts.
class GuestModel {
 public:
  GuestModel(std::array<TestHost, 2>& hosts, MemoryVolume& image, size_t shard_index, uint64_t seed)
      : hosts_(hosts),
        shard_index_(shard_index),
        random_(seed),
        base_(std::make_shared<MemoryVolumeStore>(image)) {
    for (uint64_t offset = kFirstOffset; offset < kDiskSize; offset += kSectorSize) {
      sectors_.push_back({{offset < kImageSize ? kBaseVersion : 0}});
    }
  }

  const std::vector<std::string>& get_violations() const { return violations_; }

  Task<> run_handoffs(int handoff_count) {
    owner_ = open_disk(hosts_[0]);
    for (int index = 1; index <= handoff_count; ++index) {
      co_await run_handoff(open_disk(hosts_[index % 2]));
    }
  }

 private:
  struct Sector {
    std::vector<Version> history;
    // history has one more element than this while a write is in progress.
    size_t acknowledged_count = 1;
  };

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  Duration draw_latency() { return Duration(1us) * draw_below(draw_below(8) == 0 ? 20000 : 500); }
  Sector& get_sector(uint64_t offset) { return sectors_[(offset - kFirstOffset) / kSectorSize]; }
  std::span<Sector> get_sectors(ByteRange range) {
    return {&get_sector(range.offset), range.length / kSectorSize};
  }

  ByteRange draw_range() {
    const uint64_t first = draw_below(kSectorCount);
    const uint64_t count = 1 + draw_below(draw_below(8) == 0 ? 200 : 16);
    return {kFirstOffset + first * kSectorSize, std::min(count, kSectorCount - first) * kSectorSize};
  }

  std::unique_ptr<TestDisk> open_disk(TestHost& host) {
    auto disk = std::make_unique<TestDisk>(host, volume_, base_, shard_index_);
    MemoryVolumeStore& store = disk->store;
    for (CompletionControl* control : {&store.read_control, &store.bulk_capacity_control,
                                       &store.commit_control, &store.acknowledgement_control}) {
      control->set_latency([this] { return draw_latency(); });
    }
    return disk;
  }

  // Returns a function that checks that a sector of `range` has the version acknowledged now or a later one.
  auto create_checker(std::string_view operation, ByteRange range) {
    std::vector<size_t> counts;
    for (const Sector& sector : get_sectors(range)) {
      counts.push_back(sector.acknowledged_count);
    }
    return [=, this](uint64_t offset, Version version) {
      const auto permitted =
          std::span(get_sector(offset).history).subspan(counts[(offset - range.offset) / kSectorSize] - 1);
      if (std::ranges::count(permitted, version) == 0) {
        violations_.push_back(
            fmt::format("{}: offset={} version={} expected={}", operation, offset, version, permitted[0]));
      }
    };
  }

  Task<> check_read(ByteRange range) {
    const auto check_sector = create_checker("read", range);
    const std::vector<Version> versions = co_await owner_->read_versions_async(range);
    EXPECT_EQ(versions.size(), range.length / kSectorSize);
    for (size_t index = 0; index < versions.size(); ++index) {
      check_sector(range.offset + index * kSectorSize, versions[index]);
    }
  }

  Task<> check_block_status(ByteRange range) {
    const auto check_sector = create_checker("block status", range);
    const StatusScope scope =
        range.length / kSectorSize % 2 == 0 ? StatusScope::kAllExtents : StatusScope::kFirstExtent;
    CO_ASSERT_OK_AND_ASSIGN(const auto extents, co_await owner_->disk.get_block_status(range, scope));
    CO_ASSERT_TRUE(!extents.empty() && extents.back().range.end() <= range.end());
    uint64_t offset = range.offset;
    for (const Extent& extent : extents) {
      EXPECT_EQ(extent.range.offset, offset);
      for (; offset < extent.range.end(); offset += kSectorSize) {
        if (extent.kind != ExtentKind::kData) {
          check_sector(offset, 0);
        }
      }
    }
  }

  void check_storage(ByteRange range, const auto& check_sector) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
      check_sector(offset, volume_.get_version(offset).value_or(get_sector(offset).history[0]));
    }
  }

  Task<> check_flush(Task<Result<>> flush) {
    const ByteRange range{kFirstOffset, kSectorCount * kSectorSize};
    const auto check_sector = create_checker("flush", range);
    EXPECT_OK(co_await flush);
    check_storage(range, check_sector);
  }

  Task<> check_write(ByteRange range, Version version) {
    const std::span<Sector> sectors = get_sectors(range);
    // The order of overlapping writes in progress is undefined.
    if (std::ranges::any_of(sectors, [](const Sector& sector) {
          return sector.history.size() > sector.acknowledged_count;
        })) {
      co_return;
    }
    for (Sector& sector : sectors) {
      sector.history.push_back(version);
    }
    const bool force_unit_access = draw_below(8) == 0;
    Task<Result<>> write =
        version == 0 ? owner_->disk.write_zeroes(range, force_unit_access)
                     : owner_->disk.write(range.offset, encode_sectors(range, version), force_unit_access);
    EXPECT_OK(co_await write);
    for (Sector& sector : sectors) {
      ++sector.acknowledged_count;
    }
    if (force_unit_access) {
      check_storage(range, create_checker("FUA", range));
    }
  }

  Task<> run_operation() {
    ByteRange range = draw_range();
    const uint64_t percentile = draw_below(100);
    if (percentile < 35) {
      co_await check_read(range);
    } else if (percentile < 40) {
      for (int count = 0; count < 5 && range.end() <= kDiskSize; ++count, range.offset = range.end()) {
        co_await check_read(range);
      }
    } else if (percentile < 75) {
      co_await check_write(range, ++last_version_);
    } else if (percentile < 83) {
      co_await check_write(range, 0);
    } else if (percentile < 88) {
      co_await check_flush(owner_->disk.flush());
    } else if (percentile < 95) {
      co_await check_block_status(range);
    } else if (percentile < 98) {
      std::ignore = co_await run_with_timeout(owner_->disk.read(range), 100us, "read");
    } else {
      std::ignore = co_await run_with_timeout(owner_->disk.flush(), 100us, "flush");
    }
  }

  Task<Result<>> run_operations(uint64_t count) {
    for (; count > 0; --count) {
      co_await run_operation();
      co_await sleep_for(Duration(1us) * draw_below(200));
    }
    co_return {};
  }

  Task<> run_handoff(std::unique_ptr<TestDisk> incoming) {
    TaskScope background;
    background.spawn([&]() -> Task<> {
      while (true) {
        EXPECT_OK(co_await incoming->disk.read(draw_range()));
        co_await sleep_for(100us);
      }
    });
    background.spawn([&]() -> Task<> {
      co_await sleep_for(10 * draw_latency());
      owner_->disk.start_convergence(nullptr);
      while (true) {
        if (draw_below(20) == 0) {
          owner_->disk.take_update(kMiB);
        }
        EXPECT_OK(transfer_update(*owner_, *incoming, draw_below(8) * kBlockSize));
        co_await sleep_for(5 * draw_latency());
      }
    });
    std::vector<Task<Result<>>> workers;
    for (uint64_t count = 1 + draw_below(8); count > 0; --count) {
      workers.push_back(run_operations(draw_below(30)));
    }
    EXPECT_OK(co_await run_all(std::move(workers)));
    co_await check_flush(owner_->disk.flush_for_switchover());
    background.cancel_all();
    EXPECT_OK(transfer_update(*owner_, *incoming));
    EXPECT_EQ(owner_->disk.get_writeback_status().dirty_bytes, 0);
    owner_->disk.end_handoff();
    if (const bool is_aborted = draw_below(5) == 0; !is_aborted) {
      owner_ = std::move(incoming);
    }
  }

  std::array<TestHost, 2>& hosts_;
  size_t shard_index_;
  std::mt19937_64 random_;
  MemoryVolume volume_{
      {.volume_id = VolumeId(1), .size = kDiskSize, .segment_size = 4 * kMiB, .log_count = 2}};
  std::shared_ptr<MemoryVolumeStore> base_;
  std::unique_ptr<TestDisk> owner_;
  std::vector<Sector> sectors_;
  Version last_version_ = kBaseVersion;
  std::vector<std::string> violations_;
};

std::vector<std::string> find_violations(uint64_t seed) {
  sim::Simulation simulation(seed);
  sim::Node& node = simulation.add_node("host", {.shard_count = 2});
  MemoryVolume image(
      {.volume_id = VolumeId(2), .size = kImageSize, .segment_size = 4 * kMiB, .log_count = 1});
  image.set_version({0, kImageSize}, kBaseVersion);
  const CacheOptions options{.capacity_bytes = 64 * kKiB << seed % 5,
                             .max_dirty_age = seed % 2 == 0 ? 5ms : 1s};
  std::array<TestHost, 2> hosts{TestHost(node, options), TestHost(node, options)};

  constexpr size_t kGuestCount = 3;
  std::vector<std::string> violations;
  size_t finished_count = 0;
  for (size_t index = 0; index < kGuestCount; ++index) {
    const auto run_guest = [&, index](Runtime&) -> Task<> {
      GuestModel guest(hosts, image, index % 2, seed * kGuestCount + index);
      co_await guest.run_handoffs(8);
      std::ranges::copy(guest.get_violations(), std::back_inserter(violations));
      ++finished_count;
    };
    node.spawn(run_guest, index % 2);
  }
  EXPECT_TRUE(simulation.run_until([&] { return finished_count == kGuestCount; }, 10min)) << "seed=" << seed;
  node.kill();
  return violations;
}

TEST(CacheModelTest, EveryResultMatchesTheWriteHistory) {
  for (const uint64_t seed : sim::list_seeds(40)) {
    const std::vector<std::string> violations = find_violations(seed);
    ASSERT_TRUE(violations.empty()) << "seed=" << seed << " " << violations.front();
  }
}

TEST(CacheModelTest, DetectsMissingRevalidation) {
  const ScopedGuardRemoval removal("revalidation");
  EXPECT_FALSE(find_violations(4).empty());
}

}  // namespace
}  // namespace handoff::cache
