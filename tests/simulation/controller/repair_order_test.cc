// A repair waits for no less urgent one, and repeats no failed choice.

#include "host/nbd/client.h"
#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class RepairOrderTest : public RepairTest {
 protected:
  explicit RepairOrderTest(size_t server_count = 5, size_t shard_count = 1)
      : RepairTest(server_count, shard_count) {}

  // Overwrites 64 MiB of the disk repeatedly, at about 6 MiB/s.
  void start_writer(const v1::Attachment& owner) {
    hosts[0].get_node().spawn([owner](Runtime& runtime) -> Task<> {
      const auto device = co_await nbd::connect_to_uri(runtime.get_network(), owner.nbd_uri());
      const Buffer data = Buffer::copy_from(std::string(kMiB, 'w'));
      for (uint64_t index = 0; co_await device.value()->write(index % 64 * kMiB, data, true); ++index) {
        co_await sleep_for(160ms);
      }
    });
  }
};

TEST_F(RepairOrderTest, DecommissionDoesNotWaitForTheCatchUpOfTheOutgoingMember) {
  create_disk("busy");
  const size_t slow_index = list_members("busy").front();
  set_device_bandwidth(slow_index, kMiB);
  start_writer(attach_disk("busy"));
  simulation.run_for(45s);
  call_for_server("DecommissionStorageServer", slow_index);
  EXPECT_TRUE(wait_until([&] { return !is_member("busy", slow_index); }, 20s));
}

TEST_F(RepairOrderTest, DecommissionDoesNotWaitForTheCatchUpsOfARemainingMember) {
  create_disk("busy");
  const Indexes members = list_members("busy");
  set_device_bandwidth(members[1], kMiB);
  start_writer(attach_disk("busy"));
  simulation.run_for(45s);
  call_for_server("DecommissionStorageServer", members[0]);
  const TimePoint start_time = get_time();
  ASSERT_TRUE(wait_until([&] { return !is_member("busy", members[0]); }, 10min));
  EXPECT_LT(get_time() - start_time, 30s);
}

// Each of the two slow members lacks a record that only the third has, or answers its probe late.
TEST_F(RepairOrderTest, LogThatCommitsIsNotReportedAsUnavailable) {
  create_disk("busy");
  const Indexes members = list_members("busy");
  set_device_bandwidth(members[0], kMiB);
  set_device_bandwidth(members[1], kMiB);
  const v1::Attachment owner = attach_disk("busy");
  hosts[0].get_node().spawn([owner](Runtime& runtime) -> Task<> {
    const auto device = co_await nbd::connect_to_uri(runtime.get_network(), owner.nbd_uri());
    const Buffer data = Buffer::copy_from(std::string(8 * kMiB, 'w'));
    while (co_await device.value()->write(0, data, true)) {
      co_await sleep_for(500ms);
    }
  });
  simulation.run_for(5s);
  call_for_server("DecommissionStorageServer", members[0]);
  EXPECT_FALSE(wait_until([&] { return get_health().unavailable_log_count() > 0; }, 20s));
  EXPECT_FALSE(is_member("busy", members[0]));
}

// The record has each membership before the replicas do.
TEST_F(RepairOrderTest, ScanDuringAMoveReportsNoUnavailableLog) {
  for (int index = 0; index < 100; ++index) {
    create_disk(fmt::format("d{}", index));
  }
  call_for_server("DecommissionStorageServer", 0);
  const TimePoint deadline = get_time() + 1min;
  while (get_server(0).replica_count() > 0) {
    ASSERT_LT(get_time(), deadline);
    const auto health = simulation
                            .run([&]() -> Task<Result<v1::ClusterStatus>> {
                              // This request starts a scan, and would then wait for the replicas.
                              std::ignore = co_await run_with_timeout(
                                  call_async("CheckStorageReboot", "names: 'storage-1'"), 2ms, "the check");
                              co_return co_await call_async<v1::ClusterStatus>("GetClusterStatus", "");
                            }())
                            .value()
                            .replica_health();
    ASSERT_EQ(health.unavailable_log_count(), 0);
  }
}

