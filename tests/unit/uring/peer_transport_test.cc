#include "base/runtime/peer_transport.h"

#include <sys/resource.h>

#include "base/runtime/peer_preamble.h"
#include "tests/support/test_authority.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

using PeerTransportTest = ShardFixture;

Task<> reply_with_text(std::unique_ptr<Listener> listener, std::string text) {
  while (const auto stream = co_await listener->accept()) {
    EXPECT_OK(co_await (*stream)->write_all({Buffer::copy_from(text)}));
  }
}

void expect_routing_by_shard_key(ShardGroup& group) {
  std::vector<TaskScope> scopes(group.get_shard_count());
  std::vector<std::string> addresses;
  for (size_t index = 0; index < scopes.size(); ++index) {
    group.run_and_wait(index, [&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(auto listener,
                              group.get_runtime(index).get_network().listen_for_peers(kEphemeralAddress));
      addresses.push_back(listener->get_address());
      scopes[index].spawn(reply_with_text(std::move(listener), std::to_string(index)));
    });
  }
  EXPECT_THAT(addresses, testing::Each(addresses.front()));
  const auto check_route = [&](uint64_t shard_key) -> Task<> {
    const Endpoint endpoint{addresses.front(), shard_key, {Role::kStorage, ""}};
    CO_ASSERT_OK_AND_ASSIGN(const auto stream,
                            co_await group.get_runtime(0).get_network().connect_to_peer(endpoint));
    CO_ASSERT_OK_AND_ASSIGN(const Buffer reply, co_await StreamReader(*stream).read_exact(1));
    EXPECT_EQ(reply.as_string_view(), std::to_string(shard_key % scopes.size()));
  };
  group.run_and_wait(0, [&]() -> Task<> {
    TaskScope clients;
    for (uint64_t index = 0; index < 100; ++index) {
      clients.spawn(check_route(index << 56));
    }
    EXPECT_TRUE(co_await wait_until([&] { return clients.empty(); }));
  });
  for (size_t index = 0; index < scopes.size(); ++index) {
    group.run_and_wait(index, [&]() -> Task<> { co_return scopes[index].cancel_all(); });
  }
}

TEST_F(PeerTransportTest, RoutesByShardKey) { expect_routing_by_shard_key(*group_); }

TEST_F(PeerTransportTest, RoutesByShardKeyWithTls) {
  const TestAuthority authority;
  ASSERT_OK_AND_ASSIGN(group_, ShardGroup::start({3, authority.issue_files({Role::kStorage, "storage-0"})}));
  expect_routing_by_shard_key(*group_);
}

TEST_F(PeerTransportTest, ListenersOfOneShardDoNotShareASocket) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto first, get_network().listen_for_peers(kEphemeralAddress));
    CO_ASSERT_OK_AND_ASSIGN(const auto second, get_network().listen_for_peers(kEphemeralAddress));
    const std::string address = first->get_address();
    EXPECT_NE(second->get_address(), address);
    EXPECT_ERROR(get_network().listen_for_peers(address), ErrorCode::kAlreadyExists);
    co_await sleep_for(1ms);
    first.reset();
    EXPECT_OK(get_network().listen_for_peers(address));
  });
}

TEST_F(PeerTransportTest, ClosesUnroutableConnections) {
  const Buffer unknown_version = uring::encode_preamble(0);
  unknown_version.data()[4] = std::byte{99};
  const Buffer shard_without_listener = uring::encode_preamble(1);
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen_for_peers(kEphemeralAddress));
    for (const Buffer& preamble :
         {Buffer::copy_from("GET / HTTP/1.1\r\n"), unknown_version, shard_without_listener}) {
      CO_ASSERT_OK_AND_ASSIGN(const auto client, co_await get_network().connect(listener->get_address()));
      CO_ASSERT_OK(co_await client->write_all({preamble}));
      EXPECT_ERROR(co_await client->read_some(Buffer::allocate(1)), ErrorCode::kUnavailable);
    }
  });
}

TEST_F(PeerTransportTest, PartialPreambleDoesNotBlockOtherConnections) {
  run_task([&]() -> Task<> {
    const Buffer preamble = uring::encode_preamble(0);
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen_for_peers(kEphemeralAddress));
    CO_ASSERT_OK_AND_ASSIGN(const auto slow_client, co_await get_network().connect(listener->get_address()));
    CO_ASSERT_OK(co_await slow_client->write_all({preamble.slice(0, 5)}));

    CO_ASSERT_OK_AND_ASSIGN(const auto client,
                            co_await get_network().connect_to_peer({listener->get_address()}));
    CO_ASSERT_OK_AND_ASSIGN(auto server, co_await listener->accept());
    EXPECT_OK(co_await check_transfer(*client, *server, {Buffer::copy_from("first")}));

    CO_ASSERT_OK(co_await slow_client->write_all({preamble.slice(5, preamble.size() - 5)}));
    CO_ASSERT_OK_AND_ASSIGN(server, co_await listener->accept());
    EXPECT_OK(co_await check_transfer(*slow_client, *server, {Buffer::copy_from("second")}));
  });
}

TEST_F(PeerTransportTest, ServesANewClientAtTheHandshakeLimit) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen_for_peers(kEphemeralAddress));
    const size_t initial_count = count_open_descriptors();
    std::vector<std::unique_ptr<Stream>> idle_clients(uring::kMaxHandshakeCount + 5);
    for (auto& idle_client : idle_clients) {
      CO_ASSERT_OK_AND_ASSIGN(idle_client, co_await get_network().connect(listener->get_address()));
    }
    CO_ASSERT_OK(co_await get_network().connect_to_peer({listener->get_address()}));
    CO_ASSERT_OK(co_await listener->accept());
    EXPECT_LE(count_open_descriptors() - initial_count - idle_clients.size(), uring::kMaxHandshakeCount);
  });
}

TEST_F(PeerTransportTest, ClosesASilentConnectionAfterTheHandshakeTimeout) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen_for_peers(kEphemeralAddress));
    CO_ASSERT_OK_AND_ASSIGN(const auto client, co_await get_network().connect(listener->get_address()));
    EXPECT_ERROR(co_await run_with_timeout(client->read_some(Buffer::allocate(1)), 120s, "read"),
                 ErrorCode::kUnavailable);
  });
}

}  // namespace
}  // namespace handoff::test
