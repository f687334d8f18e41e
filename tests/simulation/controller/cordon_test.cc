#include "controller/state/record_keys.h"
#include "tests/simulation/controller/controller_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class CordonTest : public ControllerTest {
 protected:
  // Stores the rollout "night", in which host-0 has `state` and host-1 is pending.
  void put_rollout(const std::string& state, const std::string& fields = "") {
    revision_ =
        call<v1::Rollout>("PutRollout", fmt::format("rollout {{ name: 'night' revision: {} wave_size: 1 {} "
                                                    "hosts {{ name: 'host-0' state: ROLLOUT_HOST_STATE_{} }} "
                                                    "hosts {{ name: 'host-1' }} }}",
                                                    revision_, fields, state))
            .revision();
  }

  std::vector<std::string> list_owners(const std::string& name = "host-0") {
    const bool is_cordoned = get_host(name).is_cordoned();
    stored::Host host;
    host.ParseFromString(controllers.get_store().create_backup().at("/handoff/hosts/" + name));
    EXPECT_EQ(is_cordoned, !host.cordon_owners().empty());
    return {host.cordon_owners().begin(), host.cordon_owners().end()};
  }

  uint64_t revision_ = 0;
};

TEST_F(CordonTest, RolloutHoldsItsHostUntilItReturnsToService) {
  for (const char* state : {"DRAINING", "EXECUTING", "WAITING_FOR_HEALTH"}) {
    put_rollout(state);
    restart_leader();
    EXPECT_THAT(list_owners(), ElementsAre("night"));
    EXPECT_TRUE(is_refused("UncordonHost", "name: 'host-0'", kFailedPrecondition, "night holds host host-0"));
    EXPECT_TRUE(is_refused("DeleteHost", "name: 'host-0'", kFailedPrecondition, "night holds host host-0"));
    EXPECT_TRUE(is_refused("DeleteRollout", "name: 'night'", kFailedPrecondition, "host-0"));
  }
  put_rollout("SOAKING");
  EXPECT_THAT(list_owners(), IsEmpty());
}

TEST_F(CordonTest, RolloutRemovesOnlyItsOwnCordon) {
  for (const auto& [method, request] :
       {std::pair("CordonHost", "name: 'host-0'"), {"StartDrain", "hosts: 'host-0'"}}) {
    put_rollout("DRAINING");
    run_drain("hosts: 'host-0' rollout: 'night'");
    EXPECT_THAT(list_owners(), ElementsAre("night"));
    call(method, request);
    simulation.run_for(1s);
    put_rollout("DONE");
    EXPECT_THAT(list_owners(), ElementsAre("operator"));
    call("UncordonHost", "name: 'host-0'");
    EXPECT_THAT(list_owners(), IsEmpty());
  }
  EXPECT_TRUE(
      is_refused("StartDrain", "hosts: 'host-0' rollout: 'night'", kFailedPrecondition, "not cordoned"));
}

TEST_F(CordonTest, DrainThatTheOperatorJoinsIsNoLongerTheRollouts) {
  create_vms("host-0", 4);
  put_rollout("DRAINING");
  const std::string request = "hosts: 'host-0' max_per_source: 1 rollout: 'night'";
  call("StartDrain", request);
  EXPECT_EQ(call<v1::Drain>("StartDrain", request).request().rollout(), "night");
  EXPECT_EQ(call<v1::Drain>("StartDrain", "hosts: 'host-0'").id(), 1);
  restart_leader();
  EXPECT_EQ(call<v1::Drain>("GetDrain", "id: 1").request().rollout(), "");
}

TEST_F(CordonTest, RolloutRemovesACordonThatIsNewerThanTheRestoredBackup) {
  put_rollout("PENDING");
  const auto backup = controllers.get_store().create_backup();
  put_rollout("EXECUTING");
  simulation.run_for(2s);
  restore_backup(backup);
  simulation.run_for(10s);
  ASSERT_THAT(list_owners(), ElementsAre("night"));
  put_rollout("DONE");
  EXPECT_THAT(list_owners(), IsEmpty());
}