TEST_F(RepairOrderTest, VerificationEndsBesideAMemberThatIsSlowerThanTheWriter) {
  create_disk("busy");
  set_device_bandwidth(list_members("busy").front(), kMiB);
  start_writer(attach_disk("busy"));
  simulation.run_for(20s);
  EXPECT_OK(simulation.run(
      run_with_timeout(call_async("VerifyStorage", "disk: 'busy'"), 10min, "the verification")));
}

TEST_F(RepairOrderTest, RebuildDoesNotWaitForTheCatchUpsOfAnotherServer) {
  std::vector<std::string> names;
  for (int index = 0; index < 250; ++index) {
    create_disk(names.emplace_back(fmt::format("d{}", index)));
  }
  storage.get_node(4).kill();
  for (const std::string& name : names) {
    fill_disk(name, is_member(name, 4) ? 256 * kKiB : 4096, 'b');
  }
  simulation.run_for(6s);
  set_device_bandwidth(4, 64 * kKiB);
  storage.restart_server(4);
  simulation.run_for(5s);
  std::erase_if(names, [&](const std::string& name) { return !is_member(name, 0) || is_member(name, 4); });
  ASSERT_GT(names.size(), 20);
  declare_servers_lost({0});
  const auto count_remaining_logs = [&] {
    return std::ranges::count_if(names, [&](const std::string& name) { return is_member(name, 0); });
  };
  // The others are being copied to the slow server.
  EXPECT_TRUE(wait_until([&] { return count_remaining_logs() <= std::ssize(names) / 2; }, 20s))
      << count_remaining_logs() << " of " << names.size();
}

TEST_F(RepairOrderTest, RebuildCancelsASlowRebalanceOfItsLog) {
  call_for_server("DecommissionStorageServer", 4);
  std::vector<std::string> names;
  for (int index = 0; index < 8; ++index) {
    create_disk(names.emplace_back(fmt::format("d{}", index)));
    fill_disk(names.back(), 8 * kMiB, 'a');
  }
  simulation.run_for(20s);
  call_for_server("RecommissionStorageServer", 4);
  set_device_bandwidth(4, 256 * kKiB);
  ASSERT_GT(call<v1::RebalancePlan>("RebalanceStorage").move_count(), 0);
  simulation.run_for(2s);
  const auto name = std::ranges::find_if(names, [&](const std::string& other) {
    return storage.probe_replica(4, LogId(get_data_log(other).log_id())).value().has_state();
  });
  ASSERT_NE(name, names.end());
  const size_t lost_index = list_members(*name).front();
  declare_servers_lost({lost_index});
  EXPECT_TRUE(wait_until([&] { return !is_member(*name, lost_index); }, 15s));
  EXPECT_FALSE(is_member(*name, 4));
}

class ReplacementChoiceTest : public RepairOrderTest {
 protected:
  ReplacementChoiceTest() : RepairOrderTest(5, 2) {
    // The first spare is the emptiest server.
    call_for_server("DecommissionStorageServer", spares[0]);
    for (int index = 0; index < 6; ++index) {
      create_disk(fmt::format("d{}", index));
      fill_disk(fmt::format("d{}", index), 4 * kMiB, 'a');
    }
    call_for_server("RecommissionStorageServer", spares[0]);
    simulation.run_for(10s);
  }

  const Indexes members = list_members("data");
  const Indexes spares = list_spares("data");
};

