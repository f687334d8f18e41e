#pragma once

#include "cli/framework/command.h"

namespace handoff::cli {

Command make_host_rebalance_command();

}  // namespace handoff::cli
