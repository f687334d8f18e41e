#pragma once

#include "base/daemon/option_set.h"
#include "host/directory/clean_stop.pb.h"
#include "host/drivers/guest_process.h"
#include "host/hypervisor/qemu/bridge_probe.h"
#include "host/hypervisor/qemu/detached_processes.h"
#include "host/hypervisor/qemu/libvirt/domain_scanner.h"
#include "host/hypervisor/qemu/support_probe.h"

namespace handoff::host {

struct DriverOptions {
  GuestProcessOptions guest_process;
  qemu::Options qemu;
};

void declare_driver_options(daemon::OptionSet& set, DriverOptions& options);

// The hypervisor drivers of a real host process. Create and destroy it on shard 0; it must outlive the Host.
class Drivers {
 public:
  Drivers(const std::vector<Runtime*>& runtimes, const HostOptions& host, const DriverOptions& options)
      : guest_process_(runtimes, host, options.guest_process),
        qemu_options_(options.qemu),
        qemu_directory_(host.socket_directory + "/qemu"),
        qemu_probe_(*runtimes[0], qemu_options_, qemu_directory_),
        bridge_probe_(*runtimes[0], qemu_options_, qemu_directory_) {
    qemu_options_.host_name = host.name;
    qemu_options_.supervisor_socket_path = host.socket_directory + "/supervisor.sock";
    if (!qemu_options_.libvirt_uri.empty()) {
      domain_scanner_.emplace(*runtimes[0], qemu_options_.libvirt_uri);
    }
  }

  // Whether a QEMU process of an earlier host process runs.
  bool has_running_vms() const;
  // Kills the VMs of earlier host processes that `clean_stop` does not list, or that cannot be adopted.
  // Fails without any effect if a listed one needs an earlier release.
  Result<> remove_orphaned_vms(const CleanStop& clean_stop);
  // Call it after remove_orphaned_vms.
  Task<Result<>> start_probes();
  // Implements HostOptions::add_driver_status.
  void add_status(wire::HostStatus& status) const;
  // Implements HostOptions::create_hypervisors.
  attachment::Hypervisors create_hypervisors(Runtime& runtime, size_t shard_index);

 private:
  GuestProcess guest_process_;
  qemu::Options qemu_options_;
  std::string qemu_directory_;
  qemu::SupportProbe qemu_probe_;
  qemu::BridgeProbe bridge_probe_;
  qemu::DetachedProcesses detached_processes_;
  std::optional<qemu::DomainScanner> domain_scanner_;
};

}  // namespace handoff::host
