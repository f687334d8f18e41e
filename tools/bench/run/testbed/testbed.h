#pragma once

#include "cli/client/api_client.h"
#include "tools/bench/network/fault_network.h"
#include "tools/bench/run/testbed/cleanup_watchdog.h"
#include "tools/bench/run/testbed/wall_clocks.h"
#include "tools/bench/run/testbed/work_directory.h"
#include "tools/bench/run/waiting.h"
#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

// The cluster on which a scenario runs.
class Testbed {
 public:
  // Starts a local cluster in `directory`, which the destructor stops. If this process dies first, a watchdog
  // stops the cluster, and removes the directory if it `is_temporary`.
  static Result<std::unique_ptr<Testbed>> start(const Scenario& scenario, const std::string& directory,
                                                bool is_temporary, const Step& check_interrupt);
  // Uses a running cluster.
  static Result<std::unique_ptr<Testbed>> connect(const Scenario& scenario, const std::string& config_path);
  ~Testbed();

  // True if no other user has resources on the cluster.
  bool is_exclusive() const { return runtime_directory_ != nullptr; }
  // Fails if the scenario has a reboot or a fault that is impossible on this cluster.
  Result<> check_capabilities(const Scenario& scenario) const;
  // Returns the host name of each index.
  Result<std::vector<std::string>> select_hosts(const Fleet& fleet) const;

  const client::ApiClient& get_client() const { return *client_; }
  // Absent for a cluster on other machines.
  const std::optional<cluster::LocalCluster>& get_local_cluster() const { return local_cluster_; }
  // Precondition: the cluster is local.
  Result<> start_nodes(const std::set<std::string>& names) const;

  // Precondition of each: is_exclusive(), and the scenario needs it.
  FaultNetwork& get_network() const { return *network_; }
  WallClocks& get_wall_clocks() const { return *wall_clocks_; }
  // Precondition of both: is_exclusive(). The first also removes the device caps.
  Result<> restart_storage_servers(const Fleet& fleet) const;
  std::string get_history_directory() const { return runtime_directory_->get_path() + "/history"; }

 private:
  Testbed() = default;

  Result<> create_client(const std::string& config_path, Duration pending_timeout);
  Result<> start_proxies(const Fleet& fleet, cluster::StartOptions& options);
  Result<> prepare_wall_clocks(const Fault& fault, const Fleet& fleet);

  std::unique_ptr<WorkDirectory> runtime_directory_;
  std::unique_ptr<CleanupWatchdog> watchdog_;
  std::optional<cluster::LocalCluster> local_cluster_;
  std::unique_ptr<FaultNetwork> network_;
  std::unique_ptr<WallClocks> wall_clocks_;
  decltype(cluster::StartOptions::environment) node_environments_;
  std::unique_ptr<client::ApiClient> client_;
};

}  // namespace handoff::bench
