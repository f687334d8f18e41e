#include "tools/bench/run/testbed/testbed.h"

#include <fmt/format.h>

#include <cstring>
#include <filesystem>

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/common/sizes.h"
#include "cli/client/name_order.h"
#include "tools/bench/run/qemu_guests.h"
#include "tools/bench/run/testbed/process_table.h"

namespace handoff::bench {
namespace {

using cluster::NodeRole;

constexpr Duration kStopTimeout = 5s;
constexpr uint64_t kMinSharedMemorySize = 2 * kGiB;

// Histories on a disk would add its write stalls to the guests' measurements.
std::string select_runtime_parent() {
  std::error_code error;
  const uint64_t available_size = std::filesystem::space("/dev/shm", error).available;
  return !error && available_size >= kMinSharedMemorySize ? "/dev/shm" : "/tmp";
}

void add_zone_delays(const Fleet& fleet, FaultNetwork& network) {
  const auto node_zones = fleet.list_node_zones();
  for (size_t index = 0; fleet.zone_delay > 0s && index < fleet.zone_count; ++index) {
    LinkRule rule{.effect = LinkRule::Effect::kSlow, .latency = fleet.zone_delay};
    for (const auto& [name, zone] : node_zones) {
      (zone == cluster::get_zone_name(index, fleet.zone_count) ? rule.senders : rule.receivers).insert(name);
    }
    network.add_rule(std::move(rule));
  }
}

}  // namespace

Result<std::unique_ptr<Testbed>> Testbed::start(const Scenario& scenario, const std::string& directory,
                                                bool is_temporary, const Step& check_interrupt) {
  const Fleet& fleet = scenario.fleet;
  std::unique_ptr<Testbed> testbed(new Testbed());
  ASSIGN_OR_RETURN(testbed->runtime_directory_, WorkDirectory::create(select_runtime_parent()));
  const std::string& scratch_directory = testbed->runtime_directory_->get_path();
  std::string qemu_program;
  if (fleet.uses_qemu10) {
    ASSIGN_OR_RETURN(qemu_program, unpack_qemu10(check_interrupt, scratch_directory));
  }
  std::string accelerator;
  if (std::ranges::any_of(scenario.vm_classes, [](const VmClass& vms) { return vms.spec.has_qemu(); })) {
    ASSIGN_OR_RETURN(accelerator, select_accelerator(check_interrupt, scratch_directory));
  }
  if (!fleet.bridge.empty()) {
    RETURN_IF_ERROR(enter_bridge_namespaces(check_interrupt, fleet.bridge, scratch_directory));
  }
  const cluster::ClusterSpec spec{fleet.node_counts.at(NodeRole::kEtcd),
                                  fleet.node_counts.at(NodeRole::kController),
                                  fleet.node_counts.at(NodeRole::kStorage),
                                  fleet.get_host_count(),
                                  fleet.use_tls,
                                  fleet.zone_count};
  ASSIGN_OR_RETURN(const auto local_cluster, cluster::LocalCluster::configure(directory, spec));
  RETURN_IF_ERROR(testbed->create_client(local_cluster.get_config_path(), scenario.step_timeout));
  std::vector temporary_directories{testbed->runtime_directory_->get_path()};
  if (is_temporary) {
    temporary_directories.push_back(local_cluster.get_directory());
  }
  ASSIGN_OR_RETURN(testbed->watchdog_,
                   CleanupWatchdog::start(local_cluster.get_directory(), temporary_directories));

  testbed->wall_clocks_ = std::make_unique<WallClocks>(testbed->runtime_directory_->get_path());
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == FaultKind::kClockStep) {
      RETURN_IF_ERROR(testbed->prepare_wall_clocks(fault, fleet));
    }
  }
  cluster::StartOptions options{.daemon_options = fleet.daemon_options,
                                .environment = testbed->node_environments_,
                                .timeout = scenario.step_timeout,
                                .check_cancellation = check_interrupt};
  options.daemon_options["host"]["history-dir"] = testbed->get_history_directory();
  if (fleet.uses_qemu10) {
    options.daemon_options["host"]["qemu-program"] = qemu_program;
  }
  if (!accelerator.empty()) {
    options.daemon_options["host"].try_emplace("qemu-accelerator", accelerator);
  }
  if (scenario.uses_proxies()) {
    RETURN_IF_ERROR(testbed->start_proxies(fleet, options));
    add_zone_delays(fleet, *testbed->network_);
  }
  RETURN_IF_ERROR(local_cluster.start_nodes(options));
  return testbed;
}

Result<std::unique_ptr<Testbed>> Testbed::connect(const Scenario& scenario, const std::string& config_path) {
  std::unique_ptr<Testbed> testbed(new Testbed());
  RETURN_IF_ERROR(testbed->create_client(config_path, scenario.step_timeout));
  return testbed;
}

Testbed::~Testbed() {
  if (!is_exclusive() || !local_cluster_) {
    return;
  }
  if (const auto stopped = local_cluster_->stop_nodes(kStopTimeout); !stopped) {
    log_error("cannot stop the cluster: directory={} error={}", local_cluster_->get_directory(),
              stopped.error().message);
  }
}

