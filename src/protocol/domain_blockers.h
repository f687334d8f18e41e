#pragma once

#include <string>

#include "base/common/sizes.h"

namespace handoff::wire {

// Of LibvirtDomain.xml and LibvirtDomain.nvram together. A larger domain has a blocker instead of them.
inline constexpr size_t kMaxDomainContentsSize = 256 * kKiB;

// Whether an element of LibvirtDomain.blockers is a block copy or a writable disk outside handoff.
inline bool is_disk_blocker(const std::string& blocker) { return blocker.starts_with("disk "); }

}  // namespace handoff::wire
