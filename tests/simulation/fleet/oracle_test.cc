#include "tests/support/fleet/vm_oracle.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::sim {
namespace {

constexpr ByteRange kRange{0, kBlockSize};

class DiskOracleTest : public testing::Test {
 protected:
  Buffer write_block() {
    const DiskOracle::Request write = oracle.begin_write(kRange, /*is_discard=*/false);
    oracle.complete_write(write, /*force_unit_access=*/false);
    return oracle.generate_data(write);
  }
  Result<> check_read(const Buffer& data) { return oracle.complete_read(oracle.begin_read(kRange), data); }

  DiskOracle oracle{1, /*has_base_image=*/true};
};

TEST_F(DiskOracleTest, RequiresTheLatestAcknowledgedWrite) {
  EXPECT_OK(check_read(generate_image_data(kRange)));
  const Buffer first = write_block();
  const DiskOracle::Request concurrent_read = oracle.begin_read(kRange);
  const Buffer second = write_block();

  EXPECT_OK(oracle.complete_read(concurrent_read, first));
  EXPECT_OK(check_read(second));
  for (const Buffer& stale : {first, generate_image_data(kRange), Buffer::allocate_zeroed(kBlockSize)}) {
    EXPECT_ERROR(check_read(stale), ErrorCode::kCorruption);
  }
  second.as_span().back() ^= std::byte{1};
  EXPECT_ERROR(check_read(second), ErrorCode::kCorruption);
}

TEST_F(DiskOracleTest, BootMayLoseOnlyUnflushedWritesAndTheyNeverReturn) {
  const Buffer overwritten = write_block();
  const Buffer flushed = write_block();
  oracle.complete_flush(oracle.begin_flush());
  const Buffer unflushed = write_block();
  oracle.record_boot();

  EXPECT_ERROR(check_read(overwritten), ErrorCode::kCorruption);
  EXPECT_OK(check_read(flushed));
  EXPECT_ERROR(check_read(unflushed), ErrorCode::kCorruption);
}

TEST_F(DiskOracleTest, RevertAllowsOnlyTheSnapshotsContents) {
  const Buffer snapshot = write_block();
  const Buffer abandoned = write_block();
  oracle.record_replacement();
  oracle.record_restored_data(kRange.offset, snapshot.as_string_view());
  const Buffer late = oracle.generate_data(oracle.begin_write(kRange, /*is_discard=*/false));
  oracle.record_boot();

  for (const Buffer& wrong : {abandoned, late, generate_image_data(kRange)}) {
    EXPECT_ERROR(check_read(wrong), ErrorCode::kCorruption);
  }
  EXPECT_OK(check_read(snapshot));
}

TEST_F(DiskOracleTest, PermittedLossCoversOneBootOneRangeAndOnlyTheWritesThatAReplicaMissed) {
  const Buffer overwritten = write_block();
  const Buffer replicated = write_block();
  oracle.complete_flush(oracle.begin_flush());
  oracle.record_full_replication();
  write_block();
  oracle.complete_flush(oracle.begin_flush());
  oracle.permit_loss({kRange.end(), kBlockSize});
  oracle.record_boot();
  EXPECT_ERROR(check_read(replicated), ErrorCode::kCorruption);

  oracle.permit_loss(kRange);
  oracle.record_boot();
  EXPECT_ERROR(check_read(overwritten), ErrorCode::kCorruption);
  EXPECT_OK(check_read(replicated));
  EXPECT_EQ(oracle.get_lost_sector_count(), kRange.length / kSectorSize);

  write_block();
  oracle.complete_flush(oracle.begin_flush());
  oracle.record_boot();
  EXPECT_ERROR(check_read(replicated), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace handoff::sim
