#include <random>

#include "controller/placement/replica_placement.h"
#include "controller/state/host_placement.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

class PlacementTest : public LeaderFixture {
 protected:
  StorageServer& add_server(const std::string& failure_domain, uint64_t capacity_bytes = kTiB,
                            ServerId server_id = ServerId(0)) {
    server_id = server_id != 0 ? server_id : ServerId(inventory.servers.size() + 1);
    StorageServer& server = inventory.servers[server_id];
    server.state = v1::NODE_STATE_UP;
    wire::StorageStatus& status = *Inventory::edit_without_saving(server).mutable_status();
    status.mutable_server()->set_server_id(server_id);
    status.set_failure_domain(failure_domain);
    status.set_capacity_bytes(capacity_bytes);
    return server;
  }

  Host& add_host(uint64_t memory_capacity_bytes = 0) {
    const std::string name = fmt::format("host-{}", inventory.hosts.size());
    Host& host = *(inventory.hosts[name] = std::make_shared<Host>());
    Inventory::edit_without_saving(host).set_name(name);
    Inventory::edit_without_saving(host).set_vm_memory_capacity_bytes(memory_capacity_bytes);
    host.state = v1::NODE_STATE_UP;
    inventory.notify_host_changed(name);
    return host;
  }

  void add_demand(Host& host, const ResourceRequest& demand) {
    host.load.add_demand(demand);
    inventory.notify_host_changed(host.get_name());
  }

  Runtime& runtime = simulation.get_default_node().get_runtime();
};

TEST_F(PlacementTest, UsesDistinctFailureDomainsInProportionToCapacity) {
  for (const char* domain : {"a", "b", "c"}) {
    add_server(domain, kTiB);
    add_server(domain, 3 * kTiB);
    Inventory::edit_without_saving(add_server(domain)).mutable_status()->set_used_bytes(kTiB - kGiB);
  }
  for (uint64_t log_id = 0; log_id < 400; ++log_id) {
    ASSERT_OK_AND_ASSIGN(const auto server_ids, select_replica_set(inventory, runtime));
    std::set<std::string> domains;
    for (const ServerId server_id : server_ids) {
      inventory.servers[server_id].log_ids.insert(LogId(log_id));
      domains.insert(inventory.servers[server_id].record.status().failure_domain());
    }
    ASSERT_EQ(domains.size(), 3);
  }
  EXPECT_NEAR(inventory.servers[ServerId(1)].log_ids.size(), 100, 2);
  EXPECT_NEAR(inventory.servers[ServerId(2)].log_ids.size(), 300, 2);
  EXPECT_EQ(inventory.servers[ServerId(3)].log_ids.size(), 0);
}

TEST_F(PlacementTest, BalancesPoolThatIsLargerThanOneSample) {
  for (uint64_t index = 0; index < 300; ++index) {
    add_server(std::to_string(index % 10), (1 + index % 3) * kTiB, ServerId(runtime.generate_random()));
  }
  for (uint64_t log_id = 0; log_id < 20'000; ++log_id) {
    ASSERT_OK_AND_ASSIGN(const auto server_ids, select_replica_set(inventory, runtime));
    for (const ServerId server_id : server_ids) {
      inventory.servers[server_id].log_ids.insert(LogId(log_id));
    }
  }
  for (const auto& [server_id, server] : inventory.servers) {
    EXPECT_NEAR(server.log_ids.size() / (server.record.status().capacity_bytes() / double{kTiB}), 100, 3);
  }
}

TEST_F(PlacementTest, FindsTheOnlyUsableServersOfLargePool) {
  for (uint64_t index = 0; index < 300; ++index) {
    StorageServer& server = add_server(std::to_string(index));
    if (index % 2 == 1) {
      server.state = v1::NODE_STATE_DOWN;
    } else if (index % 100 != 0) {
      Inventory::edit_without_saving(server).mutable_status()->set_used_bytes(kTiB);
    }
  }
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK_AND_ASSIGN(const auto server_ids, select_replica_set(inventory, runtime));
    EXPECT_EQ(std::set<uint64_t>(server_ids.begin(), server_ids.end()), (std::set<uint64_t>{1, 101, 201}));
  }
}

