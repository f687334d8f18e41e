#include "host/hypervisor/qemu/command_line.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "host/hypervisor/qemu/libvirt/generated_domain.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/hypervisor/qemu/vm_spec.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::qemu {
namespace {

using testing::HasSubstr;

hypervisor::VmConfig make_config(const std::string& spec_text) {
  hypervisor::VmConfig config;
  config.spec.set_name("vm");
  config.spec.set_vcpu_count(1);
  config.spec.set_memory_bytes(256 * kMiB);
  wire::QemuMachine& machine = *config.spec.mutable_qemu()->mutable_machine();
  machine.set_type("pc-q35-7.2");
  machine.set_cpu_model("qemu64");
  machine.set_accelerator("tcg");
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(spec_text, &config.spec));
  return config;
}

std::string find_option(const std::vector<std::string>& arguments, const std::string& name) {
  const auto position = std::ranges::find(arguments, name);
  return position == arguments.end() ? "" : *std::next(position);
}

TEST(QemuCommandLineTest, PathsAndKernelArgumentsStayText) {
  auto config =
      make_config(R"(qemu { kernel_path: "/proc/self/exe" kernel_arguments: "-drive a,b=\"/><c&" })");
  config.disks.push_back({.socket_path = R"(/a,driver=file"/nbd)", .export_name = "root"});
  const InstanceDirectory directory{"/a,logfile=b"};

  ASSERT_OK_AND_ASSIGN(const auto arguments, make_command_line({}, config, directory, false));
  EXPECT_EQ(find_option(arguments, "-append"), config.spec.qemu().kernel_arguments());
  EXPECT_EQ(get_string(Json::parse(find_option(arguments, "-blockdev")), "/server/path"),
            config.disks[0].socket_path);
  EXPECT_THAT(find_option(arguments, "-chardev"), testing::EndsWith("path=/a,,logfile=b/qmp"));

  ASSERT_OK_AND_ASSIGN(const std::string xml, make_domain_xml(config, directory, false));
  EXPECT_THAT(xml, HasSubstr(R"(value="-drive a,b=&quot;/&gt;&lt;c&amp;")"));
}

TEST(QemuCommandLineTest, TheMachineOfTheVmOverridesTheDefaultsOfTheHost) {
  const auto config = make_config(R"(qemu { machine {
      type: "pc-q35-6.0" cpu_model: "Nehalem" accelerator: "kvm" boot { device_set_version: 1 } } })");
  ASSERT_OK_AND_ASSIGN(const auto arguments, make_command_line({}, config, {"/a"}, false));
  EXPECT_EQ(find_option(arguments, "-machine"), "pc-q35-6.0");
  EXPECT_EQ(find_option(arguments, "-cpu"), "Nehalem");
  EXPECT_EQ(find_option(arguments, "-global"), "x86_64-cpu.enforce=on");
  EXPECT_EQ(find_option(arguments, "-accel"), "kvm");
  EXPECT_EQ(find_option(arguments, "-m"), "262144K");
  EXPECT_EQ(find_option(arguments, "-device"), "pvpanic");
}

TEST(QemuCommandLineTest, AGuestOfAnOlderBootKeepsItsMemorySizeAndDevices) {
  const auto config =
      make_config("qemu { machine { boot { device_set_version: 1 has_memory_padding: true } } }");
  ASSERT_OK_AND_ASSIGN(const auto arguments, make_command_line({}, config, {"/a"}, true));
  EXPECT_EQ(find_option(arguments, "-m"), "262152K");
  EXPECT_EQ(find_option(arguments, "-device"), "pvpanic");
  EXPECT_EQ(std::ranges::count(arguments, "-device"), 1);
}

TEST(QemuCommandLineTest, DeviceSet2AndLaterEmulatedUniprocessorsHaveAnEmptyCpuSocket) {
  for (const auto& [version, accelerator, vcpu_count, expected_option, expected_element] :
       {std::tuple{1, "tcg", 1, "1", R"(<vcpu current="1">1</vcpu>)"},
        {2, "tcg", 1, "1,maxcpus=2,sockets=2", R"(<vcpu current="1">2</vcpu>)"},
        {3, "tcg", 1, "1,maxcpus=2,sockets=2", R"(<vcpu current="1">2</vcpu>)"},
        {3, "tcg", 2, "2", R"(<vcpu current="2">2</vcpu>)"},
        {3, "kvm", 1, "1", R"(<vcpu current="1">1</vcpu>)"}}) {
    auto config = make_config("");
    config.spec.set_vcpu_count(vcpu_count);
    config.spec.mutable_qemu()->mutable_machine()->set_accelerator(accelerator);
    config.spec.mutable_qemu()->mutable_machine()->mutable_boot()->set_device_set_version(version);
    ASSERT_OK_AND_ASSIGN(const auto arguments, make_command_line({}, config, {"/a"}, true));
    EXPECT_EQ(find_option(arguments, "-smp"), expected_option);
    ASSERT_OK_AND_ASSIGN(const std::string xml, make_domain_xml(config, {"/a"}, true));
    EXPECT_THAT(xml, HasSubstr(expected_element));
  }
}

