#pragma once

#include <string>
#include <vector>

#include "base/common/clock.h"

namespace handoff::cli {

// Progress on standard error: a status that is redrawn on a terminal, and plain lines otherwise.
class ProgressDisplay {
 public:
  ProgressDisplay();
  // Erases the status.
  ~ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;

  // Rate-limited. Without a terminal it prints only `summary`, and only if that has changed.
  void update_status(const std::string& summary, const std::vector<std::string>& detail_lines = {});
  // Prints a line that remains.
  void print_event(const std::string& line);

 private:
  void draw_status(std::vector<std::string> lines);

  const bool is_terminal_;
  TimePoint next_update_time_;
  size_t drawn_line_count_ = 0;
  std::string printed_summary_;
};

// Returns "[#####     ]". It is full if `total` is 0.
std::string format_progress_bar(uint64_t completed, uint64_t total);

}  // namespace handoff::cli
