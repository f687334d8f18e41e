#pragma once

#include "tests/support/simulator/node.h"
#include "tests/support/simulator/seeds.h"

namespace handoff::sim {

// A seeded, single-threaded simulation of machines, their disks and the network between them.
//
//   Simulation simulation(seed);
//   Node& server = simulation.add_node("server");
//   server.start_process([](Runtime& runtime) { return serve_requests(runtime, "server:7000"); });
//   Result<> result = simulation.add_node("client").run([](Runtime& runtime) -> Task<Result<>> { ... });
//   server.cut_power();
//   server.restart();
//
// Declare it before every object that uses it. A coroutine may inject faults into other nodes, but must
// not call the run methods. Outside Node::run and Node::call, the default node's executor is current.
class Simulation {
 public:
  explicit Simulation(uint64_t seed = get_seed());
  ~Simulation();

  // `name` is the node's host name. Precondition: it is unique.
  Node& add_node(std::string name, NodeOptions options = {});
  // The node "default", for single-node tests and for test drivers.
  Node& get_default_node() { return *nodes_.front(); }
  Topology& get_topology() { return topology_; }
  Scheduler& get_scheduler() { return scheduler_; }

  Duration get_elapsed_time() const { return scheduler_.get_elapsed_time(); }
  // Covers the time of every event and every byte sent or written. Equal seeds give equal hashes.
  uint64_t get_trace_hash() const { return scheduler_.get_trace_hash(); }

  // Node::run on the default node.
  template <typename Function>
  auto run(Function function, RunOptions options = {}) {
    return get_default_node().run(std::move(function), options);
  }
  void run_for(Duration duration);
  // Evaluates `predicate` after every event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout = kDefaultRunTimeout);

 private:
  Scheduler scheduler_;
  Topology topology_;
  std::vector<std::unique_ptr<Node>> nodes_;
  Executor::Activation default_activation_;
};

}  // namespace handoff::sim
