#include <random>
#include <set>

#include "base/rpc/client_pool.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/rpc/rpc_fixture.h"

namespace handoff::rpc {
namespace {

using testing::ElementsAre;
using RpcClientTest = RpcFixture;

TEST_F(RpcClientTest, HandlersStartInCallOrderAndRepliesMayOvertake) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    EXPECT_OK(co_await call_concurrently(client, {30, 10, 20}, 1s, Buffer::copy_from("payload")));
  });
  EXPECT_THAT(started_values_, ElementsAre(30, 10, 20));
  EXPECT_THAT(finished_values_, ElementsAre(10, 20, 30));
}

TEST_F(RpcClientTest, FailsFastWhileThePeerIsDownAndNeverResends) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    const TimePoint start_time = get_time();
    TaskScope faults;
    faults.spawn([&]() -> Task<> {
      co_await sleep_for(10ms);
      server_node_.kill();
    });
    for (int attempt = 0; attempt < 20; ++attempt) {
      EXPECT_ERROR(co_await call_echo(client, 500), ErrorCode::kUnavailable);
    }
    EXPECT_GT(get_time() - start_time, 100ms);
    EXPECT_LT(get_time() - start_time, 250ms);
    server_node_.restart();
    EXPECT_OK(co_await call_echo(client, 1));
  });
  EXPECT_THAT(started_values_, ElementsAre(500, 1));
}

TEST_F(RpcClientTest, TimeoutOfASlowHandlerKeepsTheConnection) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    TaskScope scope;
    scope.spawn(
        [&]() -> Task<> { EXPECT_ERROR(co_await call_echo(client, 5000, 50ms), ErrorCode::kTimeout); });
    EXPECT_OK(co_await call_echo(client, 10'000, Duration::max()));
  });
  EXPECT_THAT(finished_values_, ElementsAre(5000, 10'000));
}

TEST_F(RpcClientTest, TimeoutsBehindASlowTransferKeepTheConnection) {
  topology_.set_default_link_options({.bytes_per_second = kMiB});
  start_server();
  run_client([&](Client& client) -> Task<> {
    size_t timeout_count = 0;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      while (sim::check_error(co_await call_echo(client, 1, 100ms), ErrorCode::kTimeout)) {
        ++timeout_count;
      }
    });
    EXPECT_OK(co_await call_echo(client, 0, 1min, Buffer::allocate_zeroed(4 * kMiB)));
    EXPECT_GT(timeout_count, 50);
  });
}

TEST_F(RpcClientTest, ReplacesAConnectionThatStaysSilent) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    EXPECT_OK(co_await call_echo(client, 0));
    // As after a long partition: the link works, but the old connection waits for a retransmission.
    topology_.set_default_link_options({.loss_probability = 1, .retransmission_delay = 2min});
    EXPECT_ERROR(co_await call_echo(client, 0, 100ms), ErrorCode::kTimeout);
    topology_.set_default_link_options({});
    const TimePoint heal_time = get_time();
    while (!co_await call_echo(client, 0, 100ms)) {
    }
    EXPECT_LT(get_time() - heal_time, 1100ms);
  });
}

TEST_F(RpcClientTest, DropsUnsentRequestsToAFrozenPeer) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    EXPECT_OK(co_await call_echo(client, 0));
    server_node_.freeze();
    const std::vector<uint64_t> values(50, 1);
    const Buffer payload = Buffer::allocate_zeroed(kMiB);
    EXPECT_ERROR(co_await call_concurrently(client, values, 50ms, payload), ErrorCode::kTimeout);
    EXPECT_ERROR(co_await run_with_timeout(call_concurrently(client, values, 1min, payload), 50ms, "calls"),
                 ErrorCode::kTimeout);
    server_node_.thaw();
    EXPECT_OK(co_await call_echo(client, 2));
  });
  EXPECT_THAT(started_values_, ElementsAre(0, 1, 2));
}

