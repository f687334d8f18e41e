#include <gtest/gtest.h>

#include "base/rpc/frame.h"
#include "base/runtime/peer_preamble.h"
#include "protocol/host.pb.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/simulation.h"
#include "tools/bench/network/proxied_connection.h"

namespace handoff::bench {
namespace {

using test::require_success;
using Effect = LinkRule::Effect;

// One end of a connection, with everything that it has received.
struct Peer {
  std::unique_ptr<Stream> stream;
  std::string received;
  bool is_closed = false;

  Task<> receive_until_closed() {
    const Buffer buffer = Buffer::allocate(4096);
    while (const auto size = co_await stream->read_some(buffer)) {
      received += buffer.as_string_view().substr(0, *size);
    }
    is_closed = true;
  }

  // Both return after the effect has propagated.
  Task<> send_text(std::string text) const {
    EXPECT_TRUE(co_await stream->write_all({Buffer::copy_from(text)}));
    co_await sleep_for(1s);
  }
  Task<> close_stream() const {
    stream->close();
    co_await sleep_for(1s);
  }
};

// A client that is connected to a server through the proxy.
struct Fixture {
  ProxyContext context;
  std::unique_ptr<Listener> listener = require_success(context.network.listen("unix:/server"));
  Peer client;
  // The server's connections, in accept order.
  std::array<Peer, 2> server;
  TaskScope tasks;

  Task<> connect_client(bool is_replayable) {
    tasks.spawn([this]() -> Task<> {
      for (Peer& peer : server) {
        peer.stream = require_success(co_await listener->accept());
        tasks.spawn(peer.receive_until_closed());
      }
    });
    const auto proxy = require_success(context.network.listen("unix:/proxy"));
    client.stream = require_success(co_await context.network.connect("unix:/proxy"));
    tasks.spawn(client.receive_until_closed());
    tasks.spawn(forward_connection(context, require_success(co_await proxy->accept()), "client",
                                   {"server", "unix:/server", is_replayable}));
  }

  Task<> remove_rule(uint64_t rule_id) {
    context.rules.remove_rule(rule_id);
    co_await sleep_for(1min);
  }
};

void run_test(bool is_replayable, const std::function<Task<>(Fixture&)>& test) {
  sim::Simulation simulation;
  simulation.run([&](Runtime& runtime) -> Task<> {
    Fixture fixture{{runtime.get_network()}};
    co_await fixture.connect_client(is_replayable);
    co_await test(fixture);
  });
}

std::string make_frame(uint64_t call_id) {
  const BufferList frame =
      require_success(rpc::encode_request(call_id, 1, wire::Empty(), {Buffer::copy_from("payload")}));
  return std::string(concatenate_buffers(frame).as_string_view());
}

TEST(ProxyTest, BlocksOnlyMatchingDirectionAndResumes) {
  run_test(false, [](Fixture& fixture) -> Task<> {
    fixture.context.rules.add_rule({Effect::kBlock, {"other"}, {"server"}});
    co_await fixture.client.send_text("a");
    const uint64_t rule_id = fixture.context.rules.add_rule({Effect::kBlock, {"client"}, {"server"}});
    co_await fixture.client.send_text("b");
    co_await fixture.server[0].send_text("reply");
    EXPECT_EQ(fixture.server[0].received, "a");
    EXPECT_EQ(fixture.client.received, "reply");

    co_await fixture.remove_rule(rule_id);
    EXPECT_EQ(fixture.server[0].received, "ab");
  });
}

TEST(ProxyTest, DeliversDataOfClosedConnectionOnlyAfterHold) {
  for (const Effect effect : {Effect::kBlock, Effect::kHold}) {
    run_test(false, [&](Fixture& fixture) -> Task<> {
      co_await fixture.client.send_text("a");
      const uint64_t rule_id = fixture.context.rules.add_rule({effect, {"client"}, {"server"}});
      co_await fixture.client.send_text("b");
      co_await fixture.client.close_stream();
      co_await fixture.server[0].send_text("reply");
      EXPECT_FALSE(fixture.server[0].is_closed);

      co_await fixture.remove_rule(rule_id);
      EXPECT_TRUE(fixture.server[0].is_closed);
      EXPECT_EQ(fixture.server[0].received, effect == Effect::kHold ? "ab" : "a");
      EXPECT_EQ(fixture.context.counters.delayed_bytes, effect == Effect::kHold ? 1 : 0);
    });
  }
}

TEST(ProxyTest, ReplaysWholeHeldFramesAfterServerRestart) {
  run_test(true, [](Fixture& fixture) -> Task<> {
    const std::string preamble(uring::encode_preamble(5).as_string_view());
    const std::string held_frame = make_frame(2);
    co_await fixture.client.send_text(preamble + make_frame(1) + held_frame.substr(0, 10));
    const uint64_t rule_id = fixture.context.rules.add_rule({Effect::kHold, {"client"}, {"server"}});
    co_await fixture.client.send_text(held_frame.substr(10));
    co_await fixture.client.close_stream();
    co_await fixture.server[0].close_stream();

    co_await fixture.remove_rule(rule_id);
    EXPECT_EQ(fixture.server[0].received, preamble + make_frame(1));
    EXPECT_EQ(fixture.server[1].received, preamble + held_frame);
    EXPECT_EQ(fixture.context.counters.replayed_bytes, held_frame.size());
  });
}

TEST(ProxyTest, AddsLatencyAndTransmissionTime) {
  run_test(false, [](Fixture& fixture) -> Task<> {
    fixture.context.rules.add_rule({Effect::kSlow, {"client"}, {"server"}, 3s, 100});
    const TimePoint start_time = get_time();
    co_await fixture.client.send_text(std::string(200, 'x'));
    co_await sleep_until(start_time + 4900ms);
    EXPECT_LT(fixture.server[0].received.size(), 200);
    co_await sleep_until(start_time + 5100ms);
    EXPECT_EQ(fixture.server[0].received.size(), 200);
  });
}

}  // namespace
}  // namespace handoff::bench
