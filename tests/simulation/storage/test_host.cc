#include "tests/simulation/storage/test_host.h"

#include "base/memory/checksum.h"
#include "protocol/extents.h"
#include "replication/repair/repair.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::storage {
namespace {

BufferList make_payload(const TestWrite& write) {
  return write.seed == 0 ? BufferList() : BufferList{write.get_data()};
}

}  // namespace

Buffer TestWrite::get_data() const {
  return seed == 0 ? Buffer::allocate_zeroed(range.length) : sim::generate_test_data(range.length, seed);
}

TestHost::TestHost(sim::Simulation& simulation, sim::SimulatedStorage& storage, const std::string& name,
                   bool has_identity)
    : node(simulation.add_node(
          name, {.identity = has_identity ? std::optional(PeerIdentity{Role::kHost, name}) : std::nullopt})),
      storage_(storage),
      clients_(node.get_runtime()) {
  holder.set_host_name(name);
  holder.set_incarnation(1);
}

wire::AppendRequest TestHost::make_append(const TestWrite& write) {
  wire::AppendRequest request;
  request.set_epoch(write.epoch);
  *request.mutable_previous() = wire::encode_position(write.previous);
  request.set_commit_sequence(write.commit_sequence);
  request.set_traffic_class(write.traffic_class);
  wire::LogRecord& record = *request.add_records();
  *record.mutable_position() = wire::encode_position(write.get_position());
  wire::add_extent(*record.mutable_extents(),
                   {write.range, write.seed == 0 ? ExtentKind::kZero : ExtentKind::kData});
  record.set_payload_crc32c(compute_crc32c(concatenate_buffers(make_payload(write)).as_span()));
  return request;
}

wire::FenceRequest TestHost::make_fence(Epoch epoch) {
  wire::FenceRequest request;
  request.set_epoch(epoch);
  request.set_max_promised_epoch(epoch - 3);
  return request;
}

wire::ReadRequest TestHost::make_read(wire::Position minimum, ByteRange range) {
  wire::ReadRequest request;
  *request.mutable_minimum() = wire::encode_position(minimum);
  request.set_offset(range.offset);
  request.set_length(range.length);
  return request;
}

Task<Result<rpc::Reply<wire::LogResponse>>> TestHost::start_append(size_t server_index,
                                                                   const TestWrite& write) {
  return start_call(server_index, wire::kAppend, make_append(write), make_payload(write));
}

wire::LogStatus TestHost::append_record(size_t server_index, const TestWrite& write) {
  return call(server_index, wire::kAppend, make_append(write), make_payload(write)).status();
}

void TestHost::replicate_record(const std::vector<size_t>& server_indexes, const TestWrite& write) {
  for (const size_t index : server_indexes) {
    EXPECT_EQ(append_record(index, write), wire::LOG_STATUS_OK) << "server_index=" << index;
  }
}

wire::LogResponse TestHost::fence_replica(size_t server_index, Epoch epoch) {
  return call(server_index, wire::kFence, make_fence(epoch));
}

testing::AssertionResult TestHost::check_data(size_t server_index, const TestWrite& write,
                                              std::optional<wire::Position> minimum) {
  const auto reply =
      try_call(server_index, wire::kRead, make_read(minimum.value_or(write.get_position()), write.range));
  if (!reply) {
    return sim::check_success(reply);
  }
  if (reply->message.status() != wire::LOG_STATUS_OK) {
    return testing::AssertionFailure() << wire::LogStatus_Name(reply->message.status());
  }
  const Buffer actual = concatenate_buffers(reply->payload);
  if (actual.as_string_view() != concatenate_buffers(make_payload(write)).as_string_view() ||
      compute_crc32c(actual.as_span()) != reply->message.payload_crc32c()) {
    return testing::AssertionFailure() << "data or checksum differs: expected seed=" << write.seed;
  }
  return testing::AssertionSuccess();
}

StorageTest::StorageTest(sim::SimulatedStorageOptions options)
    : storage(simulation, options),
      first_host(simulation, storage, "host-0", options.has_identities),
      second_host(simulation, storage, "host-1", options.has_identities) {
  first_host.log = log;
  second_host.log = log;
}

TestWrite StorageTest::write_records(const std::vector<size_t>& server_indexes, uint64_t count,
                                     wire::Position previous) {
  TestWrite write;
  for (uint64_t index = 0; index < count; ++index) {
    write = {.previous = previous,
             .seed = 100 + previous.sequence,
             .range = {previous.sequence * kMiB, kMiB},
             .commit_sequence = previous.sequence};
    first_host.replicate_record(server_indexes, write);
    previous = write.get_position();
  }
  return write;
}

void StorageTest::restart_server(size_t server_index) {
  storage.restart_server(server_index);
  for (sim::Node* client : {&admin, &first_host.node, &second_host.node}) {
    simulation.get_topology().reset_connections(*client, storage.get_node(server_index));
  }
  simulation.run_for(1ms);
}

wire::ReplicaState StorageTest::get_state(size_t server_index) {
  return storage.probe_replica(server_index, LogId(log.log_id())).value().state();
}

testing::AssertionResult StorageTest::check_replicas_are_identical() {
  const auto comparison = admin.run(repair::compare_replicas(pool, log));
  if (comparison && !comparison->findings.empty()) {
    return testing::AssertionFailure() << comparison->findings.front().ShortDebugString();
  }
  return sim::check_success(comparison);
}

}  // namespace handoff::storage
