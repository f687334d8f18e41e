#pragma once

// How the crashes of a VM's process delay and redirect its restarts.

#include "controller/state/entities.h"

namespace handoff::controller {

// Records that the VM's process ended unexpectedly on `host`. The caller saves the group's record.
void record_crash(Group& group, Host& host, const std::string& cause);
// For an operator's start.
void reset_crash_backoff(Group& group);
// Describes the series of crashes until the VM has run for a while. Otherwise returns an empty string.
std::string describe_crashes(const Group& group);

}  // namespace handoff::controller
