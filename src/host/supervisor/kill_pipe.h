#pragma once

#include <array>
#include <csignal>
#include <string>

#include "base/uring/descriptor.h"

namespace handoff::supervisor {

// Makes the kernel send a signal to a process when this object is destroyed or its own process ends.
// Unlike PR_SET_PDEATHSIG, this can be revoked, and set on a process that is not a child. The pipe is also in
// the DescriptorStore, so under a launcher it is the launcher's end that counts, and the next daemon takes
// the pipe over by arming the same label.
class KillPipe {
 public:
  KillPipe() = default;
  explicit KillPipe(int signal_number) : signal_number_(signal_number) {}

  // Returns the target of the pipe that an earlier daemon has armed, or 0.
  static pid_t find_inherited_target(const std::string& label);
  // Closes the inherited pipes whose targets have ended.
  static void remove_unused_pipes();
  // For the guests of a clean stop that this daemon has not adopted.
  static void disarm_inherited_pipes();

  Result<> arm(pid_t pid) { return arm(pid, std::to_string(pid)); }
  Result<> arm(pid_t pid, const std::string& label);
  Result<> disarm();

 private:
  int signal_number_ = SIGKILL;
  std::array<uring::SharedDescriptor, 2> ends_;
  std::array<std::shared_ptr<const void>, 2> store_entries_;
};

}  // namespace handoff::supervisor
