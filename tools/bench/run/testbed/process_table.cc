#include "tools/bench/run/testbed/process_table.h"

#include <fmt/core.h>

#include "base/common/sizes.h"
#include "base/process/proc_files.h"

namespace handoff::bench {

std::vector<ProcessEntry> list_processes() {
  std::vector<ProcessEntry> processes;
  for (const pid_t pid : uring::list_numeric_entries("/proc").value_or(std::vector<int>())) {
    if (const auto stat = uring::read_process_stat(pid)) {
      processes.push_back({pid, stat->parent_pid, stat->cpu_seconds});
    }
  }
  return processes;
}

ProcessUsage read_process_usage(pid_t pid) {
  const auto descriptors = uring::list_numeric_entries(fmt::format("/proc/{}/fd", pid));
  return {.memory_bytes = uring::read_status_field(pid, "VmRSS").value_or(0) * kKiB,
          .peak_memory_bytes = uring::read_status_field(pid, "VmHWM").value_or(0) * kKiB,
          .descriptor_count = descriptors ? descriptors->size() : 0};
}

std::string read_node_name(pid_t pid) {
  constexpr std::string_view kPrefix = "--name=";
  for (const std::string& argument : uring::read_process_strings(pid, "cmdline")) {
    if (argument.starts_with(kPrefix)) {
      return argument.substr(kPrefix.size());
    }
  }
  return "";
}

bool has_mapped_file(pid_t pid, std::string_view file_name) {
  const std::vector<std::string> maps = uring::read_process_strings(pid, "maps");
  return !maps.empty() && maps.front().find(file_name) != std::string::npos;
}

}  // namespace handoff::bench
