// When a memory transfer reads ahead of a blocked link, and when it lets QEMU start the final pass.

#include "host/hypervisor/qemu/transfer/memory_transfer.h"

#include <gmock/gmock.h>

#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"
#include "tests/unit/qemu/fake_link.h"

namespace handoff::qemu {
namespace {

using testing::Contains;
using testing::Not;

class MemoryTransferTest : public testing::Test {
 protected:
  void start_transfer(CopyMode mode = CopyMode::kAccelerated) {
    simulation_.run([&](Runtime& runtime) -> Task<> {
      transfer_ = std::make_unique<MemoryTransfer>(
          monitor_, meter_, runtime.get_network().listen("unix:/memory").value(),
          hypervisor::PrecopyOptions{.memory_link = link_, .pause_deadline = 250ms, .converge_timeout = 1min},
          mode, /*qemu_major_version=*/10);
      tasks_.spawn(serve_commands());
      tasks_.spawn([this]() -> Task<> { result_ = co_await transfer_->copy_memory({}, 1min); });
      co_return;
    });
    simulation_.run_for(5ms);
  }

  Task<> serve_commands() {
    StreamWriter writer(*streams_.server);
    const Buffer byte = Buffer::allocate(1);
    for (std::string input; co_await streams_.server->read_some(byte);) {
      input += byte.as_string_view();
      if (input.ends_with('}') && Json::accept(input)) {
        const Json request = Json::parse(std::exchange(input, ""));
        commands_.push_back(get_string(request, "/execute"));
        if (!is_frozen_) {
          writer.enqueue(Buffer::copy_from(format_json({{"id", request["id"]}, {"return", {}}}) + "\n"));
        }
      }
    }
  }

  void report_switchover() {
    transfer_->handle_event({{"event", "STOP"}});
    transfer_->handle_event({{"event", "MIGRATION"}, {"data", {{"status", "pre-switchover"}}}});
    simulation_.run_for(10ms);
  }

  // The transfer subtracts the event's age by the wall clock from the simulated time. An event without a
  // timestamp is a minute old, and one from the future is new.
  void report_pass(int pass, bool is_old) {
    const Json timestamp{{"seconds", is_old ? 0U : 4'000'000'000U}};
    transfer_->handle_event({{"event", "MIGRATION_PASS"},
                             {"data", {{"pass", static_cast<unsigned>(pass)}}},
                             {"timestamp", timestamp}});
  }

  bool may_freeze_after(Duration duration) {
    simulation_.run_for(duration);
    return link_->is_reading_ahead;
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  QmpClient monitor_{std::move(streams_.client), [](const Json& /*event*/) {}};
  MemoryMeter meter_{simulation_.get_default_node().get_runtime(), monitor_, /*pid=*/0, 256 * kMiB};
  std::shared_ptr<hypervisor::FakeLink> link_ = std::make_shared<hypervisor::FakeLink>();
  std::unique_ptr<MemoryTransfer> transfer_;
  std::vector<std::string> commands_;
  bool is_frozen_ = false;
  Result<> result_;
  TaskScope tasks_;
};

TEST_F(MemoryTransferTest, FinalPassFollowsTheStop) {
  start_transfer();
  report_switchover();
  EXPECT_THAT(commands_, Contains("migrate-continue"));
  EXPECT_TRUE(transfer_->has_started_final_pass());
}

TEST_F(MemoryTransferTest, GuestThatSuspendsItselfJustBeforeTheStopGetsNoFinalPass) {
  start_transfer();
  transfer_->handle_event({{"event", "SUSPEND"}});
  report_switchover();
  EXPECT_THAT(commands_, Not(Contains("migrate-continue")));
  EXPECT_ERROR(result_, ErrorCode::kFailedPrecondition);
}

TEST_F(MemoryTransferTest, SecondPassOfASinglePassCopyPreventsTheFinalPass) {
  start_transfer(CopyMode::kSinglePass);
  report_pass(2, /*is_old=*/false);
  report_switchover();
  EXPECT_THAT(commands_, Not(Contains("migrate-continue")));
  EXPECT_ERROR(result_, ErrorCode::kFailedPrecondition);
}

TEST_F(MemoryTransferTest, ALongPassOfAThrottledEmulatedGuestPreventsTheFinalPass) {
  start_transfer(CopyMode::kEmulatedWithThrottle);
  for (const int pass : {2, 3}) {
    simulation_.run_for(pass == 2 ? 10s : 3s);
    report_pass(pass, /*is_old=*/false);
  }
  simulation_.run_for(5s);
  EXPECT_OK(result_);
  report_pass(4, /*is_old=*/false);
  report_switchover();
  EXPECT_THAT(commands_, Not(Contains("migrate-continue")));
  EXPECT_ERROR(result_, ErrorCode::kFailedPrecondition);
}

// QEMU answers no command once the copy has started.
class BlockedStreamTest : public MemoryTransferTest {
 protected:
  void start_frozen_transfer() {
    start_transfer();
    is_frozen_ = true;
  }
};

TEST_F(BlockedStreamTest, TimerCannotFreezeTheGuestInTheFirstPass) {
  start_frozen_transfer();
  report_pass(1, /*is_old=*/true);
  EXPECT_FALSE(may_freeze_after(10s));
}

TEST_F(BlockedStreamTest, TimerCanFreezeTheGuestFiveSecondsAfterTheLatestSynchronization) {
  start_frozen_transfer();
  for (const int pass : {2, 3}) {
    report_pass(pass, /*is_old=*/false);
    EXPECT_FALSE(may_freeze_after(3s));
    EXPECT_TRUE(may_freeze_after(2s));
  }
}

TEST_F(BlockedStreamTest, ShortResponseDelayIsNoFreeze) {
  start_frozen_transfer();
  report_pass(2, /*is_old=*/true);
  EXPECT_FALSE(may_freeze_after(10ms));
  EXPECT_TRUE(may_freeze_after(40ms));
}

TEST_F(BlockedStreamTest, StoppedGuestDoesNotCountAsFrozen) {
  start_frozen_transfer();
  report_pass(2, /*is_old=*/true);
  ASSERT_TRUE(may_freeze_after(1s));
  transfer_->handle_event({{"event", "STOP"}});
  EXPECT_FALSE(may_freeze_after(1ms));
}

}  // namespace
}  // namespace handoff::qemu
