// Sends requests to two storage servers that share a log. No request may lower the promised epoch, and after
// a crash or a power loss a server must recover the same identity and replica state. Only the power loss
// must make a confirmed replica unconfirmed.

#include "base/memory/checksum.h"
#include "protocol/membership.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/methods/storage_methods.h"
#include "protocol/position.h"
#include "storage/messages/peer_methods.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/fuzz/payload.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/require_success.h"

namespace handoff::fuzz {
namespace {

using test::require_success;

constexpr int kMaxRequestCount = 24;
constexpr std::string_view kHolder = "holder { host_name: 'host-0' incarnation: 1 }";

BufferList create_record_payloads(wire::AppendRequest& request) {
  BufferList payload;
  for (wire::LogRecord& record : *request.mutable_records()) {
    payload.push_back(create_payload(record.extents()));
    // Only an edit of the checksum field makes it wrong.
    record.set_payload_crc32c(record.payload_crc32c() ^ compute_crc32c(payload.back().as_span()));
  }
  return payload;
}

class StorageFuzzer {
 public:
  explicit StorageFuzzer(FuzzInput& input) : input_(input) {}

  void run_requests() {
    for (int count = 0; count < kMaxRequestCount && input_.remaining_bytes() > 0; ++count) {
      server_index_ ^= input_.consume_rare_flag() ? 1 : 0;
      state_ = probe_replica();
      (this->*input_.PickValueInArray({&StorageFuzzer::send_append, &StorageFuzzer::send_host_request,
                                       &StorageFuzzer::send_controller_request,
                                       &StorageFuzzer::send_peer_request}))();
      const wire::ReplicaState state = probe_replica();
      HANDOFF_CHECK(!state.has_membership() || state.promised_epoch() >= state_.promised_epoch(),
                    "promised_epoch={} previous_epoch={}", state.promised_epoch(), state_.promised_epoch());
    }
  }

  void check_recovery() {
    simulation_.run_for(100ms);
    wire::ReplicaState expected = probe_replica();
    const uint64_t server_id = storage_.get_server(server_index_).server_id();
    storage_.get_node(server_index_).kill();
    check_state_after_restart(server_id, expected);

    if (expected.has_membership() && expected.trust() == wire::REPLICA_TRUST_CONFIRMED) {
      expected.set_trust(wire::REPLICA_TRUST_UNCONFIRMED);
    }
    storage_.get_node(server_index_).cut_power();
    check_state_after_restart(server_id, expected);
  }

 private:
  void check_state_after_restart(uint64_t server_id, const wire::ReplicaState& state) {
    const std::string expected = describe_durable_state(server_id, state);
    storage_.restart_server(server_index_);
    simulation_.get_topology().reset_connections(storage_.get_admin_node(), storage_.get_node(server_index_));
    simulation_.run_for(1ms);
    const std::string recovered =
        describe_durable_state(storage_.get_server(server_index_).server_id(), probe_replica());
    HANDOFF_CHECK(recovered == expected, "recovered={} expected={}", recovered, expected);
  }

  wire::ReplicaState probe_replica() {
    return require_success(storage_.probe_replica(server_index_, LogId(log_.log_id()))).state();
  }

  static std::string describe_durable_state(uint64_t server_id, wire::ReplicaState state) {
    state.clear_committed();
    state.clear_lease_remaining_ns();
    state.clear_previous_leases_remaining_ns();
    return fmt::format("{:x} {}", server_id, state.ShortDebugString());
  }

  // Returns an empty response after an error.
  template <typename Request, typename Response, typename... Args>
  Response send_request(const rpc::Method<Request, Response>& method, fmt::format_string<Args...> format,
                        Args&&... args) {
    std::string text = fmt::format(format, std::forward<Args>(args)...);
    if constexpr (requires { Request().log_id(); }) {
      text += fmt::format(" log_id: {}", log_.log_id());
    }
    auto request = input_.consume_message<Request>(text);
    const wire::StorageServer server = storage_.get_server(server_index_);
    // A higher witnessed counter quarantines a server by design.
    if constexpr (requires { request.witness(); }) {
      request.clear_witness();
      request.mutable_witness()->set_server_id(server.server_id());
    } else {
      request.set_server_id(request.server_id() % 16);
    }
    BufferList payload;
    if constexpr (std::same_as<Request, wire::AppendRequest>) {
      payload =
          input_.consume_rare_flag() ? BufferList{input_.consume_buffer()} : create_record_payloads(request);
    }
    rpc::Client& client =
        storage_.get_admin_pool().get_client(wire::get_log_endpoint(server, LogId(log_.log_id())));
    const auto reply = storage_.get_admin_node().run(client.call(method, request, 1s, payload));
    return reply ? reply->message : Response();
  }

