#include "host/hypervisor/qemu/libvirt/domain_xml.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace handoff::qemu {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr char kRootDisk[] = R"(<disk type='network' device='disk'><driver name='qemu' type='qcow2'/>
  <source protocol='nbd' name='root.0.x'><host transport='unix' socket='/run/handoff/handoff.sock'/></source>
  <target dev='vda'/></disk>)";

std::string make_xml(const std::string& devices) {
  return fmt::format(R"(<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
    <name>web</name><description>a &lt; b &amp; "c"</description><metadata><x:y xmlns:x='urn:x'/></metadata>
    <devices>{}</devices><qemu:commandline><qemu:arg value='-own'/></qemu:commandline></domain>)",
                     devices);
}

hypervisor::VmConfig make_domain_config(const std::string& directory) {
  hypervisor::VmConfig config{.disks = {{.disk_name = "root.0.x",
                                         .socket_path = directory + "/nbd-1.sock",
                                         .export_name = "root.0.x.0.0123456789abcdef"}}};
  config.spec.set_name("web");
  return config;
}

TEST(DomainXmlTest, RewritingLeavesNoTraceOfAnEarlierHost) {
  const std::string definition = make_definition_xml(make_xml(kRootDisk)).value();
  const std::string first =
      rewrite_domain_xml(definition, make_domain_config("/first"), {"/first/1"}, {"-incoming", "defer"})
          .value();
  const std::string second = rewrite_domain_xml(first, make_domain_config("/a&b"), {"/a&b/2"}, {}).value();
  for (const char* text : {"/first", "-incoming", "handoff.sock"}) {
    EXPECT_THAT(second, Not(HasSubstr(text)));
  }
  for (const char* text : {"/a&amp;b/nbd-1.sock", "/a&amp;b/2/pid", "-own", "urn:x", "qcow2",
                           "a &lt; b &amp;", kMarkerNamespace}) {
    EXPECT_THAT(second, HasSubstr(text));
  }
  EXPECT_TRUE(describe_domain(second).value().disks.at(0).stops_on_error);

  std::string restored = make_definition_xml(second).value();
  const std::string policy = R"( error_policy="stop")";
  EXPECT_EQ(restored.erase(restored.find(policy), policy.size()), definition);
}

TEST(DomainXmlTest, RefusesADiskOfAnotherVmAndMalformedXml) {
  EXPECT_THAT(rewrite_domain_xml(make_xml(kRootDisk), {}, {"/run"}, {}).error().message,
              HasSubstr("root.0.x"));
  EXPECT_THAT(describe_domain("<domain><name>").error().message, HasSubstr("malformed"));
}

TEST(DomainXmlTest, TheGuestsOwnChangesDoNotCountAsChangesOfTheDomain) {
  const auto make_hardware_xml = [](int balloon_size, const char* state, const char* name) {
    return omit_guest_state(fmt::format("<domain><currentMemory>{}</currentMemory><devices><channel>"
                                        "<target state='{}' name='{}'/></channel></devices></domain>",
                                        balloon_size, state, name))
        .value();
  };
  EXPECT_EQ(make_hardware_xml(1, "connected", "agent"), make_hardware_xml(2, "disconnected", "agent"));
  EXPECT_NE(make_hardware_xml(1, "connected", "agent"), make_hardware_xml(1, "connected", "other"));
}

TEST(DomainXmlTest, ASliceOrAFilterBlocksAResize) {
  const auto list_blockers = [](const std::string& text, const std::string& replacement) {
    return describe_domain(make_xml(absl::StrReplaceAll(kRootDisk, {{text, replacement}})))
        .value()
        .resize_blockers;
  };
  EXPECT_THAT(list_blockers("qcow2", "raw"), IsEmpty());
  const auto is_blocked = ElementsAre(testing::Pair("root.0.x", HasSubstr("a slice, a filter")));
  EXPECT_THAT(list_blockers("qcow2", "vmdk"), is_blocked);
  EXPECT_THAT(list_blockers("name='qemu'", "copy_on_read='on'"), is_blocked);
  EXPECT_THAT(list_blockers("</source>", "<slices/></source>"), is_blocked);
}

std::string make_handoff_source(const std::string& disk_name) {
  return fmt::format("<source protocol='nbd' name='{}'><host socket='{}'/></source>", disk_name,
                     kDefinitionSocket);
}

std::string make_overlay_disk(const std::string& top_source, const std::string& backing_source,
                              const std::string& elements = "") {
  return fmt::format(
      "<disk><driver type='qcow2'/>{}<backingStore><format type='raw'/>{}<backingStore/></backingStore>{}"
      "<target dev='vda'/></disk>",
      top_source, backing_source, elements);
}