Result<> Testbed::create_client(const std::string& config_path, Duration pending_timeout) {
  ASSIGN_OR_RETURN(client::ClientConfig config, client::load_client_config(config_path));
  config.pending_timeout = pending_timeout;
  ASSIGN_OR_RETURN(client_, client::ApiClient::create(config));
  if (!config.local_cluster_directory.empty()) {
    ASSIGN_OR_RETURN(local_cluster_, cluster::LocalCluster::open(config.local_cluster_directory));
  }
  return {};
}

Result<> Testbed::start_proxies(const Fleet& fleet, cluster::StartOptions& options) {
  ASSIGN_OR_RETURN(network_, FaultNetwork::start(read_node_name));
  ASSIGN_OR_RETURN(const std::vector<cluster::Node> nodes, local_cluster_->list_nodes());
  std::map<NodeRole, std::vector<std::string>> addresses;
  for (const cluster::Node& node : nodes) {
    const bool is_etcd = node.role == NodeRole::kEtcd;
    ProxyTarget target{node.name, is_etcd ? node.api_address : node.listen_address,
                       !is_etcd && !fleet.use_tls};
    ASSIGN_OR_RETURN(const std::string address,
                     network_->add_proxy(fmt::format("{}/{}.sock", runtime_directory_->get_path(), node.name),
                                         std::move(target)));
    addresses[node.role].push_back(address);
    if (!is_etcd) {
      options.daemon_options[node.name]["advertise"] = address;
    }
  }
  const auto join_addresses = [&](NodeRole role) { return fmt::to_string(fmt::join(addresses[role], ",")); };
  options.daemon_options["controller"]["etcd-endpoints"] = join_addresses(NodeRole::kEtcd);
  options.daemon_options["storage"]["controller"] = join_addresses(NodeRole::kController);
  options.daemon_options["host"]["controller"] = join_addresses(NodeRole::kController);
  return {};
}

Result<> Testbed::prepare_wall_clocks(const Fault& fault, const Fleet& fleet) {
  for (const NodeSelector& selector : fault.targets) {
    for (const std::string& name :
         selector.name.empty() ? fleet.list_node_names(selector.role) : std::vector{selector.name}) {
      ASSIGN_OR_RETURN(node_environments_[name], wall_clocks_->prepare_environment(name));
    }
  }
  return {};
}

Result<> Testbed::start_nodes(const std::set<std::string>& names) const {
  const cluster::StartOptions options{.environment = node_environments_};
  for (const NodeRole role : cluster::kNodeRoles) {
    std::set<std::string> selected_names = names;
    std::erase_if(selected_names,
                  [&](const std::string& name) { return !name.starts_with(get_role_name(role)); });
    // No etcd member serves without a quorum, and only a start of all nodes is concurrent.
    if (role == NodeRole::kEtcd && selected_names.size() > 1) {
      return local_cluster_->start_nodes(options);
    }
    for (const std::string& name : selected_names) {
      RETURN_IF_ERROR(local_cluster_->start_node(name, options));
    }
  }
  return {};
}

Result<> Testbed::restart_storage_servers(const Fleet& fleet) const {
  for (const std::string& name : fleet.list_node_names(NodeRole::kStorage)) {
    RETURN_IF_ERROR(local_cluster_->stop_node(name));
  }
  return local_cluster_->start_nodes(
      {.daemon_options = {{"storage", {{"device-bandwidth", ""}, {"device-iops", ""}}}},
       .environment = node_environments_});
}

Result<> Testbed::check_capabilities(const Scenario& scenario) const {
  for (const Fault& fault : scenario.faults) {
    if (!is_exclusive() && fault.kind != FaultKind::kCancel) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{}: the fault {} needs a cluster that the run starts itself; omit --config",
                        scenario.path, get_fault_name(fault.kind));
    }
  }
  if (!is_exclusive() && scenario.has_cold_audit) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}: cold_audit needs a cluster that the run starts itself; omit --config",
                      scenario.path);
  }
  if (!local_cluster_ && std::ranges::any_of(scenario.moves, &Move::should_reboot)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}: reboot needs a local cluster; handoff rollout reboots other machines",
                      scenario.path);
  }
  return {};
}

Result<std::vector<std::string>> Testbed::select_hosts(const Fleet& fleet) const {
  ASSIGN_OR_RETURN(const v1::HostList list, client_->list_all(client::kListHosts));
  std::vector<std::string> names;
  for (const v1::Host& host : list.hosts()) {
    if (host.state() == v1::NODE_STATE_UP && !host.is_cordoned()) {
      names.push_back(host.name());
    }
  }
  for (const std::string& name : fleet.host_names) {
    if (std::ranges::count(names, name) == 0) {
      return make_error(ErrorCode::kFailedPrecondition, "host {} is unknown, down or cordoned",
                        quote_text(name));
    }
  }
  if (names.size() < fleet.get_host_count()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the scenario needs {} hosts, but only {} are up and not cordoned",
                      fleet.get_host_count(), names.size());
  }
  std::ranges::sort(names, client::NaturalOrder());
  names.resize(fleet.get_host_count());
  return fleet.host_names.empty() ? names : fleet.host_names;
}

}  // namespace handoff::bench
