#include "tests/unit/rpc/rpc_fixture.h"

namespace handoff::rpc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using RpcServerTest = RpcFixture;

TEST_F(RpcServerTest, ReturnsTheCodeAndMessageOfAnError) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    const auto reply = co_await client.call(kFail, {}, 1s);
    CO_ASSERT_TRUE(sim::check_error(reply, ErrorCode::kStaleEpoch));
    EXPECT_EQ(reply.error().message, "peer=host-0");
  });
}

TEST_F(RpcServerTest, RejectsWrongRoleUnknownMethodAndInvalidMessage) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    EXPECT_ERROR(co_await client.call(kControllerEcho, {}, 1s), ErrorCode::kPermissionDenied);
    EXPECT_ERROR(co_await client.call(Method<Number, Number>{99, "absent", {}}, {}, 1s),
                 ErrorCode::kProtocolError);
    EXPECT_OK(co_await call_echo(client, 1));
  });
  EXPECT_THAT(started_values_, ElementsAre(1));
  Number number;
  EXPECT_ERROR(parse_message(Buffer::copy_from("\x08\xff"), number), ErrorCode::kProtocolError);
}

TEST_F(RpcServerTest, HandlerOutlivesItsConnection) {
  start_server();
  run_client([&](Client& client) -> Task<> { EXPECT_FALSE(co_await call_echo(client, 500, 10ms)); });
  simulation_.run_for(1s);
  EXPECT_THAT(finished_values_, ElementsAre(500));
}

TEST_F(RpcServerTest, DestructionCancelsHandlers) {
  start_server();
  run_client([&](Client& client) -> Task<> { EXPECT_FALSE(co_await call_echo(client, 500, 10ms)); });
  EXPECT_EQ(running_count_, 1);
  server_node_.kill();
  EXPECT_EQ(running_count_, 0);
  EXPECT_THAT(finished_values_, IsEmpty());
}

TEST_F(RpcServerTest, RequestLimitAppliesBackpressureAndKeepsTheConnection) {
  start_server({.max_in_flight_request_count = 2});
  run_client([&](Client& client) -> Task<> {
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(1ms);
      EXPECT_ERROR(co_await call_echo(client, 0, 50ms), ErrorCode::kTimeout);
    });
    EXPECT_OK(co_await call_concurrently(client, {3000, 3001, 3002, 3003}));
  });
  EXPECT_EQ(max_running_count_, 2);
  EXPECT_THAT(started_values_, ElementsAre(3000, 3001, 3002, 3003, 0));
}

TEST_F(RpcServerTest, ByteLimitAppliesBackpressure) {
  start_server({.max_in_flight_bytes = 3 * kMiB});
  run_client([&](Client& client) -> Task<> {
    EXPECT_OK(co_await call_concurrently(client, std::vector<uint64_t>(10, 100), 1min,
                                         Buffer::allocate_zeroed(kMiB)));
  });
  EXPECT_EQ(max_running_count_, 3);
}

TEST_F(RpcServerTest, StopsReadingFromAClientThatDoesNotReadReplies) {
  start_server({.max_in_flight_bytes = 3 * kMiB});
  client_node_.run([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto stream, co_await runtime.get_network().connect_to_peer(endpoint_));
    for (uint64_t call_id = 1; call_id <= 50; ++call_id) {
      EXPECT_OK(co_await stream->write_all(*encode_request(call_id, kGenerate.id, make_number(kMiB), {})));
      co_await sleep_for(10ms);
    }
  });
  EXPECT_EQ(started_values_.size(), 4);
}

TEST_F(RpcServerTest, RefusesConnectionsOnlyWhileAtTheLimit) {
  start_server({.max_connection_count = 1});
  run_client([&](Client& client) -> Task<> {
    {
      Client first_client(client_node_.get_runtime(), endpoint_);
      EXPECT_OK(co_await call_echo(first_client, 1));
      EXPECT_ERROR(co_await call_echo(client, 2), ErrorCode::kUnavailable);
    }
    co_await sleep_for(10ms);
    EXPECT_OK(co_await call_echo(client, 3));
  });
}

TEST_F(RpcServerTest, MalformedFrameClosesOnlyItsConnection) {
  start_server();
  const Buffer corrupt_request = concatenate_buffers(*encode_request(1, kEcho.id, make_number(1), {}));
  corrupt_request.as_span().back() ^= std::byte{2};
  const BufferList inputs{corrupt_request, Buffer::copy_from("GET /metrics HTTP/1.1\r\nHost: server\r\n\r\n"),
                          encode_keepalive(FrameKind::kPong).front()};
  run_client([&](Client& client) -> Task<> {
    for (const Buffer& input : inputs) {
      CO_ASSERT_OK_AND_ASSIGN(const auto stream,
                              co_await client_node_.get_runtime().get_network().connect_to_peer(endpoint_));
      EXPECT_OK(co_await stream->write_all({input}));
      EXPECT_ERROR(co_await stream->read_some(Buffer::allocate(1)), ErrorCode::kUnavailable);
      EXPECT_OK(co_await call_echo(client, 0));
    }
  });
  EXPECT_THAT(started_values_, ElementsAre(0, 0, 0));
}

}  // namespace
}  // namespace handoff::rpc
