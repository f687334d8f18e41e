#pragma once

#include <gmock/gmock.h>

#include "tests/simulation/controller/idle_hypervisor.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/controller/simulated_controllers.h"
#include "tests/support/fleet/simulated_host.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::sim {

struct FleetOptions {
  size_t host_count = 4;
  size_t server_count = 3;
  uint64_t max_vm_count = 0;
  uint64_t seed = get_seed();
  // By host index. The other hosts have no limit.
  std::vector<uint64_t> vm_memory_capacities;
  // Of each storage server.
  size_t shard_count = 1;
  // Of the storage servers and the hosts.
  wire::Platform platform = wire::PLATFORM_PHYSICAL;
  // Of each host's link. 0 is unlimited.
  uint64_t host_bytes_per_second = 0;
  // Unless it is 0, host i and server i are in "zone-<i % zone_count>".
  size_t zone_count = 0;
  // Each host serves libvirt's hook on "/<name>/hook.sock".
  bool has_hook_sockets = false;
};

// Production controllers, hosts and storage servers. Host i is "host-i" and has the label rack=<i / 2>.
// Requests are written in protobuf's text format. Every method that calls the API runs the simulation.
class ControllerTest : public testing::Test {
 protected:
  explicit ControllerTest(FleetOptions options = {});
  ~ControllerTest() override;

  static std::string encode_request(const std::string& method_name, const std::string& text);

  template <typename Response = wire::Empty>
  Task<Result<Response>> call_async(std::string method_name, std::string request_text) {
    // Unknown fields survive the round trip, so one message type can carry every request.
    wire::Empty request;
    request.ParseFromString(encode_request(method_name, request_text));
    return controllers.call_unary<Response>(std::move(method_name), request);
  }
  template <typename Response = wire::Empty>
  Result<Response> try_call(const std::string& method_name, const std::string& request_text = "") {
    return simulation.run(call_async<Response>(method_name, request_text));
  }
  // Throws, which fails the test, if the call fails.
  template <typename Response = wire::Empty>
  Response call(const std::string& method_name, const std::string& request_text = "") {
    return get_value(try_call<Response>(method_name, request_text));
  }
  // Starts the call and ignores its result.
  void start_call(const std::string& method_name, const std::string& request_text);
  testing::AssertionResult is_refused(const std::string& method_name, const std::string& request_text,
                                      ErrorCode expected_code, const std::string& expected_text);

  template <typename T>
  static T get_value(Result<T> result) {
    if (!result) {
      throw std::runtime_error(result.error().message);
    }
    return std::move(*result);
  }

  // Evaluates `predicate`, which may call the API, every 100 ms.
  [[nodiscard]] bool wait_until(const std::function<bool()>& predicate, Duration timeout = 60s);
  void restart_leader();
  void restore_backup(const MemoryMetadataStore::Backup& backup);

  // Creates a VM on a new disk of the same name. An empty host_name lets the controller choose.
  Task<Result<v1::Vm>> create_vm_async(std::string name, std::string host_name, std::string base_image = "");
  v1::Vm create_vm(const std::string& name, const std::string& host_name, const std::string& base_image = "");
  // The VMs are named "<host_name>.<index>".
  void create_vms(const std::string& host_name, size_t vm_count, const std::string& base_image = "");
  v1::Vm get_vm(const std::string& name) { return call<v1::Vm>("GetVm", "name: '" + name + "'"); }
  v1::Host get_host(const std::string& name) { return call<v1::Host>("GetHost", "name: '" + name + "'"); }
  // Whether exactly one copy of the VM runs, on the host that the controller names.
  bool is_running_as_recorded(const std::string& name);
  v1::Drain wait_for_drain(DrainId drain_id);
  v1::Drain run_drain(const std::string& request_text);

  // The key of `chunks` is the offset.
  using Chunks = std::map<uint64_t, std::string>;
  static SimulatedControllers::Messages encode_import(const std::string& name, uint64_t size,
                                                      const Chunks& chunks);
  void import_image(const std::string& name, uint64_t size = kMiB, const Chunks& chunks = {});
  Chunks export_volume(const std::string& request_text);
  // Writes through NBD with FUA.
  Result<> write_disk(const v1::Attachment& attachment, uint64_t offset, const std::string& data);
  // Without that of the catalog.
  size_t count_replicas(size_t server_index);

  Simulation simulation;
  GuestTable guests;
  SimulatedControllers controllers;
  SimulatedStorage storage;
  std::deque<SimulatedHost> hosts;
};

}  // namespace handoff::sim
