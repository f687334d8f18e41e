#include "controller/handlers/api_router.h"

#include "common/log.h"
#include "common/names.h"
#include "controller/operations/term.h"

namespace handoff::controller {

Access get_method_access(std::string_view method_name) {
  static constexpr std::string_view kAlwaysAvailableNames[] = {"CheckLeader", "GetClusterStatus",
                                                               "GetStorageServer", "ListStorageServers"};
  if (contains_value(std::span(kAlwaysAvailableNames), method_name)) {
    return Access::kAlways;
  }
  const bool is_query = method_name.starts_with("Get") || method_name.starts_with("List") ||
                        method_name == "PlanDrain" || method_name == "ReadConsole";
  return is_query ? Access::kQuery : Access::kCommand;
}

ApiRouter::ApiRouter() {
  for (const auto add_methods :
       {add_cluster_methods, add_host_methods, add_storage_methods, add_recovery_methods, add_image_methods,
        add_disk_methods, add_vm_methods, add_migration_methods, add_drain_methods, add_rollout_methods}) {
    add_methods(*this);
  }
}

Task<Result<>> ApiRouter::dispatch_call(Term& term, std::string method_name, ApiStream& stream) const {
  const auto handler = handlers_.find(method_name);
  if (handler == handlers_.end()) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown method {}", quote_text(method_name));
  }
  Result<> result = co_await handler->second(term, stream);
  if (!result && is_transient(result.error())) {
    // These codes are about a host or a storage server here, but a client would blame the controller.
    result.error().code = ErrorCode::kFailedPrecondition;
  }
  co_return result;
}

void ApiRouter::add_streaming_method(std::string name, StreamHandler handler) {
  HANDOFF_CHECK(!handlers_.contains(name), "duplicate method: name={}", name);
  handlers_.emplace(std::move(name), std::move(handler));
}

Task<> ApiRouter::sync_inventory(Term& term, Access access) {
  if (access == Access::kCommand) {
    co_return co_await term.inventory.sync();
  }
  const uint64_t batch_count = term.inventory.get_batch_count();
  while (term.inventory.check_writable() && !co_await term.inventory.try_sync(batch_count)) {
  }
}

}  // namespace handoff::controller
