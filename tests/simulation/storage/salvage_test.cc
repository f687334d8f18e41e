#include "replication/repair/repair.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

// Server 0 has the only intact copy of one block, and is replaced by server 3 while it is down.
class SalvageTest : public StorageTest, public testing::WithParamInterface<bool> {
 protected:
  SalvageTest() {
    const bool is_applied_on_former_member = GetParam();
    first_host.replicate_record({0, 1, 2}, write);
    if (is_applied_on_former_member) {
      EXPECT_TRUE(first_host.check_data(0, write));
    }
    simulation.run_for(5s);
    storage.get_node(0).kill();
    first_host.replicate_record({1, 2}, later_write);
    for (const size_t index : {1, 2}) {
      EXPECT_GT(storage.get_node(index).get_disk().corrupt_pattern(
                    write.get_data().as_string_view().substr(kBlockSize, 32)),
                0U);
    }
    EXPECT_OK(admin.run(repair::replace_member(pool, log, ServerId(storage.get_server(0).server_id()),
                                               storage.get_server(3),
                                               [this](wire::Membership next) -> Task<Result<>> {
                                                 *log.mutable_membership() = std::move(next);
                                                 co_return {};
                                               })));
    first_host.log = log;
    EXPECT_ERROR(first_host.try_call(3, wire::kRead, TestHost::make_read(last, write.range)),
                 ErrorCode::kCorruption);
    for (const size_t index : {0, 1, 2, 3}) {
      restart_server(index);
    }
  }

  Result<> retire_former_member() {
    return admin.run(repair::retire_replica(pool, log, storage.get_server(0)));
  }
  bool has_former_replica() { return storage.probe_replica(0, LogId(log.log_id())).value().has_state(); }

  const TestWrite write{.seed = 7, .range = {kMiB, 4 * kBlockSize}};
  const TestWrite later_write{.previous = write.get_position(), .seed = 8, .commit_sequence = Sequence(2)};
  wire::Position last = later_write.get_position();
};

TEST_P(SalvageTest, MembersCopyTheBlockBeforeTheReplicaIsRemoved) {
  ASSERT_OK(retire_former_member());
  EXPECT_FALSE(has_former_replica());
  simulation.run_for(1s);
  for (const size_t index : {1, 2, 3}) {
    EXPECT_TRUE(first_host.check_data(index, write, last)) << index;
  }
}

TEST_P(SalvageTest, ReplicaStaysWhileTheMemberThatLacksTheBlockIsDown) {
  storage.get_node(3).kill();
  EXPECT_FALSE(retire_former_member());
  EXPECT_TRUE(has_former_replica());
  restart_server(3);
  ASSERT_OK(retire_former_member());
  EXPECT_TRUE(first_host.check_data(3, write, last));
}

TEST_P(SalvageTest, OlderVersionDoesNotReplaceALostOverwrite) {
  const TestWrite overwrite{
      .previous = last, .seed = 9, .range = write.range, .commit_sequence = Sequence(3)};
  first_host.replicate_record({1, 2}, overwrite);
  for (const size_t index : {1, 2}) {
    ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(
                  overwrite.get_data().as_string_view().substr(0, 32)),
              0U);
  }
  ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
  ASSERT_OK(retire_former_member());
  EXPECT_FALSE(has_former_replica());
  EXPECT_ERROR(
      first_host.try_call(3, wire::kRead, TestHost::make_read(overwrite.get_position(), {kMiB, kBlockSize})),
      ErrorCode::kCorruption);
}

using ForkedSalvageTest = StorageTest;

// Server 0 has the only intact copy of a record before the fork, and another record with the next sequence.
TEST_F(ForkedSalvageTest, MembersCopyOnlyVersionsOfTheSharedHistory) {
  const TestWrite shared{.seed = 7, .range = {kMiB, kBlockSize}, .commit_sequence = Sequence(1)};
  const TestWrite lost{shared.get_position(), Epoch(3), 8, {2 * kMiB, kBlockSize}, Sequence(2)};
  const TestWrite flushed{shared.get_position(), Epoch(6), 9, lost.range, Sequence(2)};
  first_host.replicate_record({0, 1, 2}, shared);
  first_host.replicate_record({0}, lost);
  second_host.replicate_record({1, 2}, flushed);
  simulation.run_for(5s);
  storage.get_node(0).kill();
  for (const size_t index : {1, 2}) {
    for (const TestWrite& write : {shared, flushed}) {
      ASSERT_GT(
          storage.get_node(index).get_disk().corrupt_pattern(write.get_data().as_string_view().substr(0, 32)),
          0U);
    }
  }
  ASSERT_OK(admin.run(repair::replace_member(pool, log, ServerId(storage.get_server(0).server_id()),
                                             storage.get_server(3),
                                             [this](wire::Membership next) -> Task<Result<>> {
                                               *log.mutable_membership() = std::move(next);
                                               co_return {};
                                             })));
  first_host.log = log;
  for (const size_t index : {0, 1, 2, 3}) {
    restart_server(index);
  }
  ASSERT_OK(admin.run(repair::retire_replica(pool, log, storage.get_server(0))));
  EXPECT_TRUE(first_host.check_data(3, shared, flushed.get_position()));
  EXPECT_ERROR(
      first_host.try_call(3, wire::kRead, TestHost::make_read(flushed.get_position(), flushed.range)),
      ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(AppliedOrInTheTail, SalvageTest, testing::Bool());

}  // namespace
}  // namespace handoff::storage
