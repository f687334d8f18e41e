#include "base/process/proc_files.h"

#include <sched.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/uring/system_call.h"

namespace handoff::uring {
namespace {

// proc(5) numbers the fields from 1.
constexpr size_t kStateField = 3;
constexpr size_t kParentField = 4;
constexpr size_t kUserTimeField = 14;
constexpr size_t kSystemTimeField = 15;
constexpr size_t kStartTimeField = 22;

}  // namespace

Result<std::vector<int>> list_numeric_entries(const std::string& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (int number = 0; std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc()) {
      numbers.push_back(number);
    }
  }
  if (error) {
    return make_system_error(error.value(), "list " + directory);
  }
  return numbers;
}

Result<ProcessStat> read_process_stat(pid_t pid) {
  const std::string path = fmt::format("/proc/{}/stat", pid);
  std::ifstream file(path);
  RETURN_IF_ERROR(check_system_call(file || errno == ESRCH ? 0 : -1, "open", path));
  std::string text;
  std::getline(file, text, '\0');
  // The command name precedes the state. It is in parentheses, and may contain any character.
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  std::vector<std::string> fields(kStateField);
  fields.insert(fields.end(), std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeField) {
    return make_error(ErrorCode::kNotFound, "{} has no field {}", path, kStartTimeField);
  }
  const double tick_count = std::stod(fields[kUserTimeField]) + std::stod(fields[kSystemTimeField]);
  return ProcessStat{.state = fields[kStateField].front(),
                     .parent_pid = std::stoi(fields[kParentField]),
                     .cpu_seconds = tick_count / static_cast<double>(sysconf(_SC_CLK_TCK)),
                     .start_time = std::stoull(fields[kStartTimeField])};
}

std::vector<std::string> read_process_strings(pid_t pid, std::string_view file_name) {
  std::vector<std::string> strings;
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  for (std::string text; std::getline(file, text, '\0');) {
    strings.push_back(text);
  }
  return strings;
}

std::optional<uint64_t> read_status_field(pid_t pid, std::string_view field_name) {
  const std::string prefix = fmt::format("{}:", field_name);
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(file, line);) {
    if (uint64_t value = 0;
        line.starts_with(prefix) && std::istringstream(line.substr(prefix.size())) >> value) {
      return value;
    }
  }
  return std::nullopt;
}

Duration read_idle_cpu_time() {
  cpu_set_t usable_cpus{};
  sched_getaffinity(0, sizeof(usable_cpus), &usable_cpus);
  std::ifstream file("/proc/stat");
  int64_t tick_count = 0;
  // The first line has the sums.
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    size_t cpu_index = 0;
    int64_t ignored = 0;
    int64_t idle_ticks = 0;
    int64_t io_wait_ticks = 0;
    std::istringstream(line.substr(3)) >> cpu_index >> ignored >> ignored >> ignored >> idle_ticks >>
        io_wait_ticks;
    tick_count += CPU_ISSET(cpu_index, &usable_cpus) ? idle_ticks + io_wait_ticks : 0;
  }
  return Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count;
}

}  // namespace handoff::uring
