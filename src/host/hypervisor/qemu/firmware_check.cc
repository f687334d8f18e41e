#include "host/hypervisor/qemu/firmware_check.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/common/sizes.h"

namespace handoff::qemu {
namespace {

constexpr uint64_t kPagingFlag = uint64_t{1} << 31;
// From where QEMU loads a kernel's real-mode code to the firmware's first SMM handler.
constexpr uint64_t kSetupCodeStart = 0x10000;
constexpr uint64_t kSetupCodeEnd = 0x30000;
// A q35 machine maps at least this much of a larger RAM below 4 GiB.
constexpr uint64_t kMinLowMemorySize = 2 * kGiB;

// Returns the 8 hexadecimal digits that start `distance` characters after `label`, or 0.
uint64_t parse_register(std::string_view registers, std::string_view label, size_t distance = 0) {
  const size_t index = registers.find(label);
  if (index == std::string_view::npos || index + label.size() + distance > registers.size()) {
    return 0;
  }
  const std::string digits(registers.substr(index + label.size() + distance, 8));
  uint64_t value = 0;
  return absl::SimpleHexAtoi(digits, &value) ? value : 0;
}

}  // namespace

// SeaBIOS never enables paging. It runs below 1 MiB, and at the end of the RAM below 4 GiB.
bool may_run_firmware(std::string_view registers, uint64_t memory_bytes) {
  if ((parse_register(registers, "CR0=") & kPagingFlag) != 0) {
    return false;
  }
  // The segment's base follows its selector.
  const uint64_t address = parse_register(registers, "CS =", 5) + parse_register(registers, "EIP=");
  const bool is_setup_code = address >= kSetupCodeStart && address < kSetupCodeEnd;
  const bool is_kernel_code = address >= kMiB && address < std::min(memory_bytes, kMinLowMemorySize) / 2;
  return !is_setup_code && !is_kernel_code;
}

Task<Result<>> check_firmware_has_ended(QmpClient& monitor, uint64_t memory_bytes) {
  const Json command{{"command-line", "info registers"}};
  CO_ASSIGN_OR_RETURN(const Json registers,
                      co_await monitor.execute_command("human-monitor-command", command));
  if (may_run_firmware(get_string(registers, ""), memory_bytes)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the guest's firmware has not started its kernel, and cannot continue under another "
                         "version of QEMU; migrate the VM after its boot");
  }
  co_return {};
}

}  // namespace handoff::qemu
