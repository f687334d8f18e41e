#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "base/io/executor.h"
#include "base/io/file_system.h"
#include "base/io/network.h"

namespace handoff {

// The environment of one event-loop shard. Protocol code reaches the outside only through this
// interface and get_time(), so that it runs unchanged in the deterministic simulator.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Network& get_network() = 0;
  virtual FileSystem& get_file_system() = 0;
  // Unpredictable across processes in production; derived from the seed in simulation.
  virtual uint64_t generate_random() = 0;
  // For display only: the wall clock may step.
  virtual std::chrono::system_clock::time_point get_wall_time() = 0;

  // Runs `function` on this shard, in call order. The only method that other threads may call.
  virtual void post(std::function<void()> function) = 0;

  // Runs `function` on a worker thread. It still runs to completion if the caller is cancelled, so it
  // must own everything that it uses.
  virtual Task<> run_blocking(std::function<void()> function) = 0;
};

}  // namespace handoff
