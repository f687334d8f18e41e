#include "controller/catalog/catalog_reach.h"

#include "protocol/catalog_witness.h"
#include "protocol/methods/report_methods.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {
namespace {

constexpr Duration kReachCheckInterval = 1s;
constexpr Duration kStandbyProbeTimeout = repair::kCallTimeout + 1s;
// One check can coincide with the return of a server.
constexpr int kMinFailedReachCheckCount = 2;

// Returns the name of a standby that reaches a quorum.
Task<std::optional<std::string>> find_connected_standby(Catalog& catalog, LeaderElection& election) {
  const auto controllers = co_await election.list_controllers();
  for (const StoreMember& controller : controllers.value_or(std::vector<StoreMember>())) {
    if (controller.is_leader) {
      continue;
    }
    rpc::Client& client =
        catalog.get_clients().get_client({controller.address, 0, {Role::kController, controller.name}});
    if (co_await client.call(wire::kProbeCatalog, catalog.get_witness().layout(), kStandbyProbeTimeout)) {
      co_return controller.name;
    }
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<>> probe_catalog_quorum(rpc::ClientPool& clients, wire::LogLayout layout) {
  CO_RETURN_IF_ERROR(wire::validate_membership(layout.membership()));
  const repair::ReplicaCaller caller(clients, LogId(layout.log_id()));
  const auto probe_server = [&](const wire::StorageServer& server) {
    return caller.call(server, wire::kProbe);
  };
  CO_RETURN_IF_ERROR(co_await repair::call_quorum(layout.membership(), probe_server, 0s));
  co_return {};
}

Task<Error> wait_for_connected_standby(Catalog& catalog, const MetadataWriter& writer,
                                       LeaderElection& election) {
  int failed_count = 0;
  while (true) {
    co_await sleep_for(kReachCheckInterval);
    std::optional<std::string> standby_name;
    if (!writer.check_writable() && wire::has_catalog_layout(catalog.get_witness())) {
      standby_name = co_await find_connected_standby(catalog, election);
    }
    if (!standby_name ||
        co_await probe_catalog_quorum(catalog.get_clients(), catalog.get_witness().layout())) {
      failed_count = 0;
    } else if (++failed_count >= kMinFailedReachCheckCount) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("controller {} reaches the catalog's servers, and this one does not", *standby_name)};
    }
  }
}

}  // namespace handoff::controller
