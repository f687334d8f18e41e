#include <csignal>
#include <deque>

#include "base/uring/event_loop.h"
#include "tests/support/test_authority.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

struct StreamPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

// The parameter is the transport: "tcp", "unix" or "tls".
class UringStreamTest : public ShardFixture, public testing::WithParamInterface<std::string> {
 protected:
  UringStreamTest() {
    if (GetParam() == "tls") {
      group_ = require_success(ShardGroup::start({.tls = TestAuthority().issue_files(identity_)}));
    }
  }

  std::unique_ptr<Listener> create_listener() {
    return require_success(get_network().listen_for_peers(
        GetParam() == "unix" ? "unix:" + directory_.get_child_path("socket") : kEphemeralAddress));
  }

  Task<StreamPair> connect_pair(Listener& listener) {
    auto client =
        require_success(co_await get_network().connect_to_peer({listener.get_address(), 0, identity_}));
    co_return {std::move(client), require_success(co_await listener.accept())};
  }

  void run_with_pair(const std::function<Task<>(StreamPair)>& function) {
    run_task([&]() -> Task<> { co_await function(co_await connect_pair(*create_listener())); });
  }

  const PeerIdentity identity_{Role::kHost, "host-0"};
};

TEST_P(UringStreamTest, TransfersFragmentedDataInBothDirectionsAtOnce) {
  run_with_pair([](StreamPair pair) -> Task<> {
    for (const size_t size : {size_t{1}, 16 * kKiB, 16 * kKiB + 1, 256 * kKiB, 9 * kMiB + 3}) {
      const Buffer data = make_random_buffer(size);
      for (const size_t max_slice_size : {kKiB, 40 * kKiB, 16 * kMiB}) {
        std::vector<Task<Result<>>> transfers;
        transfers.push_back(check_transfer(*pair.client, *pair.server, split_buffer(data, max_slice_size)));
        transfers.push_back(check_transfer(*pair.server, *pair.client, {Buffer(), data, Buffer()}));
        CO_ASSERT_OK(co_await run_all(std::move(transfers)));
      }
    }
    EXPECT_OK(co_await pair.client->write_all({}));
  });
}

// Sends block_count blocks of one repeated byte each from the stream's own buffers, and keeps the buffers
// that it must. Returns the number of writes that were passed by reference.
Task<Result<size_t>> send_blocks(Stream& stream, size_t block_count, size_t block_size, bool is_unix,
                                 const size_t& read_count) {
  std::deque<std::pair<size_t, BufferList>> referenced_blocks;
  size_t referenced_count = 0;
  for (size_t index = 0; index < block_count; ++index) {
    std::erase_if(referenced_blocks, [&](const auto& entry) { return entry.first < read_count; });
    BufferList block(1, stream.allocate_send_buffer(block_size));
    std::ranges::fill(block.front().as_span(), static_cast<std::byte>(index));
    CO_ASSIGN_OR_RETURN(BufferList referenced, co_await stream.write_by_reference(std::move(block)));
    referenced_count += referenced.empty() ? 0 : 1;
    // A Unix socket must protect its buffers by itself.
    referenced_blocks.emplace_back(index, is_unix ? BufferList() : std::move(referenced));
  }
  co_return referenced_count;
}

TEST_P(UringStreamTest, SendBuffersKeepTheirContentsUntilTheyAreRead) {
  constexpr size_t kBlockCount = 500;
  constexpr size_t kBlockSize = 70'000;
  run_with_pair([is_unix = GetParam() == "unix"](StreamPair pair) -> Task<> {
    size_t read_count = 0;
    const Future<Result<size_t>> referenced_count;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      referenced_count.set_value(
          co_await send_blocks(*pair.client, kBlockCount, kBlockSize, is_unix, read_count));
      // The last blocks are still in the socket.
      pair.client.reset();
    });
    for (const Buffer block = Buffer::allocate(kBlockSize); read_count < kBlockCount; ++read_count) {
      // The sender fills the socket.
      co_await sleep_for(100us);
      for (size_t offset = 0; offset < kBlockSize;) {
        CO_ASSERT_OK_AND_ASSIGN(const size_t size, co_await pair.server->read_for_relay(
                                                       block.slice(offset, kBlockSize - offset)));
        offset += size;
      }
      CO_ASSERT_TRUE(block.as_string_view() == std::string(kBlockSize, static_cast<char>(read_count)));
    }
    CO_ASSERT_OK_AND_ASSIGN(const size_t count, co_await referenced_count.wait());
    EXPECT_GT(count, 0);
  });
}

