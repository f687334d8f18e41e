// Which replicas and positions `storage recover` takes into account, besides those of the members.

#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

class NonmemberRecoveryTest : public SeparateCatalogTest {
 protected:
  NonmemberRecoveryTest() : SeparateCatalogTest(7, 7) {
    create_data_disk();
    members = list_members("data");
  }

  v1::LogRecovery recover_data_log() {
    const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
    const auto log = std::ranges::find(recovery.logs(), "disk data", &v1::LogRecovery::subject);
    return log != recovery.logs().end() ? *log : v1::LogRecovery();
  }
  // The server keeps its replica, because it is down until the log has lost its quorum.
  void replace_first_member() {
    declare_servers_lost({members[0]});
    ASSERT_TRUE(wait_until([&] { return !is_member("data", members[0]); }));
    ASSERT_TRUE(wait_until_healthy());
  }
  void restart_first_member() {
    storage.restart_server(members[0]);
    simulation.run_for(10s);
  }

  Indexes members;
};

TEST_F(NonmemberRecoveryTest, FormerMemberIsTheSourceIfNoMemberIsLeft) {
  detach_disk("data");
  ASSERT_NO_FATAL_FAILURE(replace_first_member());
  fill_disk("data", block.size(), 'b');
  declare_servers_lost(list_members("data"));
  restart_first_member();
  // No placement then selects that server.
  call_for_server("DecommissionStorageServer", members[0]);

  const v1::LogRecovery report = recover_data_log();
  EXPECT_EQ(report.source(), fmt::format("storage-{}", members[0]));
  EXPECT_EQ(report.data_loss(), v1::DATA_LOSS_CERTAIN);
  EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, block}}));
  fill_disk("data", block.size(), 'c');
  EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, std::string(block.size(), 'c')}}));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(NonmemberRecoveryTest, FormerMemberIsTheSourceIfTheRemainingMemberLags) {
  const DiskSnapshot snapshot = storage.get_node(members[1]).get_disk().take_snapshot();
  detach_disk("data");
  fill_disk("data", block.size(), 'b');
  simulation.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(replace_first_member());
  Indexes lost_members = list_members("data");
  std::erase(lost_members, members[1]);
  declare_servers_lost(lost_members);
  storage.get_node(members[1]).cut_power();
  restore_server(members[1], snapshot);
  restart_first_member();

  EXPECT_EQ(recover_data_log().source(), fmt::format("storage-{}", members[0]));
  EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, std::string(block.size(), 'b')}}));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(NonmemberRecoveryTest, RepetitionOfAnInterruptedRecoveryStillReportsACertainLoss) {
  storage.get_node(members[0]).kill();
  write_block('b');
  detach_disk("data");
  declare_servers_lost({members[1], members[2]});
  restart_first_member();
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.get_node(index).get_disk().get_options().sync_latency = 200ms;
  }
  const uint64_t number = get_data_log("data").membership().number();
  start_call("RecoverStorage", "accepts_data_loss: true");
  for (int poll_count = 0; get_data_log("data").membership().number() == number; ++poll_count) {
    ASSERT_LT(poll_count, 1000);
    simulation.run_for(20ms);
  }
  restart_leader();
  Indexes new_members = list_members("data");
  std::erase(new_members, members[0]);
  declare_servers_lost(new_members);

  EXPECT_EQ(recover_data_log().data_loss(), v1::DATA_LOSS_CERTAIN);
}

}  // namespace
}  // namespace handoff::sim
