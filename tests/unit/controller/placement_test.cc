#include <random>

#include "controller/state/host_placement.h"
#include "controller/state/replica_placement.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

class PlacementTest : public LeaderFixture {
 protected:
  StorageServer& add_server(const std::string& failure_domain, uint64_t capacity_bytes = kTiB,
                            uint64_t server_id = 0) {
    server_id = server_id != 0 ? server_id : inventory.servers.size() + 1;
    StorageServer& server = inventory.servers[server_id];
    server.state = v1::NODE_STATE_UP;
    wire::StorageStatus& status = *server.record.mutable_status();
    status.mutable_server()->set_server_id(server_id);
    status.set_failure_domain(failure_domain);
    status.set_capacity_bytes(capacity_bytes);
    return server;
  }

  Host& add_host(uint64_t memory_capacity_bytes = 0) {
    const std::string name = fmt::format("host-{}", inventory.hosts.size());
    Host& host = *(inventory.hosts[name] = std::make_shared<Host>());
    host.record.set_name(name);
    host.record.set_vm_memory_capacity_bytes(memory_capacity_bytes);
    host.state = v1::NODE_STATE_UP;
    inventory.notify_host_changed(name);
    return host;
  }

  void add_demand(Host& host, const Demand& demand) {
    host.load.add_demand(demand);
    inventory.notify_host_changed(host.get_name());
  }

  Runtime& runtime = simulation.get_default_node().get_runtime();
};

TEST_F(PlacementTest, UsesDistinctFailureDomainsInProportionToCapacity) {
  for (const char* domain : {"a", "b", "c"}) {
    add_server(domain, kTiB);
    add_server(domain, 3 * kTiB);
    add_server(domain).record.mutable_status()->set_used_bytes(kTiB - kGiB);
  }
  for (uint64_t log_id = 0; log_id < 400; ++log_id) {
    ASSERT_OK_AND_ASSIGN(const auto server_ids, select_replica_set(inventory, runtime));
    std::set<std::string> domains;
    for (const uint64_t server_id : server_ids) {
      inventory.servers[server_id].log_ids.insert(log_id);
      domains.insert(inventory.servers[server_id].record.status().failure_domain());
    }
    ASSERT_EQ(domains.size(), 3);
  }
  EXPECT_NEAR(inventory.servers[1].log_ids.size(), 100, 2);
  EXPECT_NEAR(inventory.servers[2].log_ids.size(), 300, 2);
  EXPECT_EQ(inventory.servers[3].log_ids.size(), 0);
}

TEST_F(PlacementTest, BalancesPoolThatIsLargerThanOneSample) {
  for (uint64_t index = 0; index < 300; ++index) {
    add_server(std::to_string(index % 10), (1 + index % 3) * kTiB, runtime.generate_random());
  }
  for (uint64_t log_id = 0; log_id < 20'000; ++log_id) {
    ASSERT_OK_AND_ASSIGN(const auto server_ids, select_replica_set(inventory, runtime));
    for (const uint64_t server_id : server_ids) {
      inventory.servers[server_id].log_ids.insert(log_id);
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
      server.record.mutable_status()->set_used_bytes(kTiB);
    }
  }
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK_AND_ASSIGN(const auto server_ids, select_replica_set(inventory, runtime));
    EXPECT_EQ(std::set(server_ids.begin(), server_ids.end()), (std::set<uint64_t>{1, 101, 201}));
  }
}

TEST_F(PlacementTest, GivesEachShardTheSameNumberOfDataLogs) {
  StorageServer& server = add_server("a");
  server.record.mutable_status()->mutable_server()->set_shard_count(5);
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
  const Demand demand{.vm_count = 1, .memory_bytes = 8 * kGiB};
  EXPECT_EQ(inventory.host_selector.select_host(demand).value().get(), &large);
  add_demand(large, demand);
  EXPECT_ERROR(inventory.host_selector.select_host(demand), ErrorCode::kFailedPrecondition);
  EXPECT_ERROR(check_destination(large, demand), ErrorCode::kFailedPrecondition);
}

// 40 hosts with 64 VMs each drain onto 360 with 26. A quarter of the VMs are clones of 20 Zipf-distributed
// images.
TEST_F(PlacementTest, WaveLandsOnHostsWithTheBaseImageAndStaysBalanced) {
  std::mt19937_64 random(1);
  std::discrete_distribution<uint64_t> image_distribution(20, 0.5, 20.5,
                                                          [](double rank) { return 1 / rank; });
  const auto draw_demand = [&] {
    return random() % 4 == 0 ? Demand{.vm_count = 1, .image_ids = {image_distribution(random)}}
                             : Demand{.vm_count = 1};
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
    const Demand demand = draw_demand();
    ASSERT_OK_AND_ASSIGN(const auto host, inventory.host_selector.select_host(demand));
    for (const uint64_t image_id : demand.image_ids) {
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