TEST_F(CordonTest, CordonOfAFailedHostPassesToTheOperator) {
  const std::function<void()> releases[] = {[&] { put_rollout("SKIPPED"); },
                                            [&] { put_rollout("FAILED", "is_cancelled: true"); }};
  for (const auto& release_host : releases) {
    put_rollout("FAILED");
    EXPECT_TRUE(is_refused("UncordonHost", "name: 'host-0'", kFailedPrecondition, "--skip host-0"));
    release_host();
    EXPECT_THAT(list_owners(), ElementsAre("operator"));
    call("UncordonHost", "name: 'host-0'");
  }
}

TEST_F(CordonTest, DeletedRolloutLeavesItsFailedHostCordoned) {
  put_rollout("FAILED");
  call("DeleteRollout", "name: 'night'");
  EXPECT_THAT(list_owners(), ElementsAre("operator"));
}

TEST_F(CordonTest, CordonsThatWereStoredWithoutOwnersReceiveThem) {
  call("CordonHost", "name: 'host-2'");
  call("PutRollout",
       "rollout { name: 'night' hosts { name: 'host-0' state: ROLLOUT_HOST_STATE_EXECUTING } "
       "hosts { name: 'host-1' state: ROLLOUT_HOST_STATE_EXECUTING was_cordoned: true } }");
  std::vector<controller::Mutation> mutations;
  for (const auto& [key, value] : controllers.get_store().create_backup()) {
    if (stored::Host host; key.starts_with("/handoff/hosts/") && host.ParseFromString(value)) {
      host.clear_cordon_owners();
      mutations.push_back({key, host.SerializeAsString()});
    }
  }
  controllers.commit_records(mutations);
  EXPECT_THAT(list_owners("host-0"), ElementsAre("night"));
  EXPECT_THAT(list_owners("host-1"), UnorderedElementsAre("night", "operator"));
  EXPECT_THAT(list_owners("host-2"), ElementsAre("operator"));
  EXPECT_THAT(list_owners("host-3"), IsEmpty());
}

TEST_F(CordonTest, ARestoreKeepsTheCordonOfARolloutUntilTheHostReturnsToService) {
  const auto backup = controllers.get_store().create_backup();
  put_rollout("EXECUTING");
  ASSERT_OK(restore_and_compare(simulation, controllers, backup));
  EXPECT_THAT(list_owners(), ElementsAre("night"));
  put_rollout("SOAKING");
  EXPECT_THAT(list_owners(), IsEmpty());
}

TEST_F(CordonTest, ARestoreKeepsTheCordonOfAHostThatIsDown) {
  const auto backup = controllers.get_store().create_backup();
  hosts[0].get_node().kill();
  call("CordonHost", "name: 'host-0'");
  restore_backup(backup);
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  EXPECT_TRUE(get_host("host-0").is_cordoned());
}

TEST_F(CordonTest, TheCordonOfAHostThatIsDownOutlastsAPowerLossAndTwoRestores) {
  const auto backup = controllers.get_store().create_backup();
  hosts[0].get_node().kill();
  put_rollout("EXECUTING");
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    simulation.run_for(5s);
    for (Node* server : storage.get_nodes()) {
      server->cut_power();
    }
    restore_backup(backup);
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.restart_server(index);
    }
    simulation.run_for(5s);
    EXPECT_THAT(list_owners(), ElementsAre("night"));
  }
}

TEST_F(CordonTest, AHostThatTheBackupLacksReturnsWithItsCordon) {
  auto backup = controllers.get_store().create_backup();
  backup.erase("/handoff/hosts/host-0");
  hosts[0].get_node().kill();
  call("CordonHost", "name: 'host-0'");
  restore_backup(backup);
  simulation.run_for(10s);
  restart_leader();
  simulation.run_for(10s);
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), ElementsAre("operator"));
}

TEST_F(CordonTest, BothCordonsReturnWithTheServers) {
  const auto backup = controllers.get_store().create_backup();
  put_rollout("EXECUTING");
  simulation.run_for(3s);
  hosts[0].get_node().kill();
  call("CordonHost", "name: 'host-0'");
  simulation.get_topology().partition_nodes(storage.get_nodes(), controllers.get_nodes());
  restore_backup(backup);
  hosts[0].get_node().restart();
  simulation.run_for(10s);
  EXPECT_TRUE(is_refused("UncordonHost", "name: 'host-0'", kFailedPrecondition, "read-only"));
  simulation.get_topology().heal_partitions();
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), UnorderedElementsAre("night", "operator"));
}

