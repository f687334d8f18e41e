#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace handoff::bench {

struct ProcessEntry {
  pid_t pid = 0;
  pid_t parent_pid = 0;
  double cpu_seconds = 0;
};

struct ProcessUsage {
  uint64_t memory_bytes = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t descriptor_count = 0;
};

// These read /proc. A process that has ended yields no entry, zeros or an empty string.
std::vector<ProcessEntry> list_processes();
ProcessUsage read_process_usage(pid_t pid);
// Returns the value of the process's argument --name=NAME.
std::string read_node_name(pid_t pid);
bool has_mapped_file(pid_t pid, std::string_view file_name);

}  // namespace handoff::bench
