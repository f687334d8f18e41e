#include "storage/engine/index/range_versions.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/limits.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

class RangeVersionsTest : public EngineFixture {
 protected:
  void append_zero_extents(std::vector<Extent> extents) {
    const Sequence sequence = engine->find_log(kLogId)->get_last_position().sequence + 1;
    ASSERT_OK(node.run(engine->wait_for_capacity(wire::TRAFFIC_CLASS_GUEST)));
    ASSERT_OK(engine->append_record(kLogId, {{{Epoch(1), sequence}, std::move(extents)}},
                                    wire::TRAFFIC_CLASS_GUEST));
    ASSERT_OK(wait_until_durable());
    engine->advance_commit(kLogId, sequence);
  }

  // Returns the extents clipped to `range`, and counts the pages.
  std::vector<VersionedExtent> read_pages(ByteRange range, Sequence after_sequence) {
    std::vector<VersionedExtent> extents;
    for (page_count = 0; range.length > 0; ++page_count) {
      const LogPage page = node.run(engine->read_page(kLogId, {range, after_sequence})).value();
      extents.insert(extents.end(), page.data.extents.begin(), page.data.extents.end());
      range = make_range(page.next_offset, range.end());
    }
    return extents;
  }

  size_t page_count = 0;
};

// A page ends after 32,768 skipped index entries.
TEST_F(RangeVersionsTest, ScanForOneWriteSkipsTheOlderRanges) {
  constexpr uint64_t kRecordCount = 50;
  for (uint64_t offset = 0; offset < kRecordCount * kVersionedRangeSize;) {
    std::vector<Extent> extents;
    for (; extents.size() < wire::kMaxRecordExtentCount;
         offset += kVersionedRangeSize / wire::kMaxRecordExtentCount) {
      extents.push_back({{offset, kBlockSize}, ExtentKind::kZero});
    }
    append_zero_extents(std::move(extents));
  }
  const ByteRange range{45 * kVersionedRangeSize, kBlockSize};
  append_zero_extents({{range, ExtentKind::kZero}});
  simulation.run_for(5s);
  ASSERT_OK(restart_engine());
  EXPECT_THAT(read_pages(kWholeDisk, Sequence(kRecordCount)),
              testing::ElementsAre(VersionedExtent{range, ExtentKind::kZero, Sequence(kRecordCount + 1)}));
  EXPECT_EQ(page_count, 1U);
}

TEST_F(RangeVersionsTest, FindsWhatAFullScanFinds) {
  std::mt19937_64 random(sim::get_seed());
  // Boundaries are on or next to those of the ranges.
  const auto generate_range = [&] {
    const auto generate_offset = [&] {
      return (1 + random() % 40) * kVersionedRangeSize / 2 + (random() % 3 - 1) * kSectorSize;
    };
    const uint64_t offset = generate_offset();
    return make_range(offset, std::max(offset + kSectorSize, random() % 2 == 0 ? generate_offset() : 0));
  };
  for (Sequence sequence{1}; sequence <= 200; ++sequence) {
    append_zero_extents({{generate_range(), ExtentKind::kZero}});
    simulation.run_for(random() % 4 == 0 ? 0s : 3s);
    for (const ByteRange range : {kWholeDisk, generate_range(), generate_range()}) {
      const Sequence after_sequence = sequence - std::min<uint64_t>(sequence, 1 + random() % 8);
      std::vector<VersionedExtent> expected = read_pages(range, Sequence(0));
      std::erase_if(expected,
                    [&](const VersionedExtent& extent) { return extent.sequence <= after_sequence; });
      ASSERT_EQ(read_pages(range, after_sequence), expected) << "sequence=" << sequence;
    }
  }
}

}  // namespace
}  // namespace handoff::engine
