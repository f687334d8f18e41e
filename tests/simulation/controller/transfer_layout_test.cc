// An export or import follows the replicas that move while its client is suspended.

#include "replication/repair/repair.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

constexpr uint64_t kVolumeSize = 64 * kMiB;
constexpr size_t kReplicaCount = 3;

// Suspends the call after its second request or first response, until `resumption` is ready.
struct SuspendedStream : controller::ApiStream {
  Task<Result<>> read_message(google::protobuf::Message& message) override {
    if (read_count == 2) {
      is_suspended = true;
      co_await resumption.wait();
    }
    message.ParseFromString(requests.at(read_count++));
    co_return {};
  }

  Task<Result<>> write_message(const google::protobuf::Message& message) override {
    responses.push_back(message.SerializeAsString());
    is_suspended = true;
    co_await resumption.wait();
    co_return {};
  }

  SimulatedControllers::Messages requests;
  SimulatedControllers::Messages responses;
  size_t read_count = 0;
  bool is_suspended = false;
  Future<bool> resumption;
};

// The parameter selects new addresses for the same servers, instead of new servers.
class TransferLayoutTest : public ControllerTest, public testing::WithParamInterface<bool> {
 protected:
  TransferLayoutTest() : ControllerTest({.host_count = 1, .server_count = 2 * kReplicaCount}) {
    call_for_servers("DecommissionStorageServer", kReplicaCount);
    for (uint64_t offset = 0; offset < kVolumeSize; offset += kMiB) {
      expected_chunks[offset] = std::string(kBlockSize, 'a');
    }
  }

  void call_for_servers(const std::string& method_name, size_t first_index) {
    for (size_t index = first_index; index < first_index + kReplicaCount; ++index) {
      call(method_name, fmt::format("name: 'storage-{}'", index));
    }
  }

  // Unlike count_replicas, this includes the catalog, without which the controller stops its work.
  bool is_server_empty(size_t index) {
    return get_value(storage.get_admin_node().run(
                         repair::list_logs(storage.get_admin_pool(), storage.get_server(index))))
        .empty();
  }

  void move_replicas() {
    if (!GetParam()) {
      call_for_servers("RecommissionStorageServer", kReplicaCount);
      call_for_servers("DecommissionStorageServer", 0);
    }
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (GetParam()) {
        storage.get_options(index).listen_address = fmt::format("storage-{}:7001", index);
        storage.get_node(index).kill();
        storage.restart_server(index);
        simulation.run_for(3s);
      } else {
        ASSERT_TRUE(wait_until([&] { return is_server_empty(index); }));
        storage.get_node(index).kill();
      }
    }
  }

  void call_across_move(const std::string& method_name, SimulatedControllers::Messages requests) {
    stream->requests = std::move(requests);
    const size_t leader_index = controllers.find_leader().value();
    const Future<Result<>> result;
    controllers.get_node(leader_index).spawn([=, this](Runtime&) -> Task<> {
      result.set_value(
          co_await controllers.get_controller(leader_index).handle_api_call(method_name, stream));
    });
    ASSERT_TRUE(wait_until([&] { return stream->is_suspended; }));
    move_replicas();
    stream->resumption.set_value(true);
    ASSERT_OK(simulation.run(result.wait()));
  }

  Chunks export_across_move(const std::string& request_text) {
    call_across_move("ExportVolume", {encode_request("ExportVolume", request_text)});
    Chunks chunks;
    for (const std::string& message : stream->responses) {
      if (v1::DataChunk chunk; chunk.ParseFromString(message) && !chunk.data().empty()) {
        chunks[chunk.offset()] = chunk.data();
      }
    }
    return chunks;
  }

  std::shared_ptr<SuspendedStream> stream = std::make_shared<SuspendedStream>();
  Chunks expected_chunks;
};

TEST_P(TransferLayoutTest, ImportFollowsItsReplicas) {
  call_across_move("ImportImage", encode_import("base", kVolumeSize, expected_chunks));
  EXPECT_TRUE(export_volume("image: 'base'") == expected_chunks);
}

TEST_P(TransferLayoutTest, ImageExportFollowsItsReplicas) {
  import_image("base", kVolumeSize, expected_chunks);
  EXPECT_TRUE(export_across_move("image: 'base'") == expected_chunks);
}

TEST_P(TransferLayoutTest, DiskExportFollowsTheReplicasOfBothLayers) {
  import_image("base", kVolumeSize, expected_chunks);
  call("CreateDisk", "name: 'data' base_image: 'base'");
  auto& [offset, data] = *expected_chunks.rbegin();
  data.assign(kBlockSize, 'b');
  ASSERT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-0'"), offset, data));
  call("DetachDisk", "name: 'data'");
  EXPECT_TRUE(export_across_move("disk: 'data'") == expected_chunks);
}

INSTANTIATE_TEST_SUITE_P(Moves, TransferLayoutTest, testing::Bool());

}  // namespace
}  // namespace handoff::sim
