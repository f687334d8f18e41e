#include "cli/framework/progress_display.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace handoff::cli {
namespace {

constexpr Duration kRedrawInterval = 100ms;
constexpr Duration kPlainLineInterval = 2s;

bool is_capable_terminal() {
  const char* type = std::getenv("TERM");
  return isatty(STDERR_FILENO) == 1 && (type == nullptr || std::string_view(type) != "dumb");
}

winsize get_terminal_size() {
  winsize size{};
  const bool is_known = ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 1 && size.ws_col > 1;
  return is_known ? size : winsize{.ws_row = 24, .ws_col = 80};
}

}  // namespace

ProgressDisplay::ProgressDisplay() : is_terminal_(is_capable_terminal()) {}

ProgressDisplay::~ProgressDisplay() { draw_status({}); }

void ProgressDisplay::update_status(const std::string& summary,
                                    const std::vector<std::string>& detail_lines) {
  const TimePoint now = TimePoint::clock::now();
  if (now < next_update_time_) {
    return;
  }
  next_update_time_ = now + (is_terminal_ ? kRedrawInterval : kPlainLineInterval);
  if (is_terminal_) {
    std::vector lines = detail_lines;
    lines.insert(lines.begin(), summary);
    draw_status(std::move(lines));
  } else if (std::exchange(printed_summary_, summary) != summary) {
    print_event(summary);
  }
}

void ProgressDisplay::print_event(const std::string& line) {
  draw_status({});
  std::fputs((line + "\n").c_str(), stderr);
}

// The lines are cut to the terminal's size, because lines that wrap or scroll could not be erased.
void ProgressDisplay::draw_status(std::vector<std::string> lines) {
  const winsize size = get_terminal_size();
  lines.resize(std::min<size_t>(lines.size(), size.ws_row - 1));
  // Moves the cursor up, and erases everything below it.
  std::string text = drawn_line_count_ == 0 ? "" : fmt::format("\r\x1b[{}A\x1b[J", drawn_line_count_);
  for (const std::string& line : lines) {
    text += line.substr(0, size.ws_col - 1) + "\n";
  }
  std::fputs(text.c_str(), stderr);
  drawn_line_count_ = lines.size();
}

std::string format_progress_bar(uint64_t completed, uint64_t total) {
  constexpr size_t kWidth = 20;
  const size_t filled_width = completed >= total ? kWidth : completed * kWidth / total;
  return fmt::format("[{:<{}}]", std::string(filled_width, '#'), kWidth);
}

}  // namespace handoff::cli
