#include <grpc/support/log.h>

#include "api/channel.h"
#include "api/node.pb.h"
#include "base/common/log.h"
#include "base/common/names.h"
#include "base/common/version.h"
#include "base/daemon/daemon.h"
#include "base/process/process_handle.h"
#include "base/uring/socket_address.h"
#include "controller/controller.h"
#include "controller/etcd/etcd_store.h"
#include "controller/grpc/api_server.h"

namespace handoff::controller {
namespace {

struct ProgramOptions {
  std::string api_address = "127.0.0.1:7400";
  std::vector<std::string> etcd_endpoints;
  ControllerOptions controller;
};

Result<std::string> describe_process(Runtime& runtime) {
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses, uring::list_interface_addresses());
  v1::Node node;
  node.set_version(get_software_version());
  node.set_boot_id(uring::read_boot_id());
  node.set_incarnation(runtime.generate_random());
  node.mutable_machine_addresses()->Assign(addresses.begin(), addresses.end());
  return node.SerializeAsString();
}

Task<Result<>> run_controller(const ProgramOptions& options, daemon::Context& context) {
  const daemon::CommonOptions& common = context.get_options();
  Runtime& runtime = *context.get_runtimes().front();
  CO_ASSIGN_OR_RETURN(const auto store, connect_to_etcd(runtime, options.etcd_endpoints, common.tls));
  ControllerOptions controller_options = options.controller;
  controller_options.name = common.name;
  CO_ASSIGN_OR_RETURN(controller_options.process_description, describe_process(runtime));
  controller_options.get_certificate_expiry_time_ns = [&context] {
    return context.get_certificate_expiry_time_ns();
  };
  Controller controller(runtime, *store, controller_options);
  CO_ASSIGN_OR_RETURN(const std::string address, controller.listen(common.listen_address));
  CO_ASSIGN_OR_RETURN(const auto api_server,
                      start_api_server(runtime, options.api_address, common.tls,
                                       std::bind_front(&Controller::handle_api_call, &controller)));
  controller.start(context.get_advertised_address(address));
  context.set_metrics_collector(
      [&controller]() -> Task<MetricsSnapshot> { co_return controller.collect_metrics(); });
  log_info("controller started: name={} listen={} api_listen={}", common.name, address,
           api_server->get_address());
  co_await context.wait_for_shutdown();
  co_await controller.stop();
  co_return {};
}

}  // namespace
}  // namespace handoff::controller

int main(int argc, char** argv) {
  using namespace handoff;
  api::select_system_resolver();
  gpr_set_log_function([](gpr_log_func_args* line) { log_warning("gRPC: {:?}", line->message); });
  controller::ProgramOptions options;
  daemon::Definition definition{
      .program_name = "handoff-controller",
      .description = "Keeps the catalog, places VMs and replicas, and runs drains and repairs.",
      .example =
          "handoff-controller --name controller-0 --data-dir /var/lib/handoff/controller "
          "--listen 127.0.0.1:7401 --api-listen 127.0.0.1:7400 --etcd-endpoints 127.0.0.1:2379",
      .run = std::bind_front(controller::run_controller, std::cref(options))};
  daemon::OptionSet& flags = definition.options;
  flags.add_string("api-listen", options.api_address, "Address of the gRPC API", daemon::validate_address);
  flags.add_strings("etcd-endpoints", options.etcd_endpoints,
                    "Client addresses (host:port) of the etcd members; required", daemon::validate_address);
  flags.add_duration("node-timeout", options.controller.node_timeout,
                     "A node that has not reported for this long is down, and its VMs are restarted",
                     {2s, 24h});
  flags.add_duration("takeover-grace-period", options.controller.takeover_grace_period,
                     "Time for a down host to return after a wider outage, before its VMs are restarted",
                     {1s, 1h});
  flags.add_duration("host-restart-timeout", options.controller.host_restart_timeout,
                     "The node timeout of a host that has announced a graceful restart", {2s, 24h});
  flags.add_duration("storage-down-timeout", options.controller.storage_down_timeout,
                     "Rebuild the replicas of a storage server that has not reported for this long",
                     {2s, 365 * 24h});
  flags.add_duration("replica-scan-interval", options.controller.replica_scan_interval,
                     "Time between searches for missing and lagging replicas", {1s, 24h});
  flags.add_integer("max-finished-migrations", options.controller.max_finished_migration_count,
                    "Finished migrations that the catalog keeps", {100, 100'000});
  flags.add_integer("max-finished-commands", options.controller.max_finished_command_count,
                    "Outcomes of commands that the catalog keeps", {100, 100'000});
  flags.add_integer("max-audit-events", options.controller.max_audit_event_count,
                    "Audit events that the catalog keeps", {100, 100'000});
  flags.add_custom(
      "new-cluster", "false",
      "true if no storage server has joined yet: the first term then creates the catalog without "
      "waiting for such servers",
      [&options](const std::string& text) -> Result<> {
        if (text != "true" && text != "false") {
          return make_error(ErrorCode::kInvalidArgument, "expected true or false: {}", quote_text(text));
        }
        options.controller.is_new_cluster = text == "true";
        return {};
      });
  return daemon::run_daemon(argc, argv, definition);
}