TEST_F(CordonTest, NeitherARestoreNorAReturningServerUndoesAnUncordon) {
  const auto backup = controllers.get_store().create_backup();
  hosts[0].get_node().kill();
  call("CordonHost", "name: 'host-0'");
  simulation.run_for(3s);
  storage.get_node(0).kill();
  restore_backup(backup);
  call("UncordonHost", "name: 'host-0'");
  restart_leader();
  storage.restart_server(0);
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), IsEmpty());
  restore_backup(backup);
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), IsEmpty());
}

TEST_F(CordonTest, ACordonAfterTheRestoreOfAnOlderBackupOutlastsTheRestoreOfANewerOne) {
  const auto older_backup = controllers.get_store().create_backup();
  call("CordonHost", "name: 'host-0'");
  call("UncordonHost", "name: 'host-0'");
  simulation.run_for(3s);
  const auto newer_backup = controllers.get_store().create_backup();
  hosts[0].get_node().kill();
  restore_backup(older_backup);
  call("CordonHost", "name: 'host-0'");
  restore_backup(newer_backup);
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), ElementsAre("operator"));
}

TEST_F(CordonTest, AChangeDirectlyAfterARestoreKeepsTheCordonThatTheBackupLacks) {
  put_rollout("EXECUTING");
  const auto backup = controllers.get_store().create_backup();
  call("CordonHost", "name: 'host-0'");
  hosts[0].get_node().kill();
  hosts[0].get_node().get_disk().wipe();
  restore_backup(backup);
  put_rollout("SOAKING");
  EXPECT_THAT(list_owners(), ElementsAre("operator"));
  hosts[0].get_node().restart();
  restart_leader();
  simulation.run_for(10s);
  EXPECT_THAT(list_owners(), ElementsAre("operator"));
  call("UncordonHost", "name: 'host-0'");
  ASSERT_OK(restore_and_compare(simulation, controllers, backup));
  EXPECT_THAT(list_owners(), IsEmpty());
}

// The parameter is whether the leader changes while the host is deleted.
class ReinstalledHostCordonTest : public CordonTest, public testing::WithParamInterface<bool> {
 protected:
  ReinstalledHostCordonTest() {
    call("CordonHost", "name: 'host-0'");
    call("UncordonHost", "name: 'host-0'");
  }

  void delete_and_reinstall_host() {
    hosts[0].get_node().kill();
    ASSERT_TRUE(wait_until([&] { return try_call("DeleteHost", "name: 'host-0'").has_value(); }));
    simulation.run_for(3s);
    if (GetParam()) {
      restart_leader();
    }
    hosts[0].get_node().get_disk().wipe();
    hosts[0].get_node().restart();
    simulation.run_for(5s);
  }
};

TEST_P(ReinstalledHostCordonTest, ReturningServerDoesNotUndoAnUncordon) {
  call("CordonHost", "name: 'host-0'");
  simulation.run_for(3s);
  storage.get_node(0).kill();
  ASSERT_NO_FATAL_FAILURE(delete_and_reinstall_host());
  call("UncordonHost", "name: 'host-0'");
  storage.restart_server(0);
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), IsEmpty());
}

TEST_P(ReinstalledHostCordonTest, RestoreKeepsTheCordon) {
  const auto backup = controllers.get_store().create_backup();
  ASSERT_NO_FATAL_FAILURE(delete_and_reinstall_host());
  restore_backup(backup);
  simulation.run_for(5s);
  EXPECT_THAT(list_owners(), ElementsAre("operator"));
}

INSTANTIATE_TEST_SUITE_P(, ReinstalledHostCordonTest, testing::Bool());

TEST_F(CordonTest, ARunnerCannotStoreADeletedRolloutAgain) {
  call("PutRollout", "rollout { name: 'night' start_time_ns: 1 }");
  call("DeleteRollout", "name: 'night'");
  restart_leader();
  EXPECT_ERROR(try_call("PutRollout", "rollout { name: 'night' start_time_ns: 1 }"), ErrorCode::kNotFound);
  EXPECT_OK(try_call("PutRollout", "rollout { name: 'night' start_time_ns: 2 }"));
}

}  // namespace
}  // namespace handoff::sim
