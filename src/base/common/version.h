#pragma once

namespace handoff {

// Returns the release, such as "0.3.0".
const char* get_software_version();

}  // namespace handoff
