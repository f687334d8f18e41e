#pragma once

#include "base/process/subprocess.h"

namespace handoff::uring {

// Returns the PID of a child that has executed the program. The caller must reap it.
// With die_with_parent, the child is killed when the calling thread ends. Unless program_path is empty, it is
// executed instead of options.arguments[0].
Result<pid_t> spawn_process(const SubprocessOptions& options, const std::string& program_path = "");

// Returns the path of `name` in the directory of the running program.
Result<std::string> get_sibling_program_path(const std::string& name);

}  // namespace handoff::uring
