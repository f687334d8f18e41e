#include "tests/simulation/controller/controller_test.h"

#include <google/protobuf/text_format.h>

#include "base/common/log.h"
#include "host/nbd/client.h"
#include "protocol/catalog_ids.h"
#include "replication/repair/repair.h"

namespace handoff::sim {

ControllerTest::ControllerTest(FleetOptions options)
    : simulation(options.seed),
      controllers(simulation, 2, true),
      storage(simulation, {.server_count = options.server_count,
                           .shard_count = options.shard_count,
                           .platform = options.platform,
                           .has_identities = true,
                           .controller_addresses = controllers.get_addresses(),
                           .zone_count = options.zone_count}) {
  options.vm_memory_capacities.resize(options.host_count);
  for (size_t index = 0; index < options.host_count; ++index) {
    const std::string name = fmt::format("host-{}", index);
    const auto create_hypervisors = [this, name](Runtime&, size_t) {
      attachment::Hypervisors hypervisors;
      hypervisors[wire::VmSpec::kWorkload] = create_idle_hypervisor(guests, name);
      hypervisors[wire::VmSpec::kQemu] = create_idle_hypervisor(guests, name);
      return hypervisors;
    };
    hosts.emplace_back(
        simulation, 1,
        host::HostOptions{.name = name,
                          .platform = options.platform,
                          .controller_addresses = controllers.get_addresses(),
                          .hook_socket_path = options.has_hook_sockets ? "/" + name + "/hook.sock" : "",
                          .cache = {.capacity_bytes = 4 * kMiB},
                          .labels = {{"rack", std::to_string(index / 2)}},
                          .zone = get_zone_name(index, options.zone_count),
                          .vm_memory_capacity_bytes = options.vm_memory_capacities[index],
                          .max_vm_count = options.max_vm_count,
                          .create_hypervisors = create_hypervisors},
        options.host_bytes_per_second);
  }
  simulation.run_for(1500ms);
  if (options.server_count >= wire::kReplicaCount) {
    controllers.wait_for_catalog();
  }
}

ControllerTest::~ControllerTest() { simulation.get_default_node().kill(); }

std::string ControllerTest::encode_request(const std::string& method_name, const std::string& text) {
  const auto* method = v1::NameRequest::descriptor()->file()->service(0)->FindMethodByName(method_name);
  HANDOFF_CHECK(method != nullptr, "unknown method: method_name={}", method_name);
  const std::unique_ptr<google::protobuf::Message> request(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(method->input_type())->New());
  HANDOFF_CHECK(google::protobuf::TextFormat::ParseFromString(text, request.get()), "invalid request: {}",
                text);
  return request->SerializeAsString();
}

void ControllerTest::start_call(const std::string& method_name, const std::string& request_text) {
  simulation.get_default_node().spawn(
      [=, this](Runtime&) -> Task<> { std::ignore = co_await call_async(method_name, request_text); });
}

testing::AssertionResult ControllerTest::is_refused(const std::string& method_name,
                                                    const std::string& request_text, ErrorCode expected_code,
                                                    const std::string& expected_text) {
  const auto result = try_call(method_name, request_text);
  if (!result && result.error().message.find(expected_text) == std::string::npos) {
    return testing::AssertionFailure() << "unexpected message: " << result.error().message;
  }
  return check_error(result, expected_code);
}

bool ControllerTest::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = simulation.get_elapsed_time() + timeout;
  while (!predicate()) {
    if (simulation.get_elapsed_time() >= deadline) {
      return false;
    }
    simulation.run_for(100ms);
  }
  return true;
}

void ControllerTest::restart_leader() {
  ASSERT_TRUE(simulation.run_until([this] { return controllers.find_leader().has_value(); }));
  controllers.get_node(*controllers.find_leader()).restart();
}

void ControllerTest::restore_backup(const MemoryMetadataStore::Backup& backup) {
  controllers.get_store().restore_backup(backup);
  for (Node* node : controllers.get_nodes()) {
    node->restart();
  }
}

