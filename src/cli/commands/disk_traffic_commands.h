#pragma once

#include "cli/framework/command.h"

namespace handoff::cli {

// `disk limit` and `disk top`.
Command make_disk_limit_command();
Command make_disk_top_command();

}  // namespace handoff::cli
