#include <boost/algorithm/string/replace.hpp>

#include "base/common/names.h"
#include "cli/commands/cluster_status.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/file_transfer.h"
#include "cli/commands/site_commands.h"
#include "cli/framework/interrupt.h"
#include "cli/local_cluster/local_cluster.h"

namespace handoff::cli {
namespace {

using cluster::LocalCluster;

std::string get_role_option_name(cluster::NodeRole role) {
  return fmt::format("--{}-option", get_role_name(role));
}

Result<> validate_node_option(const std::string& text) {
  if (!parse_assignment(text) || text.find(':') > text.find('=')) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not NODE:KEY=VALUE", quote_text(text));
  }
  return {};
}

cluster::StartOptions make_start_options(const Invocation& invocation) {
  cluster::StartOptions options{.check_cancellation = check_interrupt};
  options.timeout = invocation.get_duration("--timeout").value_or(options.timeout);
  for (const cluster::NodeRole role : cluster::kNodeRoles) {
    options.daemon_options.emplace(get_role_name(role),
                                   invocation.get_assignments(get_role_option_name(role)));
  }
  if (invocation.has_argument("--platform")) {
    for (const cluster::NodeRole role : {cluster::NodeRole::kStorage, cluster::NodeRole::kHost}) {
      options.daemon_options[std::string(get_role_name(role))].emplace("platform",
                                                                       invocation.get_string("--platform"));
    }
  }
  for (const auto& [node_and_key, value] : invocation.get_assignments("--node-option")) {
    const size_t separator = node_and_key.find(':');
    options.daemon_options[node_and_key.substr(0, separator)][node_and_key.substr(separator + 1)] = value;
  }
  return options;
}

Result<Output> get_local_status(const LocalCluster& local_cluster) {
  ASSIGN_OR_RETURN(client::ClientConfig config, client::load_client_config(local_cluster.get_config_path()));
  config.local_cluster_directory = local_cluster.get_directory();
  return get_cluster_status(config);
}

Result<Output> start_cluster(Invocation& invocation) {
  const cluster::ClusterSpec spec{
      .etcd_count = invocation.get_integer("--etcd"),
      .controller_count = invocation.get_integer("--controllers"),
      .storage_count = invocation.get_integer("--storage"),
      .host_count = invocation.get_integer("--hosts"),
      .use_tls = invocation.has_argument("--no-tls") ? std::optional(false) : std::nullopt,
      .zone_count = invocation.get_integer("--zones")};
  ASSIGN_OR_RETURN(const auto local_cluster, LocalCluster::configure(invocation.get_string("--dir"), spec));
  catch_interrupts();
  cluster::StartOptions options = make_start_options(invocation);
  options.may_replace_ports = true;
  RETURN_IF_ERROR(local_cluster.start_nodes(options));
  ASSIGN_OR_RETURN(Output output, get_local_status(local_cluster));
  const std::string path = local_cluster.get_config_path();
  return output.set_field("config", path)
      .set_text(fmt::format("# The cluster is ready. It has one machine, whose loss loses its data. To use "
                            "it:\nexport HANDOFF_CONFIG='{}'\n",
                            boost::replace_all_copy(path, "'", "'\\''")));
}

Result<LocalCluster> open_local_cluster(Invocation& invocation) {
  std::string directory = invocation.get_string("--dir");
  if (directory.empty() && !invocation.get_config_path().empty()) {
    ASSIGN_OR_RETURN(const client::ClientConfig config, invocation.load_config());
    directory = config.local_cluster_directory;
  }
  if (directory.empty()) {
    return invocation.make_usage_error(
        "--dir is required, unless the config file is that of a local cluster");
  }
  return LocalCluster::open(directory);
}

Result<Output> stop_cluster(Invocation& invocation) {
  ASSIGN_OR_RETURN(const auto local_cluster, open_local_cluster(invocation));
  ASSIGN_OR_RETURN(const auto killed_names,
                   local_cluster.stop_nodes(invocation.get_duration("--timeout").value_or(1min)));
  std::string text =
      fmt::format("The cluster is down. Its data remains in {}\n", local_cluster.get_directory());
  for (const std::string& name : killed_names) {
    text += fmt::format("{} did not stop within the timeout, and was killed\n", name);
  }
  return Output()
      .set_field("dir", local_cluster.get_directory())
      .set_field("killed_nodes", killed_names)
      .set_text(text);
}

Result<Output> kill_nodes(Invocation& invocation) {
  ASSIGN_OR_RETURN(const auto local_cluster, open_local_cluster(invocation));
  ASSIGN_OR_RETURN(const auto killed_names, local_cluster.kill_nodes(invocation.get_strings("TARGET")));
  return Output().set_field("killed_nodes", killed_names);
}

Result<Output> show_status(Invocation& invocation) {
  if (invocation.has_argument("--dir")) {
    ASSIGN_OR_RETURN(const auto local_cluster, open_local_cluster(invocation));
    return get_local_status(local_cluster);
  }
  ASSIGN_OR_RETURN(const client::ClientConfig config, invocation.load_config());
  return get_cluster_status(config);
}

Result<Output> delete_unrecorded(Invocation& invocation) {
  const auto has_option = [&](const char* name) { return invocation.has_argument(name); };
  if (std::ranges::count_if(std::array{"--id", "--volume-id", "--all"}, has_option) != 1) {
    return invocation.make_usage_error("pass one of --id, --volume-id and --all");
  }
  v1::DeleteUnrecordedRequest request;
  request.set_id(has_option("--volume-id") ? *parse_volume_id(invocation.get_string("--volume-id"))
                                           : invocation.get_integer("--id").value_or(0));
  request.set_all(invocation.has_argument("--all"));
  ASSIGN_OR_RETURN(const v1::UnrecordedDeletion deletion,
                   invocation.call(client::kDeleteUnrecorded, request));
  return Output(deletion);
}

Parameters make_start_parameters() {
  const auto make_count_type = [](size_t min) {
    return make_integer_type(min, cluster::kMaxNodeCountPerRole);
  };
  Parameters parameters{
      {"--dir", kPathType, "Directory for data, logs, certificates and config.toml", Arity::kRequired},
      {"--hosts", make_count_type(1), "Number of hosts (default: 2)"},
      {"--storage", make_count_type(cluster::kMinStorageCount), "Number of storage servers (default: 3)"},
      {"--controllers", make_count_type(1), "Number of controllers (default: 1)"},
      {"--etcd", make_choice_type({"1", "3"}), "Number of etcd members (default: 1)"},
      {"--zones", make_integer_type(1, cluster::kMaxZoneCount),
       "Node i of each role is in zone-(i modulo this number) (default: no zones)"},
      {"--no-tls", kFlagType, "For measurements: any local user can then control the cluster"},
      {"--platform", make_choice_type({"physical", "virtual"}),
       "The platform that hosts and storage servers declare (default: physical)"},
      {"--timeout", kDurationType, "Fail unless the cluster is ready in this time (default: 2m)"}};
  for (const cluster::NodeRole role : cluster::kNodeRoles) {
    parameters.push_back({get_role_option_name(role), kAssignmentType,
                          fmt::format("Pass --KEY=VALUE to each {} node", get_role_name(role)),
                          Arity::kZeroOrMore});
  }
  parameters.push_back({"--node-option",
                        {"NODE:KEY=VALUE", validate_node_option},
                        "Pass --KEY=VALUE to one node, or to the daemons of one zone",
                        Arity::kZeroOrMore});
  return parameters;
}

}  // namespace

