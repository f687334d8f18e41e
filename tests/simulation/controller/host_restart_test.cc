// What a host knows about storage must outlive its process and its groups.

#include "protocol/limits.h"
#include "protocol/witnesses.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

class HostRestartTest : public StoragePoolTest {
 protected:
  void stop_host() { simulation.run(hosts[0].request_stop().wait()); }

  // Only the servers 0 and 1 have what `write` commits. Both then lose their directories.
  void lose_two_servers_after(const std::function<void()>& write) {
    storage.get_node(2).kill();
    write();
    for (const size_t index : {0, 1}) {
      storage.get_node(index).kill();
      storage.get_node(index).get_disk().wipe();
    }
    storage.restart_server(2);
  }

  void recover_storage() {
    storage.restart_server(0);
    storage.restart_server(1);
    simulation.run_for(10s);
    ASSERT_EQ(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").recovered_log_count(),
              2);
    simulation.run_for(10s);
  }
};

TEST_F(HostRestartTest, LossyRecoveryAfterRestartsEndsTheOwnership) {
  lose_two_servers_after([&] { write_block('b'); });
  // The second stop interrupts a reacquisition.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    stop_host();
    hosts[0].get_node().restart();
    simulation.run_for(2s);
  }
  recover_storage();
  EXPECT_FALSE(write_disk(attachment, 4096, block));
}

TEST_F(HostRestartTest, LosslessRecoveryAfterRestartKeepsTheOwnership) {
  lose_two_servers_after([] {});
  stop_host();
  hosts[0].get_node().restart();
  recover_storage();
  write_block('b');
  expect_intact_disk();
}

// A host may be the only witness of a generation, and report it after the shard has been reinstated.
TEST_F(HostRestartTest, EngineThatIsReplacedTwiceDoesNotRepeatAGeneration) {
  for (uint64_t expected_generation = 1; expected_generation <= 2; ++expected_generation) {
    storage.get_node(0).kill();
    ASSERT_OK(storage.get_node(0).get_disk().corrupt_byte(get_shard_path(0) + "/index/entries", 0));
    storage.restart_server(0);
    Result<wire::LogResponse> response;
    for (int attempt_count = 0; attempt_count < 1000 && !(response = storage.probe_replica(0, LogId(1)));
         ++attempt_count) {
      simulation.run_for(10ms);
    }
    ASSERT_OK(response);
    EXPECT_EQ(wire::get_generation(response->stamp().durable_counter()), expected_generation);
  }
}

// The last flush is on storage-0 and storage-1. Before any other witness learns of it, storage-0 is rolled
// back and storage-1 fails.
class LastWitnessTest : public SeparateCatalogTest {
 protected:
  LastWitnessTest() : SeparateCatalogTest(3, 3) {
    create_data_disk();
    storage.get_node(2).kill();
    simulation.run_for(wire::kWitnessSaveInterval + 1s);
    snapshot_ = storage.get_node(0).get_disk().take_snapshot();
    for (const size_t index : {0, 1}) {
      std::vector<Node*> witnesses = storage.get_nodes();
      std::erase(witnesses, &storage.get_node(index));
      std::ranges::copy(controllers.get_nodes(), std::back_inserter(witnesses));
      simulation.get_topology().partition_nodes({&storage.get_node(index)}, witnesses);
    }
    write_block('b');
  }

  void stop_host() { simulation.run(hosts[0].request_stop().wait()); }

  void roll_back_server() {
    storage.get_node(1).kill();
    restore_server(0, snapshot_);
    storage.get_node(2).restart();
    simulation.get_topology().heal_partitions();
  }

  void expect_quarantine() {
    simulation.run_for(3s);
    EXPECT_GT(wire::get_generation(storage.get_status(0).durable_counters(0)), 0);
  }

 private:
  DiskSnapshot snapshot_;
};

TEST_F(LastWitnessTest, RestartedHostProvesTheRollback) {
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  stop_host();
  roll_back_server();
  hosts[0].get_node().restart();
  expect_quarantine();
}

TEST_F(LastWitnessTest, StoppedHostHasLeftItsWitnessesInTheCatalog) {
  stop_host();
  simulation.run_for(wire::kWitnessSaveInterval + 1s);
  restart_leader();
  simulation.run_for(10s);
  roll_back_server();
  expect_quarantine();
}

TEST_F(LastWitnessTest, HostThatHasDetachedTheDiskProvesTheRollback) {
  call("DetachDisk", "name: 'data'");
  storage.get_node(0).kill();
  simulation.run_for(wire::kReportInterval + 100ms);
  hosts[0].get_node().kill();
  roll_back_server();
  expect_quarantine();
}

TEST_F(LastWitnessTest, HostRepeatsItsWitnessesToTheNextLeader) {
  const auto backup = controllers.get_store().create_backup();
  call("DetachDisk", "name: 'data'");
  storage.get_node(0).kill();
  simulation.run_for(wire::kReportInterval + 100ms);
  restore_backup(backup);
  roll_back_server();
  simulation.run_for(10s);
  expect_quarantine();
}

}  // namespace
}  // namespace handoff::sim
