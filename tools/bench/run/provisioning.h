#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// Generates each image in `scratch_directory`, and removes the file afterwards.
Result<> import_images(RunContext& context, const std::string& scratch_directory);
// Creates the disks and the VMs, stopped.
Result<> create_vms(RunContext& context);
// Boots the VMs whose class has this VmClass::boot_time, and waits for their initial dirty data.
Result<> boot_vms(RunContext& context, std::optional<Duration> boot_time);

// Deletes whichever VMs, disks and images of `plan` exist. It is not interruptible.
Result<> delete_resources(const client::ApiClient& client, const Plan& plan);

}  // namespace handoff::bench
