#pragma once

#include <functional>
#include <set>

#include "tests/support/fleet/fleet.h"

namespace handoff::sim {

// Whether the faults were such that a VM may have lost its memory and booted again.
enum class VmRestarts { kForbidden, kAllowed };

// Waits until the VM has exactly one copy, which runs on the host that the controller names and has flushed
// and read all of its data. Returns that host's name.
Task<Result<std::string>> wait_until_vm_runs(Fleet& fleet, VmOracle& vm);

// The names of the storage servers whose replicas an injected fault has destroyed, rolled back or displaced.
using DataLossServers = std::set<std::string>;

// Runs when the storage servers are back in service, before any other command.
using RecordCheck = std::function<Task<Result<>>()>;

// Runs between steps 2 and 3 of check_recovery, while every VM is stopped. Steps 1 and 2 are then repeated.
using FinalFault = std::function<Task<Result<>>()>;

// Ends the faults and runs the progress checks, which leave the fleet empty:
// 1. Every VM runs exactly once, completes a migration, and has its flushed data after a stop and a start.
// 2. Every log has three healthy replicas with identical bytes.
// 3. After everything is deleted, no host has a group, a guest, dirty data or a timer, and no server has a
// replica. Returns the oracle's violation if there is one, and otherwise the first check that failed.
// It runs `storage recover` only for logs with one member in data_loss_servers and another that has rebooted.
Result<> check_recovery(Fleet& fleet, VmRestarts restarts = VmRestarts::kForbidden,
                        const DataLossServers& data_loss_servers = {}, const RecordCheck& check_records = {},
                        const FinalFault& inject_final_fault = {});

}  // namespace handoff::sim
