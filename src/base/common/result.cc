#include "base/common/result.h"

#include <cerrno>
#include <system_error>

namespace handoff {
namespace {

ErrorCode map_error_number(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
    case EADDRINUSE:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    case EMFILE:
    case ENFILE:
      return ErrorCode::kLimitExceeded;
    case ECONNREFUSED:
    case ECONNRESET:
    case ECONNABORTED:
    case EPIPE:
    case ENOTCONN:
    case EHOSTUNREACH:
    case ENETUNREACH:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kIoError;
  }
}

}  // namespace

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return "invalid_argument";
    case ErrorCode::kNotFound:
      return "not_found";
    case ErrorCode::kAlreadyExists:
      return "already_exists";
    case ErrorCode::kFailedPrecondition:
      return "failed_precondition";
    case ErrorCode::kPermissionDenied:
      return "permission_denied";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kCancelled:
      return "cancelled";
    case ErrorCode::kLimitExceeded:
      return "limit_exceeded";
    case ErrorCode::kProtocolError:
      return "protocol_error";
    case ErrorCode::kIoError:
      return "io_error";
    case ErrorCode::kNoSpace:
      return "no_space";
    case ErrorCode::kCorruption:
      return "corruption";
    case ErrorCode::kStaleEpoch:
      return "stale_epoch";
    case ErrorCode::kNotOwner:
      return "not_owner";
    case ErrorCode::kInternal:
      return "internal";
    case ErrorCode::kPending:
      return "pending";
  }
  return "unknown";
}

Failure make_system_error(int error_number, std::string_view operation) {
  return make_error(map_error_number(error_number), "{}: {}", operation,
                    std::generic_category().message(error_number));
}

}  // namespace handoff
