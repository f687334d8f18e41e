#include "base/io/combinators.h"
#include "base/io/stream_reader.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/elided_bytes.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::sim {
namespace {

class NetworkTest : public testing::Test {
 protected:
  void send_text(Stream& stream, std::string_view text) {
    EXPECT_OK(simulation.run(stream.write_all({Buffer::copy_from(text)})));
  }

  // Returns the bytes that arrive within one second, or kTimeout if there are none.
  Result<std::string> receive_text(Stream& stream) {
    simulation.run_for(1s);
    const Buffer buffer = Buffer::allocate(100);
    ASSIGN_OR_RETURN(const size_t size,
                     simulation.run(run_with_timeout(stream.read_some(buffer), 1ms, "read")));
    return std::string(buffer.slice(0, size).as_string_view());
  }

  Result<std::unique_ptr<Stream>> connect_to_peer(Endpoint endpoint) {
    return client.run(client.get_runtime().get_network().connect_to_peer(std::move(endpoint)));
  }

  double measure_transfer_seconds(size_t size) {
    const Buffer data = generate_test_data(size, 1);
    const Duration start_time = simulation.get_elapsed_time();
    client.spawn([&](Runtime&) -> Task<> { EXPECT_OK(co_await streams.client->write_all({data})); });
    StreamReader reader(*streams.server);
    EXPECT_TRUE(server.run(reader.read_exact(size)).value().as_string_view() == data.as_string_view());
    return to_seconds(simulation.get_elapsed_time() - start_time);
  }

  Simulation simulation;
  Topology& topology = simulation.get_topology();
  Node& client = simulation.add_node("client", {.identity = PeerIdentity{Role::kHost, "host1"}});
  Node& server =
      simulation.add_node("server", {.shard_count = 2, .identity = PeerIdentity{Role::kStorage, "storage1"}});
  StreamPair streams = connect_nodes(client, server);
};

TEST_F(NetworkTest, BlockedLinkHoldsOneDirectionUntilItIsUnblocked) {
  topology.block_link(client, server);
  send_text(*streams.client, "request");
  send_text(*streams.server, "reply");
  EXPECT_ERROR(receive_text(*streams.server), ErrorCode::kTimeout);
  EXPECT_EQ(receive_text(*streams.client).value(), "reply");
  topology.unblock_link(client, server);
  EXPECT_EQ(receive_text(*streams.server).value(), "request");
}

TEST_F(NetworkTest, ConnectionAttemptWaitsForThePartitionToHeal) {
  topology.partition_nodes({&client}, {&server});
  topology.isolate_node(server);
  simulation.get_scheduler().schedule_event(5s, [&] { topology.heal_partitions(); });
  connect_nodes(client, server);
  EXPECT_NEAR(to_seconds(simulation.get_elapsed_time()), 5, 0.01);
}

TEST_F(NetworkTest, CloseDeliversEarlierData) {
  send_text(*streams.client, "last");
  streams.client.reset();
  EXPECT_EQ(receive_text(*streams.server).value(), "last");
  EXPECT_ERROR(receive_text(*streams.server), ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, KillResetsConnections) {
  server.kill();
  EXPECT_ERROR(receive_text(*streams.client), ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, PowerLossIsSilentUntilTheRestart) {
  server.cut_power();
  send_text(*streams.client, "request");
  EXPECT_ERROR(receive_text(*streams.client), ErrorCode::kTimeout);
  server.restart();
  EXPECT_ERROR(receive_text(*streams.client), ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, InjectedResetsCloseBothEnds) {
  topology.reset_connections(server, client);
  EXPECT_ERROR(receive_text(*streams.client), ErrorCode::kUnavailable);
  streams = connect_nodes(client, server);
  topology.set_link_options(client, server, LinkOptions{.reset_probability = 1});
  send_text(*streams.client, "request");
  EXPECT_ERROR(receive_text(*streams.server), ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, BandwidthDeterminesTheTransferTime) {
  topology.set_default_link_options({.bytes_per_second = kMiB});
  EXPECT_NEAR(measure_transfer_seconds(3 * kMiB), 3, 0.01);
}

TEST_F(NetworkTest, ElidedPayloadTakesBandwidthAndKeepsItsMarkerAndNeighbors) {
  topology.set_default_link_options({.bytes_per_second = kMiB});
  const ByteRange range{kGiB, 3 * kMiB};
  const Duration start_time = simulation.get_elapsed_time();
  client.spawn([&](Runtime&) -> Task<> {
    EXPECT_OK(co_await streams.client->write_all(
        {Buffer::copy_from("head"), create_elided_payload(range, range.length), Buffer::copy_from("tail")}));
  });
  StreamReader reader(*streams.server);
  EXPECT_EQ(server.run(reader.read_exact(4)).value().as_string_view(), "head");
  EXPECT_EQ(find_elided_range(server.run(reader.read_exact(range.length)).value().as_span()), range);
  EXPECT_EQ(server.run(reader.read_exact(4)).value().as_string_view(), "tail");
  EXPECT_NEAR(to_seconds(simulation.get_elapsed_time() - start_time), 3, 0.01);
}

TEST_F(NetworkTest, SharedQueueLimitShieldsSmallMessageButKeepsTheBandwidth) {
  topology.set_default_link_options({.bytes_per_second = kMiB, .max_shared_queue_delay = 2ms});
  const StreamPair other = connect_nodes(client, server);
  EXPECT_NEAR(measure_transfer_seconds(8 * kMiB), 8, 0.07);
  EXPECT_OK(client.run(streams.client->write_all({generate_test_data(kMiB, 1)})));
  const Duration start_time = simulation.get_elapsed_time();
  send_text(*other.client, "request");
  EXPECT_OK(server.run(other.server->read_some(Buffer::allocate(100))));
  EXPECT_NEAR(to_milliseconds(simulation.get_elapsed_time() - start_time), 2, 0.2);
}

TEST_F(NetworkTest, LossAndJitterDelayButNeverReorder) {
  topology.set_default_link_options({.jitter = 5ms, .loss_probability = 0.3});
  EXPECT_GT(measure_transfer_seconds(3 * kMiB), 0.2);
}

TEST_F(NetworkTest, ReplaysRecordedBytesOnANewConnection) {
  topology.record_connections(client, server);
  ASSERT_OK_AND_ASSIGN(const auto listener, server.get_runtime().get_network().listen_for_peers("server:1"));
  send_text(*connect_to_peer({"server:1", 0, {Role::kStorage}}).value(), "request");
  EXPECT_EQ(topology.replay_connections(client, server), 1);
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(receive_text(*server.run(listener->accept()).value()).value(), "request");
  }
}

TEST_F(NetworkTest, RoutesByShardKeyAndChecksIdentities) {
  ASSERT_OK_AND_ASSIGN(const auto listener, server.get_runtime(1).get_network().listen_for_peers("server:1"));
  EXPECT_ERROR(connect_to_peer({"server:1", 2, {Role::kStorage}}), ErrorCode::kUnavailable);
  EXPECT_ERROR(connect_to_peer({"server:1", 3, {Role::kStorage, "storage2"}}), ErrorCode::kPermissionDenied);
  EXPECT_OK(connect_to_peer({"server:1", 3, {Role::kStorage, "storage1"}}));
  EXPECT_EQ(server.run(listener->accept()).value()->get_peer_identity()->name, "host1");
}

}  // namespace
}  // namespace handoff::sim
