// Sends control requests, handoff requests and guest I/O to two hosts with real storage. The fuzzer itself
// can be the source of a handoff, so that it has a valid release. Both hosts must keep reporting a status.

#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "host/host.h"
#include "host/nbd/client.h"
#include "host/nbd/uri.h"
#include "ownership/ownership_group.h"
#include "protocol/layers.h"
#include "protocol/methods/host_methods.h"
#include "protocol/methods/migration_methods.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/fuzz/payload.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/require_success.h"

namespace handoff::fuzz {
namespace {

using test::require_success;

constexpr int kMaxStepCount = 12;
constexpr size_t kHostCount = 2;
constexpr Duration kStepTimeout = 100ms;

std::string get_host_name(size_t host_index) { return fmt::format("host-{}", host_index); }

Task<> run_host(Runtime& runtime, std::string name) {
  host::Host instance({&runtime},
                      {.name = name,
                       .listen_address = name + ":7100",
                       .data_directory = "/",
                       .socket_directory = "/",
                       .cache = {.capacity_bytes = 4 * kMiB},
                       .create_hypervisors = [](Runtime&, size_t) { return attachment::Hypervisors(); }});
  require_success(co_await instance.start(host::CleanStop(), [] {}));
  co_await sleep_until(kNoDeadline);
}

Task<Result<>> access_export(Network& network, std::string uri, ByteRange range) {
  CO_ASSIGN_OR_RETURN(const auto disk, co_await nbd::connect_to_uri(network, uri));
  if (range.end() > disk->get_size()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await disk->read(range));
  CO_RETURN_IF_ERROR(co_await disk->get_block_status(range, StatusScope::kAllExtents));
  co_return co_await disk->write(range.offset, Buffer::allocate_zeroed(range.length), false);
}

class HostFuzzer {
 public:
  explicit HostFuzzer(FuzzInput& input) : input_(input) {
    wire::VolumeLayout& base = *layout_.mutable_disks(0)->mutable_base();
    base = storage_.create_volume();
    base.add_sealed_positions();
    for (size_t index = 0; index < kHostCount; ++index) {
      hosts_.push_back(&simulation_.add_node(get_host_name(index)));
      hosts_.back()->start_process(
          [index](Runtime& runtime) { return run_host(runtime, get_host_name(index)); });
    }
    simulation_.run_for(10ms);
  }

  void run_steps() {
    for (int count = 0; count < kMaxStepCount && input_.remaining_bytes() > 0; ++count) {
      host_index_ ^= input_.consume_rare_flag() ? 1 : 0;
      (this->*input_.PickValueInArray({&HostFuzzer::send_group_request, &HostFuzzer::send_migration_request,
                                       &HostFuzzer::send_handoff_request, &HostFuzzer::access_exports}))();
    }
    simulation_.run_for(input_.consume_rare_flag() ? 6s : kStepTimeout);
    for (host_index_ = 0; host_index_ < kHostCount; ++host_index_) {
      get_host_status();
    }
  }

 private:
  rpc::Client& get_client() { return clients_.get_client({get_host_name(host_index_) + ":7100"}); }

  wire::HostStatus get_host_status() {
    return require_success(simulation_.run(get_client().call(wire::kGetHostStatus, wire::Empty(), 1s)))
        .message;
  }

  // Returns an empty response after an error.
  template <typename Request, typename Response, typename... Args>
  Response send_request(const rpc::Method<Request, Response>& method, fmt::format_string<Args...> format,
                        Args&&... args) {
    auto request = input_.consume_message<Request>(fmt::format(format, std::forward<Args>(args)...));
    BufferList payload;
    if constexpr (std::same_as<Request, wire::UpdateCacheRequest>) {
      payload = {create_payload(request.update().overlay_data()),
                 create_payload(request.update().base_data())};
      // Only an edit of the checksum field makes it wrong.
      request.set_payload_crc32c(request.payload_crc32c() ^ compute_crc32c(payload));
    }
    const auto reply = simulation_.run(get_client().call(method, request, kStepTimeout, payload));
    return reply ? reply->message : Response();
  }

  void send_group_request() {
    switch (input_.consume_index(8)) {
      case 0:
        send_request(wire::kCloseGroup, "group_id: {}", layout_.group_id());
        break;
      case 1:
        send_request(wire::kUpdateLayout, "layout {{ {} }}", layout_.ShortDebugString());
        break;
      case 2:
        send_request(wire::kDescribeGroup, "group_id: {}", layout_.group_id());
        send_request(wire::kReadConsole, "group_id: {}", layout_.group_id());
        break;
      case 6:
        seal_disk();
        break;
      case 7:
        // Like a merge, it gives the chain a new version.
        layout_.mutable_disks(0)->set_chain_version(layout_.disks(0).chain_version() + 1);
        send_request(wire::kUpdateLayout, "layout {{ {} }}", layout_.ShortDebugString());
        break;
      default:
        send_request(wire::kOpenGroup, "layout {{ {} }} mode: {}", layout_.ShortDebugString(),
                     input_.consume_index(4));
    }
  }

