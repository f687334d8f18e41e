#include "api/commands.h"

#include <algorithm>

namespace handoff::api {

bool is_recorded_command(std::string_view method_name) {
  // The other changes are a stream, a compare-and-swap, or must work while the catalog is read-only.
  static constexpr std::string_view kNames[] = {"AttachDisk",
                                                "CancelDrain",
                                                "CancelMigration",
                                                "CordonHost",
                                                "CreateDisk",
                                                "CreateVm",
                                                "DecommissionStorageServer",
                                                "DeleteDisk",
                                                "DeleteDrain",
                                                "DeleteHost",
                                                "DeleteImage",
                                                "DeleteMigration",
                                                "DeleteRollout",
                                                "DeleteStorageServer",
                                                "DeleteVm",
                                                "DetachDisk",
                                                "MigrateVm",
                                                "RebalanceStorage",
                                                "RecommissionStorageServer",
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

}  // namespace handoff::api
