// The commands on adopted domains succeed, are rejected without an effect, or are pending.

#include "tests/simulation/controller/ownership_test.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr char kAdoptRequest[] = "name: 'linux' host: 'host-0'";
constexpr char kPlugRequest[] = "name: 'linux' disk: 'data' target: 'vdb'";
constexpr char kUnplugRequest[] = "name: 'linux' disk: 'data'";

class DomainAdoptionTest : public OwnershipTest {
 protected:
  DomainAdoptionTest() {
    domain.host_name = "host-0";
    call("CreateDisk", "name: 'data' size: 1048576");
  }

  v1::Disk get_disk() { return call<v1::Disk>("GetDisk", "name: 'data'"); }

  std::vector<stored::Log> list_data_logs() {
    std::vector<stored::Log> logs;
    for (const auto& [key, value] : create_backup()) {
      if (stored::Log log; key.starts_with(controller::format_key_prefix<stored::Log>()) &&
                           log.ParseFromString(value) && log.disk() == "data") {
        logs.push_back(log);
      }
    }
    return logs;
  }
  bool has_known_end() { return list_data_logs().at(0).has_known_end(); }

  // Pauses host-0 once the command has a claim, so that its first request waits in the host's socket.
  void start_unanswered_command(const std::string& method_name, const std::string& request_text) {
    start_call(method_name, request_text);
    wait_for_record<stored::Command>([&](const stored::Command& command) {
      return command.status().method() == method_name && command.has_claim();
    });
    pause_host(0);
  }

  void expect_usable_standalone_disk(const Chunks& expected_chunks) {
    EXPECT_EQ(get_disk().vm(), "");
    EXPECT_EQ(export_volume("disk: 'data'"), expected_chunks);
    EXPECT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1'"), 0, sector));
    call("DetachDisk", "name: 'data'");
    call("DeleteDisk", "name: 'data'");
  }

  GuestTable::Domain& domain = guests.domains["linux"];
  const std::string sector = std::string(kSectorSize, 'x');
};

TEST_F(DomainAdoptionTest, UnansweredInspectionIsARejection) {
  hosts[0].get_node().kill();
  EXPECT_ERROR(try_call("AdoptVm", kAdoptRequest), kFailedPrecondition);
  hosts[0].get_node().restart();
  simulation.run_for(30s);
  EXPECT_THAT(call<v1::VmList>("ListVms").vms(), IsEmpty());
}

TEST_F(DomainAdoptionTest, PendingAdoptionBootsNoSecondCopyWhileItsHostIsDown) {
  start_unanswered_command("AdoptVm", kAdoptRequest);
  simulation.run_for(30s);
  restart_leader();
  EXPECT_EQ(wait_for_state("AdoptVm", 3min), v1::COMMAND_STATE_PENDING);
  resume_host(0);
  EXPECT_EQ(wait_for_state("AdoptVm"), v1::COMMAND_STATE_SUCCEEDED);
  expect_running("linux", 0);
}

TEST_F(DomainAdoptionTest, StartAfterASupersededAdoptionBootsNoSecondCopy) {
  start_unanswered_command("AdoptVm", kAdoptRequest);
  wait_until_down("host-0");
  start_call("StopVm", "name: 'linux'");
  ASSERT_EQ(wait_for_state("AdoptVm", 3min), v1::COMMAND_STATE_SUPERSEDED);
  EXPECT_TRUE(is_refused("StartVm", "name: 'linux'", kFailedPrecondition, "host-0"));
  resume_host(0);
  ASSERT_TRUE(wait_until([&] { return try_call("StartVm", "name: 'linux'").has_value(); }));
  expect_running("linux", 0);
}

class DomainCommandTest : public DomainAdoptionTest {
 protected:
  DomainCommandTest() { call("AdoptVm", kAdoptRequest); }
};