  void send_append() {
    const wire::Position previous =
        wire::decode_position(input_.consume_rare_flag() ? state_.committed() : state_.last());
    const Epoch epoch{std::max<uint64_t>(state_.promised_epoch(), 1) + input_.consume_index(2)};
    const Sequence commit_sequence = input_.ConsumeBool() ? previous.sequence : Sequence();
    // No start has this ID, so an unconfirmed replica refuses the append.
    const std::string_view confirmed_start = input_.consume_rare_flag() ? "confirmed_start_id: 2" : "";
    send_request(wire::kAppend,
                 "{0} {8} membership_number: {1} epoch: {2} previous {{ epoch: {3} sequence: {4} }} "
                 "commit_sequence: {5} records {{ position {{ epoch: {2} sequence: {6} }} "
                 "extents {{ offsets: [{7}, 65536] lengths: [4096, 8192] kinds: [1, 2] }} }}",
                 kHolder, state_.membership().number(), epoch, previous.epoch, previous.sequence,
                 commit_sequence, previous.sequence + 1, input_.consume_index(32) * kSectorSize,
                 confirmed_start);
  }

  void send_host_request() {
    const Epoch epoch{state_.promised_epoch()};
    switch (input_.consume_index(6)) {
      case 0:
        send_request(wire::kFence, "{} membership_number: 1 epoch: {} max_promised_epoch: {}", kHolder,
                     epoch + 3, epoch);
        break;
      case 1:
        send_request(wire::kRead, "length: 131072 minimum {{ {} }}", state_.last().ShortDebugString());
        break;
      case 2:
        send_request(wire::kReadTail, "epoch: {} first_sequence: 1", epoch);
        break;
      case 3:
        send_request(wire::kCatchUp, "urgency: {} source {{ {} }}", input_.consume_index(4),
                     storage_.get_server(1 - server_index_).ShortDebugString());
        break;
      case 4:
        send_request(wire::kHeartbeat, "{} dropped_leases {{ log_id: {} epoch: {} }}", kHolder, log_.log_id(),
                     epoch);
        break;
      default:
        send_request(wire::kRequestCredit, "{} traffic_class: TRAFFIC_CLASS_WRITEBACK byte_count: 4096",
                     kHolder);
    }
  }

  void send_controller_request() {
    wire::Membership membership = log_.membership();
    membership.set_number(state_.membership().number() + 1);
    switch (input_.consume_index(10)) {
      case 0:
        send_request(wire::kProbe, "");
        break;
      case 1:
        send_request(wire::kCreateLog, "membership {{ {} }}", membership.ShortDebugString());
        break;
      case 2:
        send_request(wire::kSetMembership, "membership {{ {} }}", membership.ShortDebugString());
        break;
      case 3:
        send_request(wire::kDeleteLog, "excluding_membership_number: {}", membership.number());
        break;
      case 4:
        send_request(wire::kListLogs, "");
        break;
      case 5:
        send_request(wire::kResolvePartialCopy, "action: {}", input_.consume_index(5));
        break;
      case 6:
        send_request(wire::kTestWrite, "");
        break;
      case 7:
        send_request(wire::kSetLabel, "label: 'label'");
        break;
      case 8:
        send_request(wire::kRecoverSectors, "length: {} source {{ {} }}", input_.consume_index(2) * kMiB,
                     storage_.get_server(1 - server_index_).ShortDebugString());
        break;
      default:
        send_request(wire::kCompareReplicas, "length: 1048576 minimum {{ {} }}",
                     state_.last().ShortDebugString());
    }
  }

  void send_peer_request() {
    switch (input_.consume_index(6)) {
      case 0:
        export_id_ = send_request(wire::kBeginExport, "").export_id();
        break;
      case 1:
        send_request(wire::kReadExportPage, "export_id: {}", export_id_);
        break;
      case 2:
        send_request(wire::kReadExportTail, "export_id: {} first_sequence: {}", export_id_,
                     state_.last().sequence());
        break;
      case 3:
        send_request(wire::kEndExport, "export_id: {}", export_id_);
        break;
      case 4:
        send_request(wire::kReadPage, "length: 131072 content: PAGE_CONTENT_CHECKSUMS allows_lagging: {}",
                     input_.ConsumeBool());
        break;
      default:
        send_request(wire::kRecordCounters,
                     "name: 'storage-9' server_id: 9 witnesses {{ start_id: 1 durable_counter: 5 }}");
    }
  }

  FuzzInput& input_;
  sim::Simulation simulation_;
  sim::SimulatedStorage storage_{simulation_, {.server_count = 2, .shard_count = 1}};
  const wire::LogLayout log_ = storage_.create_log();
  size_t server_index_ = 0;
  // The state of the addressed replica before the current request.
  wire::ReplicaState state_;
  uint64_t export_id_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  StorageFuzzer fuzzer(input);
  fuzzer.run_requests();
  fuzzer.check_recovery();
  return 0;
}

}  // namespace handoff::fuzz
