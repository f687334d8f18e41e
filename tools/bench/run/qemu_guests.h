#pragma once

// The steps of a run that are particular to VM classes with driver = "qemu".

#include "tools/bench/run/guest_status.h"

namespace handoff::bench {

// Unpacks QEMU 10 unless it is cached, and returns the path of its program.
Result<std::string> unpack_qemu10(const Step& check_interrupt, const std::string& scratch_directory);
// Returns "kvm" if a guest boots with it on this machine, and otherwise "tcg".
Result<std::string> select_accelerator(const Step& check_interrupt, const std::string& scratch_directory);

// Moves this thread, and the threads and processes that it starts, into new network and mount namespaces
// that have `bridge`. It first builds the guest, whose download needs the machine's network.
Result<> enter_bridge_namespaces(const Step& check_interrupt, const std::string& bridge,
                                 const std::string& scratch_directory);

// Builds the guest unless it is cached, imports its disk as image_name, and sets
// context.qemu_guest_directory.
Result<> import_qemu_guest(RunContext& context, const std::string& image_name,
                           const std::string& scratch_directory);

// Both have no effect without fleet.bridge. The second records what the client saw.
Result<> start_guest_client(RunContext& context);
void stop_guest_client(RunContext& context);

Result<GuestStatus> read_qemu_guest_status(const RunContext& context, const std::string& vm_name);

// Makes each guest verify all of its files and unmount them, and records its console's verdict.
Result<> finish_qemu_guests(RunContext& context);

// Records the result of `e2fsck -fn` on an export of each file system. Precondition: the VMs are stopped.
Result<> check_qemu_file_systems(RunContext& context, const std::string& scratch_directory);

}  // namespace handoff::bench
