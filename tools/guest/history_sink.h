#pragma once

#include <functional>
#include <string>

#include "common/clock.h"

namespace handoff::guest {

// Stores one event log (tools/checker/format/event.h) for the guests of one thread.
class HistorySink {
 public:
  virtual ~HistorySink() = default;

  // Returns nanoseconds on a monotonic clock that is comparable between hosts.
  virtual int64_t get_timestamp() const = 0;
  // Appends all of `entry` or nothing, even if the process is killed.
  virtual void append_entry(std::string_view entry) = 0;

  uint64_t allocate_copy_index() { return copy_count_++; }

 private:
  uint64_t copy_count_ = 0;
};

// For the simulator: all nodes can share one sink, which outlives their crashes.
class MemoryHistorySink final : public HistorySink {
 public:
  explicit MemoryHistorySink(std::function<Duration()> read_clock) : read_clock_(std::move(read_clock)) {}

  int64_t get_timestamp() const override { return read_clock_().count(); }
  void append_entry(std::string_view entry) override { log_.append(entry); }
  // The argument for checker::History::add_log.
  const std::string& get_log() const { return log_; }

 private:
  std::function<Duration()> read_clock_;
  std::string log_;
};

}  // namespace handoff::guest
