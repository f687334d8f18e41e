#pragma once

#include "daemon/option_set.h"
#include "host/drivers/guest_process.h"

namespace handoff::host {

struct DriverOptions {
  GuestProcessOptions guest_process;
};

void declare_driver_options(daemon::OptionSet& set, DriverOptions& options);

// The hypervisor drivers of a real host process. Create and destroy it on shard 0; it must outlive the Host.
class Drivers {
 public:
  Drivers(const std::vector<Runtime*>& runtimes, const HostOptions& host, const DriverOptions& options)
      : guest_process_(runtimes, host, options.guest_process) {}

  // Implements HostOptions::create_hypervisors.
  attachment::Hypervisors create_hypervisors(Runtime& runtime, size_t shard_index);

 private:
  GuestProcess guest_process_;
};

}  // namespace handoff::host
