#include <gmock/gmock.h>

#include "base/io/combinators.h"
#include "base/io/file_util.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/elided_bytes.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::sim {
namespace {

class DiskTest : public testing::Test {
 protected:
  DiskTest() { EXPECT_OK(node.run(replace_file(disk, "/file", Buffer::copy_from("old")))); }

  std::unique_ptr<File> open_file(OpenOptions options = {}) {
    return node.run(disk.open_file("/file", options)).value();
  }
  void write_text(std::string_view text) {
    EXPECT_OK(node.run(open_file()->write_at(0, {Buffer::copy_from(text)})));
  }
  std::string read_text() { return std::string(node.run(read_file(disk, "/file")).value().as_string_view()); }
  Result<> sync_file() { return node.run(open_file()->sync_data()); }

  Simulation simulation;
  Node& node = simulation.get_default_node();
  Disk& disk = node.get_disk();
};

TEST_F(DiskTest, UnsyncedStateSurvivesKillButNotPowerLoss) {
  write_text("new");
  ASSERT_OK(node.run(disk.create_directories("/directory")));
  node.restart();
  EXPECT_EQ(read_text(), "new");
  ASSERT_OK(node.run(disk.remove_file("/file")));
  node.cut_power(PowerLossMode::kDropUnsynced);
  EXPECT_EQ(read_text(), "old");
  EXPECT_THAT(node.run(disk.list_directory("/")).value(), testing::ElementsAre("file"));
}

TEST_F(DiskTest, PowerLossProducesEveryCombinationOfWholeSectors) {
  const std::string old_sector(kSectorSize, 'a');
  const std::string new_sector(kSectorSize, 'b');
  std::set<std::string> outcomes;
  for (int iteration = 0; iteration < 200; ++iteration) {
    write_text(old_sector + old_sector);
    ASSERT_OK(sync_file());
    write_text(new_sector + new_sector);
    node.cut_power();
    outcomes.insert(read_text());
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(old_sector + old_sector, old_sector + new_sector,
                                             new_sector + old_sector, new_sector + new_sector));
}

TEST_F(DiskTest, DurableWriteDoesNotCoverAnEarlierWrite) {
  for (const auto& [mode, expected] :
       {std::pair(PowerLossMode::kDropUnsynced, "oXd"), std::pair(PowerLossMode::kKeepUnsynced, "nXw")}) {
    write_text("new");
    ASSERT_OK(node.run(open_file()->write_durably_at(1, {Buffer::copy_from("X")})));
    node.cut_power(mode);
    EXPECT_EQ(read_text(), expected);
  }
}

TEST_F(DiskTest, SyncDoesNotCoverALaterWrite) {
  const auto file = open_file();
  node.spawn([&](Runtime&) -> Task<> { EXPECT_OK(co_await file->sync_data()); });
  write_text("new");
  simulation.run_for(1s);
  node.cut_power(PowerLossMode::kDropUnsynced);
  EXPECT_EQ(read_text(), "old");
}

TEST_F(DiskTest, RetryDoesNotRecoverTheWritesOfAFailedSync) {
  write_text("new");
  disk.fail_next_sync();
  EXPECT_ERROR(sync_file(), ErrorCode::kIoError);
  EXPECT_OK(sync_file());
  EXPECT_EQ(read_text(), "new");
  node.cut_power(PowerLossMode::kKeepUnsynced);
  EXPECT_EQ(read_text(), "old");
}

TEST_F(DiskTest, EnforcesDirectAlignmentAndCapacityOnSparseFiles) {
  const auto file = open_file({.direct = true});
  const Buffer data = generate_test_data(2 * kBlockSize, 1);
  EXPECT_ERROR(node.run(file->write_at(kSectorSize, {data})), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(node.run(file->write_at(0, {data.slice(0, kSectorSize)})), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(node.run(file->read_at(0, data.slice(1, kBlockSize))), ErrorCode::kInvalidArgument);
  EXPECT_OK(node.run(file->allocate(kTiB)));
  EXPECT_OK(node.run(file->write_at(kTiB - data.size(), {data})));
  EXPECT_ERROR(node.run(file->write_at(kTiB, {data})), ErrorCode::kNoSpace);
}

TEST_F(DiskTest, CorruptsRollsBackAndWipes) {
  const DiskSnapshot snapshot = disk.take_snapshot();
  ASSERT_OK(disk.corrupt_byte("/file", 2));
  EXPECT_EQ(disk.corrupt_pattern("ol"), 1);
  EXPECT_EQ(read_text(), "nle");
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(read_text(), "old");
  disk.wipe();
  EXPECT_ERROR(node.run(read_file(disk, "/file")), ErrorCode::kNotFound);
}

TEST_F(DiskTest, StalledDiskBlocksAndFailedDiskReturnsErrors) {
  disk.set_stalled(true);
  EXPECT_ERROR(node.run(run_with_timeout(read_file(disk, "/file"), 1s, "read")), ErrorCode::kTimeout);
  disk.set_stalled(false);
  disk.set_failed(true);
  EXPECT_ERROR(node.run(read_file(disk, "/file")), ErrorCode::kIoError);
}

TEST(PackedBufferTest, EverySliceEqualsTheOriginalBytes) {
  Scheduler scheduler(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::vector<uint64_t> words(200);
    uint64_t value = 0;
    uint64_t step = 0;
    for (uint64_t& word : words) {
      step = scheduler.generate_bool(0.2) ? scheduler.generate_below(UINT64_MAX) * scheduler.generate_below(2)
                                          : step;
      word = value += step;
    }
    const auto bytes = std::as_bytes(std::span(words)).first(scheduler.generate_below(8 * words.size() + 1));
    const size_t offset = scheduler.generate_below(bytes.size() + 1);
    std::vector<std::byte> copy(iteration % 2 == 0 ? bytes.size() - offset
                                                   : scheduler.generate_below(bytes.size() - offset + 1));
    PackedBuffer(bytes).slice(offset, copy.size()).copy_to(copy.data());
    ASSERT_TRUE(std::ranges::equal(copy, bytes.subspan(offset, copy.size()))) << "iteration=" << iteration;
  }
}

TEST(PackedBufferTest, ElidedPayloadBecomesZerosBetweenItsNeighbors) {
  const Buffer real = generate_test_data(kBlockSize, 1);
  const PackedBuffer packed(copy_around_elided_bytes(
      {real, create_elided_payload({0, 2 * kMiB}, 2 * kMiB), real}, /*should_keep_markers=*/false));
  const Buffer actual = Buffer::allocate(packed.size());
  packed.copy_to(actual.data());
  EXPECT_TRUE(actual.as_string_view() ==
              concatenate_buffers({real, Buffer::allocate_zeroed(2 * kMiB), real}).as_string_view());
}

TEST(FileContentsTest, MatchesAStringUnderRandomWritesAndTruncation) {
  Scheduler scheduler(1);
  FileContents contents;
  std::string expected;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const size_t offset = scheduler.generate_below(300);
    if (scheduler.generate_bool(0.1)) {
      contents.set_size(offset);
      expected.resize(offset);
    } else {
      const Buffer data = generate_test_data(1 + scheduler.generate_below(50), iteration);
      contents.write_at(offset, PackedBuffer(data.as_span()));
      expected.resize(std::max(expected.size(), offset));
      expected.replace(offset, data.size(), data.as_string_view());
    }
    const size_t read_offset = scheduler.generate_below(expected.size() + 1);
    const Buffer buffer = Buffer::allocate(100);
    ASSERT_EQ(buffer.slice(0, contents.read_at(read_offset, buffer.as_span())).as_string_view(),
              expected.substr(read_offset, buffer.size()));
  }
}

}  // namespace
}  // namespace handoff::sim
