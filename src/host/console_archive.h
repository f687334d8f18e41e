#pragma once

#include <list>
#include <optional>

#include "host/hypervisor/hypervisor.h"

namespace handoff::host {

Task<Result<wire::ReadConsoleResponse>> read_vm_console(hypervisor::VirtualMachine& vm, uint64_t offset);

// The last console output of the VMs that most recently stopped on one shard.
class ConsoleArchive {
 public:
  void save_console(GroupId group_id, wire::ReadConsoleResponse console);
  // Returns the output from `offset`, or nullopt if the group has none.
  std::optional<wire::ReadConsoleResponse> read_console(GroupId group_id, uint64_t offset) const;

 private:
  // The oldest is first.
  std::list<std::pair<GroupId, wire::ReadConsoleResponse>> consoles_;
};

}  // namespace handoff::host
