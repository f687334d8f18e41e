// A snapshot is rejected exactly if unflushed writes may have been lost since its command arrived.

#include "tests/simulation/controller/snapshot_fixture.h"

namespace handoff::sim {
namespace {

class SnapshotAdmissionTest : public SnapshotFixture<ControllerTest> {
 protected:
  SnapshotAdmissionTest() : SnapshotFixture(FleetOptions{.host_count = 2}) {}

  // Returns the ID of a CreateSnapshot of the disk "d".
  uint64_t start_snapshot(const std::string& name) {
    const uint64_t id = call<v1::Leader>("CheckLeader").command_id();
    const std::string request = encode_request("CreateSnapshot", fmt::format("name: '{}' disk: 'd'", name));
    simulation.get_default_node().spawn([this, request, id](Runtime&) -> Task<> {
      std::ignore = co_await controllers.call_leader("CreateSnapshot", {request}, id);
    });
    return id;
  }
  v1::Command wait_for_outcome(uint64_t id) {
    v1::Command command;
    const auto has_outcome = [&] {
      const auto answer = try_call<v1::Command>("GetCommand", fmt::format("id: {} wait_ns: 1000000000", id));
      command = answer.value_or(v1::Command());
      return answer && command.state() != v1::COMMAND_STATE_PENDING;
    };
    EXPECT_TRUE(wait_until(has_outcome, 3min)) << command.ShortDebugString();
    return command;
  }
  void expect_rejection(uint64_t id) {
    const v1::Command command = wait_for_outcome(id);
    EXPECT_EQ(command.state(), v1::COMMAND_STATE_REJECTED);
    EXPECT_THAT(command.reason(), testing::HasSubstr("could lack acknowledged writes"));
  }
};

TEST_F(SnapshotAdmissionTest, StopAfterTheCrashOfAMigrationSourceRejectsAWaitingSnapshot) {
  create_vm("d", "host-0");
  start_call("MigrateVm", fmt::format("name: 'd' destination_host: 'host-1' options {{ "
                                      "hold_phase: MIGRATION_PHASE_CONVERGE hold_duration_ns: {} }}",
                                      Duration(20s).count()));
  simulation.run_for(1s);
  write_contents("d", "ab");
  const uint64_t id = start_snapshot("s");
  simulation.run_for(2ms);
  hosts[0].get_node().kill();
  start_call("StopVm", "name: 'd'");
  simulation.run_for(700ms);
  hosts[0].get_node().restart();

  EXPECT_EQ(wait_for_outcome(id).state(), v1::COMMAND_STATE_REJECTED);
  EXPECT_THAT(list_snapshot_names(), testing::IsEmpty());
}

TEST_F(SnapshotAdmissionTest, TakeoverRejectsEverySnapshotThatWaitsForItButNoLaterOne) {
  add_disk("d");
  write_contents("d", "a", /*force_unit_access=*/true);
  write_contents("d", " b");
  start_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  simulation.run_for(100ms);
  // The second seal is that of an overlay which the takeover has not marked.
  const uint64_t first_id = start_snapshot("first");
  const uint64_t second_id = start_snapshot("second");
  simulation.run_for(500ms);
  expect_rejection(first_id);
  expect_rejection(second_id);

  ASSERT_EQ(read_contents("d"), "a");
  write_contents("d", "  c");
  create_snapshot("later", "d");
  EXPECT_THAT(list_snapshot_names(), testing::ElementsAre("later"));
  EXPECT_EQ(export_snapshot("later"), "a.c");
}

TEST_F(SnapshotAdmissionTest, FailoverLosesNoWriteOfADetachedDisk) {
  add_disk("d");
  write_contents("d", "ab");
  call("DetachDisk", "name: 'd'");
  int success_count = 0;
  for (int step = 0; step < 60; ++step) {
    SCOPED_TRACE(step);
    const std::string name = fmt::format("s{}", step);
    const uint64_t id = start_snapshot(name);
    simulation.run_for(step * 400us);
    restart_leader();
    if (const v1::Command command = wait_for_outcome(id); command.state() == v1::COMMAND_STATE_SUCCEEDED) {
      EXPECT_EQ(export_snapshot(name), "ab");
      ++success_count;
    } else {
      EXPECT_THAT(command.reason(), testing::HasSubstr("no leader has recorded"));
    }
  }
  EXPECT_GT(success_count, 30);
}

}  // namespace
}  // namespace handoff::sim
