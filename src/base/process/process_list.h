#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/common/result.h"

namespace handoff::uring {

// Returns the other processes to which this one may send a signal. All functions here block.
Result<std::vector<pid_t>> list_signalable_pids();
// Returns no arguments if the process has ended or is hidden from this user.
Result<std::vector<std::string>> read_process_arguments(pid_t pid);
// Whether the absolute `path` is the same file for that process, which may be in another container.
bool is_same_file_for_process(pid_t pid, const std::string& path);

struct ForeignDescriptor {
  pid_t pid = 0;
  // /proc/PID/fd/NUMBER
  std::string link_path;
};

// Returns the descriptors of other processes of `program_name` for a removed file that had the path `target`.
Result<std::vector<ForeignDescriptor>> find_removed_file_descriptors(std::string_view program_name,
                                                                     const std::string& target);

}  // namespace handoff::uring
