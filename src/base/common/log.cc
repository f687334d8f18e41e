#include "base/common/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <cstdlib>

#include "base/common/clock.h"
#include "base/common/log_thread.h"

namespace handoff {
namespace {

constexpr size_t kMaxQueuedLineCount = 2048;
constexpr Duration kFlushTimeout = 1s;

// Never destroyed, because that would wait for a writer thread that may be blocked.
struct Log {
  std::shared_ptr<spdlog::logger> logger;
  std::shared_ptr<spdlog::details::thread_pool> writer;
};

Log& get_log() {
  static Log* const log = [] {
    auto logger =
        std::make_shared<spdlog::logger>("handoff", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
    return new Log{std::move(logger)};
  }();
  return *log;
}

spdlog::level::level_enum convert_level(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err, spdlog::level::off};
  return kLevels.at(static_cast<size_t>(level));
}

}  // namespace

void set_log_level(LogLevel level) { get_log().logger->set_level(convert_level(level)); }

void start_log_thread() {
  Log& log = get_log();
  if (log.writer) {
    return;
  }
  log.writer = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
  auto logger = std::make_shared<spdlog::async_logger>("handoff", log.logger->sinks().front(), log.writer,
                                                       spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(log.logger->level());
  log.logger = std::move(logger);
}

void flush_log() {
  const Log& log = get_log();
  // The thread takes this request from the queue only after it has written every earlier line.
  log.logger->flush();
  const TimePoint deadline = TimePoint::clock::now() + kFlushTimeout;
  while (log.writer && log.writer->queue_size() > 0 && TimePoint::clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

uint64_t get_dropped_log_line_count() { return get_log().writer ? get_log().writer->overrun_counter() : 0; }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (spdlog::logger& logger = *get_log().logger; logger.should_log(convert_level(level))) {
    logger.log(convert_level(level), fmt::vformat(format, arguments));
  }
}

void log_fatal_error(std::string_view message) {
  spdlog::logger& logger = *get_log().logger;
  logger.set_level(std::min(logger.level(), spdlog::level::critical));
  logger.critical(message);
  flush_log();
}

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  log_fatal_error(fmt::format("{}:{}: check failed: {}: {}", file, line, condition, message));
  std::abort();
}

}  // namespace handoff