TEST_P(UringStreamTest, AWriteByReferenceFailsWhenThePeerCloses) {
  // As in every daemon.
  const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  run_with_pair([](StreamPair pair) -> Task<> {
    constexpr size_t kBlockSize = 256 * kKiB;
    const size_t read_count = 0;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      CO_ASSERT_OK(co_await fill_buffer(*pair.server, Buffer::allocate(70 * kBlockSize)));
      co_await sleep_for(10ms);
      pair.server.reset();
    });
    EXPECT_ERROR(co_await send_blocks(*pair.client, SIZE_MAX, kBlockSize, false, read_count),
                 ErrorCode::kUnavailable);
  });
  std::signal(SIGPIPE, previous_handler);
}

// With TLS, the write count exceeds the number of records per key.
TEST_P(UringStreamTest, DeliversManySmallWritesAndThenTheEndOfStream) {
  run_with_pair([](StreamPair pair) -> Task<> {
    const Buffer expected = make_random_buffer(70000);
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      for (size_t offset = 0; offset < expected.size(); ++offset) {
        CO_ASSERT_OK(co_await pair.client->write_all({expected.slice(offset, 1)}));
      }
      pair.client.reset();
    });
    StreamReader reader(*pair.server);
    CO_ASSERT_OK_AND_ASSIGN(const Buffer actual, co_await reader.read_exact(expected.size()));
    EXPECT_TRUE(actual.as_string_view() == expected.as_string_view());
    EXPECT_ERROR(co_await reader.read_exact(1), ErrorCode::kUnavailable);
  });
}

// A busy shard leaves large sends to a kernel thread.
TEST_P(UringStreamTest, BusyShardTransfersDataAndFailsAPendingWriteOnClose) {
  run_with_pair([](StreamPair pair) -> Task<> {
    TaskScope scope;
    scope.spawn([]() -> Task<> {
      while (true) {
        co_await sleep_for(0s);
      }
    });
    CO_ASSERT_TRUE(co_await wait_until([] { return uring::EventLoop::get_current().is_busy(); }));
    const Buffer data = make_random_buffer(20 * kMiB + 3);
    CO_ASSERT_OK(co_await check_transfer(*pair.server, *pair.client, split_buffer(data, 40 * kKiB)));
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(20ms);
      pair.server->close();
    });
    EXPECT_ERROR(co_await pair.server->write_all(BufferList(64, data)), ErrorCode::kUnavailable);
  });
}

TEST_P(UringStreamTest, CloseFailsLaterOperationsDespiteUnreadData) {
  run_with_pair([](StreamPair pair) -> Task<> {
    CO_ASSERT_OK(co_await pair.server->write_all({Buffer::copy_from("ab")}));
    CO_ASSERT_OK(co_await pair.client->read_some(Buffer::allocate(1)));
    pair.client->close();
    EXPECT_ERROR(co_await pair.client->read_some(Buffer::allocate(1)), ErrorCode::kUnavailable);
    EXPECT_ERROR(co_await pair.client->write_all({Buffer::copy_from("c")}), ErrorCode::kUnavailable);
  });
}

TEST_P(UringStreamTest, DestructionFailsPendingOperations) {
  run_with_pair([](StreamPair pair) -> Task<> {
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      EXPECT_ERROR(co_await pair.client->read_some(Buffer::allocate(1)), ErrorCode::kUnavailable);
    });
    scope.spawn([&]() -> Task<> {
      const BufferList buffers(1024, Buffer::allocate_zeroed(kMiB));
      EXPECT_ERROR(co_await pair.client->write_all(buffers), ErrorCode::kUnavailable);
    });
    co_await sleep_for(20ms);
    pair.client.reset();
    EXPECT_TRUE(co_await wait_until([&] { return scope.empty(); }));
  });
}

TEST_P(UringStreamTest, WriteToAClosedPeerFailsWithoutSigpipe) {
  run_with_pair([](StreamPair pair) -> Task<> {
    pair.server.reset();
    const BufferList buffers(1024, Buffer::allocate_zeroed(kMiB));
    EXPECT_ERROR(co_await pair.client->write_all(buffers), ErrorCode::kUnavailable);
    EXPECT_ERROR(co_await pair.client->write_all(buffers), ErrorCode::kUnavailable);
  });
}

