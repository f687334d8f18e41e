#pragma once

#include <cstdint>
#include <string_view>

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

}  // namespace handoff::guest
