#pragma once

#include <cstdint>
#include <string_view>

namespace handoff {

// From now on a thread writes the log, so that a blocked stderr blocks no caller. While its queue is full,
// each new line replaces the oldest. Precondition: no other thread is logging.
void start_log_thread();
// Waits for the queued lines, for at most a second.
void flush_log();
uint64_t get_dropped_log_line_count();

// Logs `message` at any log level, and flushes the log.
void log_fatal_error(std::string_view message);

}  // namespace handoff
