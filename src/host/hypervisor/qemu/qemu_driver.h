#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/bridge_probe.h"
#include "host/hypervisor/qemu/detached_processes.h"
#include "host/hypervisor/qemu/support_probe.h"

namespace handoff::qemu {

// Each QEMU process gets a subdirectory of `directory`, which the shards of one host may share.
// `runtime` must belong to a ShardGroup.
std::unique_ptr<hypervisor::Hypervisor> create_driver(Runtime& runtime, Options options,
                                                      const SupportProbe& probe, BridgeProbe& bridge_probe,
                                                      DetachedProcesses& detached_processes,
                                                      std::string directory);

bool is_detached_vm_running(const std::string& detached_state);

// Fails if the process of a detached VM runs, and this release cannot adopt it.
Result<> check_detached_vm_version(const wire::VmSpec& spec, const std::string& detached_state);

// Unsupervised domains do not count.
bool has_running_instance(const std::string& directory);

// Kills the processes that an earlier handoff-host left in `directory`, except those of detached_states
// that can be adopted, which it adds to detached_processes, and unsupervised domains. Call it before any VM
// is created.
Result<> remove_orphaned_instances(const std::string& directory,
                                   const std::vector<std::string>& detached_states,
                                   DetachedProcesses& detached_processes);

}  // namespace handoff::qemu
