#pragma once

#include "base/io/runtime.h"
#include "tests/support/simulator/files/disk.h"
#include "tests/support/simulator/network/topology.h"
#include "tests/support/simulator/node_clock.h"

namespace handoff::sim {

class Shard;
class SocketTable;

inline constexpr Duration kDefaultRunTimeout = 1h;

// Returns one decorator for each of a node's runtimes.
using RuntimeDecorator = std::function<std::vector<std::shared_ptr<Runtime>>(const std::vector<Runtime*>&)>;

struct NodeOptions {
  size_t shard_count = 1;
  // As with TLS: reported to peers, and checked against their Endpoint::expected_peer.
  std::optional<PeerIdentity> identity;
  DiskOptions disk;
  // The bandwidth of the network interface in each direction; 0 is unlimited.
  uint64_t network_bytes_per_second = 0;
  // Optional. It applies to get_runtimes.
  RuntimeDecorator decorate_runtimes;
};

struct RunOptions {
  Duration timeout = kDefaultRunTimeout;
  size_t shard_index = 0;
};

// The basic blocks that the process has executed. Only a build with -fsanitize-coverage=trace-pc counts them.
inline uint64_t executed_block_count = 0;

// Real processor time, which never affects the simulation.
struct CpuUsage {
  Duration total_time{};
  // The longest time for which one event loop iteration would have delayed its shard's other work.
  Duration max_iteration_time{};
  // Unlike the times, this does not depend on caches or on the machine's load.
  uint64_t block_count = 0;
};

// One machine with one process. Its runtimes stay valid across restarts.
class Node {
 public:
  // The function object outlives its coroutine, so a coroutine lambda may use its captures.
  using TaskFactory = std::function<Task<>(Runtime&)>;

  Node(Scheduler& scheduler, Topology& topology, std::string name, NodeOptions options);
  ~Node();

  const std::string& get_name() const { return name_; }
  const NodeOptions& get_options() const { return options_; }
  Runtime& get_runtime(size_t shard_index = 0);
  std::vector<Runtime*> get_runtimes();
  Executor& get_executor(size_t shard_index = 0);
  Disk& get_disk() { return disk_; }
  NodeClock& get_clock() { return clock_; }
  SocketTable& get_sockets() { return *sockets_; }

  // Spawns `factory` now and after every restart. May be called repeatedly, for example once per shard.
  void start_process(TaskFactory factory, size_t shard_index = 0);
  // Spawns `factory` once. The task is cancelled when the process ends.
  void spawn(TaskFactory factory, size_t shard_index = 0);

  // Runs the simulation until a task on this node completes, and returns its value. `function` is a Task,
  // or returns one and takes a Runtime& or nothing. Throws, failing the test, on timeout or cancellation.
  template <typename Function>
  auto run(Function function, RunOptions options = {}) {
    const Executor::Activation activation(get_executor(options.shard_index));
    if constexpr (std::invocable<Function, Runtime&>) {
      return run_task(function(get_runtime(options.shard_index)), options);
    } else if constexpr (std::invocable<Function>) {
      return run_task(function(), options);
    } else {
      return run_task(std::move(function), options);
    }
  }

  // Calls an ordinary function with a shard's executor current, so that the tasks it spawns run there.
  // If the test owns an object with such tasks, it must destroy the object when it ends the process.
  template <std::invocable Function>
  decltype(auto) call(Function function, size_t shard_index = 0) {
    const Executor::Activation activation(get_executor(shard_index));
    return function();
  }

  // SIGKILL: cancels the tasks, resets the connections and invalidates open files. Unsynced writes remain.
  // A task of run() that ends the process of its own node continues.
  void kill();
  // Like kill, but peers receive nothing until the restart, and `mode` decides on unsynced disk state.
  void cut_power(PowerLossMode mode = PowerLossMode::kRandom);
  // Kills the process if it is running, and spawns the start_process factories again.
  void restart();
  // SIGSTOP and SIGCONT: no task runs, while the clock advances and the kernel accepts connections and data.
  void freeze();
  void thaw();

  bool is_running() const { return state_ == State::kRunning; }
  // The number of power losses so far.
  uint64_t get_boot_index() const { return boot_index_; }
  bool has_power() const { return state_ != State::kPoweredOff; }

  // Of the event loops of all shards.
  uint64_t iteration_count = 0;
  // Accumulated only while it has a value, because that takes two system calls per iteration.
  std::optional<CpuUsage> cpu_usage;

 private:
  friend class Simulation;

  enum class State { kRunning, kKilled, kPoweredOff };

  template <typename T>
  T run_task(Task<T> task, RunOptions options) {
    std::optional<T> result;
    const auto store_result = [&](Task<T> owned) -> Task<> { result.emplace(co_await owned); };
    run_task(store_result(std::move(task)), options);
    return std::move(*result);
  }
  void run_task(Task<> task, RunOptions options);
  void end_process(State new_state);
  // Destroys everything that may refer to other nodes.
  void shut_down();

  Scheduler& scheduler_;
  Topology& topology_;
  std::string name_;
  NodeOptions options_;
  State state_ = State::kRunning;
  uint64_t boot_index_ = 0;
  NodeClock clock_;
  Disk disk_;
  std::unique_ptr<SocketTable> sockets_;
  // Outlives the tasks of the shards.
  std::vector<std::shared_ptr<Runtime>> decorated_runtimes_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<std::pair<TaskFactory, size_t>> process_factories_;
};

}  // namespace handoff::sim
