#pragma once

// Readers of proc(5). A file of a process that has ended, or that belongs to another user, reads as empty.

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/common/clock.h"
#include "base/common/result.h"

namespace handoff::uring {

// Fields of /proc/PID/stat.
struct ProcessStat {
  char state = 0;
  pid_t parent_pid = 0;
  // User and system time.
  double cpu_seconds = 0;
  // In clock ticks since the boot.
  uint64_t start_time = 0;
};

// Returns the entries of `directory` whose names are numbers: the processes in /proc, or the threads or
// descriptors of one.
Result<std::vector<int>> list_numeric_entries(const std::string& directory);
// Fails with kNotFound if there is no such process.
Result<ProcessStat> read_process_stat(pid_t pid);
// Returns the null-separated strings of /proc/PID/file_name, such as cmdline or environ.
std::vector<std::string> read_process_strings(pid_t pid, std::string_view file_name);
// Returns the number in the line `field_name` of /proc/PID/status. Sizes are in KiB.
std::optional<uint64_t> read_status_field(pid_t pid, std::string_view field_name);
// Returns the total time since the boot in which the CPUs that this thread may use have been idle.
Duration read_idle_cpu_time();

}  // namespace handoff::uring
