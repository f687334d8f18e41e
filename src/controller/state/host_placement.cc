#include "controller/state/host_placement.h"

#include <fmt/format.h>

#include "base/common/units.h"
#include "controller/state/inventory.h"
#include "protocol/bridges.h"
#include "protocol/enum_names.h"
#include "protocol/qemu_machine.h"

namespace handoff::controller {
namespace {

// Scores are in units of VMs. journal/decisions/vm-placement.md has the measurements behind the bonus.
constexpr double kImageAffinityBonus = 2.5;
constexpr double kFullMemoryScore = 64;

Result<> add_host_name(const Host& host, Result<> result) {
  if (!result) {
    return make_error(ErrorCode::kFailedPrecondition, "host {} cannot run the VM: {}", host.get_name(),
                      result.error().message);
  }
  return {};
}

Result<> check_machine(const Host& host, const ResourceRequest& demand) {
  return demand.machine
             ? add_host_name(host, wire::check_machine_support(host.record.qemu(), *demand.machine))
             : Result<>();
}

bool has_uplink_on_any_host(const HostMap& hosts, const std::string& bridge_name) {
  return std::ranges::any_of(hosts, [&](const auto& entry) {
    const auto& bridges = entry.second->record.qemu().bridge_list().bridges();
    return std::any_of(bridges.begin(), bridges.end(), [&](const wire::Bridge& bridge) {
      return bridge.has_uplink() && bridge.name() == bridge_name;
    });
  });
}

Result<> check_affinity_and_machine(const Host& host, const ResourceRequest& demand) {
  RETURN_IF_ERROR(check_anti_affinity(host, demand));
  if (demand.needs_memory_stream && !host.link_bytes_per_second) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "host {} runs version 0.2.0, which cannot receive RAM from an upgraded host; upgrade it first",
        host.get_name());
  }
  if (demand.has_layers && !host.supports_layers()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "host {} runs version 0.2.0, which cannot read the layers of a snapshot; upgrade it first",
        host.get_name());
  }
  return check_machine(host, demand);
}

double compute_affinity_bonus(const Host& host, const ResourceRequest& demand) {
  const double count = std::ranges::count_if(
      demand.image_ids, [&](VolumeId image_id) { return host.load.clone_counts.contains(image_id); });
  return count == 0 ? 0 : kImageAffinityBonus * (count / demand.image_ids.size());
}

}  // namespace

bool has_capacity(const Host& host, const ResourceRequest& demand) {
  const auto is_within_limit = [](int64_t value, uint64_t limit) {
    return limit == 0 || std::cmp_less_equal(value, limit);
  };
  return demand.vm_count == 0 ||
         (is_within_limit(host.load.vm_count + demand.vm_count, host.record.max_vm_count()) &&
          is_within_limit(host.load.memory_bytes + demand.memory_bytes,
                          host.record.vm_memory_capacity_bytes()));
}

double compute_load_score(const Host& host, const ResourceRequest& change) {
  const double capacity = host.record.vm_memory_capacity_bytes();
  const double memory_bytes = host.load.memory_bytes + change.memory_bytes;
  return std::max<double>(host.load.vm_count + change.vm_count,
                          capacity == 0 ? 0 : kFullMemoryScore * memory_bytes / capacity);
}

HostMap copy_hosts(const HostMap& hosts) {
  HostMap copies;
  for (const auto& [name, host] : hosts) {
    Host& copy = *(copies[name] = std::make_shared<Host>());
    Inventory::edit_without_saving(copy) = host->record;
    copy.state = host->state;
    copy.link_bytes_per_second = host->link_bytes_per_second;
    copy.load = host->load;
  }
  return copies;
}

Result<> check_anti_affinity(const Host& host, const ResourceRequest& demand) {
  const auto& members = host.load.anti_affinity_members;
  for (const std::string& group_name : demand.anti_affinity_groups) {
    for (auto member = members.lower_bound({group_name, ""});
         member != members.end() && member->first == group_name; ++member) {
      if (member->second != demand.vm_name) {
        return make_error(ErrorCode::kFailedPrecondition, "host {} has vm {} of the anti-affinity group {}",
                          host.get_name(), member->second, group_name);
      }
    }
  }
  return {};
}

bool PlacementPolicy::accepts_host(const Host& host) const {
  return host.is_up() && !host.record.is_cordoned() && !excluded_hosts.contains(host.get_name()) &&
         (allowed_hosts.empty() || allowed_hosts.contains(host.get_name()));
}

ResourceRequest get_boot_demand(const Group& group) {
  ResourceRequest demand = group.demand;
  if (demand.machine) {
    demand.machine->clear_boot();
  }
  demand.is_boot = true;
  return demand;
}

