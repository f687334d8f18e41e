// Which quorums suffice on storage servers that can be reverted with their memory.

#include "replication/repair/replica_calls.h"
#include "tests/simulation/replication/replication_cluster.h"
#include "tests/support/cluster/machine_snapshot.h"

namespace handoff::replication {
namespace {

using testing::HasSubstr;

class VirtualServerTest : public AttachedGroupTest {
 protected:
  VirtualServerTest() : AttachedGroupTest(1, {.server_count = 4, .platform = wire::PLATFORM_VIRTUAL}) {}

  void set_platform(size_t server_index, wire::Platform platform) {
    storage.get_options(server_index).platform = platform;
    storage.restart_server(server_index);
  }

  // Only servers 0 and 1 see `action`. Server 0 then forgets it, and server 1 is silent.
  void hide_by_revert(const std::function<void()>& action) {
    storage.get_node(2).kill();
    const sim::MachineSnapshot snapshot(storage, 0);
    action();
    storage.get_node(1).freeze();
    storage.get_node(0).kill();
    storage.get_node(2).restart();
    snapshot.revert_machine();
    storage.wait_until_serving(2);
    ASSERT_EQ(probe_data_log(0).trust(), wire::REPLICA_TRUST_CONFIRMED);
  }
  void hide_last_write() {
    hide_by_revert([&] {
      ASSERT_OK(first_host.write_block(0, 2));
      crash_host(first_host);
    });
  }

  wire::ReplicaState probe_data_log(size_t server_index) {
    reset_connections(storage.get_admin_node());
    simulation.run_for(10ms);
    return get_replica_state(server_index, get_data_log());
  }
  void record_known_ends(size_t server_index) {
    for (wire::LogLayout* log : list_logs()) {
      *log->mutable_known_end() = get_replica_state(server_index, *log).last();
    }
  }

  // Replaces server 1 of the data log with server 3.
  Result<wire::Membership> replace_second_server(repair::ReadEvidence read_evidence = nullptr) {
    wire::LogLayout& log = *list_logs()[1];
    return storage.get_admin_node().run(repair::replace_member(
        storage.get_admin_pool(), log, ServerId(storage.get_server(1).server_id()), storage.get_server(3),
        create_membership_store(log), /*recover_sectors=*/nullptr, std::move(read_evidence)));
  }
  static repair::ReadEvidence create_owner_evidence(const wire::LogPosition& end) {
    return [end](wire::LogLayout /*log*/) -> Task<wire::QuorumEvidence> {
      co_return wire::QuorumEvidence{.end_source = wire::KnownEnd::kFromOwner,
                                     .end = wire::decode_position(end),
                                     .max_promised_epoch = end.epoch()};
    };
  }
};

TEST_F(VirtualServerTest, TakeoverAfterARevertWaitsForTheServerThatHasAFlushedWrite) {
  hide_last_write();

  const Result<> refused = acquire_group(second_host, wire::OPEN_MODE_TAKEOVER);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("storage-0: virtual"));
  EXPECT_THAT(refused.error().message, HasSubstr("handoff storage declare-lost"));
  storage.get_node(1).thaw();
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(VirtualServerTest, TakeoverOnTwoServersNeedsBothToBePhysical) {
  crash_host(first_host);
  set_platform(0, wire::PLATFORM_PHYSICAL);
  storage.get_node(2).kill();
  for (const wire::Platform platform : {wire::PLATFORM_VIRTUAL, wire::PLATFORM_UNDECLARED}) {
    set_platform(1, platform);
    EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kUnavailable);
  }

  set_platform(1, wire::PLATFORM_PHYSICAL);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

TEST_F(VirtualServerTest, TakeoverOnTwoServersSucceedsOnceTheThirdIsDeclaredLost) {
  crash_host(first_host);
  storage.get_node(2).kill();
  const auto declare_lost = [&](size_t server_index) {
    for (wire::LogLayout* log : list_logs()) {
      log->add_declared_lost_server_ids(storage.get_server(server_index).server_id());
    }
  };
  declare_lost(1);
  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kUnavailable);

