// Recovery of extents that an earlier release stored without their epochs.

#include "tests/simulation/storage/copy_verification_test.h"

namespace handoff::storage {
namespace {

// Server 0 is the former member, and server 3 replaces it.
class EpochlessSalvageTest : public CopyVerificationTest {
 protected:
  EpochlessSalvageTest() { write_committed_records({0, 1, 2}, 2); }

  // Servers 1 and 2 append one record in each of epoch_count epochs, and lose the first block of each of
  // `writes`.
  void replace_after_epochs(uint64_t epoch_count, const std::vector<TestWrite>& writes) {
    for (uint64_t index = 0; index < epoch_count; ++index) {
      const TestWrite write{last, Epoch(9 + 3 * index), 7, {40 * kMiB, kBlockSize}, last.sequence + 1};
      first_host.replicate_record({1, 2}, write);
      last = write.get_position();
    }
    simulation.run_for(5s);
    storage.get_node(0).kill();
    for (const size_t index : {1, 2}) {
      restart_with_damage(index, {.should_remove_epochs = true});
      for (const TestWrite& write : writes) {
        corrupt_block(index, write);
      }
    }
    ASSERT_OK(admin.run(replace_server(0, 3)));
    restart_with_damage(0, {.should_remove_epochs = true});
    for (const size_t index : {1, 2, 3}) {
      restart_server(index);
    }
  }

  Result<> retire_former_member() {
    return admin.run(repair::retire_replica(pool, log, storage.get_server(0)));
  }

  void expect_lost_data(const TestWrite& write) {
    EXPECT_ERROR(first_host.try_call(3, wire::kRead, TestHost::make_read(last, write.range)),
                 ErrorCode::kCorruption);
  }
};

TEST_F(EpochlessSalvageTest, VersionOfTheCurrentEpochIsCopied) {
  replace_after_epochs(0, {get_write(1)});
  expect_lost_data(get_write(1));
  ASSERT_OK(retire_former_member());
  EXPECT_TRUE(first_host.check_data(3, get_write(1), last));
}

TEST_F(EpochlessSalvageTest, OnlyVersionsThatPrecedeAForkAreCopied) {
  const TestWrite lost{last, Epoch(3), 50, {5 * kMiB, kBlockSize}, last.sequence + 1};
  const TestWrite flushed{last, Epoch(6), 70, lost.range, lost.commit_sequence};
  first_host.replicate_record({0}, lost);
  first_host.replicate_record({1, 2}, flushed);
  last = flushed.get_position();
  replace_after_epochs(1, {get_write(1), flushed});
  ASSERT_OK(retire_former_member());
  EXPECT_TRUE(first_host.check_data(3, get_write(1), last));
  expect_lost_data(flushed);
}

TEST_F(EpochlessSalvageTest, ReplicaOlderThanTheRememberedEpochsIsKeptAndNotCopied) {
  replace_after_epochs(4200, {get_write(1)});
  EXPECT_ERROR(retire_former_member(), ErrorCode::kUnavailable);
  EXPECT_TRUE(storage.probe_replica(0, LogId(log.log_id())).value().has_state());
  expect_lost_data(get_write(1));
}

}  // namespace
}  // namespace handoff::storage
