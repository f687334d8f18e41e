#pragma once

#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/controller/simulated_controllers.h"
#include "tests/support/fleet/simulated_host.h"
#include "tests/support/memory_history_sink.h"
#include "tools/bench/scenario/scenario.h"

namespace handoff::sim {

// The simulated machines. A scenario's caps apply on top of these rates, of which the daemons know nothing.
struct Hardware {
  uint64_t device_bytes_per_second = 200 * kMiB;
  uint64_t link_bytes_per_second = 1250'000'000;
  // The hosts have the scenario's link_bandwidth as their --link-speed.
  bool is_link_speed_known = false;
};

// The [fleet] of a scenario in one simulation, with the production stand-in guests.
class ScenarioFleet {
 public:
  // Runs until every node has registered.
  ScenarioFleet(const bench::Fleet& fleet, Hardware hardware, uint64_t seed);
  ~ScenarioFleet();

  Node& get_operator_node() { return storage.get_admin_node(); }
  // On the clock of the histories and of the controller.
  int64_t get_wall_time_ns() {
    return get_operator_node().get_clock().get_wall_time().time_since_epoch() / 1ns;
  }
  uint64_t get_device_bandwidth() const { return device_bandwidth_; }

  template <typename Response = wire::Empty, typename Request = wire::Empty>
  Task<Result<Response>> call_api(const std::string& method_name, Request request = {}) {
    return controllers.call_unary<Response>(method_name, std::move(request));
  }

  Simulation simulation;
  guest::MemoryHistorySink history{[this] { return Duration(get_wall_time_ns()); }};
  SimulatedControllers controllers;
  SimulatedStorage storage;
  std::deque<SimulatedHost> hosts;

 private:
  void add_host(const bench::Fleet& fleet, const std::string& name, Hardware hardware);
  void set_link_delays(const bench::Fleet& fleet);

  uint64_t device_bandwidth_;
};

}  // namespace handoff::sim