  declare_lost(2);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

TEST_F(VirtualServerTest, KnownEndAllowsOneAttachOnTwoServers) {
  storage.get_node(2).kill();
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  EXPECT_ERROR(acquire_group(second_host), ErrorCode::kUnavailable);

  record_known_ends(0);
  ASSERT_OK(acquire_group(second_host));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
  layout = second_host.group->get_layout();
  crash_host(second_host);
  EXPECT_ERROR(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kUnavailable);
}

TEST_F(VirtualServerTest, AttachWaitsIfBothVotersLackTheKnownEnd) {
  hide_by_revert([&] {
    ASSERT_OK(first_host.write_block(0, 2));
    ASSERT_OK(first_host.run(first_host.group->detach_disks()));
    record_known_ends(1);
  });

  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kUnavailable);
  for (wire::LogLayout* log : list_logs()) {
    log->add_declared_lost_server_ids(storage.get_server(1).server_id());
  }
  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kUnavailable);
  storage.get_node(1).thaw();
  ASSERT_OK(acquire_group(second_host));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(VirtualServerTest, KnownEndOfADelayedAttachCountsForNothingAfterAnotherAcquisition) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  const wire::GroupLayout plain_layout = layout;
  record_known_ends(0);
  const wire::GroupLayout delayed_layout = std::exchange(layout, plain_layout);
  // Servers 0 and 2 keep the promise of an election, and lose or miss the records that follow it.
  for (const size_t index : {0, 1, 2}) {
    fence_replica(index, first_host.group->get_epoch() + 3);
  }
  storage.get_node(1).freeze();

  third_host.open_group(delayed_layout);
  EXPECT_ERROR(third_host.run(third_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)),
               ErrorCode::kUnavailable);
}

TEST_F(VirtualServerTest, KnownEndOfAnAttachMakesNoUnconfirmedVoteCount) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  record_known_ends(0);
  storage.get_node(1).kill();
  storage.get_node(0).cut_power();
  storage.restart_server(0);

  EXPECT_ERROR(acquire_group(second_host), ErrorCode::kUnavailable);
}

TEST_F(VirtualServerTest, IncomingGroupKnowsNoEndForATakeover) {
  hide_last_write();
  second_host.open_group(layout);
  ASSERT_OK(second_host.run(second_host.group->connect_logs()));

  EXPECT_ERROR(second_host.run(second_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER)),
               ErrorCode::kUnavailable);
}

TEST_F(VirtualServerTest, OwnerAbortsHandsOffAndRestartsOnTwoServers) {
  storage.get_node(2).kill();
  ASSERT_OK(release_group(first_host, second_host));
  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release()));
  ASSERT_OK(first_host.write_block(0, 2));
  ASSERT_OK(complete_handoff(first_host, third_host));
  ASSERT_OK(third_host.write_block(1, 3));

  const Epoch epoch = third_host.group->get_epoch();
  const wire::LogCheckpoints checkpoints = third_host.group->list_checkpoints();
  third_host.restart_process();
  third_host.open_group(layout);
  ASSERT_OK(third_host.run(third_host.group->reacquire_after_restart(epoch, checkpoints)));
  EXPECT_EQ(third_host.read_block(0).value(), 2);
  EXPECT_EQ(third_host.read_block(1).value(), 3);
}

TEST_F(VirtualServerTest, SourceInDoubtDoesNotResumeAfterARevertHasErasedTheDestinationsRecord) {
  ASSERT_OK_AND_ASSIGN(const wire::Release release, release_group(first_host, second_host));
  simulation.get_topology().isolate_node(first_host.node);
  hide_by_revert([&] {
    ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release)));
    simulation.run_for(100ms);
    second_host.node.freeze();
  });
  heal_and_drop_traffic(first_host);

  const Future<InDoubtOutcome> outcome = first_host.start(first_host.group->get_source().resolve_in_doubt());
  EXPECT_FALSE(simulation.run_until([&] { return outcome.is_ready() || first_host.can_serve(); }, 20s));
  storage.get_node(1).thaw();
  EXPECT_EQ(first_host.node.run(outcome.wait()), InDoubtOutcome::kDestinationResumed);
}

