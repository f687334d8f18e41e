#include "base/common/version.h"

namespace handoff {

const char* get_software_version() { return HANDOFF_VERSION; }

}  // namespace handoff
