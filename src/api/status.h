#pragma once

#include <grpcpp/support/status.h>

#include "base/common/result.h"

namespace handoff::api {

// A compare-and-swap mismatch is ErrorCode::kStaleEpoch, which corresponds to ABORTED.
grpc::Status encode_status(const Error& error);
Result<> decode_status(const grpc::Status& status);

}  // namespace handoff::api
