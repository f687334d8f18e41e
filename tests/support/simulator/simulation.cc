#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

Simulation::Simulation(uint64_t seed)
    : scheduler_(seed), topology_(scheduler_), default_activation_(add_node("default").get_executor()) {}

Simulation::~Simulation() {
  for (size_t index = nodes_.size(); index-- > 0;) {
    nodes_[index]->shut_down();
  }
}

Node& Simulation::add_node(std::string name, NodeOptions options) {
  return *nodes_.emplace_back(
      std::make_unique<Node>(scheduler_, topology_, std::move(name), std::move(options)));
}

void Simulation::run_for(Duration duration) {
  const Duration deadline = get_elapsed_time() + duration;
  while (scheduler_.run_next_event(deadline)) {
  }
}

bool Simulation::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = get_elapsed_time() + timeout;
  while (!predicate()) {
    if (!scheduler_.run_next_event(deadline)) {
      return predicate();
    }
  }
  return true;
}

}  // namespace handoff::sim