using SocketStreamTest = ShardFixture;

TEST_F(SocketStreamTest, DetectsAClosedUnixPeerDespiteUnreadData) {
  run_task([&]() -> Task<> {
    const std::string address = "unix:" + directory_.get_child_path("socket");
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(address));
    CO_ASSERT_OK_AND_ASSIGN(auto client, co_await get_network().connect(address));
    CO_ASSERT_OK_AND_ASSIGN(const auto server, co_await listener->accept());
    CO_ASSERT_OK(co_await client->write_all({Buffer::copy_from("unread")}));
    EXPECT_FALSE(server->is_peer_closed());
    client.reset();
    EXPECT_TRUE(server->is_peer_closed());
  });
}

// Nothing examines a stream until all are closed, and data arrives in another order than the closes.
TEST_F(SocketStreamTest, CloseIndexesFollowTheOrderOfUnobservedCloses) {
  run_task([&]() -> Task<> {
    const std::string address = "unix:" + directory_.get_child_path("socket");
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(address));
    std::vector<StreamPair> pairs(4);
    for (StreamPair& pair : pairs) {
      CO_ASSERT_OK_AND_ASSIGN(pair.client, co_await get_network().connect(address));
      CO_ASSERT_OK_AND_ASSIGN(pair.server, co_await listener->accept());
      CO_ASSERT_OK(pair.server->track_close());
      CO_ASSERT_OK(co_await pair.client->write_all({Buffer::copy_from("unread")}));
    }
    pairs[2].client.reset();
    pairs[0].server->close();
    pairs[1].client.reset();

    EXPECT_EQ(pairs[1].server->get_close_index(), 2);
    EXPECT_EQ(pairs[0].server->get_close_index(), 1);
    EXPECT_EQ(pairs[2].server->get_close_index(), 0);
    EXPECT_EQ(pairs[3].server->get_close_index(), std::nullopt);
  });
}

// Sanitizers cannot see the kernel's writes, so this test observes the buffer's lifetime directly.
TEST_F(SocketStreamTest, CancelledReadOwnsItsBufferUntilTheCompletion) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    CO_ASSERT_OK_AND_ASSIGN(const auto stream, co_await get_network().connect(listener->get_address()));
    const auto owner = std::make_shared<std::array<std::byte, 16>>();
    co_await cancel_after_iterations(3, [&] { return stream->read_some(Buffer(owner, *owner)); });
    EXPECT_EQ(owner.use_count(), 2);
    EXPECT_TRUE(co_await wait_until([&] { return owner.use_count() == 1; }));
  });
}

TEST_P(UringStreamTest, CancellationAtEveryStepReleasesAllDescriptors) {
  const Buffer data = make_random_buffer(kMiB);
  const auto connect_and_transfer = [&]() -> Task<> {
    const StreamPair pair = co_await connect_pair(*create_listener());
    while (true) {
      CO_ASSERT_OK(co_await check_transfer(*pair.client, *pair.server, {data}));
    }
  };
  run_task([&]() -> Task<> {
    const size_t descriptor_count = count_open_descriptors();
    for (size_t iteration_count = 0; iteration_count < 40; ++iteration_count) {
      co_await cancel_after_iterations(iteration_count, connect_and_transfer);
      EXPECT_TRUE(co_await wait_until([&] { return count_open_descriptors() == descriptor_count; }));
    }
  });
}

TEST_P(UringStreamTest, CancelsMoreReadsThanTheRingHoldsWhileTheyComplete) {
  run_task([&]() -> Task<> {
    const auto listener = create_listener();
    const size_t descriptor_count = count_open_descriptors();
    std::vector<std::unique_ptr<Stream>> clients;
    TaskScope scope;
    for (int index = 0; index < 300; ++index) {
      StreamPair pair = co_await connect_pair(*listener);
      clients.push_back(std::move(pair.client));
      scope.spawn([server = std::move(pair.server)]() -> Task<> {
        std::ignore = co_await server->read_some(Buffer::allocate(1));
        ADD_FAILURE() << "a cancelled read resumed";
      });
    }
    co_await sleep_for(1ms);
    clients.clear();
    scope.cancel_all();
    EXPECT_TRUE(co_await wait_until([&] { return count_open_descriptors() == descriptor_count; }));
  });
}

INSTANTIATE_TEST_SUITE_P(Transports, UringStreamTest, testing::Values("tcp", "unix", "tls"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace handoff::test
