#pragma once

// What the files that advance a rollout's hosts have in common.

#include <set>

#include "api/rollout_state.h"
#include "base/common/identifiers.h"
#include "cli/client/api_client.h"
#include "cli/rollout/host_command.h"

namespace handoff::rollout {

// The interval between the repetitions of a costly check.
inline constexpr Duration kPollInterval = 1s;

// What a runner has observed of a host since the host entered its stored state. A successor starts without
// it, and so restarts the timeouts and the soak. The durations are sums of RolloutStep::elapsed_duration.
struct HostObservation {
  uint32_t attempt_count = 0;
  v1::RolloutHostState state = v1::ROLLOUT_HOST_STATE_PENDING;
  Duration state_duration = 0s;
  // The value of state_duration from which a costly check is repeated.
  Duration next_poll_duration = 0s;
  // How long the host has been unhealthy, or has waited for a quorum.
  Duration fault_duration = 0s;

  // While draining: another host of the rollout has been out of service meanwhile.
  bool has_shared_capacity = false;
  std::optional<HostCommand> drain_command;

  // While executing or waiting for health.
  std::optional<HostCommand> command;
  std::optional<HostCommand> health_command;
  // Host.incarnation when this runner started the health command, until it has read the result.
  std::optional<Incarnation> health_incarnation;

  // While soaking.
  Duration soak_duration = 0s;
  bool is_soak_advancing = false;
  bool has_run_vm = false;
  // As of the last poll.
  bool is_running_vm = false;
  bool has_received_vm = false;
  // The part of soak_duration in which the host ran a VM.
  Duration tested_duration = 0s;
  // How long soak_duration has not advanced.
  Duration stall_duration = 0s;
  MigrationId migration_id;
  // One for each attempt to move a VM to the host that is active or has failed.
  std::vector<v1::Vm> offered_vms;

  // Returns true at most once for each `interval`.
  bool take_poll(Duration interval = kPollInterval) {
    if (state_duration < next_poll_duration) {
      return false;
    }
    next_poll_duration = state_duration + interval;
    return true;
  }
};

// What the rollout needs to know about all VMs of the cluster.
struct VmSummary {
  struct BridgeUse {
    wire::BridgeRequirement requirement;
    std::set<std::string> vm_names;
  };

  // By the serialized requirement.
  std::map<std::string, BridgeUse> bridge_uses;
  // Of the VMs that a rollout may migrate.
  bool has_running_vm = false;
  // Later steps reuse it for this long, which is proportional to the cost of listing the VMs.
  Duration remaining_lifetime = 0s;
};

// What a runner keeps between its steps.
struct Observations {
  std::map<std::string, HostObservation> hosts;
  // Until then, the reason for not admitting a host is assumed to hold.
  std::chrono::steady_clock::time_point next_admission_time;
  std::optional<VmSummary> vm_summary;
};

struct ResolvedMachine {
  // The name in a node's address, and the IP addresses that it resolves to here.
  std::set<std::string> names;
  // That name, if it resolves to a loopback address such as Debian's 127.0.1.1, and so means this machine.
  std::string own_name;
  std::string lookup_error;
};

// One pass over the hosts. The results of its queries are shared by all hosts.
struct RolloutStep {
  const client::ApiClient& client;
  const std::string& output_directory;
  v1::Rollout& rollout;
  Observations& observations;
  // The time since the previous step, on a monotonic clock, without outages of the controller.
  Duration elapsed_duration;

  // By RolloutHost.name. A node that was deleted appears as down.
  std::map<std::string, v1::Host> reported_hosts;
  ProcessTable processes;
  std::optional<v1::ClusterStatus> cluster_status;
  // By host name.
  std::map<std::string, v1::VmList> host_vms;
  std::optional<v1::StorageServerList> storage_servers;
  // By HOST:PORT.
  std::map<std::string, ResolvedMachine> resolved_machines;
  std::optional<std::set<std::string>> failed_zones;

  HostObservation& get_observation(const v1::RolloutHost& host) { return observations.hosts[host.name()]; }
  Result<const v1::ClusterStatus*> fetch_cluster_status();
  Result<const VmSummary*> fetch_vm_summary();
  Result<const v1::VmList*> fetch_host_vms(const std::string& host_name);
  Result<const v1::StorageServerList*> fetch_storage_servers();
  // Asks the host itself. For another daemon, it returns the entry of reported_hosts.
  Result<v1::Host> fetch_host(const v1::RolloutHost& host);
};

// Every error is kUnavailable, because a failure of etcd must delay the step, and not fail a host.
Result<v1::ClusterStatus> fetch_status_for_step(const client::ApiClient& client);

void end_attempt(v1::RolloutHost& host, v1::RolloutHostState state, const std::string& reason);
void fail_host(v1::RolloutHost& host, const std::string& reason);
void fail_retry(v1::RolloutHost& host, const std::string& reason);
// Ends an attempt whose command has not run. A host that had failed before does not return to service.
void abandon_attempt(v1::RolloutHost& host, v1::RolloutHostState state, const std::string& reason);

// Returns "ROLE/NAME".
std::string format_node(const v1::Node& node);
// Returns the storage servers, controllers and etcd members by RolloutHost.name, each in the form of a host.
std::map<std::string, v1::Host> list_daemons(const v1::ClusterStatus& status);
// Such as "handoff-host".
std::string get_program_name(const v1::RolloutHost& host);
// Returns why `status` is not that of a healthy node, or an empty string.
std::string describe_unhealthy_host(const v1::RolloutHost& host, const v1::Host& status);
bool is_running(const v1::Vm& vm);

}  // namespace handoff::rollout
