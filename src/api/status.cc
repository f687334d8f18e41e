#include "api/status.h"

#include <algorithm>
#include <array>

#include "api/commands.h"

namespace handoff::api {
namespace {

struct CodeMapping {
  ErrorCode error_code;
  grpc::StatusCode status_code;
};

// The first match wins in both directions. Every other code is an internal error.
constexpr auto kCodeMappings = std::to_array<CodeMapping>({
    {ErrorCode::kInvalidArgument, grpc::INVALID_ARGUMENT},
    {ErrorCode::kNotFound, grpc::NOT_FOUND},
    {ErrorCode::kAlreadyExists, grpc::ALREADY_EXISTS},
    {ErrorCode::kFailedPrecondition, grpc::FAILED_PRECONDITION},
    {ErrorCode::kNotOwner, grpc::FAILED_PRECONDITION},
    {ErrorCode::kPermissionDenied, grpc::PERMISSION_DENIED},
    {ErrorCode::kPermissionDenied, grpc::UNAUTHENTICATED},
    {ErrorCode::kUnavailable, grpc::UNAVAILABLE},
    {ErrorCode::kTimeout, grpc::DEADLINE_EXCEEDED},
    {ErrorCode::kPending, grpc::DEADLINE_EXCEEDED},
    {ErrorCode::kCancelled, grpc::CANCELLED},
    {ErrorCode::kLimitExceeded, grpc::RESOURCE_EXHAUSTED},
    {ErrorCode::kNoSpace, grpc::RESOURCE_EXHAUSTED},
    {ErrorCode::kCorruption, grpc::DATA_LOSS},
    {ErrorCode::kStaleEpoch, grpc::ABORTED},
});

}  // namespace

grpc::Status encode_status(const Error& error) {
  const auto* mapping = std::ranges::find(kCodeMappings, error.code, &CodeMapping::error_code);
  return {mapping == kCodeMappings.end() ? grpc::INTERNAL : mapping->status_code, error.message};
}

Result<> decode_status(const grpc::Status& status) {
  if (status.ok()) {
    return {};
  }
  if (status.error_code() == grpc::DEADLINE_EXCEEDED && is_pending_answer(status.error_message())) {
    return Failure(Error{ErrorCode::kPending, status.error_message()});
  }
  const auto* mapping = std::ranges::find(kCodeMappings, status.error_code(), &CodeMapping::status_code);
  return Failure(Error{mapping == kCodeMappings.end() ? ErrorCode::kInternal : mapping->error_code,
                       status.error_message()});
}

}  // namespace handoff::api