TEST_F(DomainCommandTest, CommandsAreRejectedWhileTheCatalogIsReadOnly) {
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  for (const auto& [method_name, request_text] :
       std::map<std::string, std::string>{{"AdoptVm", kAdoptRequest},
                                          {"ReleaseVm", "name: 'linux'"},
                                          {"AttachVmDisk", kPlugRequest},
                                          {"DetachVmDisk", kUnplugRequest},
                                          {"SetVmAntiAffinity", "name: 'linux' groups: 'g'"},
                                          {"ResizeDisk", "name: 'data' size: 2097152"},
                                          {"CreateImage", "name: 'copy' disk: 'data'"}}) {
    EXPECT_TRUE(is_refused(method_name, request_text, kFailedPrecondition, "the catalog is read-only"))
        << method_name;
  }
  EXPECT_OK(try_call("ListAuditEvents"));
  EXPECT_OK(try_call("GetLoadHistory"));
  EXPECT_OK(try_call("GetVmHistory", "name: 'linux'"));
}

TEST_F(DomainCommandTest, KnownEndIsClearedNoLaterThanTheVmGetsTheDisk) {
  ASSERT_TRUE(has_known_end());
  start_call("AttachVmDisk", kPlugRequest);
  wait_for_record<stored::Group>(
      [](const stored::Group& group) { return group.has_vm() && !group.disks().empty(); });
  EXPECT_FALSE(has_known_end());
  ASSERT_EQ(wait_for_state("AttachVmDisk"), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_FALSE(wait_until([&] { return has_known_end(); }, 15s));
  EXPECT_THAT(domain.disk_names, ElementsAre("data"));
}

TEST_F(DomainCommandTest, DetachedDiskCanBeExportedAttachedAndDeleted) {
  call("AttachVmDisk", kPlugRequest);
  ASSERT_OK(write_without_flush(get_owner("data"), sector));
  call("DetachVmDisk", kUnplugRequest);
  EXPECT_TRUE(has_known_end());
  EXPECT_THAT(domain.disk_names, IsEmpty());
  expect_usable_standalone_disk({{0, sector}});
  expect_running("linux", 0);
}

TEST_F(DomainCommandTest, DetachedDiskContinuesAfterAPowerLossThatOneServerDoesNotSurvive) {
  call("AttachVmDisk", kPlugRequest);
  ASSERT_OK(write_disk(get_owner("data"), 0, sector));
  call("DetachVmDisk", kUnplugRequest);
  simulation.run_for(2s);
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  storage.restart_server(0);
  storage.restart_server(1);
  ASSERT_TRUE(
      wait_until([&] { return try_call("AttachDisk", "name: 'data' host: 'host-1'").has_value(); }, 3min));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, sector}}));
}

TEST_F(DomainCommandTest, DetachedDiskSurvivesARestoreOfEtcd) {
  const Backup backup = create_backup();
  call("AttachVmDisk", kPlugRequest);
  ASSERT_OK(write_disk(get_owner("data"), 0, sector));
  call("DetachVmDisk", kUnplugRequest);
  restore_backup(backup);
  controllers.wait_for_catalog();
  expect_usable_standalone_disk({{0, sector}});
}

TEST_F(DomainCommandTest, RejectedAttachmentLeavesTheDiskStandalone) {
  domain.plug_result = make_error(kInvalidArgument, "the target is in use");
  EXPECT_TRUE(is_refused("AttachVmDisk", kPlugRequest, kInvalidArgument, "the target is in use"));
  EXPECT_THAT(get_vm("linux").disks(), IsEmpty());
  expect_usable_standalone_disk({});
}

TEST_F(DomainCommandTest, RejectedAttachmentKeepsADiskThatTheVmAlreadyHad) {
  call("AttachVmDisk", kUnplugRequest);
  domain.plug_result = make_error(kInvalidArgument, "the target is in use");
  EXPECT_ERROR(try_call("AttachVmDisk", kPlugRequest), kInvalidArgument);
  EXPECT_THAT(get_vm("linux").disks(), ElementsAre("data"));
}

TEST_F(DomainCommandTest, TimeoutOfLibvirtIsPendingAndExcludesOtherChanges) {
  call("CreateDisk", "name: 'other' size: 4096");
  domain.plug_result = make_error(kTimeout, "libvirtd has not answered");
  EXPECT_ERROR(try_call("AttachVmDisk", kPlugRequest), kPending);
  EXPECT_TRUE(
      is_refused("AttachVmDisk", "name: 'linux' disk: 'other'", kFailedPrecondition, "pending AttachVmDisk"));
  EXPECT_TRUE(
      is_refused("ResizeDisk", "name: 'data' size: 2097152", kFailedPrecondition, "pending AttachVmDisk"));
  EXPECT_TRUE(is_refused("ReleaseVm", "name: 'linux'", kFailedPrecondition, "pending AttachVmDisk"));
  restart_leader();
  domain.plug_result = {};
  ASSERT_TRUE(wait_until([&] { return domain.disk_names.contains("data"); }));
}

