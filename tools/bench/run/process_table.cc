#include "tools/bench/run/process_table.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "common/sizes.h"

namespace handoff::bench {
namespace {

// Among the fields of /proc/PID/stat that follow the command name.
constexpr size_t kParentFieldIndex = 1;
constexpr size_t kUserTimeFieldIndex = 11;
constexpr size_t kSystemTimeFieldIndex = 12;

std::string read_process_file(pid_t pid, std::string_view name) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/{}", pid, name)).rdbuf();
  return text.str();
}

// Returns what follows `key` in `text`, up to a null character.
const char* find_value(const std::string& text, std::string_view key) {
  const size_t position = text.find(key);
  return position == std::string::npos ? "" : &text[position + key.size()];
}

std::vector<std::string> list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

}  // namespace

std::vector<ProcessEntry> list_processes() {
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  std::vector<ProcessEntry> processes;
  for (const std::string& name : list_directory("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(name.c_str(), nullptr, 10));
    const std::string text = read_process_file(pid, "stat");
    std::istringstream stream(text.substr(text.rfind(')') + 1));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
    if (fields.size() > kSystemTimeFieldIndex) {
      const double tick_count =
          std::stod(fields[kUserTimeFieldIndex]) + std::stod(fields[kSystemTimeFieldIndex]);
      processes.push_back({pid, std::stoi(fields[kParentFieldIndex]), tick_count / ticks_per_second});
    }
  }
  return processes;
}

ProcessUsage read_process_usage(pid_t pid) {
  const std::string status = read_process_file(pid, "status");
  return {.memory_bytes = std::strtoull(find_value(status, "\nVmRSS:"), nullptr, 10) * kKiB,
          .peak_memory_bytes = std::strtoull(find_value(status, "\nVmHWM:"), nullptr, 10) * kKiB,
          .descriptor_count = list_directory(fmt::format("/proc/{}/fd", pid)).size()};
}

std::string read_node_name(pid_t pid) { return find_value(read_process_file(pid, "cmdline"), "--name="); }

bool has_mapped_file(pid_t pid, std::string_view file_name) {
  return read_process_file(pid, "maps").find(file_name) != std::string::npos;
}

}  // namespace handoff::bench
