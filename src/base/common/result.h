#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace handoff {

// The values are part of the wire format: append only.
enum class ErrorCode : uint16_t {
  kInvalidArgument = 1,
  kNotFound,
  kAlreadyExists,
  kFailedPrecondition,
  kPermissionDenied,
  kUnavailable,  // Connection failure or closed stream. The request may have been executed.
  kTimeout,      // The request may have been executed.
  kCancelled,
  kLimitExceeded,
  kProtocolError,
  kIoError,
  kNoSpace,
  kCorruption,
  kStaleEpoch,
  kNotOwner,
  kInternal,
  kPending,  // A command has no outcome yet, or its client does not know the outcome.
};

std::string_view get_error_name(ErrorCode code);

struct Error {
  ErrorCode code;
  std::string message;
};

// True if the same request may succeed later. The failed one may have been executed.
inline bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// A value or an operating error. Programmer errors use HANDOFF_CHECK.
template <typename T = void>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
};

// Converts to any Result<T>.
using Failure = tl::unexpected<Error>;

template <typename... Args>
Failure make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return Failure(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Returns "<operation>: <strerror>" with the ErrorCode that corresponds to error_number.
Failure make_system_error(int error_number, std::string_view operation);

}  // namespace handoff

#define HANDOFF_CONCAT_TOKENS(a, b) a##b
#define HANDOFF_CONCAT(a, b) HANDOFF_CONCAT_TOKENS(a, b)

#define HANDOFF_PROPAGATE(return_keyword, ...)                          \
  do {                                                                  \
    if (auto try_result = (__VA_ARGS__); !try_result) {                 \
      return_keyword ::handoff::Failure(std::move(try_result.error())); \
    }                                                                   \
  } while (false)

#define HANDOFF_ASSIGN(return_keyword, result, target, ...)       \
  auto result = (__VA_ARGS__);                                    \
  if (!result) {                                                  \
    return_keyword ::handoff::Failure(std::move(result.error())); \
  }                                                               \
  target = std::move(*result)

// Error propagation. The CO_ forms are for coroutines: CO_ASSIGN_OR_RETURN(auto x, co_await get_x());
#define RETURN_IF_ERROR(...) HANDOFF_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) HANDOFF_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  HANDOFF_ASSIGN(return, HANDOFF_CONCAT(assign_result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  HANDOFF_ASSIGN(co_return, HANDOFF_CONCAT(assign_result_, __COUNTER__), target, __VA_ARGS__)
