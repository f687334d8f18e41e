#pragma once

// GoogleTest assertions on Result that print the error. The EXPECT_ forms work everywhere. The ASSERT_
// forms return from a void function, and the CO_ASSERT_ forms from a Task<> coroutine.

#include <gtest/gtest.h>

#include <ostream>

#include "base/common/result.h"

namespace handoff {

inline void PrintTo(ErrorCode code, std::ostream* output) { *output << get_error_name(code); }

namespace sim {

template <typename T>
testing::AssertionResult check_success(const tl::expected<T, Error>& result) {
  if (result) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << get_error_name(result.error().code) << ": " << result.error().message;
}

template <typename T>
testing::AssertionResult check_error(const tl::expected<T, Error>& result, ErrorCode expected_code) {
  if (!result && result.error().code == expected_code) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "expected " << get_error_name(expected_code) << ", got "
                                     << (result ? "success" : check_success(result).message());
}

}  // namespace sim
}  // namespace handoff

#define EXPECT_OK(...) EXPECT_TRUE(::handoff::sim::check_success(__VA_ARGS__))
#define ASSERT_OK(...) ASSERT_TRUE(::handoff::sim::check_success(__VA_ARGS__))
// EXPECT_ERROR(result, expected_code)
#define EXPECT_ERROR(...) EXPECT_TRUE(::handoff::sim::check_error(__VA_ARGS__))

#define HANDOFF_ASSERT(return_keyword, text, ...)                                            \
  do {                                                                                       \
    if (const ::testing::AssertionResult assertion{__VA_ARGS__}; !assertion) {               \
      GTEST_MESSAGE_(text, ::testing::TestPartResult::kFatalFailure) << assertion.message(); \
      return_keyword;                                                                        \
    }                                                                                        \
  } while (false)

#define HANDOFF_ASSERT_AND_ASSIGN(return_keyword, result, target, ...)                 \
  auto result = (__VA_ARGS__);                                                         \
  HANDOFF_ASSERT(return_keyword, #__VA_ARGS__, ::handoff::sim::check_success(result)); \
  target = std::move(*result)

#define CO_ASSERT_TRUE(...) HANDOFF_ASSERT(co_return, #__VA_ARGS__, __VA_ARGS__)
#define CO_ASSERT_OK(...) HANDOFF_ASSERT(co_return, #__VA_ARGS__, ::handoff::sim::check_success(__VA_ARGS__))
// CO_ASSERT_OK_AND_ASSIGN(auto file, co_await file_system.open_file(path, {}));
#define ASSERT_OK_AND_ASSIGN(target, ...) \
  HANDOFF_ASSERT_AND_ASSIGN(return, HANDOFF_CONCAT(assert_result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSERT_OK_AND_ASSIGN(target, ...) \
  HANDOFF_ASSERT_AND_ASSIGN(co_return, HANDOFF_CONCAT(assert_result_, __COUNTER__), target, __VA_ARGS__)
