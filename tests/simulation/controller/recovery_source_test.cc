// Which replicas `handoff storage recover` uses, and what it reports about their data.

#include "replication/repair/replica_calls.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class RecoverySourceTest : public RepairTest {
 protected:
  RecoverySourceTest() : RepairTest(6) {}

  v1::StorageRecovery recover_storage(const std::string& request_text) {
    return call<v1::StorageRecovery>("RecoverStorage", request_text);
  }
  void corrupt_block(size_t index, const std::string& data) {
    ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(data), 0);
  }
  // Imports the image "base", and returns the servers of its log.
  Indexes import_base_image() {
    import_image("base", kMiB, image_chunks);
    call("CreateDisk", "name: 'clone' base_image: 'base'");
    simulation.run_for(10s);
    const auto base =
        call<v1::Disk>("GetDisk", "name: 'clone'").layout().disks(0).base().logs(0).membership();
    Indexes indexes;
    for (const wire::StorageServer& server : base.members()) {
      indexes.push_back(storage.get_server_index(server));
    }
    return indexes;
  }

  const Indexes members = list_members("data");
  const Chunks image_chunks{{8192, std::string(4096, 'i')}, {65536, std::string(4096, 'j')}};
};

// The parameter is whether the learner has a write that the remaining member lacks.
class PartlyCopiedLearnerTest : public RecoverySourceTest, public testing::WithParamInterface<bool> {};

TEST_P(PartlyCopiedLearnerTest, RecoveryKeepsItsOnlyIntactCopyOfABlock) {
  create_disk("large");
  const Indexes servers = list_members("large");
  const Indexes spares = list_spares("large");
  fill_disk("large", 24 * kMiB, 'b');
  fill_disk("large", 4096, 'x');
  simulation.run_for(10s);
  storage.get_node(servers[2]).kill();
  if (GetParam()) {
    ASSERT_OK(write_disk(attach_disk("large"), kMiB, std::string(4096, 'n')));
    detach_disk("large");
  }
  for (const size_t index : spares) {
    set_device_bandwidth(index, kMiB);
  }
  declare_servers_lost({servers[2]});
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(
        spares, [&](size_t index) { return storage.get_status(index).appended_bytes() > 10 * kMiB; });
  }));
  const std::string intact_block(4096, 'x');
  corrupt_block(servers[2], intact_block);
  declare_servers_lost({servers[0], servers[1]});
  storage.restart_server(servers[2]);
  for (const size_t index : spares) {
    set_device_bandwidth(index, 0);
  }
  simulation.run_for(5min);

  const v1::StorageRecovery recovery = recover_storage("disk: 'large' accepts_data_loss: true");
  ASSERT_EQ(recovery.recovered_log_count(), recovery.log_count()) << recovery.DebugString();
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 0; }, 2min));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage", "disk: 'large'").unverified_log_count(), 0);
  const std::string data = export_volume("disk: 'large'").at(0);
  EXPECT_EQ(data.substr(0, 4096), intact_block);
  EXPECT_EQ(data.find_first_not_of('b', 4096), std::string::npos);
}

INSTANTIATE_TEST_SUITE_P(, PartlyCopiedLearnerTest, testing::Bool());

TEST_F(RecoverySourceTest, LearnerThatIsAheadOfTheRemainingMemberIsTheSource) {
  storage.get_node(members[2]).kill();
  write_block('b');
  detach_disk("data");
  const wire::LogLayout log = get_data_log("data");
  const size_t learner_index = list_spares("data").front();
  const wire::StorageServer learner = storage.get_server(learner_index);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  const repair::ReplicaCaller caller(storage.get_admin_pool(), log);
  Node& admin = storage.get_admin_node();
  ASSERT_OK(admin.run(caller.create_replica(learner, log.membership())));
  ASSERT_OK(admin.run(caller.catch_up_replica(learner, admin.run(caller.probe_servers(log.membership())))));
  for (const size_t index : {members[0], members[1]}) {
    storage.get_node(index).kill();
  }
  storage.get_node(members[2]).restart();
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(15s);
  declare_servers_lost({members[0], members[1]});
  simulation.run_for(5min);

  const v1::StorageRecovery recovery = recover_storage("accepts_data_loss: true");
  ASSERT_EQ(recovery.recovered_log_count(), recovery.log_count()) << recovery.DebugString();
  EXPECT_EQ(recovery.logs(0).source(), learner.name());
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
  EXPECT_TRUE(wait_until_healthy());
}

