#pragma once

#include "base/common/result.h"

namespace handoff::cli {

// From now on, the first SIGINT or SIGTERM only makes check_interrupt fail. A repeated one ends the process.
void catch_interrupts();
// Returns kCancelled after a signal was caught.
Result<> check_interrupt();

}  // namespace handoff::cli