TEST_F(VirtualServerTest, OwnerDoesNotSupersedeATakeoverWhoseRecordsARevertHasErased) {
  simulation.get_topology().isolate_node(first_host.node);
  second_host.open_group(layout);
  const Future<Result<>> takeover =
      second_host.start(second_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER));
  // All three have accepted the fence, and the takeover waits for the lease.
  simulation.run_for(1s);
  hide_by_revert([&] {
    for (wire::LogLayout* log : list_logs()) {
      log->add_declared_lost_server_ids(storage.get_server(2).server_id());
    }
    second_host.node.call([&] { second_host.group->update_layout(layout); });
    ASSERT_OK(second_host.run(takeover.wait()));
    ASSERT_OK(second_host.write_block(0, 2));
    second_host.node.freeze();
  });
  heal_and_drop_traffic(first_host);

  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 30s));
  storage.get_node(1).thaw();
  second_host.node.thaw();
  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST_F(VirtualServerTest, ReplacementWaitsForTheOutgoingMemberThatHasAFlushedWrite) {
  hide_last_write();
  EXPECT_ERROR(replace_second_server(), ErrorCode::kUnavailable);
  wire::LogLayout log = get_data_log();
  EXPECT_THAT(log.membership().next_members(), testing::IsEmpty());
  log.mutable_membership()->set_number(log.membership().number() + 1);
  for (const size_t index : {0, 2, 3}) {
    *log.mutable_membership()->add_next_members() = storage.get_server(index);
  }
  const auto finish_replacement = [&] {
    return storage.get_admin_node().run(
        repair::finish_replacement(storage.get_admin_pool(), log, create_membership_store(*list_logs()[1])));
  };

  EXPECT_ERROR(finish_replacement(), ErrorCode::kUnavailable);
  storage.get_node(1).thaw();
  const wire::Position flushed = wire::decode_position(probe_data_log(1).last());
  ASSERT_OK(finish_replacement());
  EXPECT_EQ(wire::decode_position(probe_data_log(3).last()), flushed);
}

TEST_F(VirtualServerTest, ReplacementOnTwoServersNeedsAnOwnersEndThatTheyHave) {
  wire::LogPosition end = probe_data_log(0).last();
  storage.get_node(1).kill();
  end.set_sequence(end.sequence() + 1);
  EXPECT_ERROR(replace_second_server(create_owner_evidence(end)), ErrorCode::kUnavailable);

  end.set_sequence(end.sequence() - 1);
  EXPECT_OK(replace_second_server(create_owner_evidence(end)));
}

TEST_F(VirtualServerTest, EndFromADeposedOwnerAllowsNoReplacement) {
  const wire::LogPosition end = probe_data_log(0).last();
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  storage.get_node(1).kill();

  EXPECT_ERROR(replace_second_server(create_owner_evidence(end)), ErrorCode::kUnavailable);
}

TEST_F(VirtualServerTest, MemberThatWasRevertedToALearnerGetsThePromiseAgain) {
  wire::LogLayout& log = *layout.mutable_ownership_log();
  const repair::ReplicaCaller caller(storage.get_admin_pool(), log);
  sim::Node& admin = storage.get_admin_node();
  const Epoch promised_epoch = first_host.group->get_epoch() + 3;
  crash_host(first_host);
  ASSERT_OK(admin.run(caller.create_replica(storage.get_server(3), log.membership())));
  const sim::MachineSnapshot snapshot(storage, 3);
  for (const size_t index : {0, 1, 2}) {
    fence_replica(index, promised_epoch);
  }
  ASSERT_OK(admin.run(replace_server(log, 1, 3)));
  snapshot.revert_machine();
  reset_connections(admin);
  simulation.run_for(10ms);

  ASSERT_OK(admin.run(repair::synchronize_log(storage.get_admin_pool(), log)));
  const wire::ReplicaState state = get_replica_state(3, log);
  EXPECT_EQ(state.trust(), wire::REPLICA_TRUST_CONFIRMED);
  EXPECT_EQ(state.promised_epoch(), promised_epoch);
}

}  // namespace
}  // namespace handoff::replication
