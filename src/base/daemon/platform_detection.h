#pragma once

#include "protocol/platform.pb.h"

namespace handoff::daemon {

// Returns PLATFORM_PHYSICAL only if the processor reports that no hypervisor is present.
wire::Platform detect_platform();

}  // namespace handoff::daemon
