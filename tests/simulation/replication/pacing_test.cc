#include <deque>

#include "tests/simulation/replication/replication_cluster.h"
#include "tests/support/simulator/seeds.h"

namespace handoff::replication {
namespace {

// Hosts write back to servers 0 to 2, of which 2 is slow. Each commit of a bystander needs that server.
// The parameter is the seed.
class SlowReplicaTest : public testing::TestWithParam<uint64_t>, protected ReplicationCluster {
 protected:
  static constexpr size_t kHostCount = 16;
  static constexpr uint64_t kBlocksPerHost = 2 * kMiB / kBlockSize;
  static constexpr uint64_t kBlocksPerAppend = 16;

  SlowReplicaTest() : ReplicationCluster(GetParam(), {.server_count = 5, .shard_count = 1}) {}

  void SetUp() override {
    *layout.mutable_disks(0)->mutable_overlay()->mutable_logs(0) = storage.create_log({2, 3, 4});
    ASSERT_OK(acquire_group(first_host));
    while (hosts_.size() < kHostCount) {
      Host& host = hosts_.emplace_back(simulation.add_node(fmt::format("writer-{}", hosts_.size())));
      host.open_group(create_group());
      ASSERT_OK(host.run(host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
    }
    storage.get_node(4).kill();
    storage.get_node(2).get_disk().get_options().bytes_per_second = 4 * kMiB;
  }

  void finish_writeback() {
    for (Host& host : hosts_) {
      host.node.spawn([&](Runtime&) { return write_back(host.group->get_disk(0)); });
    }
    // The slow server needs 8 s.
    ASSERT_TRUE(
        simulation.run_until([&] { return committed_block_count_ == kHostCount * kBlocksPerHost; }, 3s));
  }

  // Returns the longest of the bystander's writes, one of which follows each action.
  double measure_bystander_milliseconds(const std::function<void(Host&)>& action) {
    Duration longest = 0s;
    for (Host& host : hosts_) {
      action(host);
      simulation.run_for(100ms);
      longest = std::max(longest, measure_time([&] { EXPECT_OK(first_host.write_block(0, 1)); }));
    }
    return to_milliseconds(longest);
  }

  // The first record of a destination raises what the slow server has queued for its log to the highest
  // class.
  double measure_bystander_during_handoffs() {
    return measure_bystander_milliseconds([&](Host& host) {
      Host& destination =
          destinations_.emplace_back(simulation.add_node(host.node.get_name() + "-destination"));
      EXPECT_OK(complete_handoff(host, destination));
    });
  }

  void expect_complete_slow_replicas() {
    storage.get_node(2).get_disk().get_options().bytes_per_second = 0;
    simulation.run_for(5s);
    for (const Host& host : destinations_) {
      const wire::GroupLayout group = host.group->get_layout();
      for (const wire::LogLayout& log : group.disks(0).overlay().logs()) {
        EXPECT_EQ(get_replica_state(2, log).last().sequence(), get_replica_state(0, log).last().sequence());
      }
    }
  }

  std::deque<Host> hosts_;

 private:
  Task<> write_back(VolumeStore& disk) {
    constexpr auto kTrafficClass = wire::TRAFFIC_CLASS_WRITEBACK;
    for (uint64_t block_index = 0; block_index < kBlocksPerHost; block_index += kBlocksPerAppend) {
      const size_t log_index = disk.get_geometry().get_log_index(block_index * kBlockSize);
      EXPECT_OK(co_await disk.wait_for_capacity(log_index, kBlocksPerAppend * kBlockSize, kTrafficClass));
      EXPECT_OK(co_await append_blocks(disk, block_index, 1, kTrafficClass, kBlocksPerAppend).wait());
      committed_block_count_ += kBlocksPerAppend;
    }
  }

  std::deque<Host> destinations_;
  uint64_t committed_block_count_ = 0;
};

TEST_P(SlowReplicaTest, WritebackThatOutrunsItDoesNotStallOtherGuests) {
  finish_writeback();
  EXPECT_LT(measure_bystander_during_handoffs(), 100);
  expect_complete_slow_replicas();
}

TEST_P(SlowReplicaTest, ResendsAfterAnOutageDoNotStallOtherGuests) {
  storage.get_node(2).freeze();
  finish_writeback();
  storage.get_node(2).thaw();
  simulation.run_for(100ms);
  EXPECT_LT(measure_bystander_during_handoffs(), 100);
  expect_complete_slow_replicas();
}

TEST_P(SlowReplicaTest, SlowCommitsOfTheOtherReplicasDoNotMakeItsBacklogUrgent) {
  finish_writeback();
  storage.get_node(0).get_disk().get_options().sync_latency = 40ms;
  EXPECT_LT(measure_bystander_milliseconds([](Host& host) { EXPECT_OK(host.write_block(0, 2)); }), 100);
}

TEST_P(SlowReplicaTest, BacklogBecomesUrgentWhenAnotherReplicaFreezes) {
  finish_writeback();
  storage.get_node(0).freeze();
  // The device needs 500 ms for this backlog.
  EXPECT_OK(hosts_.back().write_block(0, 2, 650ms));
}

TEST_P(SlowReplicaTest, BacklogBecomesUrgentWhenAnotherDeviceStalls) {
  finish_writeback();
  storage.get_node(0).get_disk().set_stalled(true);
  // Detecting the stall adds 250 ms.
  EXPECT_OK(hosts_.back().write_block(0, 2, 850ms));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowReplicaTest, testing::ValuesIn(sim::list_seeds(16)),
                         testing::PrintToStringParamName());

TEST(PacingTest, WritebackKeepsSlowHealthyReplicaCurrent) {
  ReplicationCluster cluster;
  cluster.storage.get_node(2).get_disk().get_options().bytes_per_second = 100 * kMiB;
  ASSERT_OK(cluster.acquire_group(cluster.first_host));

  ASSERT_OK(cluster.first_host.run(cluster.first_host.write_back(80), 1s));
  EXPECT_LT(cluster.first_host.pool->get_counters().retained_bytes, 16 * kMiB);
  cluster.expect_identical_replicas();
  EXPECT_EQ(cluster.first_host.pool->get_counters().catch_up_count, 0);
}

TEST(PacingTest, WritebackKeepsReplicaWithSlowLinkCurrent) {
  ReplicationCluster cluster;
  cluster.simulation.get_topology().set_link_options(
      cluster.first_host.node, cluster.storage.get_node(2),
      sim::LinkOptions{.bytes_per_second = 200 * kMiB, .max_shared_queue_delay = 1ms});
  ASSERT_OK(cluster.acquire_group(cluster.first_host));

  ASSERT_OK(cluster.first_host.run(cluster.first_host.write_back(80), 1s));
  EXPECT_LT(cluster.first_host.pool->get_counters().retained_bytes, 16 * kMiB);
  cluster.expect_identical_replicas();
  EXPECT_EQ(cluster.first_host.pool->get_counters().catch_up_count, 0);
}

// Server 2 has received an append on an established connection, and has not answered it.
class UnansweredAppendTest : public testing::Test, protected ReplicationCluster {
 protected:
  UnansweredAppendTest() : ReplicationCluster(1, {.shard_count = 1}) {}

  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
    ASSERT_OK(first_host.run(first_host.write_back(2)));
    simulation.run_for(2s);
    storage.get_node(2).freeze();
    ASSERT_OK(first_host.run(first_host.write_back(4)));
    simulation.run_for(200ms);
  }
};

TEST_F(UnansweredAppendTest, ServerJoinsTheQuorumAfterAPowerLoss) {
  storage.get_node(2).cut_power();
  simulation.run_for(1s);
  storage.restart_server(2);
  simulation.run_for(2s);
  storage.get_node(1).kill();
  EXPECT_OK(first_host.run(first_host.write_back(4), 2s));
}

TEST_F(UnansweredAppendTest, RecordsAreNotRetainedForAnUnreachableServer) {
  ASSERT_GT(first_host.pool->get_counters().retained_bytes, 0);
  simulation.run_for(10s);
  EXPECT_EQ(first_host.pool->get_counters().retained_bytes, 0);
}

TEST(PacingTest, FullPoolRefusesDataAndAllowsAbort) {
  ReplicationCluster cluster(1, {.shard_count = 1, .capacity_bytes = 256 * kMiB});
  Host& host = cluster.first_host;
  ASSERT_OK(cluster.acquire_group(host));
  VolumeStore& disk = host.group->get_disk(0);
  const auto fill_disk = [&]() -> Task<Result<>> {
    for (uint64_t offset = 0; offset < kGiB; offset += kMiB) {
      CO_RETURN_IF_ERROR(co_await disk.wait_for_capacity(0, kMiB, wire::TRAFFIC_CLASS_GUEST));
      CO_RETURN_IF_ERROR(
          co_await append_blocks(disk, offset / kBlockSize, 1, wire::TRAFFIC_CLASS_GUEST, kBlocksPerRecord)
              .wait());
    }
    co_return {};
  };

  EXPECT_ERROR(host.run(fill_disk()), ErrorCode::kNoSpace);
  EXPECT_OK(host.run(disk.wait_for_capacity(0, 0, wire::TRAFFIC_CLASS_WRITEBACK)));
  ASSERT_OK(cluster.release_group(host, cluster.second_host));
  EXPECT_OK(host.run(host.group->get_source().abort_release()));
  EXPECT_EQ(host.read_block(0).value(), 1);
}

}  // namespace
}  // namespace handoff::replication
