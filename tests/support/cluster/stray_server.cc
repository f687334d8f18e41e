#include "tests/support/cluster/stray_server.h"

#include "storage/server.h"

namespace handoff::sim {
namespace {

std::string find_unused_name(Simulation& simulation) {
  for (size_t index = 0;; ++index) {
    if (std::string name = fmt::format("stray-{}", index);
        simulation.get_topology().find_node(name) == nullptr) {
      return name;
    }
  }
}

}  // namespace

StrayServer::StrayServer(Simulation& simulation, Node& original, storage::ServerOptions options,
                         DiskSnapshot contents)
    : node_(simulation.add_node(find_unused_name(simulation), original.get_options())) {
  if (contents) {
    node_.get_disk().restore_snapshot(contents);
  }
  options.listen_address = node_.get_name() + ":7000";
  options.open_boot_record = nullptr;
  node_.start_process([&node = node_, refusal = refusal_, options](Runtime&) -> Task<> {
    storage::Server server(node.get_runtimes(), options);
    Result<> result = co_await server.start();
    if (result) {
      result = co_await server.wait_for_refusal();
    }
    co_await server.stop();
    *refusal = result.error();
  });
}

}  // namespace handoff::sim
