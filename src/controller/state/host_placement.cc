#include "controller/state/host_placement.h"

#include "common/units.h"

namespace handoff::controller {
namespace {

// Scores are in units of VMs. journal/vm-placement.md has the measurements behind the bonus.
constexpr double kImageAffinityBonus = 2.5;
constexpr double kFullMemoryScore = 64;

bool has_capacity(const Host& host, const Demand& demand) {
  const auto is_within_limit = [](int64_t value, uint64_t limit) {
    return limit == 0 || std::cmp_less_equal(value, limit);
  };
  return demand.vm_count == 0 ||
         (is_within_limit(host.load.vm_count + demand.vm_count, host.record.max_vm_count()) &&
          is_within_limit(host.load.memory_bytes + demand.memory_bytes,
                          host.record.vm_memory_capacity_bytes()));
}

double compute_load_score(const Host& host) {
  const double capacity = host.record.vm_memory_capacity_bytes();
  const double memory_score = capacity == 0 ? 0 : kFullMemoryScore * host.load.memory_bytes / capacity;
  return std::max<double>(host.load.vm_count, memory_score);
}

double compute_score(const Host& host, const Demand& demand) {
  double score = compute_load_score(host);
  for (const uint64_t image_id : demand.image_ids) {
    if (host.load.clone_counts.contains(image_id)) {
      score -= kImageAffinityBonus / demand.image_ids.size();
    }
  }
  return score;
}

// The lowest rank wins.
struct HostRank {
  int failure_count;
  bool is_in_backoff;
  bool is_not_preferred;
  bool is_at_migration_limit;
  double score;

  auto operator<=>(const HostRank&) const = default;
};

}  // namespace

bool PlacementPolicy::accepts_host(const Host& host) const {
  return host.is_up() && !host.record.is_cordoned() && !excluded_hosts.contains(host.get_name()) &&
         (allowed_hosts.empty() || allowed_hosts.contains(host.get_name()));
}

Result<> check_destination(const Host& host, const Demand& demand) {
  if (!host.is_up()) {
    return make_error(ErrorCode::kFailedPrecondition, "host {} is {}", host.get_name(),
                      host.state == v1::NODE_STATE_RESTARTING ? "restarting" : "down");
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
  return {};
}

Result<std::shared_ptr<Host>> select_host(const HostMap& hosts, const Demand& demand,
                                          const PlacementPolicy& policy,
                                          const std::map<std::string, int>& failure_counts) {
  std::shared_ptr<Host> best_host;
  HostRank best_rank{};
  size_t candidate_count = 0;
  const TimePoint now = get_time();
  const double max_bonus = demand.image_ids.empty() ? 0 : kImageAffinityBonus;
  for (const auto& [name, host] : hosts) {
    // Excludes most hosts without any lookup.
    const HostRank lowest_rank{0, false, policy.preferred_hosts.empty(), false,
                               compute_load_score(*host) - max_bonus};
    if ((best_host && lowest_rank >= best_rank) || !policy.accepts_host(*host)) {
      continue;
    }
    ++candidate_count;
    const auto failures = failure_counts.find(name);
    const HostRank rank{failures == failure_counts.end() ? 0 : failures->second, now < host->backoff_end_time,
                        !policy.preferred_hosts.contains(name),
                        policy.incoming_limit.is_reached(host->incoming_migrations),
                        compute_score(*host, demand)};
    if (has_capacity(*host, demand) && (!best_host || rank < best_rank)) {
      best_host = host;
      best_rank = rank;
    }
  }
  if (!best_host) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no destination host has capacity for a VM with {} of memory: {} of {} hosts are up, "
                      "uncordoned and allowed",
                      format_size(demand.memory_bytes), candidate_count, hosts.size());
  }
  if (best_rank.is_at_migration_limit) {
    return make_error(ErrorCode::kLimitExceeded,
                      "every destination host is at its limit of incoming migrations");
  }
  return best_host;
}

}  // namespace handoff::controller
