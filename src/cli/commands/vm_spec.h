#pragma once

#include "cli/framework/command.h"

namespace handoff::cli {

// --driver and the options of both drivers.
Parameters make_vm_spec_parameters();
// Also reads NAME.
Result<wire::VmSpec> make_vm_spec(Invocation& invocation);

}  // namespace handoff::cli
