#pragma once

#include "common/result.h"
#include "controller/state/entities.h"

namespace handoff::controller {

struct PlacementPolicy {
  // If not empty, no other host is considered.
  std::set<std::string> allowed_hosts;
  std::set<std::string> preferred_hosts;
  std::set<std::string> excluded_hosts;
  MigrationLimit incoming_limit;

  // Whether the host is up, not cordoned, and permitted by this policy.
  bool accepts_host(const Host& host) const;
};

// Fails, naming the cause, unless the host is up, is not cordoned and has capacity for `demand`.
Result<> check_destination(const Host& host, const Demand& demand);

// Returns the least loaded host with capacity; one that already has the base images counts as less loaded.
// Before the load, it compares failure_counts (by host name), the hosts' backoff, and preferred_hosts.
// Fails with kLimitExceeded if the best hosts are all at incoming_limit, and with
// kFailedPrecondition if no host has capacity. It takes time proportional to the number of hosts.
Result<std::shared_ptr<Host>> select_host(const HostMap& hosts, const Demand& demand,
                                          const PlacementPolicy& policy = {},
                                          const std::map<std::string, int>& failure_counts = {});

}  // namespace handoff::controller
