#pragma once

#include "protocol/membership.h"
#include "protocol/methods/storage_methods.h"
#include "protocol/position.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::storage {

// One record. Its data is generate_test_data(range.length, seed), or zeros for the seed 0.
struct TestWrite {
  wire::Position previous;
  Epoch epoch{3};
  uint64_t seed = 1;
  ByteRange range{0, kBlockSize};
  Sequence commit_sequence;
  wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_GUEST;

  wire::Position get_position() const { return {epoch, Sequence(previous.sequence + 1)}; }
  Buffer get_data() const;
};

// A host that sends single requests to single replicas, so that a test controls every step.
class TestHost {
 public:
  TestHost(sim::Simulation& simulation, sim::SimulatedStorage& storage, const std::string& name,
           bool has_identity = false);
  ~TestHost() { node.kill(); }

  // Fills in the witness, log_id, holder and membership_number of `request`.
  template <typename Request, typename Response>
  Task<Result<rpc::Reply<Response>>> start_call(size_t server_index,
                                                const rpc::Method<Request, Response>& method, Request request,
                                                BufferList payload = {}) {
    const wire::StorageServer server = storage_.get_server(server_index);
    const Endpoint endpoint = wire::get_log_endpoint(server, LogId(log.log_id()));
    wire::ServerWitness& witness = witnesses_[{server.server_id(), endpoint.shard_key}];
    witness.set_server_id(server.server_id());
    *request.mutable_witness() = witness;
    if constexpr (requires { request.log_id(); }) {
      request.set_log_id(log.log_id());
    }
    if constexpr (requires { request.holder(); }) {
      *request.mutable_holder() = holder;
    }
    if constexpr (requires { request.membership_number(); }) {
      request.set_membership_number(log.membership().number());
    }
    CO_ASSIGN_OR_RETURN(auto reply,
                        co_await clients_.get_client(endpoint).call(method, request, 60s, payload));
    if (reply.message.stamp().durable_counter() >= witness.durable_counter()) {
      witness.set_durable_counter(reply.message.stamp().durable_counter());
      witness.set_start_id(reply.message.stamp().start_id());
    }
    co_return std::move(reply);
  }

  // The remaining methods without a Task run the simulation. call, and those that use it, throw on an error.
  template <typename Request, typename Response>
  Result<rpc::Reply<Response>> try_call(size_t server_index, const rpc::Method<Request, Response>& method,
                                        Request request = {}, BufferList payload = {}) {
    return node.run(start_call(server_index, method, std::move(request), std::move(payload)));
  }

  template <typename Request, typename Response>
  Response call(size_t server_index, const rpc::Method<Request, Response>& method, Request request = {},
                BufferList payload = {}) {
    auto reply = try_call(server_index, method, std::move(request), std::move(payload));
    EXPECT_OK(reply) << method.name;
    return reply.value().message;
  }

  static wire::AppendRequest make_append(const TestWrite& write);
  static wire::FenceRequest make_fence(Epoch epoch);
  static wire::ReadRequest make_read(wire::Position minimum, ByteRange range = {0, kBlockSize});

  Task<Result<rpc::Reply<wire::LogResponse>>> start_append(size_t server_index, const TestWrite& write);
  wire::LogStatus append_record(size_t server_index, const TestWrite& write);
  // Expects OK from each server.
  void replicate_record(const std::vector<size_t>& server_indexes, const TestWrite& write);
  wire::LogResponse fence_replica(size_t server_index, Epoch epoch);
  // Reads write.range at `minimum`, by default the write's position, and compares it with the write's data.
  testing::AssertionResult check_data(size_t server_index, const TestWrite& write,
                                      std::optional<wire::Position> minimum = {});

  sim::Node& node;
  wire::Holder holder;
  wire::LogLayout log;

 private:
  sim::SimulatedStorage& storage_;
  rpc::ClientPool clients_;
  // By server_id and shard index.
  std::map<std::pair<uint64_t, uint64_t>, wire::ServerWitness> witnesses_;
};

// Four servers, one log on the first three, and two hosts.
class StorageTest : public testing::Test {
 protected:
  explicit StorageTest(sim::SimulatedStorageOptions options = {.server_count = 4});

  // Writes `count` records of 1 MiB at distinct offsets, the last of them uncommitted, and returns that one.
  TestWrite write_records(const std::vector<size_t>& server_indexes, uint64_t count,
                          wire::Position previous = {});
  // Also resets the connections that a power loss left open, because the test hosts do not retry.
  void restart_server(size_t server_index);
  wire::ReplicaState get_state(size_t server_index);
  testing::AssertionResult check_replicas_are_identical();

  sim::Simulation simulation;
  sim::SimulatedStorage storage;
  sim::Node& admin = storage.get_admin_node();
  rpc::ClientPool& pool = storage.get_admin_pool();
  wire::LogLayout log = storage.create_log({0, 1, 2});
  TestHost first_host;
  TestHost second_host;
};

}  // namespace handoff::storage
