#include "base/uring/listening_socket.h"

#include "base/uring/event_loop.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

using ListeningSocketTest = ShardFixture;

TEST_F(ListeningSocketTest, AcceptsItsBacklogInBatchesBetweenWhichOtherTasksRun) {
  constexpr size_t kClientCount = 200;
  run_task([&]() -> Task<> {
    const auto listener = require_success(
        uring::ListeningSocket::create(require_success(uring::resolve_address(kEphemeralAddress)).front()));
    std::vector<std::unique_ptr<Stream>> clients;
    while (clients.size() < kClientCount) {
      clients.push_back(require_success(co_await get_network().connect(listener->get_address())));
    }
    size_t accepted_count = 0;
    std::vector<size_t> observed_counts;
    TaskScope scope;
    while (accepted_count < kClientCount) {
      co_await listener->accept(uring::EventLoop::get_current().get_ring());
      if (++accepted_count == 1) {
        scope.spawn([&]() -> Task<> { co_return observed_counts.push_back(accepted_count); });
      }
    }
    EXPECT_THAT(observed_counts, testing::ElementsAre(128));
  });
}

}  // namespace
}  // namespace handoff::test
