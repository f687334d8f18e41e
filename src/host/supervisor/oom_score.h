#pragma once

#include <sys/types.h>

namespace handoff::supervisor {

// Makes the kernel's OOM killer choose process `pid` before this one, whatever their sizes. The death of a
// guest costs one VM, and that of the host daemon costs all. A failure is logged.
void prefer_as_oom_victim(pid_t pid);

}  // namespace handoff::supervisor
