#pragma once

#include <fmt/core.h>

#include <string_view>

namespace handoff {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

void set_log_level(LogLevel level);

// Writes one line to stderr. Messages have the form "what happened: key=value key=value".
void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Args>
void log_debug(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kError, format, fmt::make_format_args(args...));
}

[[noreturn]] void fail_check(const char* file, int line, const char* condition, std::string_view message);

}  // namespace handoff

// Aborts on a programmer error, in every build type. The variadic arguments are a fmt message.
#define HANDOFF_CHECK(condition, ...) \
  ((condition) ? static_cast<void>(0) \
               : ::handoff::fail_check(__FILE_NAME__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)))