  // Unless the host answers, the later requests have the sealing layer.
  void seal_disk() {
    wire::DiskLayout& disk = *layout_.mutable_disks(0);
    if (wire::find_sealing_layer(disk) == nullptr) {
      (*disk.add_layers() = std::exchange(*disk.mutable_overlay(), storage_.create_volume()))
          .set_is_sealing(true);
      std::rotate(disk.mutable_layers()->pointer_begin(), disk.mutable_layers()->pointer_end() - 1,
                  disk.mutable_layers()->pointer_end());
    }
    if (send_request(wire::kSealDisks, "layout {{ {} }}", layout_.ShortDebugString()).has_layout()) {
      disk.mutable_layers(0)->clear_is_sealing();
      disk.mutable_layers(0)->add_sealed_positions();
    }
  }

  void send_migration_request() {
    const size_t migration_id = 1 + input_.consume_index(2);
    switch (input_.consume_index(4)) {
      case 0:
        send_request(wire::kGetMigration, "migration_id: {} group_id: {}", migration_id, layout_.group_id());
        break;
      case 1:
        send_request(wire::kCancelMigration, "migration_id: {} group_id: {}", migration_id,
                     layout_.group_id());
        break;
      default:
        send_request(
            wire::kStartMigration,
            "migration_id: {0} layout {{ {1} }} destination_host: '{2}' destination_address: '{2}:7100'",
            migration_id, layout_.ShortDebugString(), get_host_name(1 - host_index_));
        simulation_.run_for(input_.consume_index(256) * 500us);
    }
  }

  void send_handoff_request() {
    switch (input_.consume_index(7)) {
      case 0:
        handoff_id_ =
            send_request(wire::kPrepareHandoff, "migration_id: 1 layout {{ {} }} idle_timeout_ns: 2000000000",
                         layout_.ShortDebugString())
                .id()
                .ShortDebugString();
        break;
      case 1:
        send_request(wire::kUpdateCache,
                     "id {{ {} }} update {{ delta {{ from {{}} to {{}} is_everything_changed: {} "
                     "changed {{ offsets: 0 lengths: 4096 kinds: 1 }} }} "
                     "overlay_data {{ offsets: 0 lengths: 8192 kinds: 1 }} "
                     "overlay_holes {{ offsets: [8192, 16384] lengths: [8192, 65536] kinds: [2, 0] }} "
                     "base_offered {{ offsets: 16384 lengths: 16384 kinds: 1 }} "
                     "base_data {{ offsets: 16384 lengths: 4096 kinds: 1 }} }}",
                     handoff_id_, input_.ConsumeBool());
        break;
      case 2:
        if (const auto request = create_acquire_request()) {
          send_request(wire::kAcquireHandoff, "{}", *request);
        }
        break;
      case 3:
        send_request(wire::kCommitHandoff, "id {{ {} }}", handoff_id_);
        break;
      case 4:
        if (const auto request = create_acquire_request()) {
          send_request(wire::kCommitHandoff, "id {{ {} }} acquire {{ {} }}", handoff_id_, *request);
        }
        break;
      case 5:
        send_request(wire::kCheckHandoff, "{}", handoff_id_);
        break;
      default:
        send_request(wire::kAbortHandoff, "{}", handoff_id_);
    }
  }

  Task<Result<wire::Release>> acquire_and_release() {
    ownership::OwnershipGroup group(storage_pool_, layout_);
    CO_RETURN_IF_ERROR(co_await group.acquire_ownership(wire::OPEN_MODE_ACQUIRE));
    co_return co_await group.get_source().release_ownership(MigrationId(1), get_host_name(host_index_));
  }

  std::optional<std::string> create_acquire_request() {
    const auto release = simulation_.run(run_with_timeout(acquire_and_release(), kStepTimeout, "release"));
    if (!release) {
      return std::nullopt;
    }
    return fmt::format(
        "id {{ {} }} release {{ {} }} updates {{ update {{ delta {{ from {{}} to {{ {} }} }} }} }}",
        handoff_id_, release->ShortDebugString(), release->final_positions(1).position().ShortDebugString());
  }

  void access_exports() {
    sim::Node& node = *hosts_[host_index_];
    const ByteRange range{input_.consume_index(64) * kSectorSize,
                          (1 + input_.consume_index(64)) * kSectorSize};
    const wire::HostStatus status = get_host_status();
    for (const wire::GroupStatus& group : status.groups()) {
      for (const std::string& uri : group.nbd_uris()) {
        std::ignore = node.run(run_with_timeout(access_export(node.get_runtime().get_network(), uri, range),
                                                kStepTimeout, "guest I/O"));
      }
    }
  }

  FuzzInput& input_;
  sim::Simulation simulation_;
  sim::SimulatedStorage storage_{simulation_, {.server_count = 1, .shard_count = 1}};
  wire::GroupLayout layout_ = storage_.create_group();
  Runtime& runtime_ = simulation_.get_default_node().get_runtime();
  rpc::ClientPool clients_{runtime_};
  replication::StoragePool storage_pool_{runtime_, "source"};
  std::vector<sim::Node*> hosts_;
  size_t host_index_ = 0;
  // The HandoffId of the last prepare request, in text format.
  std::string handoff_id_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  HostFuzzer(input).run_steps();
  return 0;
}

}  // namespace handoff::fuzz
