#include "host/hypervisor/qemu/firmware_check.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/common/sizes.h"

namespace handoff::qemu {
namespace {

std::string format_registers(uint32_t segment_base, uint32_t instruction_pointer, uint32_t cr0 = 0x11) {
  return fmt::format(
      "CPU#0\r\nEIP={:08x} EFL=00000002\r\nCS =0008 {:08x} ffffffff 00cf9b00\r\nCR0={:08x} CR2=0",
      instruction_pointer, segment_base, cr0);
}

TEST(FirmwareCheckTest, TheFirmwareRunsBelowOneMebibyteAndAtTheEndOfLowMemory) {
  EXPECT_TRUE(may_run_firmware(format_registers(0xffff0000, 0xfff0), 32 * kMiB));
  EXPECT_TRUE(may_run_firmware(format_registers(0xf0000, 0x1234), 32 * kMiB));
  EXPECT_TRUE(may_run_firmware(format_registers(0, 0x1fe0000), 32 * kMiB));
  EXPECT_TRUE(may_run_firmware(format_registers(0, 0x7ffe0000), 64 * kGiB));
}

TEST(FirmwareCheckTest, AKernelUsesPagingOrRunsWhereQemuLoadedIt) {
  EXPECT_FALSE(may_run_firmware(format_registers(0, 0xc1000000, /*cr0=*/0x80050033), 32 * kMiB));
  EXPECT_FALSE(may_run_firmware(format_registers(0x10200, 0x80), 32 * kMiB));
  EXPECT_FALSE(may_run_firmware(format_registers(0, 0x100020), 32 * kMiB));
}

TEST(FirmwareCheckTest, UnknownRegistersMayBeThoseOfTheFirmware) {
  EXPECT_TRUE(may_run_firmware("unknown command", 32 * kMiB));
  EXPECT_TRUE(may_run_firmware("CS =", 32 * kMiB));
}

}  // namespace
}  // namespace handoff::qemu
