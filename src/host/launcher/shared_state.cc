#include "host/launcher/shared_state.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "base/uring/system_call.h"

namespace handoff::launcher {

Result<SharedState*> map_shared_state(const uring::Descriptor& memory) {
  RETURN_IF_ERROR(uring::check_system_call(fallocate(memory.get(), 0, 0, sizeof(SharedState)), "resize",
                                           kSharedStateName));
  void* address = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  RETURN_IF_ERROR(uring::check_system_call(address == MAP_FAILED ? -1 : 0, "map", kSharedStateName));
  return static_cast<SharedState*>(address);
}

std::string format_descriptors(const uring::NamedDescriptors& descriptors) {
  std::string text;
  for (const auto& [name, descriptor] : descriptors) {
    text += fmt::format("{}{}:{}", text.empty() ? "" : ",", descriptor->get(), absl::BytesToHexString(name));
  }
  return text;
}

Result<uring::NamedDescriptors> parse_descriptors(std::string_view text) {
  uring::NamedDescriptors descriptors;
  const std::vector<std::string> entries = absl::StrSplit(std::string(text), ',');
  for (const std::string& entry : entries) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(entry, ':');
    int number = -1;
    if (!absl::SimpleAtoi(fields.first, &number) || fcntl(number, F_SETFD, FD_CLOEXEC) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "{} names no open descriptor: entry={:?}",
                        kDescriptorsVariable, entry);
    }
    descriptors[absl::HexStringToBytes(fields.second)] = std::make_shared<uring::Descriptor>(number);
  }
  return descriptors;
}

}  // namespace handoff::launcher
