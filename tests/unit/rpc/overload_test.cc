#include <set>

#include "base/io/forwarding_runtime.h"
#include "tests/unit/rpc/rpc_fixture.h"

namespace handoff::rpc {
namespace {

// Adds the TLS handshake of an overloaded peer to each connection.
class OverloadedRuntime final : public ForwardingRuntime, private Network {
 public:
  explicit OverloadedRuntime(Runtime& runtime)
      : ForwardingRuntime(runtime), network_(runtime.get_network()) {}

  Network& get_network() override { return *this; }

  Duration handshake_duration = 0s;
  TimePoint refusal_end_time = TimePoint::min();
  std::vector<TimePoint> attempt_times;

 private:
  Task<Result<std::unique_ptr<Stream>>> connect_to_peer(Endpoint endpoint) override {
    attempt_times.push_back(get_time());
    auto stream = co_await network_.connect_to_peer(std::move(endpoint));
    co_await sleep_for(handshake_duration);
    if (get_time() < refusal_end_time) {
      co_return make_error(ErrorCode::kLimitExceeded, "refused");
    }
    co_return std::move(stream);
  }
  Result<std::unique_ptr<Listener>> listen_for_peers(const std::string& address) override {
    return network_.listen_for_peers(address);
  }
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return network_.connect(std::move(address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }

  Network& network_;
};

using RpcOverloadTest = RpcFixture;

TEST_F(RpcOverloadTest, RefusedClientBacksOffWithJitterAndConnectsSoonAfterTheOverload) {
  start_server();
  client_node_.run([&](Runtime& base) -> Task<> {
    OverloadedRuntime runtime(base);
    runtime.refusal_end_time = get_time() + 1min;
    Client client(runtime, endpoint_);
    while (!co_await call_echo(client, 0, 100ms)) {
    }
    EXPECT_LT(get_time(), runtime.refusal_end_time + 2100ms);
    EXPECT_LT(runtime.attempt_times.size(), 65);
    std::set<int64_t> intervals;
    for (size_t index = 5; index < runtime.attempt_times.size(); ++index) {
      intervals.insert((runtime.attempt_times[index] - runtime.attempt_times[index - 1]) / 100ms);
    }
    EXPECT_GE(intervals.size(), 5);
  });
}

TEST_F(RpcOverloadTest, SlowPeerPerformsOneHandshakeAndIsLaterProbedAsUsual) {
  start_server();
  client_node_.run([&](Runtime& base) -> Task<> {
    OverloadedRuntime runtime(base);
    runtime.handshake_duration = 4s;
    Client client(runtime, endpoint_);
    topology_.set_default_link_options({.delay = 800ms});
    for (int index = 0; index < 60; ++index) {
      EXPECT_ERROR(co_await call_echo(client, 0, 500ms), ErrorCode::kTimeout);
      // Each ping now needs 1.6 s, and no earlier reply arrives meanwhile.
      co_await sleep_for(3s);
    }
    EXPECT_EQ(runtime.attempt_times.size(), 1);

    topology_.set_default_link_options({});
    runtime.handshake_duration = 0s;
    EXPECT_OK(co_await call_echo(client, 0));
    topology_.set_default_link_options({.loss_probability = 1, .retransmission_delay = 2min});
    EXPECT_ERROR(co_await call_echo(client, 0, 100ms), ErrorCode::kTimeout);
    topology_.set_default_link_options({});
    co_await sleep_for(1100ms);
    EXPECT_OK(co_await call_echo(client, 0, 100ms));
  });
}

}  // namespace
}  // namespace handoff::rpc
