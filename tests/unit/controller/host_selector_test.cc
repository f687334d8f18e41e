#include <random>

#include "base/common/units.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

// The rules of docs/concepts/placement.md, applied to every host.
Result<std::string> select_by_brute_force(const HostMap& hosts, const PlacementPolicy& policy,
                                          const ResourceRequest& demand, PlacementHints hints) {
  std::set<std::tuple<int, bool, bool, bool, bool, bool, int, double, std::string>> ranks;
  for (const auto& [name, host] : hosts) {
    if (!policy.accepts_host(*host) || name == hints.excluded_host || !check_destination(*host, demand)) {
      continue;
    }
    double score = host->load.vm_count;
    if (const double capacity = host->record.vm_memory_capacity_bytes(); capacity != 0) {
      score = std::max(score, 64 * host->load.memory_bytes / capacity);
    }
    for (const VolumeId image_id : demand.image_ids) {
      score -= host->load.clone_counts.contains(image_id) ? 2.5 / demand.image_ids.size() : 0;
    }
    const int avoidance_rank = policy.avoidance_ranks.contains(name) ? policy.avoidance_ranks.at(name) : 0;
    ranks.emplace(hints.failure_counts[name], get_time() < host->backoff_end_time,
                  name != hints.preferred_host && !policy.preferred_hosts.contains(name), avoidance_rank > 0,
                  !demand.zone.empty() && demand.zone != host->record.zone(),
                  policy.incoming_limit.is_reached(host->incoming_migrations), avoidance_rank, score, name);
  }
  if (ranks.empty() || std::get<5>(*ranks.begin())) {
    return make_error(ranks.empty() ? ErrorCode::kFailedPrecondition : ErrorCode::kLimitExceeded, "no host");
  }
  return std::get<std::string>(*ranks.begin());
}

class HostSelectorTest : public LeaderFixture {
 protected:
  std::string draw_name() { return fmt::format("host-{}", random() % host_count); }

  std::string draw_zone() { return std::array{"", "a", "b"}[random() % 3]; }

  HostNameSet draw_names() {
    HostNameSet names;
    for (size_t count = random() % 2 * (random() % host_count); count > 0; --count) {
      names.insert(draw_name());
    }
    return names;
  }

  ResourceRequest draw_demand() {
    ResourceRequest demand{.vm_count = 1,
                           .memory_bytes = static_cast<int64_t>(random() % 3 * (random() % 8) * kGiB)};
    // A power of two keeps the scores exact.
    demand.image_ids.resize((1 << random() % 4) / 2);
    std::ranges::generate(demand.image_ids, [&] { return VolumeId(1 + random() % 8); });
    if (random() % 8 == 0) {
      demand.vm_name = fmt::format("vm-{}", random());
      demand.anti_affinity_groups = {fmt::format("group-{}", random() % 2)};
    }
    demand.zone = draw_zone();
    return demand;
  }

  void change_random_host() {
    const std::string name = draw_name();
    inventory.notify_host_changed(name);
    std::shared_ptr<Host>& host = inventory.hosts[name];
    if (!host) {
      host = std::make_shared<Host>();
      Inventory::edit_without_saving(*host).set_name(name);
      Inventory::edit_without_saving(*host).set_max_vm_count(random() % 2 * 6);
      Inventory::edit_without_saving(*host).set_vm_memory_capacity_bytes(random() % 3 * 16 * kGiB);
    }
    host->state = random() % 8 == 0 ? v1::NODE_STATE_DOWN : v1::NODE_STATE_UP;
    Inventory::edit_without_saving(*host).set_is_cordoned(random() % 8 == 0);
    Inventory::edit_without_saving(*host).set_zone(draw_zone());
    host->incoming_migrations.total = random() % 4;
    host->incoming_migrations.idle = host->incoming_migrations.total * (random() % 2);
    if (random() % 4 == 0) {
      host->backoff_end_time = get_time() + random() % 20 * 1ms;
    }
    if (random() % 8 == 0) {
      inventory.delete_host(name);
    }
  }

  std::mt19937_64 random{sim::get_seed()};
  size_t host_count = 0;
};

TEST_F(HostSelectorTest, AgreesWithBruteForceWhileHostsChange) {
  std::map<ErrorCode, int> error_counts;
  int selection_count = 0;
  for (host_count = 2; host_count < 50; ++host_count) {
    simulation.run([&](Runtime&) -> Task<> {
      while (!inventory.hosts.empty()) {
        inventory.delete_host(std::string(inventory.hosts.begin()->first));
      }
      co_return;
    });
    PlacementPolicy policy{draw_names(), draw_names(), draw_names(), {}, {.max_total = 3, .max_busy = 2}};
    for (const std::string& name : draw_names()) {
      policy.avoidance_ranks[name] = 1 + random() % 3;
    }
    HostSelector selector(inventory.hosts, inventory.watch_hosts(), policy);
    for (int step = 0; step < 1000; ++step) {
      simulation.run_for(1ms);
      simulation.run([&](Runtime&) -> Task<> {
        change_random_host();
        const ResourceRequest demand = draw_demand();
        PlacementHints hints;
        if (random() % 2 == 0) {
          hints = {{{draw_name(), 1}, {draw_name(), 2}}, draw_name(), draw_name()};
        }
        const auto expected = select_by_brute_force(inventory.hosts, policy, demand, hints);
        const auto host = selector.select_host(demand, hints);
        if (!expected) {
          EXPECT_ERROR(host, expected.error().code);
          ++error_counts[expected.error().code];
          co_return;
        }
        CO_ASSERT_OK(host);
        EXPECT_EQ((*host)->get_name(), *expected) << "host_count=" << host_count << " step=" << step;
        ++selection_count;
        (*host)->load.add_demand(demand);
        inventory.notify_host_changed((*host)->get_name());
      });
    }
  }
  EXPECT_GT(selection_count, 10'000);
  EXPECT_GT(error_counts[ErrorCode::kLimitExceeded], 100);
  EXPECT_GT(error_counts[ErrorCode::kFailedPrecondition], 100);
}

}  // namespace
}  // namespace handoff::controller
