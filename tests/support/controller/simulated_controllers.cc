#include "tests/support/controller/simulated_controllers.h"

#include "base/io/race.h"
#include "controller/state/inventory.h"
#include "tests/support/require_success.h"

namespace handoff::sim {
namespace {

struct MemoryStream : controller::ApiStream {
  Result<uint64_t> get_command_id() const override { return command_id; }

  Task<Result<>> read_message(google::protobuf::Message& message) override {
    if (requests.empty()) {
      co_return make_error(ErrorCode::kCancelled, "the client ended the stream");
    }
    message.ParseFromString(requests.front());
    requests.pop_front();
    co_return {};
  }

  Task<Result<>> write_message(const google::protobuf::Message& message) override {
    responses.push_back(message.SerializeAsString());
    co_return {};
  }

  uint64_t command_id = 0;
  SimulatedControllers::Messages requests;
  SimulatedControllers::Messages responses;
};

std::string format_address(const Node& node) { return node.get_name() + ":7401"; }

Task<Result<>> commit_as_leader(Runtime& runtime, controller::MetadataStore& store,
                                std::vector<controller::Mutation> mutations) {
  controller::LeaderElection election(store, "editor", "editor:1");
  CO_RETURN_IF_ERROR(co_await election.acquire_leadership(false));
  const auto accept_records = [](const controller::RecordMap&) -> Task<Result<>> { co_return {}; };
  controller::Catalog catalog(runtime, "editor", election,
                              {controller::Inventory::list_key_prefixes(), accept_records});
  CO_RETURN_IF_ERROR(co_await catalog.load_cache(store));
  for (bool is_committed = false; !is_committed;) {
    controller::MetadataWriter writer;
    for (const controller::Mutation& mutation : mutations) {
      writer.write(mutation);
    }
    const auto sync_writer = [&]() -> Task<Result<>> {
      co_await writer.sync();
      is_committed = true;
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await race_tasks(catalog.run(writer), sync_writer()));
  }
  co_await election.release_lease();
  co_return {};
}

}  // namespace

SimulatedControllers::SimulatedControllers(Simulation& simulation, size_t controller_count,
                                           bool has_identities, const controller::ControllerOptions& options)
    : simulation_(simulation), store_(simulation), options_(options) {
  for (size_t index = 0; index < controller_count; ++index) {
    const PeerIdentity identity{Role::kController, fmt::format("controller-{}", index)};
    Instance& instance = instances_.emplace_back();
    instance.node = &simulation.add_node(
        identity.name, {.identity = has_identities ? std::optional(identity) : std::nullopt});
    instance.node->start_process([this, &instance](Runtime&) { return run_controller(instance, options_); });
  }
}

SimulatedControllers::~SimulatedControllers() {
  for (Node* node : get_nodes()) {
    node->kill();
  }
}

Task<> SimulatedControllers::run_controller(Instance& instance, controller::ControllerOptions options) {
  options.name = instance.node->get_name();
  controller::Controller controller(instance.node->get_runtime(), store_, options);
  instance.controller = &controller;
  const ScopeExit forget_controller([&instance] { instance.controller = nullptr; });
  controller.start(test::require_success(controller.listen(format_address(*instance.node))));
  co_await sleep_until(kNoDeadline);
}

std::vector<std::string> SimulatedControllers::get_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(instances_.size());
  for (const Instance& instance : instances_) {
    addresses.push_back(format_address(*instance.node));
  }
  return addresses;
}

std::vector<Node*> SimulatedControllers::get_nodes() {
  std::vector<Node*> nodes(instances_.size());
  std::ranges::transform(instances_, nodes.begin(), &Instance::node);
  return nodes;
}

std::optional<size_t> SimulatedControllers::find_leader() const {
  for (size_t index = 0; index < instances_.size(); ++index) {
    if (instances_[index].controller != nullptr && instances_[index].controller->is_serving()) {
      return index;
    }
  }
  return std::nullopt;
}

bool SimulatedControllers::is_catalog_writable() const {
  const std::optional<size_t> index = find_leader();
  return index && instances_[*index].controller->is_catalog_writable();
}

void SimulatedControllers::wait_for_catalog() {
  if (!simulation_.run_until([this] { return is_catalog_writable(); }, 60s)) {
    throw std::runtime_error("the catalog did not become writable");
  }
}

void SimulatedControllers::commit_records(const std::vector<controller::Mutation>& mutations) {
  for (Node* node : get_nodes()) {
    node->kill();
  }
  store_.restore_backup(store_.create_backup());
  Node& editor = simulation_.add_node(fmt::format("editor-{}", ++editor_count_),
                                      {.identity = get_node(0).get_options().identity});
  test::require_success(
      editor.run([&](Runtime& runtime) { return commit_as_leader(runtime, store_, mutations); }));
  for (Node* node : get_nodes()) {
    node->restart();
  }
}

Task<Result<SimulatedControllers::Messages>> SimulatedControllers::call_controller(size_t controller_index,
                                                                                   std::string method_name,
                                                                                   Messages requests,
                                                                                   uint64_t command_id) {
  const Instance& instance = instances_.at(controller_index);
  const auto stream = std::make_shared<MemoryStream>();
  stream->command_id = command_id;
  stream->requests = std::move(requests);
  const Future<Result<>> result;
  // Ends the call when the controller's process drops the task.
  std::shared_ptr<void> connection(nullptr, [result](void*) {
    result.set_value(make_error(ErrorCode::kUnavailable, "the controller is not running"));
  });
  if (instance.controller != nullptr) {
    instance.node->spawn([&instance, method_name, stream, result, connection](Runtime&) -> Task<> {
      result.set_value(co_await instance.controller->handle_api_call(method_name, stream));
    });
  }
  connection.reset();
  CO_RETURN_IF_ERROR(co_await result.wait());
  co_return std::move(stream->responses);
}

Task<Result<SimulatedControllers::Messages>> SimulatedControllers::call_leader(std::string method_name,
                                                                               Messages requests,
                                                                               uint64_t command_id) {
  while (!find_leader()) {
    co_await sleep_for(10ms);
  }
  co_return co_await call_controller(*find_leader(), std::move(method_name), std::move(requests), command_id);
}

v1::Command SimulatedControllers::wait_for_command(const std::string& method_name, Duration timeout) {
  const Duration deadline = simulation_.get_elapsed_time() + timeout;
  for (;; simulation_.run_for(100ms)) {
    const auto list = simulation_.run(call_unary<v1::CommandList>("ListCommands", v1::ListCommandsRequest()));
    const auto& commands = list.value().commands();
    const auto latest =
        std::ranges::find(commands.rbegin(), commands.rend(), method_name, &v1::Command::method);
    if (latest == commands.rend()) {
      throw std::runtime_error("there is no command " + method_name);
    }
    if (latest->state() != v1::COMMAND_STATE_PENDING || simulation_.get_elapsed_time() >= deadline) {
      return *latest;
    }
  }
}

}  // namespace handoff::sim
