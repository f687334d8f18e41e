#pragma once

#include <functional>
#include <string>

#include "base/common/clock.h"

namespace handoff::controller {

struct ControllerOptions {
  std::string name;
  // A serialized v1::Node with the fields that describe the process and its machine.
  std::string process_description{};
  std::function<int64_t()> get_certificate_expiry_time_ns = [] { return 0; };
  // No storage server has belonged to the cluster yet, so its creation waits for none.
  bool is_new_cluster = false;
  // A node that has not reported for this long is down, and a host's VMs are restarted.
  Duration node_timeout = 5s;
  // Delays the takeover from a down host if others have vanished with it, and after storage or one of those
  // reports again.
  Duration takeover_grace_period = 10s;
  // Replaces node_timeout for a host that has announced a graceful restart.
  Duration host_restart_timeout = 60s;
  // The replicas of a storage server that has not reported for this long are rebuilt on other servers.
  Duration storage_down_timeout = 10min;
  Duration replica_scan_interval = 30s;
  // The sizes of all disks may add up to this multiple of the data that the pool can store. A limit refuses a
  // disk that could fill the pool many times over. It is off (0) by default, because the safe ratio depends
  // on how full a site's disks get, and servers refuse the fastest growth anyway. Set it once the used bytes
  // of the disks are known. See journal/decisions/usage-and-exports.md.
  uint64_t max_overcommit_ratio = 0;
  // Above these counts, each new record erases up to two of the oldest.
  uint64_t max_finished_migration_count = 20'000;
  uint64_t max_finished_command_count = 10'000;
  uint64_t max_audit_event_count = 10'000;
};

}  // namespace handoff::controller
