#pragma once

#include <functional>
#include <string>

#include "base/common/clock.h"
#include "tools/guest/history_sink.h"

namespace handoff::guest {

// In a simulation, all nodes can share one sink, which outlives their crashes.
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
