#pragma once

#include "storage/server_options.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

// A production storage server that an operator has started by mistake, on a new node. It runs once.
class StrayServer {
 public:
  // `options` are those of the server whose name it takes. Without `contents`, its disk is empty.
  StrayServer(Simulation& simulation, Node& original, storage::ServerOptions options,
              DiskSnapshot contents = nullptr);
  ~StrayServer() { node_.kill(); }

  Node& get_node() { return node_; }
  // Why it has exited.
  const std::optional<Error>& get_refusal() const { return *refusal_; }

 private:
  Node& node_;
  std::shared_ptr<std::optional<Error>> refusal_ = std::make_shared<std::optional<Error>>();
};

}  // namespace handoff::sim
