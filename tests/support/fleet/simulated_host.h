#pragma once

#include "host/host.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

// A production host on a new node that is named options.name and has an identity, as with TLS.
// Inject faults through get_node().
class SimulatedHost {
 public:
  // Sets the listen address and the directories of `options`.
  SimulatedHost(Simulation& simulation, size_t shard_count, host::HostOptions options,
                uint64_t network_bytes_per_second = 0, RuntimeDecorator decorate_runtimes = {});
  // Kills the host.
  ~SimulatedHost() { node_.kill(); }
  SimulatedHost(const SimulatedHost&) = delete;
  SimulatedHost& operator=(const SimulatedHost&) = delete;

  Node& get_node() const { return node_; }
  // A change takes effect at the next start.
  host::HostOptions& get_options() { return options_; }
  const std::string& get_name() const { return options_.name; }
  const std::string& get_address() const { return options_.listen_address; }

  // SIGTERM. The future is set when the process has ended, for any cause.
  Future<bool> request_stop();
  bool is_stopping() const { return stop_requested_.is_ready() && !exited_.is_ready(); }

 private:
  Task<> run_process();

  Scheduler& scheduler_;
  Node& node_;
  host::HostOptions options_;
  // Both belong to the current or the latest process.
  Future<bool> stop_requested_;
  Future<bool> exited_;
};

}  // namespace handoff::sim
