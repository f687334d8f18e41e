#include "api/commands.h"

#include <algorithm>

#include "api/controller.pb.h"

namespace handoff::api {

bool is_recorded_command(std::string_view method_name) {
  // The other changes are a compare-and-swap, or must work while the catalog is read-only.
  static constexpr std::string_view kNames[] = {"AdoptVm",
                                                "AttachDisk",
                                                "AttachVmDisk",
                                                "CancelDrain",
                                                "CancelMigration",
                                                "CordonHost",
                                                "CreateDisk",
                                                "CreateImage",
                                                "CreateSnapshot",
                                                "CreateVm",
                                                "DecommissionStorageServer",
                                                "DeleteDisk",
                                                "DeleteDrain",
                                                "DeleteHost",
                                                "DeleteImage",
                                                "DeleteMigration",
                                                "DeleteRollout",
                                                "DeleteSnapshot",
                                                "DeleteStorageServer",
                                                "DeleteVm",
                                                "DetachDisk",
                                                "DetachVmDisk",
                                                "FlattenDisk",
                                                "ImportDisk",
                                                "ImportImage",
                                                "MigrateVm",
                                                "RebalanceStorage",
                                                "RecommissionStorageServer",
                                                "ReleaseVm",
                                                "ResizeDisk",
                                                "RevertDisk",
                                                "SetDiskLimits",
                                                "SetVmAntiAffinity",
                                                "SetVmRestartPriority",
                                                "ShutDownVm",
                                                "StartDrain",
                                                "StartVm",
                                                "StopVm",
                                                "TransferDisk",
                                                "UncordonHost"};
  return std::ranges::count(kNames, method_name) > 0;
}

Failure make_pending_answer(uint64_t command_id, std::string_view reason) {
  return make_error(
      ErrorCode::kPending,
      "command {0} is pending, and may have taken effect: {1}; 'handoff command wait {0}' waits for "
      "its outcome",
      command_id, reason);
}

bool is_pending_answer(std::string_view message) {
  return message.starts_with("command ") && message.find(" is pending") != std::string_view::npos;
}

Error get_command_error(const v1::Command& command) {
  for (auto code = ErrorCode::kInvalidArgument; code != ErrorCode::kInternal;
       code = static_cast<ErrorCode>(static_cast<int>(code) + 1)) {
    if (get_error_name(code) == command.error_code()) {
      return {code, command.reason()};
    }
  }
  return {ErrorCode::kInternal, command.reason()};
}

std::unique_ptr<google::protobuf::Message> parse_response(const std::string& method_name,
                                                          const std::string& bytes) {
  const auto* method = v1::NameRequest::descriptor()->file()->service(0)->FindMethodByName(method_name);
  if (method == nullptr) {
    return nullptr;
  }
  std::unique_ptr<google::protobuf::Message> response(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(method->output_type())->New());
  response->ParseFromString(bytes);
  return response;
}

}  // namespace handoff::api