// The parameter is whether a member remains. Otherwise the learner is also being decommissioned.
class HalfFullLearnerTest : public SeparateCatalogTest, public testing::WithParamInterface<bool> {
 protected:
  HalfFullLearnerTest() : SeparateCatalogTest(6, 6) {}

  v1::StorageRecovery recover_storage(const std::string& request_text) {
    return call<v1::StorageRecovery>("RecoverStorage", request_text);
  }
  void lose_quorum_during_copy() {
    create_disk("large");
    const Indexes servers = list_members("large");
    const Indexes spares = list_spare_data_servers("large");
    fill_disk("large", 104 * kMiB, 'b');
    // The scan of a new leader reads the size of the log.
    simulation.run_for(10s);
    restart_leader();
    simulation.run_for(10s);
    learner_index = spares[0];
    storage.get_options(learner_index).capacity_bytes = 160 * kMiB;
    storage.restart_server(learner_index);
    set_device_bandwidth(learner_index, 8 * kMiB);
    for (const size_t index : {spares[1], spares[2]}) {
      call_for_server("DecommissionStorageServer", index);
    }
    // The catalog's servers then have no space for the log.
    for (const size_t index : catalog_indexes) {
      storage.get_options(index).capacity_bytes = 96 * kMiB;
      storage.restart_server(index);
    }
    simulation.run_for(10s);
    declare_servers_lost({servers[2]});
    ASSERT_TRUE(wait_until([&] { return storage.get_status(learner_index).appended_bytes() > 70 * kMiB; }));
    declare_servers_lost({servers[0], servers[1]});
    for (const size_t index : {spares[1], spares[2]}) {
      call_for_server("RecommissionStorageServer", index);
    }
    if (GetParam()) {
      storage.restart_server(servers[2]);
    } else {
      call_for_server("DecommissionStorageServer", learner_index);
    }
    simulation.run_for(5min);
  }

  size_t learner_index = 0;
};

TEST_P(HalfFullLearnerTest, PlanKeepsItsPartialCopyDuringARetryOfTheMove) {
  ASSERT_NO_FATAL_FAILURE(lose_quorum_during_copy());
  for (int attempt = 0; attempt < 60; ++attempt) {
    const v1::StorageRecovery plan = recover_storage("disk: 'large' is_dry_run: true");
    const auto log = std::ranges::find(plan.logs(), "disk large", &v1::LogRecovery::subject);
    ASSERT_NE(log, plan.logs().end());
    ASSERT_THAT(log->members(), testing::Contains(storage.get_server(learner_index).name()));
    simulation.run_for(700ms);
  }
}

TEST_P(HalfFullLearnerTest, RecoveryKeepsItsPartialCopy) {
  ASSERT_NO_FATAL_FAILURE(lose_quorum_during_copy());

  const v1::StorageRecovery recovery = recover_storage("disk: 'large' accepts_data_loss: true");
  const auto log = std::ranges::find(recovery.logs(), "disk large", &v1::LogRecovery::subject);
  ASSERT_NE(log, recovery.logs().end());
  EXPECT_EQ(log->state(), v1::RECOVERY_STATE_RECOVERED) << log->reason();
  EXPECT_THAT(log->members(), testing::Contains(storage.get_server(learner_index).name()));
  EXPECT_TRUE(export_volume("disk: 'large' ranges { length: 4096 }") ==
              (Chunks{{0, std::string(4096, 'b')}}));
}

INSTANTIATE_TEST_SUITE_P(, HalfFullLearnerTest, testing::Bool());

// The parameter is the number of moves after the backup.
class ReturningMembersTest : public SeparateCatalogTest, public testing::WithParamInterface<size_t> {
 protected:
  ReturningMembersTest() : SeparateCatalogTest(7, 7) {
    create_disk("data");
    fill_disk("data", 4096, 'a');
  }
};