ResourceRequest get_boot_demand(const HostMap& hosts, const Group& group) {
  ResourceRequest demand = get_boot_demand(group);
  if (const auto host = hosts.find(group.record.preferred_host()); host != hosts.end()) {
    demand.zone = host->second->record.zone();
  }
  return demand;
}

ResourceRequest get_migration_demand(const HostMap& hosts, const Group& group) {
  ResourceRequest demand = group.demand;
  if (const auto source = hosts.find(group.record.owner().host()); source != hosts.end()) {
    demand.needs_memory_stream = demand.memory_bytes > 0 && source->second->link_bytes_per_second.has_value();
    demand.zone = source->second->record.zone();
  }
  return demand;
}

Result<> check_destination(const Host& host, const ResourceRequest& demand) {
  if (!host.is_reporting() || host.diagnosis.cause == HostHealth::Cause::kAddress ||
      host.diagnosis.cause == HostHealth::Cause::kStorage) {
    return make_error(ErrorCode::kFailedPrecondition, "host {} is {}: {}", host.get_name(),
                      wire::get_enum_name(host.state), host.describe_state());
  }
  if (host.record.is_cordoned()) {
    return make_error(ErrorCode::kFailedPrecondition, "host {} is cordoned", host.get_name());
  }
  if (!has_capacity(host, demand)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "host {} has no capacity for a VM with {} of memory: vm_count={} max_vm_count={} "
                      "vm_memory={} vm_memory_capacity={}",
                      host.get_name(), format_size(demand.memory_bytes), host.load.vm_count,
                      host.record.max_vm_count(), format_size(host.load.memory_bytes),
                      format_size(host.record.vm_memory_capacity_bytes()));
  }
  return check_affinity_and_machine(host, demand);
}

Result<> check_compatibility(const Host& host, const ResourceRequest& demand) {
  RETURN_IF_ERROR(check_affinity_and_machine(host, demand));
  return add_host_name(host, wire::check_bridges(host.record.qemu(), demand.bridges));
}

HostSelector::HostSelector(const HostMap& hosts, std::shared_ptr<HostNameSet> changed_names,
                           PlacementPolicy policy)
    : hosts_(hosts), changed_names_(std::move(changed_names)), policy_(std::move(policy)) {
  for (const auto& [name, host] : hosts_) {
    changed_names_->insert(changed_names_->end(), name);
  }
}

Result<std::shared_ptr<Host>> HostSelector::select_host(const ResourceRequest& demand,
                                                        const PlacementHints& hints) {
  // No host can tell that a bridge has lost its uplink if the guest has recorded no requirement for it.
  const auto is_unrecorded = [](const wire::BridgeRequirement& requirement) {
    return requirement.mtu() == 0;
  };
  if (std::ranges::any_of(demand.bridges, is_unrecorded)) {
    ResourceRequest strict = demand;
    for (wire::BridgeRequirement& requirement : strict.bridges) {
      requirement.set_needs_uplink(
          requirement.needs_uplink() ||
          (is_unrecorded(requirement) && has_uplink_on_any_host(hosts_, requirement.name())));
    }
    if (auto host = select_compatible_host(strict, hints);
        host || host.error().code == ErrorCode::kLimitExceeded) {
      return host;
    }
  }
  Result<std::shared_ptr<Host>> host = select_compatible_host(demand, hints);
  if (host || !demand.is_boot || demand.bridges.empty()) {
    return host;
  }
  // The operator may have changed the network of every host since the previous boot.
  ResourceRequest relaxed = demand;
  for (wire::BridgeRequirement& requirement : relaxed.bridges) {
    requirement.clear_mtu();
    requirement.clear_needs_uplink();
  }
  if (host = select_compatible_host(relaxed, hints); host) {
    return host;
  }
  // A report can predate a repair, and the host checks its bridges again before the guest runs.
  relaxed.bridges.clear();
  return select_compatible_host(relaxed, hints);
}

