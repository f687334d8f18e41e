#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

class StorageAddressTest : public ControllerTest {
 protected:
  StorageAddressTest() {
    call("CreateDisk", fmt::format("name: 'd' size: {}", kTiB));
    attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  }

  void move_servers(int port) {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.get_options(index).listen_address = fmt::format("storage-{}:{}", index, port);
      storage.get_node(index).kill();
      storage.restart_server(index);
      simulation.run_for(3s);
    }
  }

  void expect_every_log_is_writable() {
    for (uint64_t offset = 0; offset < 256 * kGiB; offset += 32 * kGiB) {
      ASSERT_OK(write_disk(attachment, offset, std::string(512, 'a')));
    }
  }

  v1::Attachment attachment;
};

TEST_F(StorageAddressTest, AnIdleDiskFollowsItsServers) {
  move_servers(7001);
  expect_every_log_is_writable();
}

TEST_F(StorageAddressTest, AHandoffAndAGracefulRestartUseTheNewAddresses) {
  move_servers(7001);
  const auto migration = call<v1::Migration>("TransferDisk", "name: 'd' destination_host: 'host-1'");
  ASSERT_EQ(migration.status().outcome(), wire::MIGRATION_OUTCOME_COMPLETED);
  attachment = call<v1::Disk>("GetDisk", "name: 'd'").owner();
  move_servers(7000);
  simulation.run(hosts[1].request_stop().wait());
  hosts[1].get_node().restart();
  simulation.run_for(5s);
  expect_every_log_is_writable();
}

TEST_F(StorageAddressTest, AHostLearnsTheMovesThatItMissedDuringARestartAndAFailover) {
  simulation.run(hosts[0].request_stop().wait());
  move_servers(7001);
  restart_leader();
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  expect_every_log_is_writable();
}

TEST_F(StorageAddressTest, AServerLearnsTheMoveOfAPeerThatItMissed) {
  storage.get_node(0).kill();
  storage.get_options(1).listen_address = "storage-1:7001";
  storage.get_node(1).kill();
  storage.restart_server(1);
  simulation.run_for(20s);
  restart_leader();
  storage.restart_server(0);
  simulation.run_for(10s);
  const LogId log_id{call<v1::Disk>("GetDisk", "name: 'd'").layout().disks(0).overlay().logs(0).log_id()};
  EXPECT_THAT(get_value(storage.probe_replica(0, log_id)).state().membership().DebugString(),
              testing::HasSubstr("storage-1:7001"));
}

}  // namespace
}  // namespace handoff::sim
