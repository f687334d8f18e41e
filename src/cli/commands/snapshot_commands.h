#pragma once

#include "cli/framework/parameter.h"

namespace handoff::cli {

// The data of one disk in a snapshot. The disk may be omitted if the snapshot has only one.
ValueType make_snapshot_selector_type();

}  // namespace handoff::cli