Result<std::shared_ptr<Host>> HostSelector::select_compatible_host(const ResourceRequest& demand,
                                                                   const PlacementHints& hints) {
  apply_changes();
  const Entry* best_entry = nullptr;
  Rank best_rank;
  Result<> last_compatibility;
  const auto is_other_zone = [&](const std::string& zone) {
    return !demand.zone.empty() && zone != demand.zone;
  };
  const auto consider_host = [&](const Entry& entry) {
    const std::string& name = entry.host->get_name();
    const auto failures = hints.failure_counts.find(name);
    Rank rank = entry.rank;
    rank.failure_count = failures == hints.failure_counts.end() ? 0 : failures->second;
    rank.is_not_preferred &= name != hints.preferred_host;
    rank.is_not_preferred |= hints.skips_busy_preferred_hosts && rank.is_at_migration_limit;
    rank.is_in_other_zone = is_other_zone(entry.zone);
    rank.score -= compute_affinity_bonus(*entry.host, demand);
    if (name != hints.excluded_host && has_capacity(*entry.host, demand) &&
        (best_entry == nullptr || rank < best_rank) && (!hints.is_allowed || hints.is_allowed(*entry.host))) {
      last_compatibility = check_compatibility(*entry.host, demand);
      if (last_compatibility) {
        best_entry = &entry;
        best_rank = rank;
      }
    }
  };
  const auto search_ranking = [&](const auto& zone_rankings, VolumeId key, double max_bonus) {
    const auto ranking = zone_rankings.find(key);
    if (ranking == zone_rankings.end()) {
      return;
    }
    for (const auto& [rank, entry] : ranking->second) {
      Rank lowest_rank = rank;
      lowest_rank.is_in_other_zone = is_other_zone(entry->zone);
      lowest_rank.score -= max_bonus;
      if (best_entry != nullptr && lowest_rank >= best_rank) {
        return;
      }
      consider_host(*entry);
    }
  };
  if (const auto preferred = entries_.find(hints.preferred_host); preferred != entries_.end()) {
    consider_host(preferred->second);
  }
  // A host of the VM's zone ends the search of the other zones at their first entry.
  for (const bool searches_other_zones : {false, true}) {
    for (const auto& [zone, zone_rankings] : rankings_) {
      if (is_other_zone(zone) != searches_other_zones) {
        continue;
      }
      for (const VolumeId image_id : demand.image_ids) {
        search_ranking(zone_rankings, image_id, kImageAffinityBonus);
      }
      search_ranking(zone_rankings, kAnyImage, 0);
    }
  }

  if (best_entry == nullptr && !last_compatibility) {
    return make_error(ErrorCode::kFailedPrecondition, "no destination host with capacity is compatible; {}",
                      last_compatibility.error().message);
  }
  if (best_entry == nullptr) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "no destination host has capacity for a VM with {} of memory{}{}: {} of {} hosts are up, "
        "uncordoned and allowed",
        format_size(demand.memory_bytes),
        demand.anti_affinity_groups.empty() ? "" : " in the anti-affinity groups ",
        fmt::to_string(fmt::join(demand.anti_affinity_groups, ",")),
        entries_.size() - entries_.count(hints.excluded_host), hosts_.size());
  }
  if (hints.incoming_limit.value_or(policy_.incoming_limit)
          .is_reached(best_entry->host->incoming_migrations)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "every destination host is at its limit of incoming migrations");
  }
  return best_entry->host;
}

void HostSelector::apply_changes() {
  while (!backoff_ends_.empty() && backoff_ends_.begin()->first <= get_time()) {
    changed_names_->insert(backoff_ends_.extract(backoff_ends_.begin()).value().second);
  }
  for (const std::string& name : std::exchange(*changed_names_, {})) {
    erase_entry(name);
    if (const auto host = hosts_.find(name); host != hosts_.end() && policy_.accepts_host(*host->second)) {
      add_entry(name, host->second);
    }
  }
}

void HostSelector::erase_entry(const std::string& name) {
  if (const auto node = entries_.extract(name)) {
    for (const VolumeId key : node.mapped().ranking_keys) {
      auto& zone_rankings = rankings_.at(node.mapped().zone);
      const auto ranking = zone_rankings.find(key);
      ranking->second.erase(node.mapped().rank);
      if (ranking->second.empty()) {
        zone_rankings.erase(ranking);
      }
    }
  }
}

void HostSelector::add_entry(const std::string& name, const std::shared_ptr<Host>& host) {
  auto& [stored_name, entry] = *entries_.try_emplace(name).first;
  entry.host = host;
  entry.zone = host->record.zone();
  const auto avoidance = policy_.avoidance_ranks.find(name);
  const bool is_avoided = avoidance != policy_.avoidance_ranks.end();
  entry.rank = {.is_in_backoff = get_time() < host->backoff_end_time,
                .is_not_preferred = !policy_.preferred_hosts.contains(name),
                .is_avoided = is_avoided,
                .is_at_migration_limit = policy_.incoming_limit.is_reached(host->incoming_migrations),
                .avoidance_rank = is_avoided ? avoidance->second : 0,
                .score = compute_load_score(*host),
                .name = stored_name};
  if (entry.rank.is_in_backoff) {
    backoff_ends_.emplace(host->backoff_end_time, name);
  }
  if (has_capacity(*host, {.vm_count = 1})) {
    entry.ranking_keys.push_back(kAnyImage);
    for (const auto& [image_id, clone_count] : host->load.clone_counts) {
      entry.ranking_keys.push_back(image_id);
    }
  }
  for (const VolumeId key : entry.ranking_keys) {
    rankings_[entry.zone][key].emplace(entry.rank, &entry);
  }
}

}  // namespace handoff::controller
