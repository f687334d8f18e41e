#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "base/rpc/client.h"
#include "base/rpc/server.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::rpc {

using Number = google::protobuf::UInt64Value;

// Sleeps for the requested number of milliseconds, and returns the number and the payload.
inline constexpr Method<Number, Number> kEcho{1, "test.echo", RoleSet{Role::kHost, Role::kController}};
inline constexpr Method<Number, Number> kControllerEcho{2, "test.controller_echo", {Role::kController}};
inline constexpr Method<Number, Number> kFail{3, "test.fail", {Role::kHost}};
// Returns a payload of the requested size.
inline constexpr Method<Number, Number> kGenerate{4, "test.generate", {Role::kHost}};

inline Number make_number(uint64_t value) {
  Number number;
  number.set_value(value);
  return number;
}

class RpcFixture : public testing::Test {
 protected:
  void start_server(ServerLimits limits = {}) {
    server_node_.start_process([this, limits](Runtime& runtime) -> Task<> {
      Server server(runtime, limits);
      server.register_handler(kEcho, std::bind_front(&RpcFixture::handle_echo, this));
      server.register_handler(kControllerEcho, std::bind_front(&RpcFixture::handle_echo, this));
      server.register_handler(kFail, [](Call<Number> call) -> Task<Result<Reply<Number>>> {
        co_return make_error(ErrorCode::kStaleEpoch, "peer={}", call.peer->name);
      });
      server.register_handler(kGenerate, [this](Call<Number> call) -> Task<Result<Reply<Number>>> {
        started_values_.push_back(call.message.value());
        co_return Reply<Number>{Number(), {Buffer::allocate_zeroed(call.message.value())}};
      });
      EXPECT_OK(server.listen(endpoint_.address));
      co_await sleep_until(kNoDeadline);
    });
    simulation_.run_for(1ms);
  }

  void run_client(const std::function<Task<>(Client&)>& function) {
    client_node_.run([&](Runtime& runtime) -> Task<> {
      Client client(runtime, endpoint_);
      co_await function(client);
    });
  }

  Task<Result<Reply<Number>>> handle_echo(Call<Number> call) {
    started_values_.push_back(call.message.value());
    max_running_count_ = std::max(max_running_count_, ++running_count_);
    const ScopeExit decrement_count([this] { --running_count_; });
    co_await sleep_for(call.message.value() * 1ms);
    finished_values_.push_back(call.message.value());
    co_return Reply<Number>{call.message, {call.payload}};
  }

  // Calls kEcho and checks the reply.
  static Task<Result<>> call_echo(Client& client, uint64_t value, Duration timeout = 1min,
                                  Buffer payload = {}) {
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await client.call(kEcho, make_number(value), timeout, {payload}));
    EXPECT_EQ(reply.message.value(), value);
    EXPECT_EQ(reply.payload.size(), payload.empty() ? 0 : 1);
    EXPECT_TRUE(concatenate_buffers(reply.payload).as_string_view() == payload.as_string_view());
    co_return {};
  }

  static Task<Result<>> call_concurrently(Client& client, const std::vector<uint64_t>& values,
                                          Duration timeout = 1min, const Buffer& payload = {}) {
    std::vector<Task<Result<>>> calls;
    calls.reserve(values.size());
    for (const uint64_t value : values) {
      calls.push_back(call_echo(client, value, timeout, payload));
    }
    return run_all(std::move(calls));
  }

  const Endpoint endpoint_{"server:7000", 0, {Role::kStorage, "storage-0"}};
  std::vector<uint64_t> started_values_;
  std::vector<uint64_t> finished_values_;
  size_t running_count_ = 0;
  size_t max_running_count_ = 0;
  sim::Simulation simulation_;
  sim::Topology& topology_ = simulation_.get_topology();
  sim::Node& server_node_ = simulation_.add_node("server", {.identity = endpoint_.expected_peer});
  sim::Node& client_node_ = simulation_.add_node("client", {.identity = PeerIdentity{Role::kHost, "host-0"}});
};

}  // namespace handoff::rpc
