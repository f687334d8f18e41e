// A command ID is executed at most once, and its outcome can be read afterwards.

#include "controller/vm/command_runner.h"
#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class CommandRecordTest : public OwnershipTest {
 protected:
  uint64_t issue_id() { return call<v1::Leader>("CheckLeader").command_id(); }

  Task<Result<SimulatedControllers::Messages>> start_command(uint64_t id, const std::string& method_name,
                                                             const std::string& request_text) {
    return controllers.call_leader(method_name, {encode_request(method_name, request_text)}, id);
  }
  auto run_command(uint64_t id, const std::string& method_name, const std::string& request_text) {
    return simulation.run(start_command(id, method_name, request_text));
  }

  v1::Command wait_for_command(uint64_t id, Duration timeout = 1min) {
    return call<v1::Command>("GetCommand", fmt::format("id: {} wait_ns: {}", id, timeout.count()));
  }
};

TEST_F(CommandRecordTest, RepetitionReturnsTheFirstOutcomeAfterAFailover) {
  create_vm("web", "host-0");
  const uint64_t id = issue_id();
  const auto first = get_value(run_command(id, "MigrateVm", "name: 'web'"));
  simulation.run_for(10s);
  restart_leader();
  EXPECT_EQ(get_value(run_command(id, "MigrateVm", "name: 'web'")), first);
  EXPECT_EQ(wait_for_command(id).response(), first.at(0));
  EXPECT_EQ(call<v1::MigrationList>("ListMigrations").migrations_size(), 1);
}

TEST_F(CommandRecordTest, RejectionIsFinal) {
  const uint64_t id = issue_id();
  EXPECT_ERROR(run_command(id, "DeleteDisk", "name: 'd'"), kNotFound);
  call("CreateDisk", "name: 'd' size: 4096");
  restart_leader();
  EXPECT_ERROR(run_command(id, "DeleteDisk", "name: 'd'"), kNotFound);
  EXPECT_ERROR(run_command(id, "DeleteDisk", "name: 'e'"), kInvalidArgument);
  EXPECT_OK(try_call("GetDisk", "name: 'd'"));
}

TEST_F(CommandRecordTest, RequestThatArrivesAfterTheQueryForItsOutcomeHasNoEffect) {
  const uint64_t id = issue_id();
  EXPECT_EQ(wait_for_command(id).state(), v1::COMMAND_STATE_REJECTED);
  restart_leader();
  EXPECT_FALSE(run_command(id, "CreateDisk", "name: 'd' size: 4096"));
  EXPECT_ERROR(try_call("GetDisk", "name: 'd'"), kNotFound);
}

TEST_F(CommandRecordTest, ForgottenCommandIsNeitherRepeatedNorCalledRejected) {
  const uint64_t id = issue_id();
  ASSERT_OK(run_command(id, "CordonHost", "name: 'host-0'"));
  for (size_t count = 0; count < controller::ControllerOptions().max_finished_command_count; ++count) {
    start_call("UncordonHost", "name: 'host-0'");
  }
  simulation.run_for(10s);
  restart_leader();
  EXPECT_ERROR(try_call("GetCommand", fmt::format("id: {}", id)), kNotFound);
  EXPECT_ERROR(run_command(id, "CordonHost", "name: 'host-0'"), kNotFound);
  EXPECT_FALSE(get_host("host-0").is_cordoned());
  EXPECT_OK(run_command(issue_id(), "CordonHost", "name: 'host-0'"));
}

TEST_F(CommandRecordTest, MistypedIdDoesNotExhaustTheIds) {
  constexpr uint64_t kMaxExactJsonInteger = uint64_t{1} << 53;
  for (const uint64_t id : {issue_id() + 2 * kMaxExactJsonInteger, UINT64_MAX}) {
    EXPECT_ERROR(try_call("GetCommand", fmt::format("id: {}", id)), kNotFound);
    EXPECT_ERROR(run_command(id, "CordonHost", "name: 'host-0'"), kNotFound);
  }
  for (size_t count = 0; count < controller::ControllerOptions().max_finished_command_count + 2; ++count) {
    start_call("UncordonHost", "name: 'host-0'");
  }
  simulation.run_for(10s);
  const uint64_t id = issue_id();
  EXPECT_LT(id, kMaxExactJsonInteger);
  EXPECT_OK(run_command(id, "CordonHost", "name: 'host-0'"));
}

TEST_F(CommandRecordTest, WriteWhoseCatalogLosesItsQuorumIsPending) {
  const uint64_t id = issue_id();
  for (Node* server : storage.get_nodes()) {
    server->get_disk().set_stalled(true);
  }
  EXPECT_ERROR(run_command(id, "CordonHost", "name: 'host-0'"), kPending);
  EXPECT_EQ(wait_for_command(id, 1s).state(), v1::COMMAND_STATE_PENDING);
  for (Node* server : storage.get_nodes()) {
    server->get_disk().set_stalled(false);
  }
  controllers.wait_for_catalog();
  const v1::CommandState state = wait_for_command(id).state();
  EXPECT_EQ(state,
            get_host("host-0").is_cordoned() ? v1::COMMAND_STATE_SUCCEEDED : v1::COMMAND_STATE_REJECTED);
}

