#pragma once

// The ways in which a host gets an adopted domain. `directory` is that of the new instance.

#include "host/hypervisor/qemu/libvirt/domain_vm.h"

namespace handoff::qemu {

Task<Result<wire::InspectDomainResponse>> inspect_domain(const DriverContext& context,
                                                         wire::InspectDomainRequest request);

// Takes over the domain if it already runs on this host without a handoff disk, and otherwise boots it.
// Only libvirt boots an externally managed one, with config.external_start.
Task<Result<std::unique_ptr<DomainVm>>> boot_domain(const DriverContext& context, hypervisor::VmConfig config,
                                                    InstanceDirectory directory);
Task<Result<std::unique_ptr<DomainVm>>> create_incoming_domain(const DriverContext& context,
                                                               hypervisor::VmConfig config,
                                                               InstanceDirectory directory);
// Continues after a graceful restart of handoff-host. Returns a VM that exits if the process has ended.
Task<Result<std::unique_ptr<DomainVm>>> reattach_domain(const DriverContext& context,
                                                        hypervisor::VmConfig config, DetachedState state);

// Returns the uninitialized VM of the QEMU process in `directory`.
Task<Result<std::unique_ptr<DomainVm>>> connect_to_domain(const DriverContext& context,
                                                          hypervisor::VmConfig config,
                                                          InstanceDirectory directory,
                                                          std::unique_ptr<Client> client,
                                                          bool is_reattaching = false);

}  // namespace handoff::qemu