TEST_P(ReturningMembersTest, MembershipThatTheCatalogHasLostDoesNotUndoARecovery) {
  const auto backup = controllers.get_store().create_backup();
  const size_t stale_index = list_members("data")[2];
  const Indexes spares = list_spare_data_servers("data");
  for (const size_t index : std::span(spares).subspan(1)) {
    call_for_server("DecommissionStorageServer", index);
  }
  declare_servers_lost({stale_index});
  ASSERT_TRUE(wait_until([&] { return get_server(stale_index).replica_count() == 0; }));
  if (GetParam() == 2) {
    call_for_server("RecommissionStorageServer", spares[1]);
    call_for_server("DecommissionStorageServer", spares[0]);
    ASSERT_TRUE(wait_until([&] { return get_server(spares[0]).replica_count() == 0; }));
  }
  ASSERT_TRUE(wait_until_healthy());
  const Indexes members = list_members("data");
  for (const size_t index : members) {
    storage.get_node(index).kill();
  }
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  storage.restart_server(stale_index);
  declare_servers_lost(members);
  ASSERT_EQ(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").recovered_log_count(), 2);
  ASSERT_EQ(confirm_records(), "");
  fill_disk("data", 4096, 'c');

  for (const size_t index : members) {
    storage.restart_server(index);
  }
  simulation.run_for(2min);
  EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, std::string(4096, 'c')}}));
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), testing::IsEmpty());
  fill_disk("data", 4096, 'd');
}

INSTANTIATE_TEST_SUITE_P(, ReturningMembersTest, testing::Values(1, 2));

TEST_F(RecoverySourceTest, LogIsListedIfItsReplicaHasAMembershipThatEtcdLacks) {
  detach_disk("data");
  declare_servers_lost({members[0], members[1]});
  simulation.run_for(5min);
  wire::LogLayout log = get_data_log("data");
  log.mutable_membership()->set_number(log.membership().number() + 2);
  const repair::ReplicaCaller caller(storage.get_admin_pool(), log);
  ASSERT_OK(
      storage.get_admin_node().run(caller.set_membership(storage.get_server(members[2]), log.membership())));

  EXPECT_THAT(recover_storage("accepts_data_loss: true").logs(),
              testing::Contains(testing::Property(&v1::LogRecovery::subject, "disk data")));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(RecoverySourceTest, CorruptBlockOnTheLastReplicaOfAnImageIsALoss) {
  const Indexes servers = import_base_image();
  declare_servers_lost({servers[0], servers[1]});
  corrupt_block(servers[2], image_chunks.at(65536));

  const v1::StorageRecovery plan = recover_storage("image: 'base'");
  EXPECT_EQ(plan.recovered_log_count(), 0);
  EXPECT_EQ(plan.logs(0).data_loss(), v1::DATA_LOSS_CERTAIN);
  EXPECT_THAT(plan.logs(0).loss_description(), HasSubstr("4096 bytes, the first at offset 65536"));
  EXPECT_EQ(recover_storage("image: 'base' accepts_data_loss: true").recovered_log_count(), 1);
}

TEST_F(RecoverySourceTest, CorruptBlockOfAnImageIsNoLossIfAQuarantinedReplicaHasIt) {
  const Indexes servers = import_base_image();
  const DiskSnapshot snapshot = storage.get_node(servers[1]).get_disk().take_snapshot();
  storage.restart_server(servers[1]);
  simulation.run_for(20s);
  storage.get_node(servers[1]).kill();
  declare_servers_lost({servers[0]});
  restore_server(servers[1], snapshot);
  simulation.run_for(10s);
  corrupt_block(servers[1], image_chunks.at(8192));
  corrupt_block(servers[2], image_chunks.at(65536));

  EXPECT_EQ(recover_storage("image: 'base'").recovered_log_count(), 1);
  simulation.run_for(2min);
  EXPECT_EQ(export_volume("image: 'base'"), image_chunks);
}

TEST_F(RecoverySourceTest, ReportOfADiskNamesTheDamageThatItsSourceHasFound) {
  detach_disk("data");
  simulation.run_for(5s);
  declare_servers_lost({members[0], members[1]});
  corrupt_block(members[2], block);
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 1; }, 2min));
  EXPECT_THAT(recover_storage("is_dry_run: true").logs(0).loss_description(), HasSubstr("damaged sectors"));
}

}  // namespace
}  // namespace handoff::sim
