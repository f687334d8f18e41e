#pragma once

#include "host/host.h"
#include "tests/support/fleet/simulated_launcher.h"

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

  // Precondition: the simulation has not run since the construction.
  void add_launcher() { launcher_.emplace(scheduler_, node_); }
  // Precondition: add_launcher was called.
  SimulatedLauncher& get_launcher() { return *launcher_; }
  bool has_daemon_crashed() const { return launcher_ && launcher_->has_crashed(); }
  // Like request_stop, but the daemon leaves its memory to the next one. Precondition: it has a launcher.
  Future<bool> request_reload();
  // SIGTERM. The future is set when the process has ended, for any cause.
  Future<bool> request_stop();
  bool is_stopping() const { return stop_requested_.is_ready() && !exited_.is_ready(); }

 private:
  Task<> run_process();

  Scheduler& scheduler_;
  Node& node_;
  host::HostOptions options_;
  std::optional<SimulatedLauncher> launcher_;
  // Both belong to the current or the latest process. The request's value is false for a reload.
  Future<bool> stop_requested_;
  Future<bool> exited_;
};

}  // namespace handoff::sim
