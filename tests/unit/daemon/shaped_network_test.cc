#include "base/emulation/shaped_network.h"

#include <deque>

#include "base/io/stream_reader.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::daemon {
namespace {

constexpr uint64_t kBandwidth = 40 * kMiB;
constexpr size_t kConnectionCount = 8;

struct Connection {
  std::unique_ptr<Stream> shaped;
  std::unique_ptr<Stream> remote;
  size_t sent_bytes = 0;
  size_t received_bytes = 0;
};

Task<> write_continuously(Stream& stream, size_t write_size) {
  const Buffer buffer = Buffer::allocate_zeroed(write_size);
  while (co_await stream.write_all({buffer})) {
  }
}

Task<> count_bytes(Stream& stream, size_t& byte_count) {
  const Buffer buffer = Buffer::allocate(kMiB);
  while (const auto size = co_await stream.read_some(buffer)) {
    byte_count += *size;
  }
}

// Runs `function` with connections of one shaped process, half of them outgoing and half accepted.
void run_with_connections(uint64_t bandwidth, Duration delay,
                          const std::function<Task<>(std::deque<Connection>&)>& function) {
  sim::Simulation simulation;
  simulation.run([&](Runtime& runtime) -> Task<> {
    ShapedLink link(bandwidth, delay);
    ShapedNetwork shaped(runtime.get_network(), link);
    Network& plain = runtime.get_network();
    std::deque<Connection> connections;
    for (size_t index = 0; index < kConnectionCount; ++index) {
      const bool is_outgoing = index % 2 == 0;
      CO_ASSERT_OK_AND_ASSIGN(auto listener, (is_outgoing ? plain : shaped).listen_for_peers("default:0"));
      CO_ASSERT_OK_AND_ASSIGN(
          auto client, co_await (is_outgoing ? shaped : plain).connect_to_peer({listener->get_address()}));
      CO_ASSERT_OK_AND_ASSIGN(auto server, co_await listener->accept());
      connections.push_back(
          {std::move(is_outgoing ? client : server), std::move(is_outgoing ? server : client)});
    }
    co_await function(connections);
  });
}

void start_bulk_traffic(TaskScope& scope, Connection& connection, size_t write_size) {
  scope.spawn(write_continuously(*connection.shaped, write_size));
  scope.spawn(write_continuously(*connection.remote, write_size));
  scope.spawn(count_bytes(*connection.remote, connection.sent_bytes));
  scope.spawn(count_bytes(*connection.shaped, connection.received_bytes));
}

TEST(ShapedNetworkTest, ConnectionsShareEachDirectionEquallyAtAnyWriteSize) {
  run_with_connections(kBandwidth, 1ms, [](auto& connections) -> Task<> {
    TaskScope scope;
    for (size_t index = 0; index < kConnectionCount; ++index) {
      start_bulk_traffic(scope, connections[index], 5000 << index);
    }
    co_await sleep_for(1s);
    constexpr double kFairShare = 1.0 * kBandwidth / kConnectionCount;
    for (const Connection& connection : connections) {
      EXPECT_NEAR(connection.sent_bytes, kFairShare, kFairShare * 0.03);
      EXPECT_NEAR(connection.received_bytes, kFairShare, kFairShare * 0.03);
    }
  });
}

TEST(ShapedNetworkTest, DelayDoesNotReduceTheThroughput) {
  run_with_connections(kBandwidth, 100ms, [](auto& connections) -> Task<> {
    TaskScope scope;
    start_bulk_traffic(scope, connections[0], 4 * kKiB);
    co_await sleep_for(99ms);
    EXPECT_EQ(connections[0].sent_bytes, 0);
    co_await sleep_for(1001ms);
    EXPECT_NEAR(connections[0].sent_bytes, kBandwidth, kBandwidth * 0.01);
  });
}

TEST(ShapedNetworkTest, SmallMessagesDoNotWaitForBulkConnections) {
  run_with_connections(kBandwidth, 1ms, [](auto& connections) -> Task<> {
    TaskScope scope;
    for (size_t index = 1; index < kConnectionCount; ++index) {
      start_bulk_traffic(scope, connections[index], kMiB);
    }
    const Buffer message = Buffer::allocate_zeroed(200);
    StreamReader remote_reader(*connections[0].remote);
    StreamReader shaped_reader(*connections[0].shaped);
    for (int round = 0; round < 200; ++round) {
      const TimePoint start_time = get_time();
      EXPECT_OK(co_await connections[0].shaped->write_all({message}));
      EXPECT_OK(co_await remote_reader.read_exact(message.size()));
      EXPECT_OK(co_await connections[0].remote->write_all({message}));
      EXPECT_OK(co_await shaped_reader.read_exact(message.size()));
      EXPECT_NEAR(to_milliseconds(get_time() - start_time), 1.05, 0.05);
    }
  });
}

TEST(ShapedNetworkTest, PreservesTheBytes) {
  run_with_connections(0, 5ms, [](auto& connections) -> Task<> {
    std::string text;
    for (int number = 0; text.size() < kMiB; ++number) {
      text += std::to_string(number);
    }
    EXPECT_OK(
        co_await connections[0].shaped->write_all({Buffer::copy_from("a"), {}, Buffer::copy_from(text)}));
    StreamReader reader(*connections[0].remote);
    CO_ASSERT_OK_AND_ASSIGN(const Buffer received, co_await reader.read_exact(text.size() + 1));
    EXPECT_TRUE(received.as_string_view() == "a" + text);
  });
}

TEST(ShapedNetworkTest, WriteBlocksWithoutAReaderAndFailsOnClose) {
  run_with_connections(kBandwidth, 1ms, [](auto& connections) -> Task<> {
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(10s);
      connections[0].remote.reset();
    });
    EXPECT_ERROR(co_await connections[0].shaped->write_all({Buffer::allocate_zeroed(8 * kMiB)}),
                 ErrorCode::kUnavailable);
  });
}

}  // namespace
}  // namespace handoff::daemon
