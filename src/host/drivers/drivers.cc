#include "host/drivers/drivers.h"

#include "hypervisor/workload/workload_driver.h"

namespace handoff::host {

void declare_driver_options(daemon::OptionSet& set, DriverOptions& options) {
  set.add_path("guest-program", options.guest_process.program_path,
               "Program that runs stand-in guests; defaults to handoff-guest next to this program");
  set.add_path("history-dir", options.guest_process.history_directory,
               "Directory in which stand-in guests record their I/O for handoff-checker");
  set.add_size("history-limit", options.guest_process.history_limit_bytes,
               "Total size of this host's history files, at which recording stops", {64 * kKiB, 1 * kTiB});
}

attachment::Hypervisors Drivers::create_hypervisors(Runtime& runtime, size_t shard_index) {
  attachment::Hypervisors hypervisors;
  hypervisors[wire::VmSpec::kWorkload] =
      workload::create_driver(runtime, guest_process_.get_address(shard_index),
                              [this, shard_index] { return guest_process_.ensure_running(shard_index); });
  return hypervisors;
}

}  // namespace handoff::host
