#pragma once

#include <string>

namespace handoff::wire {

// Whether an element of LibvirtDomain.blockers is a block copy or a writable disk outside handoff.
inline bool is_disk_blocker(const std::string& blocker) { return blocker.starts_with("disk "); }

}  // namespace handoff::wire
