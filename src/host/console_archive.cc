#include "host/console_archive.h"

#include <algorithm>

namespace handoff::host {
namespace {

constexpr size_t kMaxConsoleCount = 256;

}  // namespace

Task<Result<wire::ReadConsoleResponse>> read_vm_console(hypervisor::VirtualMachine& vm, uint64_t offset) {
  wire::ReadConsoleResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_output(), co_await vm.read_console(offset));
  response.set_offset(std::max(offset, vm.get_console_start_offset()));
  response.set_console_id(vm.get_console_id());
  co_return response;
}

void ConsoleArchive::save_console(GroupId group_id, wire::ReadConsoleResponse console) {
  consoles_.remove_if([&](const auto& entry) { return entry.first == group_id; });
  consoles_.emplace_back(group_id, std::move(console));
  if (consoles_.size() > kMaxConsoleCount) {
    consoles_.pop_front();
  }
}

std::optional<wire::ReadConsoleResponse> ConsoleArchive::read_console(GroupId group_id,
                                                                      uint64_t offset) const {
  const auto found =
      std::ranges::find_if(consoles_, [&](const auto& entry) { return entry.first == group_id; });
  if (found == consoles_.end()) {
    return std::nullopt;
  }
  wire::ReadConsoleResponse response = found->second;
  response.mutable_output()->erase(0, offset - std::min(offset, response.offset()));
  response.set_offset(std::max(offset, response.offset()));
  response.set_is_final(true);
  return response;
}

}  // namespace handoff::host
