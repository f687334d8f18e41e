#include "replication/repair/repair.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class RebootedReplicaTest : public AttachedGroupTest {
 protected:
  void reboot_server(size_t server_index) {
    storage.get_node(server_index).cut_power();
    simulation.run_for(5s);
    storage.restart_server(server_index);
  }

  // Stands in for a controller that records `host` as the owner.
  static void start_controller_confirmations(Host& host) {
    host.node.spawn([&host](Runtime&) -> Task<> {
      while (true) {
        host.group->record_controller_confirmation(get_time());
        co_await sleep_for(wire::kReportInterval);
      }
    });
  }

  // Server 0 forgets that `second` has become the owner and written version 2. It then reaches only `first`
  // and server 2, which have missed that.
  void roll_back_change_of_owner(const std::function<Result<>()>& change_owner) {
    sim::Topology& topology = simulation.get_topology();
    sim::Node& server = storage.get_node(0);
    topology.isolate_node(first_host.node);
    topology.isolate_node(storage.get_node(2));
    const sim::DiskSnapshot snapshot = server.get_disk().take_snapshot();
    ASSERT_OK(change_owner());
    ASSERT_OK(second_host.write_block(0, 2));
    server.cut_power();
    server.get_disk().restore_snapshot(snapshot);
    reset_connections(first_host.node);
    reset_connections(second_host.node);
    reset_connections(storage.get_node(2));
    topology.heal_partitions();
    topology.partition_nodes({&first_host.node, &server, &storage.get_node(2)},
                             {&second_host.node, &storage.get_node(1)});
    storage.restart_server(0);
  }

  void expect_unconfirmed_replicas(size_t server_index) {
    reset_connections(storage.get_admin_node());
    simulation.run_for(10ms);
    for (const wire::LogLayout* log : list_logs()) {
      EXPECT_EQ(get_replica_state(server_index, *log).trust(), wire::REPLICA_TRUST_UNCONFIRMED);
    }
  }
};

TEST_F(RebootedReplicaTest, DeposedOwnerNeitherServesNorCommitsAfterARollback) {
  roll_back_change_of_owner([&] { return acquire_group(second_host, wire::OPEN_MODE_TAKEOVER); });
  const auto stale_commit = first_host.start_write(0, 3);

  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve() || stale_commit.is_ready(); }, 30s));
  expect_unconfirmed_replicas(0);
  heal_and_drop_traffic(first_host);
  EXPECT_ERROR(first_host.run(stale_commit.wait()), ErrorCode::kNotOwner);
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

// The controller may not know yet that the handoff has completed.
TEST_F(RebootedReplicaTest, SourceInDoubtDoesNotReacquireAfterARollback) {
  start_controller_confirmations(first_host);
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  roll_back_change_of_owner(
      [&] { return second_host.run(second_host.group->get_destination().resume_released(release)); });
  const auto outcome = first_host.start(first_host.group->get_source().resolve_in_doubt());

  EXPECT_FALSE(simulation.run_until([&] { return outcome.is_ready(); }, 1min));
  expect_unconfirmed_replicas(0);
}

TEST_F(RebootedReplicaTest, OwnerNeedsAConfirmationThatIsNewerThanTheReboot) {
  first_host.node.call([&] { first_host.group->record_controller_confirmation(get_time()); });
  storage.get_node(2).kill();
  reboot_server(1);
  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 20s));

  start_controller_confirmations(first_host);
  ASSERT_OK(first_host.run(first_host.group->wait_until_serving(), 2s));
  EXPECT_OK(first_host.write_block(0, 2, 2s));
}

TEST_F(RebootedReplicaTest, OwnerNeedsNoControllerIfAllMembersReturn) {
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).cut_power();
  }
  simulation.run_for(5s);
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).restart();
  }

  ASSERT_OK(first_host.run(first_host.group->wait_until_serving(), 3s));
  EXPECT_OK(first_host.write_block(0, 2, 2s));
}

TEST_F(RebootedReplicaTest, IdleOwnerConfirmsEveryLogForItsSuccessor) {
  start_controller_confirmations(first_host);
  storage.get_node(2).kill();
  reboot_server(1);
  simulation.run_for(7s);
  crash_host(first_host);

  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

TEST_F(RebootedReplicaTest, AbortCompletesOnTwoServersAfterAReboot) {
  start_controller_confirmations(first_host);
  storage.get_node(2).kill();
  ASSERT_OK(prepare_handoff(first_host, second_host));
  second_host.restart_process();
  reboot_server(1);

  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release(), 4s));
  EXPECT_EQ(first_host.read_block(0).value(), 1);
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(RebootedReplicaTest, ReleaseCarriesTheWitnessesOfTheFinalFlush) {
  second_host.open_group(layout);
  ASSERT_OK(second_host.run(second_host.group->connect_logs()));
  sim::Node& server = storage.get_node(0);
  simulation.get_topology().partition_nodes({&server}, {&second_host.node, &storage.get_node(1)});
  storage.get_node(2).kill();
  const sim::DiskSnapshot snapshot = server.get_disk().take_snapshot();
  ASSERT_OK(first_host.write_block(0, 2));
  ASSERT_OK_AND_ASSIGN(const auto release, first_host.run(first_host.group->get_source().release_ownership(
                                               kMigrationId, "host-2")));
  first_host.restart_process();
  server.cut_power();
  server.get_disk().restore_snapshot(snapshot);
  storage.get_node(1).kill();
  heal_and_drop_traffic(second_host);
  storage.get_node(2).restart();
  storage.restart_server(0);

  second_host.start(second_host.group->get_destination().resume_released(release));
  simulation.run_for(10s);
  reset_connections(storage.get_admin_node());
  simulation.run_for(10ms);
  EXPECT_EQ(storage.probe_replica(0, LogId(get_data_log().log_id())).value().status(),
            wire::LOG_STATUS_QUARANTINED);
}

}  // namespace
}  // namespace handoff::replication