Task<Result<v1::Vm>> ControllerTest::create_vm_async(std::string name, std::string host_name,
                                                     std::string base_image) {
  CO_RETURN_IF_ERROR(co_await call_async(
      "CreateDisk", fmt::format("name: '{}' size: {} base_image: '{}'", name, kGiB, base_image)));
  co_return co_await call_async<v1::Vm>(
      "CreateVm",
      fmt::format("spec {{ name: '{0}' workload {{}} }} disks: '{0}' host: '{1}'", name, host_name));
}

v1::Vm ControllerTest::create_vm(const std::string& name, const std::string& host_name,
                                 const std::string& base_image) {
  return get_value(simulation.run(create_vm_async(name, host_name, base_image)));
}

void ControllerTest::create_vms(const std::string& host_name, size_t vm_count,
                                const std::string& base_image) {
  for (size_t index = 0; index < vm_count; ++index) {
    create_vm(fmt::format("{}.{}", host_name, index), host_name, base_image);
  }
}

bool ControllerTest::is_running_as_recorded(const std::string& name) {
  const v1::Vm vm = get_vm(name);
  return vm.state() == v1::VM_STATE_RUNNING && guests.running_guests.count(name) == 1 &&
         guests.running_guests.find(name)->second.host_name == vm.host();
}

v1::Drain ControllerTest::wait_for_drain(DrainId drain_id) {
  return call<v1::Drain>("GetDrain", fmt::format("id: {} wait_ns: 60000000000", drain_id));
}

v1::Drain ControllerTest::run_drain(const std::string& request_text) {
  return wait_for_drain(DrainId(call<v1::Drain>("StartDrain", request_text).id()));
}

SimulatedControllers::Messages ControllerTest::encode_import(const std::string& name, uint64_t size,
                                                             const Chunks& chunks) {
  SimulatedControllers::Messages requests{
      encode_request("ImportImage", fmt::format("header {{ name: '{}' size: {} }}", name, size))};
  for (const auto& [offset, data] : chunks) {
    v1::ImportImageRequest request;
    request.mutable_chunk()->set_offset(offset);
    request.mutable_chunk()->set_data(data);
    requests.push_back(request.SerializeAsString());
  }
  requests.push_back(encode_request("ImportImage", "finish: true"));
  return requests;
}

void ControllerTest::import_image(const std::string& name, uint64_t size, const Chunks& chunks) {
  get_value(simulation.run(controllers.call_leader("ImportImage", encode_import(name, size, chunks))));
}

ControllerTest::Chunks ControllerTest::export_volume(const std::string& request_text) {
  Chunks chunks;
  const std::string request = encode_request("ExportVolume", request_text);
  for (const std::string& message :
       get_value(simulation.run(controllers.call_leader("ExportVolume", {request})))) {
    v1::DataChunk chunk;
    chunk.ParseFromString(message);
    if (chunk.data().empty()) {
      continue;
    }
    const bool is_adjacent =
        !chunks.empty() && chunks.rbegin()->first + chunks.rbegin()->second.size() == chunk.offset();
    (is_adjacent ? chunks.rbegin()->second : chunks[chunk.offset()]) += chunk.data();
  }
  return chunks;
}

Result<> ControllerTest::write_disk(const v1::Attachment& attachment, uint64_t offset,
                                    const std::string& data) {
  return simulation.get_topology().find_node(attachment.host())->run([&](Runtime& runtime) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto device,
                        co_await nbd::connect_to_uri(runtime.get_network(), attachment.nbd_uri()));
    co_return co_await device->write(offset, Buffer::copy_from(data), true);
  });
}

size_t ControllerTest::count_replicas(size_t server_index) {
  const auto replicas = get_value(storage.get_admin_node().run(
      repair::list_logs(storage.get_admin_pool(), storage.get_server(server_index))));
  return replicas.size() -
         std::ranges::count_if(replicas, wire::is_catalog_log_id, &repair::ReplicaSummary::log_id);
}

}  // namespace handoff::sim
