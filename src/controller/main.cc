#include <grpc/support/log.h>

#include "api/channel.h"
#include "api/node.pb.h"
#include "base/common/log.h"
#include "base/common/names.h"
#include "base/common/version.h"
#include "base/daemon/daemon.h"
#include "base/daemon/heap.h"
#include "base/io/sharded.h"
#include "base/process/process_handle.h"
#include "base/runtime/shard_group.h"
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

// A wildcard listens on the advertised host, among others.
std::string get_advertised_api_address(const std::string& api_address,
                                       const std::string& advertised_address) {
  return daemon::is_wildcard_address(api_address)
             ? advertised_address.substr(0, advertised_address.rfind(':')) +
                   api_address.substr(api_address.rfind(':'))
             : api_address;
}

Task<Result<>> serve_until_shutdown(const ProgramOptions& options, daemon::Context& context,
                                    LeaseRunner lease_runner) {
  const daemon::CommonOptions& common = context.get_options();
  Runtime& runtime = *context.get_runtimes().front();
  CO_ASSIGN_OR_RETURN(const auto store, connect_to_etcd(runtime, options.etcd_endpoints, common.tls));
  ControllerOptions controller_options = options.controller;
  controller_options.name = common.name;
  CO_ASSIGN_OR_RETURN(controller_options.process_description, describe_process(runtime));
  controller_options.get_certificate_expiry_time_ns = [&context] {
    return context.get_certificate_expiry_time_ns();
  };
  Controller controller(runtime, *store, controller_options, std::move(lease_runner));
  CO_ASSIGN_OR_RETURN(const std::string address, controller.listen(common.listen_address));
  CO_ASSIGN_OR_RETURN(const auto api_server,
                      start_api_server(runtime, options.api_address, common.tls,
                                       std::bind_front(&Controller::handle_api_call, &controller)));
  const std::string advertised_address = context.get_advertised_address(address);
  controller.start(advertised_address,
                   get_advertised_api_address(api_server->get_address(), advertised_address));
  context.set_metrics_collector(
      [&controller]() -> Task<MetricsSnapshot> { co_return controller.collect_metrics(); });
  log_info("controller started: name={} listen={} api_listen={}", common.name, address,
           api_server->get_address());
  co_await context.wait_for_shutdown();
  co_await controller.stop();
  co_return {};
}

// The lease has its own thread and its own connections to etcd, so that no overload deposes a leader.
Task<Result<>> run_controller(const ProgramOptions& options, daemon::Context& context) {
  Runtime& runtime = *context.get_runtimes().front();
  CO_ASSIGN_OR_RETURN(const auto lease_thread, ShardGroup::start({}));
  Sharded<MetadataStore> lease_store({&runtime, &lease_thread->get_runtime(0)});
  constexpr size_t kLeaseShardIndex = 1;
  Result<> result =
      co_await lease_store.start([&](size_t shard_index) -> Task<Result<std::unique_ptr<MetadataStore>>> {
        if (shard_index != kLeaseShardIndex) {
          co_return nullptr;
        }
        co_return connect_to_etcd(lease_thread->get_runtime(0), options.etcd_endpoints,
                                  context.get_options().tls);
      });
  if (result) {
    result = co_await serve_until_shutdown(options, context, [&](LeaseFunction function) {
      return lease_store.call(runtime, kLeaseShardIndex, std::move(function));
    });
  }
  CO_RETURN_IF_ERROR(co_await lease_store.stop());
  co_return result;
}

}  // namespace
}  // namespace handoff::controller

int main(int argc, char** argv) {
  using namespace handoff;
  // Each report touches a few records among hundreds of megabytes, and would miss the TLB at each.
  daemon::use_huge_pages_for_heap();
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
  // No guest waits for the controller, and thousands of reports a second would keep it polling.
  definition.defaults.max_poll_duration = 0s;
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
  flags.add_integer(
      "max-overcommit-ratio", options.controller.max_overcommit_ratio,
      "Refuse disks whose sizes add up to more than this multiple of the pool's capacity; 0 is no limit",
      {0, 1'000'000});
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