TEST_F(ReplacementChoiceTest, RebuildAvoidsAnOfflineShard) {
  restart_with_offline_shard(spares[0], get_data_log("data").log_id() % 2);
  declare_servers_lost({members[0]});
  EXPECT_TRUE(wait_until([&] { return is_member("data", spares[1]); }));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(ReplacementChoiceTest, RebuildAvoidsADestinationThatHasFailed) {
  std::vector<Node*> other_nodes = storage.get_nodes();
  std::erase(other_nodes, &storage.get_node(spares[0]));
  simulation.get_topology().partition_nodes({&storage.get_node(spares[0])}, other_nodes);
  // The first attempts all go to the emptiest server, and leave it the emptiest.
  call_for_server("DecommissionStorageServer", members[0]);
  ASSERT_TRUE(wait_until([&] { return get_server(members[0]).replica_count() == 0; }, 5min));
  EXPECT_EQ(get_server(spares[0]).replica_count(), 0);
}

class SingleSpareTest : public RepairOrderTest {
 protected:
  SingleSpareTest() : RepairOrderTest(4) {}
};

TEST_F(SingleSpareTest, SpareReplacesTheDestroyedMemberBeforeOneThatMayReturn) {
  const Indexes members = list_members("data");
  const size_t spare_index = list_spares("data").front();
  storage.get_node(spare_index).kill();
  // The first member serves, but its reports do not arrive.
  storage.get_options(members[0]).controller_addresses.clear();
  storage.restart_server(members[0]);
  declare_servers_lost({members[1]});
  simulation.run_for(11min);
  storage.restart_server(spare_index);
  ASSERT_TRUE(wait_until([&] { return is_member("data", spare_index); }));
  EXPECT_FALSE(is_member("data", members[1]));
}

TEST_F(SingleSpareTest, FormerReplicaIsRemovedBesideAMemberThatCannotCatchUp) {
  create_disk("large");
  const Indexes members = list_members("large");
  const LogId log_id{get_data_log("large").log_id()};
  storage.get_node(members[1]).kill();
  fill_disk("large", 64 * kMiB, 'a');
  // The catalog must keep its quorum without both servers.
  ASSERT_TRUE(wait_until([&] { return !is_catalog_member(members[1]); }));
  storage.get_options(members[1]).capacity_bytes = 48 * kMiB;
  storage.get_node(members[0]).kill();
  call_for_server("DecommissionStorageServer", members[0]);
  storage.restart_server(members[1]);
  ASSERT_TRUE(wait_until([&] { return !is_member("large", members[0]); }, 5min));

  storage.restart_server(members[0]);
  EXPECT_TRUE(
      wait_until([&] { return !storage.probe_replica(members[0], log_id).value().has_state(); }, 5min));
  EXPECT_GT(get_health().degraded_log_count(), 0);
}

TEST_F(RepairOrderTest, DecommissionedDestinationNeverBecomesAMember) {
  create_disk("large");
  fill_disk("large", 8 * kMiB, 'a');
  const Indexes spares = list_spares("large");
  const LogId log_id{get_data_log("large").log_id()};
  for (const size_t index : spares) {
    set_device_bandwidth(index, kMiB);
  }
  call_for_server("DecommissionStorageServer", list_members("large").front());
  simulation.run_for(2s);
  const size_t learner_index = spares[storage.probe_replica(spares[0], log_id).value().has_state() ? 0 : 1];
  call_for_server("DecommissionStorageServer", learner_index);
  EXPECT_FALSE(wait_until([&] { return is_member("large", learner_index); }));
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_FALSE(storage.probe_replica(learner_index, log_id).value().has_state());
}

TEST_F(SingleSpareTest, NewLeaderKeepsALearnerThatFillsMostOfItsServer) {
  constexpr uint64_t kSize = 96 * kMiB;
  create_disk("large");
  const size_t spare_index = list_spares("large").front();
  storage.get_options(spare_index).capacity_bytes = 160 * kMiB;
  storage.restart_server(spare_index);
  fill_disk("large", kSize, 'a');
  simulation.run_for(40s);
  set_device_bandwidth(spare_index, 2 * kMiB);
  call_for_server("DecommissionStorageServer", list_members("large").front());
  const auto get_copied_bytes = [&] { return storage.get_status(spare_index).appended_bytes(); };
  ASSERT_TRUE(wait_until([&] { return get_copied_bytes() > kSize * 3 / 4; }, 5min));
  restart_leader();
  ASSERT_TRUE(wait_until([&] { return is_member("large", spare_index); }, 5min));
  EXPECT_LT(get_copied_bytes(), kSize + kMiB);
}

}  // namespace
}  // namespace handoff::sim