TEST_F(PlacementTest, RebalanceEqualizesSkewedLogsWithFewMoves) {
  constexpr size_t kOldServerCount = 190;
  constexpr size_t kServerCount = 200;
  std::mt19937_64 random(sim::get_seed());
  std::lognormal_distribution<double> size_distribution(21, 1.5);
  for (size_t index = 0; index < kServerCount; ++index) {
    add_server(std::to_string(index % 10), 32 * kTiB);
  }
  const auto add_bytes = [&](ServerId server_id, int64_t byte_count) {
    wire::StorageStatus& status =
        *Inventory::edit_without_saving(inventory.servers.at(server_id)).mutable_status();
    status.set_live_bytes(status.live_bytes() + byte_count);
  };
  for (uint64_t log_id = 1; log_id <= 180'000; ++log_id) {
    Log& log = inventory.logs[LogId(log_id)];
    Inventory::edit_without_saving(log).set_id(log_id);
    log.live_bytes = log_id % 3 == 0 ? 0 : std::llround(size_distribution(random));
    for (uint64_t index = random(); log.record.member_ids_size() < 3; index += 1 + 10 * (random() % 19)) {
      const ServerId server_id{1 + index % kOldServerCount};
      Inventory::edit_without_saving(log).add_member_ids(server_id);
      inventory.servers.at(server_id).log_ids.insert(LogId(log_id));
      add_bytes(server_id, static_cast<int64_t>(*log.live_bytes));
    }
  }

  const MovePlan moves = plan_rebalance(inventory, runtime);
  for (const auto& [log_id, move] : moves) {
    const Log& log = inventory.logs.at(log_id);
    ASSERT_TRUE(is_valid_move(inventory, log, move));
    add_bytes(move.source_server_id, -static_cast<int64_t>(*log.live_bytes));
    add_bytes(move.destination_server_id, static_cast<int64_t>(*log.live_bytes));
  }
  const auto [emptiest, fullest] = std::ranges::minmax_element(
      inventory.servers, {}, [](const auto& entry) { return entry.second.get_live_bytes(); });
  EXPECT_LT(fullest->second.get_live_bytes(), 1.1 * emptiest->second.get_live_bytes());
  // Equal replica counts would take 27,000 moves.
  EXPECT_LT(moves.size(), 27'000);
}

TEST_F(PlacementTest, GivesEachShardTheSameNumberOfDataLogs) {
  StorageServer& server = add_server("a");
  Inventory::edit_without_saving(server).mutable_status()->mutable_server()->set_shard_count(5);
  const std::vector server_ids{server.get_id()};
  for (int count = 0; count < 50; ++count) {
    ++server.data_log_counts[select_data_log_id(inventory, server_ids, runtime.generate_random() / 2) % 5];
  }
  for (uint64_t shard_index = 0; shard_index < 5; ++shard_index) {
    EXPECT_EQ(server.data_log_counts[shard_index], 10);
  }
}

TEST_F(PlacementTest, NeedsThreeFailureDomainsWithTwoOfThemUp) {
  add_server("a");
  add_server("a");
  StorageServer& second = add_server("b");
  EXPECT_ERROR(select_replica_set(inventory, runtime), ErrorCode::kFailedPrecondition);
  add_server("c").state = v1::NODE_STATE_DOWN;
  EXPECT_OK(select_replica_set(inventory, runtime));
  second.state = v1::NODE_STATE_DOWN;
  EXPECT_ERROR(select_replica_set(inventory, runtime), ErrorCode::kFailedPrecondition);
}

TEST_F(PlacementTest, RespectsMemoryCapacity) {
  add_host(4 * kGiB);
  Host& large = add_host(8 * kGiB);
  const ResourceRequest demand{.vm_count = 1, .memory_bytes = 8 * kGiB};
  EXPECT_EQ(inventory.host_selector.select_host(demand).value().get(), &large);
  add_demand(large, demand);
  EXPECT_ERROR(inventory.host_selector.select_host(demand), ErrorCode::kFailedPrecondition);
  EXPECT_ERROR(check_destination(large, demand), ErrorCode::kFailedPrecondition);
}

// 40 hosts with 64 VMs each drain onto 360 with 26. A quarter of the VMs are clones of 20 Zipf-distributed
// images.
TEST_F(PlacementTest, WaveLandsOnHostsWithTheBaseImageAndStaysBalanced) {
  std::mt19937_64 random(sim::get_seed());
  std::discrete_distribution<uint64_t> image_distribution(20, 0.5, 20.5,
                                                          [](double rank) { return 1 / rank; });
  const auto draw_demand = [&] {
    return random() % 4 == 0
               ? ResourceRequest{.vm_count = 1, .image_ids = {VolumeId(image_distribution(random))}}
               : ResourceRequest{.vm_count = 1};
  };
  for (int host_index = 0; host_index < 360; ++host_index) {
    for (Host& host = add_host(); host.load.vm_count < 26;) {
      host.load.add_demand(draw_demand());
    }
  }
  int clone_count = 0;
  int cold_clone_count = 0;
  int64_t max_vm_count = 0;
  for (int vm_index = 0; vm_index < 40 * 64; ++vm_index) {
    const ResourceRequest demand = draw_demand();
    ASSERT_OK_AND_ASSIGN(const auto host, inventory.host_selector.select_host(demand));
    for (const VolumeId image_id : demand.image_ids) {
      ++clone_count;
      cold_clone_count += host->load.clone_counts.contains(image_id) ? 0 : 1;
    }
    add_demand(*host, demand);
    max_vm_count = std::max(max_vm_count, host->load.vm_count);
  }
  fmt::print("clone_count={} cold_clone_count={} max_vm_count={}\n", clone_count, cold_clone_count,
             max_vm_count);
  EXPECT_LT(cold_clone_count, clone_count / 50);
  EXPECT_LE(max_vm_count, 36);
}

}  // namespace
}  // namespace handoff::controller
