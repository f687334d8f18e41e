#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/io/task.h"

namespace handoff {

struct SubprocessOptions {
  // arguments[0] is the program, which is searched in PATH unless it contains a slash.
  std::vector<std::string> arguments;
  // Standard output and standard error are appended to this file, or inherited if it is empty. Standard
  // input is /dev/null.
  std::string output_path = "/dev/null";
  // Stay open in the child under the same numbers, which must exceed 2. All others are closed.
  std::vector<int> inherited_descriptors;
  // If true, the child gets SIGKILL when its Subprocess is destroyed or this process ends.
  // If false, it runs in a new session and outlives both.
  bool die_with_parent = true;
  // Added to the environment of this process, replacing variables with the same names.
  std::map<std::string, std::string> environment;
};

// Identifies a process even after its PID has been reused, until the machine restarts.
struct ProcessIdentity {
  pid_t pid = 0;
  // Clock ticks between boot and the start of the process.
  uint64_t start_time = 0;
};

// Both fields are empty for an adopted process, whose status only its parent can read.
struct ExitStatus {
  std::optional<int> exit_code;
  std::optional<int> signal_number;
};

// A process that is tracked through a pidfd. Create, use and destroy it on one shard of a ShardGroup.
class Subprocess {
 public:
  // Returns after the child has executed the program, or with the reason why it could not.
  static Result<std::unique_ptr<Subprocess>> start(const SubprocessOptions& options);
  // Returns kNotFound if the process has ended. An adopted process outlives its Subprocess.
  static Result<std::unique_ptr<Subprocess>> adopt(ProcessIdentity identity);

  virtual ~Subprocess() = default;

  virtual ProcessIdentity get_identity() const = 0;
  // Succeeds without an effect if the process has ended.
  virtual Result<> send_signal(int signal_number) = 0;
  // May be awaited repeatedly and concurrently.
  virtual Task<Result<ExitStatus>> wait_for_exit() = 0;
};

}  // namespace handoff
