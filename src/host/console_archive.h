#pragma once

#include <list>
#include <optional>

#include "hypervisor/hypervisor.h"

namespace handoff::host {

Task<Result<wire::ReadConsoleResponse>> read_vm_console(hypervisor::VirtualMachine& vm, uint64_t offset);

// The last console output of the VMs that most recently stopped on one shard.
class ConsoleArchive {
 public:
  void save_console(uint64_t group_id, wire::ReadConsoleResponse console);
  // Returns the output from `offset`, or nullopt if the group has none.
  std::optional<wire::ReadConsoleResponse> read_console(uint64_t group_id, uint64_t offset) const;

 private:
  // The oldest is first.
  std::list<std::pair<uint64_t, wire::ReadConsoleResponse>> consoles_;
};

}  // namespace handoff::host
