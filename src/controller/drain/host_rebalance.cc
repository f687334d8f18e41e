#include "controller/drain/host_rebalance.h"

#include "controller/drain/drain_order.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

constexpr uint32_t kDefaultTolerancePercentage = 5;
// Bounds the time for which a plan occupies the event loop.
constexpr size_t kRebalanceStepsPerTurn = 32;

class RebalancePlanner {
 public:
  explicit RebalancePlanner(const Inventory& inventory) : inventory_(inventory) {
    for (const auto& [name, host] : hosts_) {
      if (PlacementPolicy().accepts_host(*host)) {
        host->group_ids = inventory.hosts.at(name)->group_ids;
        balanced_hosts_.push_back(host.get());
        mean_load_ += compute_load_score(*host);
      }
    }
    mean_load_ /= std::max<size_t>(1, balanced_hosts_.size());
    std::ranges::for_each(balanced_hosts_, [this](Host* host) { exclude_if_above_mean(*host); });
  }

  Task<v1::HostRebalancePlan> make_plan(v1::HostRebalanceRequest request) {
    const double tolerance_percentage =
        request.has_tolerance_percentage() ? request.tolerance_percentage() : kDefaultTolerancePercentage;
    const double max_load = mean_load_ * (1 + tolerance_percentage / 100);
    plan_.set_mean_load(mean_load_);
    plan_.set_max_load_before(compute_max_load());
    std::multimap<double, Host*, std::greater<>> sources;
    for (Host* host : balanced_hosts_) {
      sources.emplace(compute_load_score(*host), host);
    }
    const int64_t max_move_count = request.max_move_count() == 0 ? INT64_MAX : request.max_move_count();
    for (size_t step_count = 1;
         !sources.empty() && sources.begin()->first > max_load && plan_.moves_size() < max_move_count;
         ++step_count) {
      Host& source = *sources.extract(sources.begin()).mapped();
      if (add_best_move(source)) {
        sources.emplace(compute_load_score(source), &source);
      }
      if (step_count % kRebalanceStepsPerTurn == 0) {
        co_await sleep_for(0s);
      }
    }
    plan_.set_max_load_after(compute_max_load());
    co_return std::move(plan_);
  }

 private:
  double compute_max_load() const {
    double max_load = 0;
    for (const Host* host : balanced_hosts_) {
      max_load = std::max(max_load, compute_load_score(*host));
    }
    return max_load;
  }

  // Keeps the selector from choosing the host as a destination.
  void exclude_if_above_mean(Host& host) {
    Inventory::edit_without_saving(host).set_is_cordoned(compute_load_score(host) >= mean_load_);
    changed_names_->insert(host.get_name());
  }

  // Prefers the VM that brings the source closest to the mean, and then the one with the least RAM to send.
  bool add_best_move(Host& source) {
    std::multimap<std::pair<double, uint64_t>, const Group*> candidates;
    for (const GroupId group_id : source.group_ids) {
      const auto group = inventory_.find_group(group_id).value_or(nullptr);
      if (!group || !group->record.has_vm() || !group->record.should_run() || group->is_busy() ||
          group->record.needs_confirmation() || group->record.owner().host() != source.get_name() ||
          !check_vm_is_portable(group->record) || is_externally_managed(group->record)) {
        continue;
      }
      const double load =
          compute_load_score(source, {.vm_count = -1, .memory_bytes = -group->demand.memory_bytes});
      if (load < compute_load_score(source)) {
        candidates.emplace(std::pair(std::abs(load - mean_load_), get_populated_memory_bytes(*group)),
                           group.get());
      }
    }
    for (const auto& [rank, group] : candidates) {
      if (Host* destination = select_destination(source, *group)) {
        add_move(source, *destination, *group);
        return true;
      }
    }
    return false;
  }

  Host* select_destination(const Host& source, const Group& group) {
    ResourceRequest demand = get_migration_demand(hosts_, group);
    while (true) {
      const auto host = selector_.select_host(demand).value_or(nullptr);
      if (host && compute_load_score(*host, demand) < compute_load_score(source)) {
        return host.get();
      }
      if (!host || std::exchange(demand.zone, "").empty()) {
        return nullptr;
      }
    }
  }

  void add_move(Host& source, Host& destination, const Group& group) {
    source.group_ids.erase(group.get_id());
    // The VM's memory is not free until its migration has ended, so the source stays excluded.
    source.load.add_demand(group.demand, -1);
    destination.load.add_demand(group.demand);
    exclude_if_above_mean(destination);
    v1::PlannedMove& move = *plan_.add_moves();
    move.set_vm(group.get_name());
    move.set_source_host(source.get_name());
    move.set_destination_host(destination.get_name());
    move.set_memory_bytes(get_populated_memory_bytes(group));
    plan_.set_memory_bytes(plan_.memory_bytes() + move.memory_bytes());
    plan_.set_cross_zone_move_count(plan_.cross_zone_move_count() +
                                    (source.record.zone() == destination.record.zone() ? 0 : 1));
  }

  const Inventory& inventory_;
  const HostMap hosts_ = copy_hosts(inventory_.hosts);
  // Those that are up and not cordoned.
  std::vector<Host*> balanced_hosts_;
  double mean_load_ = 0;
  std::shared_ptr<HostNameSet> changed_names_ = std::make_shared<HostNameSet>();
  HostSelector selector_{hosts_, changed_names_};
  v1::HostRebalancePlan plan_;
};

}  // namespace

Task<v1::HostRebalancePlan> plan_host_rebalance(const Inventory& inventory,
                                                v1::HostRebalanceRequest request) {
  RebalancePlanner planner(inventory);
  co_return co_await planner.make_plan(std::move(request));
}

}  // namespace handoff::controller
