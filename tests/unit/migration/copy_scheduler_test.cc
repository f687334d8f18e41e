#include "host/hypervisor/memory/copy_scheduler.h"

#include <gtest/gtest.h>

#include "base/common/sizes.h"

namespace handoff::hypervisor {
namespace {

constexpr uint64_t kLinkRate = 100 * kMiB;

class CopySchedulerTest : public testing::Test {
 protected:
  struct Copy {
    CopyScheduler::Ticket ticket;
    wire::CopyDemand demand;
  };

  Copy add_copy(wire::CopyStage stage, uint64_t dirty_rate, uint64_t remaining_bytes = kGiB) {
    Copy copy{.ticket = scheduler_.take_ticket()};
    copy.demand.set_stage(stage);
    copy.demand.set_is_active(true);
    copy.demand.set_dirty_bytes_per_second(dirty_rate);
    copy.demand.set_remaining_bytes(remaining_bytes);
    update_copy(copy);
    return copy;
  }

  CopyScheduler::Decision update_copy(const Copy& copy) {
    return scheduler_.update_copy(copy.ticket, copy.demand, now_);
  }
  bool may_send(const Copy& copy) { return update_copy(copy).may_send; }

  CopyScheduler scheduler_{kLinkRate};
  TimePoint now_;
};

TEST_F(CopySchedulerTest, CopiesStartInOrderAfterThatOfABusyGuest) {
  Copy busy = add_copy(wire::COPY_STAGE_FIRST_PASS, 45 * kMiB, 500 * kMiB);
  const Copy first = add_copy(wire::COPY_STAGE_WAITING, 10 * kMiB, 200 * kMiB);
  const Copy second = add_copy(wire::COPY_STAGE_WAITING, 0);
  EXPECT_EQ(update_copy(first).expected_wait, 5s);
  EXPECT_EQ(update_copy(second).expected_wait, 7s);
  EXPECT_FALSE(may_send(first));
  EXPECT_FALSE(update_copy(busy).is_shared);
  busy.ticket.reset();
  EXPECT_FALSE(may_send(second));
  EXPECT_TRUE(may_send(first));
}

TEST_F(CopySchedulerTest, ShortCopiesOverlapUpToTheDirtyRateLimit) {
  const Copy first = add_copy(wire::COPY_STAGE_FIRST_PASS, kMiB, 10 * kMiB);
  const Copy second = add_copy(wire::COPY_STAGE_FIRST_PASS, kMiB, 10 * kMiB);
  EXPECT_TRUE(may_send(second));
  EXPECT_TRUE(update_copy(first).is_shared);
  EXPECT_TRUE(may_send(add_copy(wire::COPY_STAGE_WAITING, kMiB / 2)));
  EXPECT_FALSE(may_send(add_copy(wire::COPY_STAGE_WAITING, 2 * kMiB)));
}

TEST_F(CopySchedulerTest, NoCopyStartsBesideALongOneThatFillsTheLink) {
  const Copy first = add_copy(wire::COPY_STAGE_FIRST_PASS, 0);
  EXPECT_FALSE(may_send(add_copy(wire::COPY_STAGE_WAITING, 0)));
}

TEST_F(CopySchedulerTest, AnInactiveOrSilentCopyLeavesTheLinkAndKeepsItsRank) {
  Copy first = add_copy(wire::COPY_STAGE_FIRST_PASS, 45 * kMiB);
  const Copy second = add_copy(wire::COPY_STAGE_FIRST_PASS, 45 * kMiB);
  first.demand.set_is_active(false);
  update_copy(first);
  EXPECT_TRUE(may_send(second));
  first.demand.set_is_active(true);
  EXPECT_TRUE(may_send(first));
  EXPECT_FALSE(may_send(second));
  now_ += CopyScheduler::kUpdateTimeout;
  EXPECT_TRUE(may_send(second));
}

TEST_F(CopySchedulerTest, TheStartedCopyWithTheFewestBytesForItsDirtyRateGoesFirst) {
  const Copy large = add_copy(wire::COPY_STAGE_FIRST_PASS, 10 * kMiB, 1000 * kMiB);
  Copy small = add_copy(wire::COPY_STAGE_FIRST_PASS, 5 * kMiB, 100 * kMiB);
  EXPECT_TRUE(may_send(small));
  EXPECT_FALSE(may_send(large));
  small.demand.set_remaining_bytes(900 * kMiB);
  EXPECT_FALSE(may_send(small));
  EXPECT_TRUE(may_send(large));
}

TEST_F(CopySchedulerTest, OnlyTheSwitchoverPrecedesAnExclusiveCopy) {
  Copy other = add_copy(wire::COPY_STAGE_LATER_PASS, 0);
  Copy exclusive = add_copy(wire::COPY_STAGE_LATER_PASS, 0);
  exclusive.demand.set_is_exclusive(true);
  EXPECT_TRUE(may_send(exclusive));
  EXPECT_FALSE(may_send(other));
  other.demand.set_stage(wire::COPY_STAGE_SWITCHOVER);
  EXPECT_TRUE(may_send(other));
  EXPECT_FALSE(may_send(exclusive));
}

TEST_F(CopySchedulerTest, TheQuietestGuestProbesALinkThatIsNotFull) {
  Copy slow = add_copy(wire::COPY_STAGE_FIRST_PASS, 5 * kMiB);
  const Copy busy = add_copy(wire::COPY_STAGE_WAITING, 45 * kMiB);
  const Copy quiet = add_copy(wire::COPY_STAGE_WAITING, 5 * kMiB);
  slow.demand.set_sent_bytes_per_second(kLinkRate / 4);
  now_ += 2 * kCopyRateWindow;
  update_copy(slow);
  EXPECT_TRUE(may_send(quiet));
  EXPECT_FALSE(may_send(busy));
}

}  // namespace
}  // namespace handoff::hypervisor
