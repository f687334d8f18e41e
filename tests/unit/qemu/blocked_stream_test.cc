// When a memory transfer reads ahead of a destination that has stopped reading.

#include <gtest/gtest.h>

#include "host/hypervisor/qemu/transfer/memory_transfer.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::qemu {
namespace {

// QEMU answers no command.
class BlockedStreamTest : public testing::Test {
 protected:
  void start_transfer() {
    tasks_.spawn([this]() -> Task<> { std::ignore = co_await transfer_.copy_until_switchover({}, 10s); });
    simulation_.run_for(1ms);
  }

  // The transfer subtracts the event's age by the wall clock from the simulated time. An event without a
  // timestamp is a minute old, and one from the future is new.
  void report_pass(int pass, bool is_old) {
    const Json timestamp{{"seconds", is_old ? 0U : 4'000'000'000U}};
    transfer_.handle_event({{"event", "MIGRATION_PASS"},
                            {"data", {{"pass", static_cast<unsigned>(pass)}}},
                            {"timestamp", timestamp}});
  }

  bool may_freeze_after(Duration duration) {
    simulation_.run_for(duration);
    return transfer_.may_stream_freeze_guest();
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  QmpClient monitor_{std::move(streams_.client), [](const Json& /*event*/) {}};
  MemoryTransfer transfer_{monitor_, {.pause_deadline = 250ms}, /*is_single_pass=*/false};
  TaskScope tasks_;
};

TEST_F(BlockedStreamTest, TimerCannotFreezeTheGuestInTheFirstPass) {
  start_transfer();
  report_pass(1, /*is_old=*/true);
  EXPECT_FALSE(may_freeze_after(10s));
}

TEST_F(BlockedStreamTest, TimerCanFreezeTheGuestFiveSecondsAfterTheLatestSynchronization) {
  start_transfer();
  for (const int pass : {2, 3}) {
    report_pass(pass, /*is_old=*/false);
    EXPECT_FALSE(may_freeze_after(3s));
    EXPECT_TRUE(may_freeze_after(2s));
  }
}

TEST_F(BlockedStreamTest, ShortResponseDelayIsNoFreeze) {
  start_transfer();
  report_pass(2, /*is_old=*/true);
  EXPECT_FALSE(may_freeze_after(10ms));
  EXPECT_TRUE(may_freeze_after(40ms));
}

TEST_F(BlockedStreamTest, StoppedGuestDoesNotCountAsFrozen) {
  start_transfer();
  report_pass(2, /*is_old=*/true);
  ASSERT_TRUE(may_freeze_after(1s));
  transfer_.handle_event({{"event", "STOP"}});
  EXPECT_FALSE(may_freeze_after(1ms));
}

}  // namespace
}  // namespace handoff::qemu
