#include "controller/context/address_probe.h"

#include "protocol/membership.h"
#include "protocol/methods/host_methods.h"
#include "protocol/methods/storage_methods.h"

namespace handoff::controller {
namespace {

template <typename Request, typename Response, typename Predicate>
Task<Result<>> probe_address(const TermContext& context, Endpoint endpoint,
                             const rpc::Method<Request, Response>& method, Duration timeout,
                             Predicate is_expected_node) {
  const auto reply = co_await context.clients.get_client(endpoint).call(method, {}, timeout);
  if (reply && is_expected_node(reply->message)) {
    co_return {};
  }
  co_return make_error(ErrorCode::kUnavailable, "it reports, but does not answer at its address {}: {}",
                       sanitize_reason(endpoint.address),
                       reply ? "another node answers there" : sanitize_reason(reply.error().message));
}

}  // namespace

Task<Result<>> probe_host_address(const TermContext& context, std::string name, std::string address,
                                  Duration timeout) {
  return probe_address(context, {std::move(address), 0, {Role::kHost, name}}, wire::kGetHostStatus, timeout,
                       [name](const wire::HostStatus& status) { return status.name() == name; });
}

Task<Result<>> probe_server_address(const TermContext& context, wire::StorageServer server,
                                    Duration timeout) {
  return probe_address(context, wire::get_log_endpoint(server, LogId()), wire::kIdentify, timeout,
                       [server_id = server.server_id()](const wire::IdentifyResponse& response) {
                         return response.server_id() == server_id;
                       });
}

}  // namespace handoff::controller
