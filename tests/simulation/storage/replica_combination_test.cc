// Reads, repairs and a replacement, for every combination of faults on the three replicas of one flushed
// block.

#include "tests/simulation/storage/copy_verification_test.h"

namespace handoff::storage {
namespace {

enum class ReplicaFault { kNone, kCorrupt, kAbsent, kOlder, kForked };

struct Combination {
  std::array<ReplicaFault, 3> faults;
  size_t replaced_index;
  // Otherwise the flushed record is in the tail.
  bool is_applied;
};

void PrintTo(const Combination& combination, std::ostream* stream) {
  for (const ReplicaFault fault : combination.faults) {
    *stream << std::array{"intact", "corrupt", "absent", "older", "forked"}.at(static_cast<size_t>(fault))
            << ' ';
  }
  *stream << "replaced_index=" << combination.replaced_index << " is_applied=" << combination.is_applied;
}

bool has_record(ReplicaFault fault) {
  return fault != ReplicaFault::kOlder && fault != ReplicaFault::kForked;
}

// Those in which a quorum has the record, and one of its copies is intact.
std::vector<Combination> list_combinations() {
  std::vector<Combination> combinations;
  for (int code = 0; code < 125; ++code) {
    const std::array faults{static_cast<ReplicaFault>(code % 5), static_cast<ReplicaFault>(code / 5 % 5),
                            static_cast<ReplicaFault>(code / 25)};
    const auto holder_count = std::ranges::count_if(faults, has_record);
    if (holder_count >= 2 && holder_count > std::ranges::count(faults, ReplicaFault::kCorrupt)) {
      for (const size_t replaced_index : {0, 1, 2}) {
        combinations.push_back({faults, replaced_index, true});
        combinations.push_back({faults, replaced_index, false});
      }
    }
  }
  return combinations;
}

class ReplicaCombinationTest : public CopyVerificationTest, public testing::WithParamInterface<Combination> {
 protected:
  static constexpr TestWrite kOlderWrite{.seed = 1, .commit_sequence = Sequence(1)};

  void apply_faults() {
    first_host.replicate_record({0, 1, 2}, kOlderWrite);
    for (const size_t index : {0, 1, 2}) {
      const ReplicaFault fault = GetParam().faults.at(index);
      if (has_record(fault)) {
        first_host.replicate_record({index}, flushed);
      }
      for (uint64_t sequence = 1; fault == ReplicaFault::kForked && sequence < 4; ++sequence) {
        first_host.replicate_record({index}, {.previous = {Epoch(3), Sequence(sequence)},
                                              .seed = 3,
                                              .commit_sequence = Sequence(sequence + 1)});
      }
      simulation.run_for(5s);
      if (fault == ReplicaFault::kCorrupt) {
        corrupt_block(index, flushed);
      } else if (fault == ReplicaFault::kAbsent) {
        storage.get_node(index).kill();
      }
    }
  }

  // Expects that no server returns other data.
  size_t count_successful_reads() {
    size_t count = 0;
    for (const size_t index : {0, 1, 2, 3}) {
      const auto reply = first_host.try_call(index, wire::kRead, TestHost::make_read(flushed.get_position()));
      if (reply && reply->message.status() == wire::LOG_STATUS_OK) {
        EXPECT_TRUE(concatenate_buffers(reply->payload).as_string_view() ==
                    flushed.get_data().as_string_view())
            << "server_index=" << index;
        ++count;
      }
    }
    return count;
  }

  const TestWrite flushed{.previous = kOlderWrite.get_position(),
                          .epoch = Epoch(6),
                          .seed = 2,
                          .commit_sequence = Sequence(GetParam().is_applied ? 2U : 1U)};
};

TEST_P(ReplicaCombinationTest, NoReadIsStaleAndAnIntactCopyRemains) {
  apply_faults();
  // Without a quorum, the replacement fails. A read would apply the record, so it comes afterwards.
  const bool is_replaced = admin.run(replace_server(GetParam().replaced_index, 3)).has_value();
  count_successful_reads();
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  count_successful_reads();

  for (const size_t index : {0, 1, 2}) {
    if (GetParam().faults.at(index) == ReplicaFault::kAbsent) {
      storage.get_node(index).restart();
    }
  }
  simulation.run_for(5s);
  // Only an applied record of the later epoch exposes a fork.
  count_successful_reads();
  ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
  count_successful_reads();
  simulation.run_for(2 * Scrubber::kDamageRetryInterval);
  // A member that was absent during its replacement keeps its replica, until the controller has read it.
  const bool has_former_member =
      is_replaced && GetParam().faults.at(GetParam().replaced_index) == ReplicaFault::kAbsent;
  EXPECT_GE(count_successful_reads(), has_former_member ? 1U : 3U);
}

INSTANTIATE_TEST_SUITE_P(Faults, ReplicaCombinationTest, testing::ValuesIn(list_combinations()));

}  // namespace
}  // namespace handoff::storage