TEST_F(CommandRecordTest, RepeatedCommandGivesThePendingOneItsOutcome) {
  create_vm("web", "host-0");
  disconnect_from_controllers({&hosts[0].get_node()});
  const uint64_t first_id = issue_id();
  const uint64_t second_id = issue_id();
  EXPECT_ERROR(run_command(first_id, "DeleteVm", "name: 'web'"), kPending);
  EXPECT_ERROR(run_command(second_id, "DeleteVm", "name: 'web'"), kPending);
  EXPECT_TRUE(is_refused("StartVm", "name: 'web'", kFailedPrecondition, "pending DeleteVm"));
  restart_leader();
  topology.heal_partitions();
  EXPECT_EQ(wait_for_command(first_id).state(), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(wait_for_command(second_id).state(), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_ERROR(try_call("GetVm", "name: 'web'"), kNotFound);
}

TEST_F(CommandRecordTest, StoppedVmDoesNotShowWhatItsStopWaitedFor) {
  create_vm("web", "host-0");
  disconnect_from_controllers({&hosts[0].get_node()});
  const uint64_t id = issue_id();
  EXPECT_ERROR(run_command(id, "StopVm", "name: 'web'"), kPending);
  EXPECT_NE(call<v1::Vm>("GetVm", "name: 'web'").reason(), "");
  topology.heal_partitions();
  EXPECT_EQ(wait_for_command(id).state(), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(call<v1::Vm>("GetVm", "name: 'web'").reason(), "");
}

TEST_F(CommandRecordTest, PendingAttachmentBlocksADeletionUntilADetachmentSupersedesIt) {
  call("CreateDisk", "name: 'd' size: 4096");
  hosts[0].get_node().freeze();
  const uint64_t id = issue_id();
  EXPECT_ERROR(run_command(id, "AttachDisk", "name: 'd' host: 'host-0'"), kPending);
  EXPECT_TRUE(is_refused("DeleteDisk", "name: 'd'", kFailedPrecondition, std::to_string(id)));
  call("DetachDisk", "name: 'd'");
  EXPECT_EQ(wait_for_command(id, 0s).state(), v1::COMMAND_STATE_SUPERSEDED);
  EXPECT_OK(try_call("DeleteDisk", "name: 'd'"));
}

// The parameter is the time from the request until the leader crashes, in units of 500 us.
class CrashedLeaderTest : public CommandRecordTest, public testing::WithParamInterface<int> {
 protected:
  // Expects an outcome, which `has_effect` must match from then on.
  void interrupt_command(const std::string& method_name, const std::string& request_text,
                         const std::function<bool()>& has_effect) {
    const uint64_t id = issue_id();
    storage.get_admin_node().spawn([=, this](Runtime&) -> Task<> {
      std::ignore = co_await start_command(id, method_name, request_text);
    });
    simulation.run_for(GetParam() * 500us);
    restart_leader();
    controllers.wait_for_catalog();
    const v1::Command command = wait_for_command(id);
    // Only a command that no leader has recorded may be rejected.
    EXPECT_EQ(command.state(),
              command.method().empty() ? v1::COMMAND_STATE_REJECTED : v1::COMMAND_STATE_SUCCEEDED)
        << command.DebugString();
    for (const Duration delay : {0s, 15s}) {
      simulation.run_for(delay);
      EXPECT_EQ(has_effect(), command.state() == v1::COMMAND_STATE_SUCCEEDED) << method_name;
    }
    if (command.method().empty()) {
      call(method_name, request_text);
    }
  }
};

TEST_P(CrashedLeaderTest, OutcomeOfEachCommandMatchesItsEffect) {
  const auto has_disk = [&] { return try_call("GetDisk", "name: 'd'").has_value(); };
  const auto has_vm = [&] { return try_call("GetVm", "name: 'web'").has_value(); };
  const auto is_running = [&] { return guests.running_guests.contains("web"); };
  const auto is_attached = [&] { return !get_owner("d").host().empty(); };
  interrupt_command("CreateDisk", "name: 'd' size: 4096", has_disk);
  interrupt_command("AttachDisk", "name: 'd' host: 'host-0'", is_attached);
  interrupt_command("DetachDisk", "name: 'd'", std::not_fn(is_attached));
  interrupt_command("CreateVm", "spec { name: 'web' workload {} } disks: 'd'", is_running);
  interrupt_command("StopVm", "name: 'web'", std::not_fn(is_running));
  interrupt_command("StartVm", "name: 'web'", is_running);
  interrupt_command("DeleteVm", "name: 'web'", std::not_fn(has_vm));
  interrupt_command("DeleteDisk", "name: 'd'", std::not_fn(has_disk));
  EXPECT_EQ(guests.boot_counts["web"], 2);
}

INSTANTIATE_TEST_SUITE_P(Delays, CrashedLeaderTest, testing::Values(0, 2, 4, 6, 8, 11, 14, 18, 23, 30, 40));

}  // namespace
}  // namespace handoff::sim