TEST(DomainXmlTest, ListsEveryImageOfADevice) {
  using Role = DiskImage::Role;
  using testing::FieldsAre;
  const std::string xml = make_xml(
      make_overlay_disk("<source file='/top'><reservations><source path='/helper'/></reservations></source>",
                        make_handoff_source("base"),
                        "<mirror><format type='raw'/>" + make_handoff_source("copy") + "</mirror>") +
      "<disk device='cdrom'><source index='3'/></disk>");
  const std::vector<DomainDisk> disks = describe_domain(xml).value().disks;
  EXPECT_THAT(disks.at(0).images, ElementsAre(FieldsAre(Role::kTop, "", "/top", "qcow2", false),
                                              FieldsAre(Role::kBacking, "base", "base", "raw", false),
                                              FieldsAre(Role::kMirror, "copy", "copy", "raw", false)));
  EXPECT_THAT(disks.at(0).list_handoff_disks(), ElementsAre("base"));
  EXPECT_THAT(disks.at(1).images, IsEmpty());
}

TEST(DomainXmlTest, ABackingImageOutsideHandoffIsABlocker) {
  const auto describe_chain = [](const auto&... parts) {
    return describe_domain(make_xml(kRootDisk + make_overlay_disk(parts...))).value();
  };
  const std::string top = make_handoff_source("top");
  const std::string file = "<source file='/base'/>";
  const auto is_blocked = ElementsAre("disk vda has a backing image outside handoff: /base");
  EXPECT_THAT(describe_chain(top, file).blockers, is_blocked);
  EXPECT_THAT(describe_chain(top, file, "<readonly/>").blockers, is_blocked);
  EXPECT_THAT(describe_chain(top, make_handoff_source("base")).blockers, IsEmpty());
  const DomainDescription medium = describe_chain("<source file='/top'/>", file, "<readonly/>");
  EXPECT_THAT(medium.blockers, IsEmpty());
  EXPECT_THAT(medium.required_files, ElementsAre("/top", "/base"));
}

TEST(DomainXmlTest, ABootSetsTheErrorPolicyOfAnOverlayOnAHandoffDisk) {
  const std::string definition =
      make_xml(make_overlay_disk("<source file='/top'/>", make_handoff_source("root.0.x")));
  const std::string xml = rewrite_domain_xml(definition, make_domain_config("/run"), {"/run/1"}, {}).value();
  EXPECT_TRUE(describe_domain(xml).value().disks.at(0).stops_on_error);
}

TEST(DomainXmlTest, ListsOnlyInterfacesOnANamedLinuxBridge) {
  const std::string interfaces = R"(<interface type='user'/>
    <interface type='bridge'><source bridge='ovs0'/><virtualport type='openvswitch'/></interface>
    <interface type='bridge'><source network='lan' bridge='br1'/></interface>
    <interface type='bridge'><mac address='52:54:00:00:00:07'/><source bridge='br0'/></interface>)";
  const auto devices = describe_domain(make_xml(interfaces)).value().network_devices;
  ASSERT_EQ(devices.size(), 1);
  EXPECT_EQ(devices[0].bridge(), "br0");
  EXPECT_EQ(devices[0].mac_address(), "52:54:00:00:00:07");
}

TEST(DomainXmlTest, NamesWhatCannotMove) {
  const std::map<std::string, std::string> blockers{
      {"<disk><source protocol='rbd' name='pool/a'/><target dev='vdb'/></disk>",
       "vdb is writable and not a handoff disk: pool/a"},
      {"<disk><source protocol='nbd' name='a'><host socket='/run/nbd-0.sock'/></source></disk>",
       "not a handoff disk"},
      {"<disk><readonly/><mirror/><target dev='vdb'/></disk>", "vdb is being copied"},
      {"<controller type='scsi' index='1' model='lsilogic'/>"
       "<disk><target bus='scsi'/><address controller='1'/></disk>",
       "lsilogic"},
      {"<hostdev/>", "passed through"},
      {"<interface type='direct'/>", "macvtap"},
      {"<filesystem/>", "host directory"},
      {"<tpm/>", "TPM"}};
  for (const auto& [device, blocker] : blockers) {
    EXPECT_THAT(describe_domain(make_xml(kRootDisk + device)).value().blockers,
                ElementsAre(HasSubstr(blocker)));
  }
  EXPECT_THAT(describe_domain(make_xml("")).value().blockers, ElementsAre(HasSubstr("no handoff disk")));

  const std::string media = "<disk device='cdrom'/><disk><source file='/seed.iso'/><readonly/></disk>";
  const DomainDescription portable = describe_domain(make_xml(kRootDisk + media)).value();
  EXPECT_THAT(portable.blockers, IsEmpty());
  EXPECT_THAT(portable.required_files, ElementsAre("/seed.iso"));
}

}  // namespace
}  // namespace handoff::qemu
