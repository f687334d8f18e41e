#pragma once

namespace handoff::daemon {

// Any part of a core dump can have tenants' data, also a stack or a vector register. So this process and its
// children write none, and a fatal signal writes the return addresses of its thread to stderr instead.
// Precondition: the process has one thread.
void replace_core_dumps();

}  // namespace handoff::daemon