TEST_F(DomainCommandTest, DetachmentSupersedesAPendingAttachment) {
  domain.plug_result = make_error(kTimeout, "libvirtd has not answered");
  EXPECT_ERROR(try_call("AttachVmDisk", kPlugRequest), kPending);
  call("DetachVmDisk", kUnplugRequest);
  EXPECT_EQ(wait_for_state("AttachVmDisk"), v1::COMMAND_STATE_SUPERSEDED);
  domain.plug_result = {};
  simulation.run_for(30s);
  EXPECT_THAT(domain.disk_names, IsEmpty());
  expect_usable_standalone_disk({});
}

TEST_F(DomainCommandTest, ChangesHaveTheirOutcomeWheneverTheLeaderCrashes) {
  for (Duration delay = 0ms; delay < 30ms; delay += 1500us) {
    for (const bool is_attachment : {true, false}) {
      SCOPED_TRACE(fmt::format("delay_ns={} is_attachment={}", delay.count(), is_attachment));
      const std::string method_name = is_attachment ? "AttachVmDisk" : "DetachVmDisk";
      const std::string request_text = is_attachment ? kPlugRequest : kUnplugRequest;
      const uint64_t command_id = call<v1::Leader>("CheckLeader").command_id();
      simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
        std::ignore = co_await controllers.call_leader(
            method_name, {encode_request(method_name, request_text)}, command_id);
      });
      simulation.run_for(delay);
      restart_leader();
      simulation.run_for(10s);
      const auto state =
          call<v1::Command>("GetCommand", fmt::format("id: {} wait_ns: 60000000000", command_id)).state();
      ASSERT_NE(state, v1::COMMAND_STATE_PENDING);
      const bool has_disk = (state == v1::COMMAND_STATE_SUCCEEDED) == is_attachment;
      ASSERT_EQ(domain.disk_names.contains("data"), has_disk);
      ASSERT_EQ(get_disk().vm(), has_disk ? "linux" : "");
      if (state != v1::COMMAND_STATE_SUCCEEDED) {
        call(method_name, request_text);
      }
    }
  }
  expect_running("linux", 0);
}

TEST_F(DomainCommandTest, UnansweredDetachmentKeepsTheDiskInTheVmUntilItsHostHasRemovedIt) {
  call("AttachVmDisk", kPlugRequest);
  for (const char* name : {"host-1", "host-2", "host-3"}) {
    call("CordonHost", fmt::format("name: '{}'", name));
  }
  start_unanswered_command("DetachVmDisk", kUnplugRequest);
  EXPECT_EQ(wait_for_state("DetachVmDisk"), v1::COMMAND_STATE_PENDING);
  EXPECT_EQ(get_disk().vm(), "linux");
  resume_host(0);
  EXPECT_EQ(wait_for_state("DetachVmDisk"), v1::COMMAND_STATE_SUCCEEDED);
  call("UncordonHost", "name: 'host-1'");
  expect_usable_standalone_disk({});
}

TEST_F(DomainCommandTest, CommandsAreRejectedIfTheOwnerDoesNotAnswerBeforehand) {
  hosts[0].get_node().kill();
  EXPECT_TRUE(is_refused("AttachVmDisk", kPlugRequest, kFailedPrecondition, "has not confirmed"));
  EXPECT_TRUE(is_refused("ReleaseVm", "name: 'linux'", kFailedPrecondition, "has not confirmed"));
  EXPECT_EQ(get_disk().vm(), "");
  EXPECT_TRUE(wait_until([&] { return guests.boot_counts["linux"] == 1; }));
}

