#pragma once

namespace handoff::launcher {

// Limits this process's core dumps to the registers, the program's static data, and the stack of the thread
// that has crashed. The cache, the buffers and the rest of the heap have tenants' data. A crash in which no
// signal handler can run, such as a stack overflow, dumps only the registers. Child processes inherit that
// last limit. Precondition: the process has one thread.
void restrict_core_dumps();

}  // namespace handoff::launcher