TEST_F(RpcClientTest, RefusesCallsWhileTheSendQueueIsFull) {
  start_server();
  server_node_.freeze();
  run_client([&](Client& client) -> Task<> {
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      std::ignore = co_await call_concurrently(client, std::vector<uint64_t>(1100), 1min,
                                               Buffer::allocate_zeroed(kMiB));
    });
    co_await sleep_for(0s);
    EXPECT_ERROR(co_await call_echo(client, 1), ErrorCode::kLimitExceeded);
    scope.cancel_all();
    server_node_.thaw();
    EXPECT_OK(co_await call_echo(client, 1));
  });
}

TEST_F(RpcClientTest, OversizedFramesFailOnlyTheirCall) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    const Buffer payload = Buffer::allocate_zeroed(kMaxPayloadSize + 1);
    EXPECT_ERROR(co_await call_echo(client, 0, 1s, payload), ErrorCode::kLimitExceeded);
    EXPECT_ERROR(co_await client.call(kGenerate, make_number(payload.size()), 1s), ErrorCode::kLimitExceeded);
    EXPECT_OK(co_await call_echo(client, 0, 1s, payload.slice(0, kMaxPayloadSize)));
  });
}

TEST_F(RpcClientTest, DestructionFailsPendingAndUnstartedCalls) {
  start_server();
  client_node_.run([&](Runtime& runtime) -> Task<> {
    auto client = std::make_unique<Client>(runtime, endpoint_);
    auto unstarted_call = client->call(kEcho, make_number(1), 1s);
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(10ms);
      client.reset();
    });
    EXPECT_ERROR(co_await call_echo(*client, 500), ErrorCode::kUnavailable);
    EXPECT_ERROR(co_await unstarted_call, ErrorCode::kUnavailable);
  });
}

TEST_F(RpcClientTest, IdleConnectionHasNoTimer) {
  start_server();
  run_client([&](Client& client) -> Task<> {
    EXPECT_ERROR(co_await call_echo(client, 100, 10ms), ErrorCode::kTimeout);
    co_await sleep_for(1s);
    EXPECT_EQ(client_node_.get_executor().get_next_deadline(), kNoDeadline);
    EXPECT_EQ(server_node_.get_executor().get_next_deadline(), kNoDeadline);
  });
}

TEST_F(RpcClientTest, ExecutesEachRequestAtMostOnceUnderResetsAndTimeouts) {
  topology_.set_default_link_options(
      {.loss_probability = 0.02, .retransmission_delay = 1500ms, .reset_probability = 0.02});
  start_server();
  uint64_t next_value = 0;
  std::set<uint64_t> acknowledged_values;
  std::mt19937 random(sim::get_seed());
  const auto send_calls = [&](Client& client) -> Task<Result<>> {
    while (next_value < 1000) {
      const uint64_t value = next_value++;
      const Buffer payload = Buffer::copy_from(std::string(random() % 100'000, static_cast<char>(value)));
      if (co_await call_echo(client, value, random() % 2000 * 1ms, payload)) {
        acknowledged_values.insert(value);
      }
    }
    co_return {};
  };
  run_client([&](Client& client) -> Task<> {
    std::vector<Task<Result<>>> senders;
    std::generate_n(std::back_inserter(senders), 8, [&] { return send_calls(client); });
    EXPECT_OK(co_await run_all(std::move(senders)));
  });
  const std::set executed_values(started_values_.begin(), started_values_.end());
  EXPECT_EQ(executed_values.size(), started_values_.size());
  EXPECT_TRUE(std::ranges::includes(executed_values, acknowledged_values));
  EXPECT_GT(acknowledged_values.size(), 100);
  EXPECT_LT(acknowledged_values.size(), 900);
}

TEST_F(RpcClientTest, PoolSharesClientsByEndpointAndChannel) {
  ClientPool pool(client_node_.get_runtime());
  const Client* client = &pool.get_client(endpoint_);
  EXPECT_NE(client, &pool.get_client(endpoint_, 1));
  EXPECT_NE(client, &pool.get_client({endpoint_.address, 1, endpoint_.expected_peer}));
  EXPECT_NE(client, &pool.get_client({endpoint_.address, 0, {Role::kStorage, "storage-1"}}));
  EXPECT_EQ(client, &pool.get_client(endpoint_));
}

}  // namespace
}  // namespace handoff::rpc
