#pragma once

#include "host/host_options.h"
#include "tests/support/simulator/memory_file.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

// Keeps a host's memory files through a crash of its daemon. Node::kill remains the crash of the machine.
class SimulatedLauncher {
 public:
  SimulatedLauncher(Scheduler& scheduler, Node& node) : scheduler_(scheduler), node_(node) {}

  // Gives a starting daemon the memory that a crash has left, or else empty memory.
  void prepare_start(host::HostOptions& options);

  // SIGKILL of the daemon, unless it is not running. Node::restart starts the next one. If the daemon's own
  // code calls it, the rest of that event-loop iteration still runs, but reaches neither a socket nor a
  // guest.
  void crash_daemon();
  // Calls crash_daemon at the daemon's step_count-th store to the cache region from now on. 0 cancels that.
  void crash_after_steps(uint64_t step_count) { remaining_step_count_ = step_count; }
  // For cache::publication_step_observer.
  void record_step();
  // From crash_daemon until the next start.
  bool has_crashed() const { return retained_.has_value(); }

 private:
  struct Memory {
    MemoryFile cache;
    MemoryFile records;
    uint64_t boot_index = 0;
  };

  bool is_daemon_executing() const;

  Scheduler& scheduler_;
  Node& node_;
  std::optional<Memory> memory_;
  std::optional<Memory> retained_;
  uint64_t remaining_step_count_ = 0;
};

}  // namespace handoff::sim
