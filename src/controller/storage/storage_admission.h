#pragma once

#include "controller/context/context.h"

namespace handoff::controller {

// Decides whether the process that sent `status` may hold its name and server ID. It fails with
// kFailedPrecondition if that process must stop, and with kAlreadyExists if it may ask again.
Task<Result<>> check_storage_admission(const TermContext& context, const wire::StorageStatus& status);

}  // namespace handoff::controller