TEST_F(DomainCommandTest, StoppedDomainGetsAndLosesADiskWithoutADevice) {
  call("StopVm", "name: 'linux'");
  EXPECT_TRUE(is_refused("AttachVmDisk", kPlugRequest, kFailedPrecondition, "is not running"));
  call("AttachVmDisk", kUnplugRequest);
  EXPECT_EQ(get_disk().vm(), "linux");
  call("DetachVmDisk", kUnplugRequest);
  expect_usable_standalone_disk({});
  call("ReleaseVm", "name: 'linux'");
}

TEST_F(DomainCommandTest, PendingReleaseBootsNoSecondCopyWhileItsHostIsDown) {
  start_unanswered_command("ReleaseVm", "name: 'linux'");
  simulation.run_for(30s);
  restart_leader();
  EXPECT_EQ(wait_for_state("ReleaseVm", 3min), v1::COMMAND_STATE_PENDING);
  EXPECT_TRUE(is_refused("StartVm", "name: 'linux'", kFailedPrecondition, "pending ReleaseVm"));
  resume_host(0);
  EXPECT_EQ(wait_for_state("ReleaseVm"), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_TRUE(domain.is_unmanaged);
  EXPECT_EQ(guests.boot_counts["linux"], 0);
  EXPECT_THAT(call<v1::VmList>("ListVms").vms(), IsEmpty());
}

// The stop holds the lock while its close waits for the flush, whose timeout is 2 min.
TEST_F(DomainCommandTest, WaitForTheLockHasATimeout) {
  call("AttachVmDisk", kPlugRequest);
  ASSERT_OK(write_without_flush(get_owner("data"), sector));
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  start_call("StopVm", "name: 'linux'");
  simulation.run_for(1s);
  EXPECT_TRUE(
      is_refused("SetVmAntiAffinity", "name: 'linux' groups: 'g'", kFailedPrecondition, "still busy"));
  EXPECT_TRUE(is_refused("CreateImage", "name: 'copy' disk: 'data'", kFailedPrecondition, "still busy"));
  EXPECT_TRUE(is_refused("DetachVmDisk", kUnplugRequest, kFailedPrecondition, "starting or stopping"));
  topology.heal_partitions();
  EXPECT_EQ(wait_for_state("StopVm", 5min), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_THAT(get_vm("linux").spec().anti_affinity_groups(), IsEmpty());
  EXPECT_EQ(get_disk().vm(), "linux");
}

TEST_F(DomainCommandTest, AuditEventOfAPendingCommandGetsItsOutcomeAfterAFailover) {
  const auto list_outcomes = [&] {
    std::vector<std::string> outcomes;
    const auto list = call<v1::AuditEventList>("ListAuditEvents");
    for (const v1::AuditEvent& event : list.events()) {
      outcomes.push_back(event.method() + " " + event.outcome());
    }
    return outcomes;
  };
  domain.plug_result = make_error(kTimeout, "libvirtd has not answered");
  EXPECT_ERROR(try_call("AttachVmDisk", kPlugRequest), kPending);
  EXPECT_THAT(list_outcomes(), ElementsAre("AdoptVm succeeded", "AttachVmDisk started"));
  restart_leader();
  call("DetachVmDisk", kUnplugRequest);
  EXPECT_ERROR(try_call("DetachVmDisk", kUnplugRequest), kNotFound);
  EXPECT_THAT(list_outcomes(), ElementsAre("AdoptVm succeeded", "AttachVmDisk superseded",
                                           "DetachVmDisk succeeded", "DetachVmDisk failed"));
}

class LostPlugTest : public SeparateCatalogTest {
 protected:
  LostPlugTest() : SeparateCatalogTest(3, 3) {}
};

TEST_F(LostPlugTest, DiskIsNotConfirmedWhileADomainWhoseRecordLacksItRuns) {
  guests.domains["linux"].host_name = "host-0";
  call("AdoptVm", kAdoptRequest);
  create_disk_on("data", {0, 1, 2});
  simulation.run_for(2s);
  const Backup backup = create_backup();
  call("AttachVmDisk", kUnplugRequest);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_THAT(confirm_records(), testing::HasSubstr("the running vm linux has disk data"));
  EXPECT_FALSE(try_call("DeleteDisk", "name: 'data'"));
  call("StopVm", "name: 'linux'");
  EXPECT_EQ(confirm_records(), "");
  call("AttachDisk", "name: 'data' host: 'host-1'");
}

}  // namespace
}  // namespace handoff::sim
