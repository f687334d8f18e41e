#include "tests/simulation/scenario/scenario_fleet.h"

#include "base/common/units.h"
#include "base/emulation/shaped_network.h"
#include "host/hypervisor/workload/workload_driver.h"
#include "protocol/limits.h"
#include "tests/simulation/scale/memory_store.h"
#include "tests/support/require_success.h"
#include "tools/guest/guest_service.h"

namespace handoff::sim {
namespace {

using cluster::NodeRole;
using test::require_success;

// A full buffer of a switch port.
constexpr Duration kSwitchQueueDelay = 2ms;

class RoleOptions {
 public:
  RoleOptions(const bench::Fleet& fleet, const std::string& role_name)
      : options_(fleet.daemon_options.at(role_name)) {}

  uint64_t get_number(const std::string& name, uint64_t default_value) const {
    return options_.contains(name) ? require_success(parse_integer(options_.at(name))) : default_value;
  }
  Duration get_duration(const std::string& name, Duration default_value) const {
    return options_.contains(name) ? require_success(parse_duration(options_.at(name))) : default_value;
  }

 private:
  const cluster::DaemonOptions& options_;
};

// A cap of 0 is none.
uint64_t apply_cap(uint64_t rate, uint64_t cap) { return cap == 0 ? rate : std::min(rate, cap); }

// The emulation of --link-bandwidth, which real processes use too. A bandwidth of 0 is unlimited.
RuntimeDecorator emulate_link(uint64_t bytes_per_second) {
  if (bytes_per_second == 0) {
    return {};
  }
  return [bytes_per_second](const std::vector<Runtime*>& runtimes) {
    struct Emulation {
      daemon::ShapedLink link;
      std::deque<daemon::ShapedRuntime> runtimes{};

      explicit Emulation(uint64_t bandwidth) : link(bandwidth, 0s) {}
    };
    const auto emulation = std::make_shared<Emulation>(bytes_per_second);
    std::vector<std::shared_ptr<Runtime>> decorators;
    decorators.reserve(runtimes.size());
    for (Runtime* runtime : runtimes) {
      decorators.emplace_back(emulation, &emulation->runtimes.emplace_back(*runtime, emulation->link));
    }
    return decorators;
  };
}

controller::ControllerOptions make_controller_options(const bench::Fleet& fleet) {
  const RoleOptions role(fleet, "controller");
  controller::ControllerOptions options;
  options.node_timeout = role.get_duration("node-timeout", options.node_timeout);
  options.storage_down_timeout = role.get_duration("storage-down-timeout", options.storage_down_timeout);
  options.replica_scan_interval = role.get_duration("replica-scan-interval", options.replica_scan_interval);
  return options;
}

SimulatedStorageOptions make_storage_options(const bench::Fleet& fleet, Hardware hardware,
                                             const SimulatedControllers& controllers) {
  const RoleOptions role(fleet, "storage");
  return {.server_count = fleet.node_counts.at(NodeRole::kStorage),
          .shard_count = role.get_number("shards", 2),
          .capacity_bytes = role.get_number("capacity", 256 * kGiB),
          .limits_growth = storage::ServerOptions().limits_growth,
          .device_bytes_per_second = role.get_number("device-bandwidth", 0),
          .device_operations_per_second = role.get_number("device-iops", 0),
          .added_sync_latency = role.get_duration("sync-latency", 0s),
          .network_bytes_per_second = hardware.link_bytes_per_second,
          .decorate_runtimes = emulate_link(fleet.storage_link_bandwidth),
          .scrub_bytes_per_second = storage::ServerOptions().scrub_bytes_per_second,
          .disk = {.bytes_per_second = hardware.device_bytes_per_second},
          .open_index = open_memory_store,
          .has_identities = true,
          .controller_addresses = controllers.get_addresses()};
}

cache::CacheOptions make_cache_options(const RoleOptions& role) {
  cache::CacheOptions cache;
  cache.capacity_bytes = role.get_number("cache-size", cache.capacity_bytes);
  cache.max_dirty_bytes = role.get_number("max-dirty", cache.max_dirty_bytes);
  cache.max_dirty_bytes_per_disk = role.get_number("max-dirty-per-disk", cache.max_dirty_bytes_per_disk);
  cache.max_dirty_age = role.get_duration("max-dirty-age", cache.max_dirty_age);
  return cache;
}

std::string get_guest_address(size_t shard_index) { return fmt::format("unix:/guest-{}.sock", shard_index); }

}  // namespace

ScenarioFleet::ScenarioFleet(const bench::Fleet& fleet, Hardware hardware, uint64_t seed)
    : simulation(seed),
      controllers(simulation, 1, /*has_identities=*/true, make_controller_options(fleet)),
      storage(simulation, make_storage_options(fleet, hardware, controllers)),
      device_bandwidth_(apply_cap(hardware.device_bytes_per_second,
                                  RoleOptions(fleet, "storage").get_number("device-bandwidth", 0))) {
  for (const std::string& name : fleet.list_node_names(NodeRole::kHost)) {
    add_host(fleet, name, hardware);
  }
  set_link_delays(fleet);
  simulation.run_for(2 * wire::kReportInterval);
}

ScenarioFleet::~ScenarioFleet() {
  get_operator_node().kill();
  hosts.clear();
}

void ScenarioFleet::add_host(const bench::Fleet& fleet, const std::string& name, Hardware hardware) {
  const RoleOptions role(fleet, "host");
  const auto create_hypervisors = [](Runtime& runtime, size_t shard_index) {
    attachment::Hypervisors hypervisors;
    hypervisors[wire::VmSpec::kWorkload] = workload::create_driver(runtime, get_guest_address(shard_index));
    return hypervisors;
  };
  const size_t shard_count = role.get_number("shards", 2);
  const SimulatedHost& host = hosts.emplace_back(
      simulation, shard_count,
      host::HostOptions{.name = name,
                        .controller_addresses = controllers.get_addresses(),
                        .cache = make_cache_options(role),
                        .link_bytes_per_second = hardware.is_link_speed_known ? fleet.host_link_bandwidth : 0,
                        .max_vm_count = role.get_number("max-vms", 0),
                        .create_hypervisors = create_hypervisors},
      hardware.link_bytes_per_second, emulate_link(fleet.host_link_bandwidth));
  for (size_t index = 0; index < shard_count; ++index) {
    const auto serve_guests = [this, name, index](Runtime& runtime) -> Task<> {
      guest::GuestService service({runtime, name, &history});
      require_success(service.listen(get_guest_address(index)));
      co_await sleep_until(kNoDeadline);
    };
    host.get_node().start_process(serve_guests, index);
  }
}

void ScenarioFleet::set_link_delays(const bench::Fleet& fleet) {
  std::vector<std::pair<Node*, Duration>> delays;
  delays.reserve(hosts.size() + storage.get_nodes().size());
  for (const SimulatedHost& host : hosts) {
    delays.emplace_back(&host.get_node(), RoleOptions(fleet, "host").get_duration("link-delay", 0s));
  }
  for (Node* node : storage.get_nodes()) {
    delays.emplace_back(node, RoleOptions(fleet, "storage").get_duration("link-delay", 0s));
  }
  for (const auto& [source, delay] : delays) {
    LinkOptions options{.max_shared_queue_delay = kSwitchQueueDelay};
    options.delay += delay;
    for (const auto& [destination, destination_delay] : delays) {
      if (destination != source) {
        simulation.get_topology().set_link_options(*source, *destination, options);
      }
    }
  }
}

}  // namespace handoff::sim
