#include "controller/handlers/api_router.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "controller/history/audit_log.h"
#include "controller/term/term.h"
#include "protocol/serialization.h"

namespace handoff::controller {
namespace {

// Returns the field `name` of the request, or of the VM that it creates.
std::string find_object_name(const google::protobuf::Message& request) {
  if (const auto* spec = request.GetDescriptor()->FindFieldByName("spec")) {
    return find_object_name(request.GetReflection()->GetMessage(request, spec));
  }
  const auto* field = request.GetDescriptor()->FindFieldByName("name");
  return field == nullptr ? "" : request.GetReflection()->GetString(request, field);
}

}  // namespace

Access get_method_access(std::string_view method_name) {
  static constexpr std::string_view kAlwaysAvailableNames[] = {"CheckLeader", "GetClusterStatus",
                                                               "GetCommand",  "DeclareStorageServerLost",
                                                               "GetCatalog",  "RecoverStorage"};
  if (contains_value(std::span(kAlwaysAvailableNames), method_name)) {
    return Access::kAlways;
  }
  const bool is_query = method_name.starts_with("Get") || method_name.starts_with("List") ||
                        method_name == "ExportVolume" || method_name.starts_with("Plan") ||
                        method_name == "ReadConsole";
  return is_query ? Access::kQuery : Access::kCommand;
}

Result<CommandRequest> make_command_request(const ApiStream& stream, const std::string& method_name,
                                            const google::protobuf::Message& request) {
  RETURN_IF_ERROR(check_message_size(request, kMiB));
  stored::Command record;
  ASSIGN_OR_RETURN(const uint64_t id, stream.get_command_id());
  record.mutable_status()->set_id(id);
  record.mutable_status()->set_method(method_name);
  record.mutable_status()->set_name(sanitize_reason(find_object_name(request).substr(0, kMaxNameLength)));
  // A repetition must equal the first request.
  record.set_request(wire::serialize_deterministically(request));
  return CommandRequest{std::move(record), stream.get_caller(),
                        is_audited(method_name) ? request.ShortDebugString() : ""};
}

ApiRouter::ApiRouter() {
  for (const auto add_methods :
       {add_cluster_methods, add_command_methods, add_catalog_methods, add_confirmation_methods,
        add_unrecorded_methods, add_host_methods, add_storage_methods, add_recovery_methods,
        add_image_methods, add_disk_methods, add_snapshot_methods, add_disk_traffic_methods, add_vm_methods,
        add_adoption_methods, add_domain_methods, add_migration_methods, add_drain_methods,
        add_rollout_methods, add_history_methods}) {
    add_methods(*this);
  }
}

Task<Result<>> ApiRouter::dispatch_call(LeadershipTerm& term, std::string method_name,
                                        ApiStream& stream) const {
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

Task<Result<>> ApiRouter::serve_command(LeadershipTerm& term, ApiStream& stream, std::string method_name,
                                        const google::protobuf::Message& request, CommandHandler handler) {
  CO_ASSIGN_OR_RETURN(CommandRequest command, make_command_request(stream, method_name, request));
  CO_ASSIGN_OR_RETURN(
      const std::string response,
      co_await term.commands.run_command(std::move(command), std::bind_front(handler, std::ref(term))));
  // Its unknown fields are serialized as they are.
  wire::Empty message;
  message.ParseFromString(response);
  co_return co_await stream.write_message(message);
}

void ApiRouter::resume_commands(LeadershipTerm& term) const {
  term.commands.resume_commands([this, &term](const std::string& method_name) -> CommandRunner::Handler {
    return [this, &term, method_name](CommandAttempt& attempt) -> Task<Result<std::string>> {
      const auto handler = command_handlers_.find(method_name);
      if (handler == command_handlers_.end()) {
        co_return make_error(ErrorCode::kPending, "this controller does not know the method");
      }
      co_return co_await handler->second(term, attempt);
    };
  });
}

void ApiRouter::add_streaming_method(std::string name, StreamHandler handler) {
  HANDOFF_CHECK(!handlers_.contains(name), "duplicate method: name={}", name);
  handlers_.emplace(std::move(name), std::move(handler));
}

uint64_t ApiRouter::begin_call(LeadershipTerm& term, const Caller& caller, const std::string& method_name,
                               const google::protobuf::Message& request) {
  return is_audited(method_name)
             ? record_call_start(term.context, caller, method_name, request.ShortDebugString())
             : 0;
}

Task<> ApiRouter::end_call(LeadershipTerm& term, uint64_t event_id, Access access, const Error* error) {
  record_call_end(term.context, event_id, error);
  if (access == Access::kCommand) {
    co_return co_await term.inventory.sync();
  }
  const uint64_t batch_count = term.inventory.get_batch_count();
  while (term.inventory.check_writable() && !co_await term.inventory.try_sync(batch_count)) {
  }
}

}  // namespace handoff::controller
