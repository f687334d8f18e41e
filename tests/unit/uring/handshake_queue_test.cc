#include "base/runtime/handshake_queue.h"

#include "base/runtime/peer_preamble.h"
#include "base/uring/event_loop.h"
#include "base/uring/listening_socket.h"
#include "tests/support/test_authority.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

using testing::ElementsAre;
using uring::ConnectedSocket;
using uring::HandshakeQueue;

// Its clients connect with TLS. A handshake that the queue starts only waits for finish_handshake.
class HandshakeQueueTest : public ShardFixture {
 protected:
  HandshakeQueueTest() {
    group_ = require_success(ShardGroup::start({1, authority_.issue_files({Role::kHost, "host-0"})}));
  }

  void run_with_queue(HandshakeQueue::Limits limits, const std::function<Task<>()>& function) {
    run_task([&]() -> Task<> {
      listener_ = require_success(
          uring::ListeningSocket::create(require_success(uring::resolve_address(kEphemeralAddress)).front()));
      queue_.emplace(limits, std::bind_front(&HandshakeQueueTest::hold_handshake, this));
      co_await function();
      clients_.clear();
      queue_.reset();
      listener_.reset();
    });
  }

  // Returns the server's socket, once the queue has it.
  Task<ConnectedSocket> add_client(std::string name) {
    clients_[name].spawn([this, name]() -> Task<> {
      const auto stream = co_await get_network().connect_to_peer({listener_->get_address()});
      errors_[name] = stream ? ErrorCode::kInternal : stream.error().code;
    });
    uring::Ring& ring = uring::EventLoop::get_current().get_ring();
    ConnectedSocket socket = co_await listener_->accept(ring);
    EXPECT_OK(co_await uring::receive_exactly(socket, Buffer::allocate(uring::kPreambleSize)));
    co_await ring.wait_until_readable(socket.descriptor);
    socket.peer_address = name;
    queue_->add_socket(socket);
    co_await sleep_for(1ms);
    co_return socket;
  }

  Task<> finish_handshake() {
    finished_.notify_all();
    co_await sleep_for(1ms);
  }

  std::vector<std::string> started_names_;
  std::map<std::string, ErrorCode> errors_;
  std::map<std::string, TaskScope> clients_;

 private:
  Task<> hold_handshake(ConnectedSocket socket, Semaphore::Permit /*starting*/) {
    started_names_.push_back(socket.peer_address);
    co_await finished_.wait();
  }

  const TestAuthority authority_;
  std::shared_ptr<uring::ListeningSocket> listener_;
  std::optional<HandshakeQueue> queue_;
  Condition finished_;
};

TEST_F(HandshakeQueueTest, RefusesTheOldestWaitingClientAndKeepsTheStartedOne) {
  run_with_queue({.max_starting_count = 1, .max_waiting_count = 2, .max_wait_duration = 1h}, [&]() -> Task<> {
    for (const char* name : {"a", "b", "c", "d"}) {
      co_await add_client(name);
    }
    EXPECT_TRUE(co_await wait_until([&] { return !errors_.empty(); }));
    EXPECT_THAT(errors_, ElementsAre(testing::Pair("b", ErrorCode::kLimitExceeded)));
    co_await finish_handshake();
    co_await finish_handshake();
    EXPECT_THAT(started_names_, ElementsAre("a", "d", "c"));
  });
}

TEST_F(HandshakeQueueTest, RefusesAClientAfterTheMaximumWait) {
  run_with_queue({.max_started_count = 1, .max_wait_duration = 10ms}, [&]() -> Task<> {
    co_await add_client("a");
    co_await add_client("b");
    EXPECT_TRUE(co_await wait_until([&] { return !errors_.empty(); }));
    EXPECT_EQ(errors_.begin()->second, ErrorCode::kLimitExceeded);
  });
}

TEST_F(HandshakeQueueTest, StartsNoHandshakeForAClientThatHasClosed) {
  run_with_queue({.max_starting_count = 1, .max_wait_duration = 1h}, [&]() -> Task<> {
    co_await add_client("a");
    co_await add_client("b");
    const ConnectedSocket socket = co_await add_client("c");
    clients_.erase("c");
    EXPECT_TRUE(co_await wait_until([&] { return uring::is_peer_closed(socket); }));
    co_await finish_handshake();
    EXPECT_THAT(started_names_, ElementsAre("a", "b"));
  });
}

}  // namespace
}  // namespace handoff::test
