#include "tools/checker/format/sector.h"

#include <gmock/gmock.h>

namespace handoff::checker {
namespace {

using testing::ElementsAre;

TEST(SectorTest, DecodesRunsOfEqualOrigin) {
  std::vector<std::byte> data(6 * kSectorBytes);
  const std::span bytes(data);
  fill_sectors(bytes.first(2 * kSectorBytes), {7, 10, 3, 4});
  fill_base_image(bytes.subspan(2 * kSectorBytes, kSectorBytes), 5, 20 * kSectorBytes);
  EXPECT_THAT(decode_sectors(data, 10),
              ElementsAre(SectorRun{ContentKind::kGuestData, 2, 7, 0, 3, 4},
                          SectorRun{ContentKind::kImageData, 1, 5, 8}, SectorRun{ContentKind::kZero, 3}));
}

TEST(SectorTest, DetectsEveryFlippedBit) {
  for (size_t bit_index = 0; bit_index < 8 * kSectorBytes; ++bit_index) {
    std::vector<std::byte> data(kSectorBytes);
    fill_sectors(data, {7, 10, 3, 4});
    data[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    ASSERT_THAT(decode_sectors(data, 10).at(0).kind,
                testing::AnyOf(ContentKind::kCorrupt, ContentKind::kUnrecognized));
  }
}

TEST(SectorTest, RepeatsNoWord) {
  std::vector<uint64_t> words(1 << 16);
  fill_base_image(std::as_writable_bytes(std::span(words)), 0, 0);
  std::ranges::sort(words);
  EXPECT_EQ(std::ranges::adjacent_find(words), words.end());
}

}  // namespace
}  // namespace handoff::checker