CommandGroup make_cluster_commands() {
  const Parameter directory{"--dir", kPathType,
                            "Directory of a local cluster (default: from the config file)"};
  return {"cluster",
          "The cluster as a whole, and local clusters on this machine",
          {
              {.verb = "up",
               .help = "Start a local cluster, or restart whichever of its nodes are down",
               .parameters = make_start_parameters(),
               .examples = {"--dir /tmp/demo --hosts 8 --storage 3",
                            "--dir /tmp/demo --host-option cache-size=4G --node-option host-0:label=rack=a"},
               .run = start_cluster,
               .notes = "A larger count adds nodes, and no count removes any. Options are stored, and apply "
                        "when a node\n"
                        "next starts; KEY= removes one."},
              {.verb = "status",
               .help = "Show a verdict, the nodes with their versions, capacity and replica health",
               .parameters = {directory},
               .examples = {"", "--dir /tmp/demo"},
               .run = show_status,
               .aliases = {"list", "show"}},
              make_shutdown_command(),
              make_cold_start_command(),
              {.verb = "delete-unrecorded",
               .help = "Close the groups and delete the logs that have no record in the catalog",
               .parameters = {{"--id", make_integer_type(1, UINT64_MAX),
                               "Only this group, or this log with its volume, as 'cluster status' names it"},
                              {"--volume-id", make_value_type("ID", parse_volume_id),
                               "Only this disk or image, as 'storage list-unrecorded' names it"},
                              {"--all", kFlagType, "All of them"}},
               .examples = {"--id 4211096582", "--volume-id 3f9c2a51d07be864", "--all"},
               .run = delete_unrecorded,
               .notes = "A group's guest ends, and its disks stay. A volume's data is lost; 'handoff storage "
                        "export' saves it first."},
              {.verb = "kill",
               .help = "Crash nodes or whole zones of a local cluster",
               .parameters = {{"TARGET", kNameType, "Names of nodes or zones", Arity::kOneOrMore}, directory},
               .examples = {"zone-1", "host-0 storage-2 --dir /tmp/demo"},
               .run = kill_nodes,
               .notes = "Their guests lose their unflushed writes. 'handoff cluster up' restarts the nodes."},
              {.verb = "down",
               .help = "Flush and stop a local cluster, and keep its data",
               .parameters = {directory,
                              {"--timeout", kDurationType,
                               "Kill a node that takes longer to stop (default: 1m)"}},
               .examples = {"--dir /tmp/demo"},
               .run = stop_cluster,
               .notes = "A host that is killed loses its guests' unflushed writes."},
          }};
}

}  // namespace handoff::cli
