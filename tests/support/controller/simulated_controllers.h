#pragma once

#include <deque>

#include "api/controller.pb.h"
#include "controller/controller.h"
#include "tests/support/controller/memory_metadata_store.h"

namespace handoff::sim {

// Production controllers on the nodes "controller-0", "controller-1", ..., which share one store.
// Inject faults through get_node(index) and get_store().
class SimulatedControllers {
 public:
  using Messages = std::deque<std::string>;

  // options.name is ignored. The nodes have identities, as with TLS, if has_identities is set.
  SimulatedControllers(Simulation& simulation, size_t controller_count, bool has_identities = false,
                       const controller::ControllerOptions& options = {});
  // Kills the controllers.
  ~SimulatedControllers();

  // Where hosts and storage servers report.
  std::vector<std::string> get_addresses() const;
  Node& get_node(size_t controller_index) { return *instances_.at(controller_index).node; }
  std::vector<Node*> get_nodes();
  MemoryMetadataStore& get_store() { return store_; }
  // A change applies to the processes that start afterwards.
  controller::ControllerOptions& get_options() { return options_; }
  // Returns the first controller that serves API calls. A frozen one may have been deposed.
  std::optional<size_t> find_leader() const;
  // Whether that controller admits commands.
  bool is_catalog_writable() const;
  // Runs the simulation until it does. Throws, which fails the test, after a minute.
  void wait_for_catalog();
  // Stops the controllers, commits `mutations` to the catalog as another leader, and restarts them. A change
  // of etcd alone would be overwritten. Preconditions: etcd and a quorum of the catalog's log are current.
  void commit_records(const std::vector<controller::Mutation>& mutations);
  // Precondition: the node's process is running.
  controller::Controller& get_controller(size_t index) { return *instances_.at(index).controller; }

  // Runs an API call with serialized messages on one controller. Any node may await it.
  Task<Result<Messages>> call_controller(size_t controller_index, std::string method_name, Messages requests,
                                         uint64_t command_id = 0);
  // Waits until there is a leader, and calls it once.
  Task<Result<Messages>> call_leader(std::string method_name, Messages requests, uint64_t command_id = 0);
  // Runs the simulation until the latest command of that method has an outcome, or for `timeout`, and returns
  // it. Throws, which fails the test, if there is none.
  v1::Command wait_for_command(const std::string& method_name, Duration timeout = 1min);

  template <typename Response, typename Request>
  Task<Result<Response>> call_unary(std::string method_name, Request request) {
    CO_ASSIGN_OR_RETURN(const Messages responses,
                        co_await call_leader(method_name, {request.SerializeAsString()}));
    Response response;
    response.ParseFromString(responses.at(0));
    co_return response;
  }

 private:
  struct Instance {
    Node* node = nullptr;
    controller::Controller* controller = nullptr;
  };

  Task<> run_controller(Instance& instance, controller::ControllerOptions options);

  Simulation& simulation_;
  MemoryMetadataStore store_;
  controller::ControllerOptions options_;
  std::deque<Instance> instances_;
  size_t editor_count_ = 0;
};

}  // namespace handoff::sim