TEST(QemuCommandLineTest, OnlyDeviceSet3HasABalloon) {
  auto config = make_config("");
  for (const uint32_t version : {1, 2, 3}) {
    config.spec.mutable_qemu()->mutable_machine()->mutable_boot()->set_device_set_version(version);
    ASSERT_OK_AND_ASSIGN(const auto arguments, make_command_line({}, config, {"/a"}, true));
    EXPECT_EQ(std::ranges::count_if(
                  arguments, [](const std::string& text) { return text.starts_with("virtio-balloon"); }),
              version == 3 ? 1 : 0);
  }
}

TEST(QemuCommandLineTest, OnlyAGuestThatBootedWithIdentifiersHasThem) {
  auto config = make_config("qemu { uuid: '01234567-89ab-cdef-0123-456789abcdef' }");
  config.disks.push_back({.disk_name = "root"});
  for (const uint32_t version : {1, 2, 3}) {
    config.spec.mutable_qemu()->mutable_machine()->mutable_boot()->set_device_set_version(version);
    ASSERT_OK_AND_ASSIGN(const auto arguments, make_command_line({}, config, {"/a"}, true));
    EXPECT_THAT(find_option(arguments, "-uuid"), testing::StartsWith(version == 3 ? "01234567" : "00000000"));
    EXPECT_THAT(arguments,
                testing::Contains(HasSubstr(version == 3 ? R"("serial":"root")" : R"("serial":"")")));
  }
}

// The expected values are those of Python's uuid.uuid5.
TEST(QemuCommandLineTest, DerivedIdentifiersNeverChange) {
  EXPECT_EQ(wire::make_disk_serial("exactly-twenty-bytes"), "exactly-twenty-bytes");
  EXPECT_EQ(wire::make_disk_serial("exactly-twenty-bytes1"), "exactly+54f5c5933854");
  EXPECT_EQ(wire::make_vm_uuid(1, "web"), "8618845f-c641-5526-b7f9-ea7a1cb74516");
}

TEST(QemuCommandLineTest, EachNetworkDeviceHasItsOwnAddress) {
  wire::VmSpec spec = make_config(R"(qemu { network_devices: [{bridge: "a"}, {bridge: "a"},
      {bridge: "a" mac_address: "52:54:00:12:34:56"}] })")
                          .spec;
  ASSERT_OK(validate_spec(spec));
  const std::string first_address = get_mac_address(spec, 0);
  EXPECT_EQ(first_address, "52:19:4a:af:6f:7c");
  EXPECT_NE(get_mac_address(spec, 1), first_address);
  EXPECT_EQ(get_mac_address(spec, 2), "52:54:00:12:34:56");
  spec.set_name("other");
  EXPECT_NE(get_mac_address(spec, 0), first_address);
}

TEST(QemuCommandLineTest, RefusesBadSpecs) {
  for (const char* text :
       {"name: 'a,process=b'", "vcpu_count: 0", "vcpu_count: 256", "memory_bytes: 100000001",
        "qemu { machine { cpu_model: 'qemu64,+avx' } }", "qemu { machine { type: 'q35,firmware=/a' } }",
        "qemu { machine { boot { device_set_version: 4 } } }", "qemu { kernel_path: 'relative' }",
        "qemu { kernel_path: '/' }", "qemu { uuid: '1,2' }", "qemu { initrd_path: '/a' }",
        R"(qemu { kernel_path: '/proc/self/exe' kernel_arguments: 'a\0b' })",
        "qemu { network_devices { bridge: 'a b' } }",
        "qemu { network_devices { bridge: 'abcdefghijklmnop' } }",
        "qemu { network_devices { bridge: 'a' mac_address: '53:54:00:12:34:56' } }"}) {
    EXPECT_ERROR(make_command_line({}, make_config(text), {"/a"}, false), ErrorCode::kInvalidArgument)
        << text;
  }
}

}  // namespace
}  // namespace handoff::qemu
