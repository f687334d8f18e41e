#include "host/hypervisor/qemu/machine_selection.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "host/hypervisor/qemu/vm_spec.h"
#include "protocol/qemu_machine.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::qemu {
namespace {

using testing::HasSubstr;

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

wire::QemuSupport make_support(bool needs_memory_padding = false, uint64_t host_cpu_digest = 7) {
  auto support = parse_message<wire::QemuSupport>(R"(
      default_machine { type: "pc-q35-7.2" cpu_model: "qemu64" accelerator: "tcg" }
      machine_types: ["pc-q35-7.1", "pc-q35-7.2"]
      accelerators { name: "tcg" cpu_models: ["qemu64", "Nehalem", "max"] }
      accelerators { name: "kvm" error: "no /dev/kvm" })");
  support.set_needs_memory_padding(needs_memory_padding);
  support.set_max_device_set_version(kDeviceSetVersion);
  support.mutable_accelerators(0)->set_host_cpu_digest(host_cpu_digest);
  return support;
}

Result<wire::QemuMachine> boot_machine(const wire::QemuSupport& support, const std::string& machine_text) {
  return select_boot_machine(support, parse_message<wire::QemuSpec>("machine {" + machine_text + "}"));
}

wire::QemuMachine make_padded_machine() {
  wire::QemuMachine machine = boot_machine(make_support(), "").value();
  machine.mutable_boot()->set_has_memory_padding(true);
  return machine;
}

TEST(MachineSelectionTest, ABootFillsOnlyWhatTheVmLeavesOpen) {
  ASSERT_OK_AND_ASSIGN(const auto machine, boot_machine(make_support(), "cpu_model: 'Nehalem'"));
  EXPECT_EQ(machine.cpu_model(), "Nehalem");
  EXPECT_EQ(machine.type(), "pc-q35-7.2");
  EXPECT_EQ(machine.accelerator(), "tcg");
  EXPECT_EQ(machine.boot().host_cpu_digest(), 0);
}

TEST(MachineSelectionTest, ARefusalNamesWhatTheHostLacks) {
  for (const auto& [text, expected_cause] : {std::pair{"cpu_model: 'Haswell'", "Haswell"},
                                             {"type: 'q35'", "machine type"},
                                             {"accelerator: 'kvm'", "no /dev/kvm"},
                                             {"accelerator: 'xen'", "xen"}}) {
    const auto machine = boot_machine(make_support(), text);
    ASSERT_TRUE(sim::check_error(machine, ErrorCode::kFailedPrecondition)) << text;
    EXPECT_THAT(machine.error().message, HasSubstr(expected_cause));
  }
}

TEST(MachineSelectionTest, AHostThatReportsNoHardwareGetsNoVmWithRecordedHardware) {
  ASSERT_OK_AND_ASSIGN(auto machine, boot_machine(make_support(), ""));
  machine.clear_boot();
  EXPECT_ERROR(wire::check_machine_support({}, machine), ErrorCode::kFailedPrecondition);
  EXPECT_OK(wire::check_machine_support({}, {}));
}

TEST(MachineSelectionTest, AGuestOfANewerQemuReachesAnOlderQemuOnlyByABoot) {
  const auto old_host = make_support(/*needs_memory_padding=*/true);
  const auto new_host = make_support();
  const wire::QemuMachine padded = make_padded_machine();
  ASSERT_OK_AND_ASSIGN(const auto unpadded, boot_machine(new_host, padded.ShortDebugString()));
  EXPECT_FALSE(unpadded.boot().has_memory_padding());

  EXPECT_OK(wire::check_machine_support(new_host, padded));
  EXPECT_ERROR(wire::check_machine_support(old_host, unpadded), ErrorCode::kFailedPrecondition);
  ASSERT_OK_AND_ASSIGN(const auto rebooted, boot_machine(old_host, unpadded.ShortDebugString()));
  EXPECT_FALSE(rebooted.boot().has_memory_padding());
  EXPECT_OK(wire::check_machine_support(old_host, rebooted));
  EXPECT_OK(wire::check_machine_support(new_host, rebooted));
}

TEST(MachineSelectionTest, AGuestThatLibvirtBootedMayReachAnOlderQemu) {
  ASSERT_OK_AND_ASSIGN(
      const auto machine,
      select_boot_machine(make_support(), parse_message<wire::QemuSpec>("uses_libvirt: true")));
  EXPECT_FALSE(machine.boot().has_memory_padding());
  EXPECT_OK(wire::check_machine_support(make_support(/*needs_memory_padding=*/true), machine));
}

TEST(MachineSelectionTest, AGuestMovesOnlyToAHostThatKnowsItsDeviceSet) {
  ASSERT_OK_AND_ASSIGN(auto machine, boot_machine(make_support(), ""));
  EXPECT_EQ(machine.boot().device_set_version(), 3);
  auto support = make_support();
  EXPECT_OK(wire::check_machine_support(support, machine));
  support.set_max_device_set_version(2);
  EXPECT_ERROR(wire::check_machine_support(support, machine), ErrorCode::kFailedPrecondition);
  machine.mutable_boot()->set_device_set_version(2);
  EXPECT_OK(wire::check_machine_support(support, machine));
}

TEST(MachineSelectionTest, AnEmulatedGuestNeedsASinglePassWithPaddingOrBeforeQemu9) {
  const wire::QemuMachine padded = make_padded_machine();
  ASSERT_OK_AND_ASSIGN(auto rebooted, boot_machine(make_support(), padded.ShortDebugString()));
  EXPECT_FALSE(rebooted.boot().has_memory_padding());
  EXPECT_TRUE(needs_single_pass(padded, 7));
  EXPECT_TRUE(needs_single_pass(padded, 10));
  EXPECT_TRUE(needs_single_pass(rebooted, 8));
  EXPECT_FALSE(needs_single_pass(rebooted, 9));
  rebooted.set_accelerator("kvm");
  EXPECT_FALSE(needs_single_pass(rebooted, 7));
  rebooted.mutable_boot()->set_has_memory_padding(true);
  EXPECT_FALSE(needs_single_pass(rebooted, 7));
}

TEST(MachineSelectionTest, AFreezeBeyondThePauseDeadlineIsRefused) {
  auto spec = parse_message<wire::VmSpec>("vcpu_count: 4 memory_bytes: 4294967296");
  EXPECT_OK(check_freeze_fits(spec, 1ms));
  spec.mutable_qemu()->mutable_machine()->mutable_boot()->set_has_memory_padding(true);
  EXPECT_OK(check_freeze_fits(spec, 16s));
  const Result<> refusal = check_freeze_fits(spec, 250ms);
  ASSERT_TRUE(sim::check_error(refusal, ErrorCode::kLimitExceeded));
  EXPECT_THAT(refusal.error().message, testing::AllOf(HasSubstr("QEMU 9"), HasSubstr("--pause-deadline")));
}

TEST(MachineSelectionTest, AModelWithTheHostsFeaturesMovesOnlyBetweenEqualHosts) {
  ASSERT_OK_AND_ASSIGN(const auto machine, boot_machine(make_support(), "cpu_model: 'max'"));
  EXPECT_OK(wire::check_machine_support(make_support(), machine));
  EXPECT_ERROR(wire::check_machine_support(make_support(false, /*host_cpu_digest=*/9), machine),
               ErrorCode::kFailedPrecondition);
}

TEST(MachineSelectionTest, AHostThatReportsNoSupportGetsOnlyVmsWithoutAMachine) {
  EXPECT_OK(wire::check_machine_support({}, {}));
  EXPECT_ERROR(wire::check_machine_support({}, make_support().default_machine()),
               ErrorCode::kFailedPrecondition);
}

TEST(MachineSelectionTest, AGuestWithTheFirstDeviceSetArrivesOnlyByABoot) {
  auto support = make_support();
  support.set_min_device_set_version(1);
  wire::QemuSpec spec;
  EXPECT_ERROR(check_incoming_machine(support, spec), ErrorCode::kFailedPrecondition);
  *spec.mutable_machine() = make_padded_machine();
  EXPECT_OK(check_incoming_machine(support, spec));

  spec.mutable_machine()->mutable_boot()->clear_device_set_version();
  const Result<> refusal = check_incoming_machine(support, spec);
  ASSERT_TRUE(sim::check_error(refusal, ErrorCode::kFailedPrecondition));
  EXPECT_THAT(refusal.error().message, HasSubstr("stop and start the VM"));
  EXPECT_OK(wire::check_machine_support(make_support(), spec.machine()));
  EXPECT_OK(select_boot_machine(support, spec));
}

}  // namespace
}  // namespace handoff::qemu
