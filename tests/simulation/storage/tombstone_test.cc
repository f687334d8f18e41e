#include "base/common/threshold.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

class TombstoneTest : public StorageTest {
 protected:
  wire::LogResponse delete_replica(uint64_t excluding_membership_number = 0) {
    wire::DeleteLogRequest request;
    request.set_excluding_membership_number(excluding_membership_number);
    return first_host.call(0, wire::kDeleteLog, request);
  }

  wire::LogStatus create_replica(uint64_t membership_number = 1) {
    wire::CreateLogRequest request;
    *request.mutable_membership() = log.membership();
    request.mutable_membership()->set_number(membership_number);
    return first_host.call(0, wire::kCreateLog, request).status();
  }

  uint64_t count_resident_tombstones() {
    simulation.run_for(5s);
    return storage.collect_metrics(0)
        .get_families()
        .at("handoff_storage_resident_tombstones")
        .samples.begin()
        ->second.value;
  }

  // Runs `check` on an archived tombstone, before and after a power loss.
  void check_archived_tombstone(const std::function<void()>& check) {
    for (int check_count = 0; check_count < 2; ++check_count) {
      for (uint64_t index = 0; index < 4; ++index) {
        second_host.log.set_log_id(log.log_id() + 2 * ++other_log_count);
        second_host.call(0, wire::kDeleteLog);
        if (count_resident_tombstones() == 0) {
          break;
        }
      }
      ASSERT_EQ(count_resident_tombstones(), 0U);
      if (check_count > 0) {
        storage.get_node(0).cut_power();
        restart_server(0);
        ASSERT_EQ(count_resident_tombstones(), 0U);
      }
      check();
    }
  }

  ScopedThresholdSeed threshold_seed{1};
  uint64_t other_log_count = 0;
};

TEST_F(TombstoneTest, DeletedLogDoesNotReturn) {
  first_host.replicate_record({0}, {});
  first_host.fence_replica(0, Epoch(9));
  delete_replica();
  check_archived_tombstone([&] {
    EXPECT_EQ(create_replica(), wire::LOG_STATUS_DELETED);
    EXPECT_EQ(first_host.append_record(0, {.epoch = Epoch(12)}), wire::LOG_STATUS_DELETED);
    EXPECT_EQ(delete_replica().state().promised_epoch(), 9U);
  });
}

TEST_F(TombstoneTest, RemovedReplicaReturnsOnlyInALaterMembershipAndKeepsItsPromise) {
  first_host.replicate_record({0}, {});
  first_host.fence_replica(0, Epoch(9));
  delete_replica(3);
  check_archived_tombstone([&] { EXPECT_EQ(create_replica(2), wire::LOG_STATUS_STALE_MEMBERSHIP); });
  EXPECT_EQ(create_replica(4), wire::LOG_STATUS_OK);
  storage.get_node(0).cut_power();
  restart_server(0);
  const wire::ReplicaState state = get_state(0);
  EXPECT_EQ(state.membership().number(), 4U);
  EXPECT_EQ(state.promised_epoch(), 9U);
  EXPECT_EQ(state.last().sequence(), 0U);
}

TEST_F(TombstoneTest, MemoryIsBoundedAndEveryDeletionSurvivesPowerLosses) {
  const ScopedThresholdSeed default_thresholds(0);
  constexpr uint64_t kLogCount = 1000;
  for (uint64_t index = 1; index <= kLogCount; ++index) {
    first_host.log.set_log_id(index);
    delete_replica();
    if (index % 97 == 0) {
      storage.get_node(0).cut_power();
      restart_server(0);
    }
  }
  EXPECT_LT(count_resident_tombstones(), 64U);
  for (uint64_t index = 1; index <= kLogCount; ++index) {
    first_host.log.set_log_id(index);
    ASSERT_EQ(create_replica(), wire::LOG_STATUS_DELETED) << index;
  }
  EXPECT_LT(count_resident_tombstones(), 64U);
}

}  // namespace
}  // namespace handoff::storage
