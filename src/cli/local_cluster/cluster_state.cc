#include "cli/local_cluster/cluster_state.h"

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/text_format.h>

#include <fstream>

#include "base/common/names.h"
#include "base/common/units.h"
#include "base/process/proc_files.h"
#include "base/uring/system_call.h"
#include "cli/client/atomic_file.h"
#include "cli/client/private_directory.h"
#include "cli/local_cluster/port_registry.h"

namespace handoff::cluster {
namespace {

constexpr uint32_t kStateVersion = 1;

bool is_valid_record(const ClusterRecord& record) {
  const auto is_valid_node = [](const NodeRecord& node) {
    return node.role() < kNodeRoles.size() && validate_name("node", node.name());
  };
  return record.version() == kStateVersion && validate_name("cluster", record.cluster_id()) &&
         std::all_of(record.nodes().begin(), record.nodes().end(), is_valid_node);
}

}  // namespace

std::string get_runtime_directory() {
  const char* directory = std::getenv("HANDOFF_RUNTIME_DIR");
  return directory != nullptr && *directory == '/' ? directory : fmt::format("/tmp/handoff-{}", geteuid());
}

Result<std::optional<uring::ProcessHandle>> find_process(const NodeRecord& node) {
  auto process = uring::ProcessHandle::open({node.pid(), node.start_time()});
  if (!process && process.error().code == ErrorCode::kNotFound) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(process);
  if (process->has_exited()) {
    std::ignore = process->reap_child();
    return std::nullopt;
  }
  return std::move(*process);
}

// The children of a host of version 0.2.0 have other arguments.
std::optional<uring::ProcessHandle> find_daemon(const NodeRecord& node) {
  pid_t pid = 0;
  if (get_role(node) != NodeRole::kHost ||
      !(std::ifstream(fmt::format("/proc/{0}/task/{0}/children", node.pid())) >> pid)) {
    return std::nullopt;
  }
  const auto process = uring::ProcessHandle::open(pid);
  const bool is_daemon =
      process && std::ranges::count(uring::read_process_strings(pid, "cmdline"), "--name=" + node.name()) > 0;
  return is_daemon ? std::optional(*process) : std::nullopt;
}

Result<ClusterState> ClusterState::load(const std::string& directory) {
  ClusterState state{directory};
  const std::string path = state.get_state_path();
  const uring::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid() && errno == ENOENT) {
    return make_error(ErrorCode::kNotFound, "{} contains no local cluster", directory);
  }
  RETURN_IF_ERROR(uring::check_system_call(file.get(), "open", path));
  RETURN_IF_ERROR(check_directory_owner(directory));
  google::protobuf::io::FileInputStream input(file.get());
  if (!google::protobuf::TextFormat::Parse(&input, &state.record) || !is_valid_record(state.record) ||
      state.list_nodes(NodeRole::kController).empty()) {
    return make_error(ErrorCode::kCorruption, "{} is not a valid state file of version {}", path,
                      kStateVersion);
  }
  if (state.record.boot_id() != uring::read_boot_id()) {
    for (NodeRecord& node : *state.record.mutable_nodes()) {
      node.clear_pid();
    }
  }
  return state;
}

Result<> ClusterState::save() {
  record.set_version(kStateVersion);
  record.set_boot_id(uring::read_boot_id());
  std::string text;
  google::protobuf::TextFormat::PrintToString(record, &text);
  return client::write_file_atomically(get_state_path(), text);
}

std::optional<security::TlsFiles> ClusterState::get_tls_files(const CertificateSubject& subject) const {
  if (!record.use_tls()) {
    return std::nullopt;
  }
  return CertificateDirectory(get_tls_directory()).get_tls_files(subject);
}

client::ClientConfig ClusterState::make_client_config() const {
  client::ClientConfig config{.tls = get_tls_files(get_operator_subject()),
                              .local_cluster_directory = directory};
  for (const NodeRecord* controller : list_nodes(NodeRole::kController)) {
    config.controller_addresses.push_back(format_loopback_address(controller->api_port()));
  }
  return config;
}

std::vector<const NodeRecord*> ClusterState::list_nodes(NodeRole role) const {
  std::vector<const NodeRecord*> nodes;
  for (const NodeRecord& node : record.nodes()) {
    if (get_role(node) == role) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

Result<NodeRecord*> ClusterState::find_node(const std::string& name) {
  for (NodeRecord& node : *record.mutable_nodes()) {
    if (node.name() == name) {
      return &node;
    }
  }
  return make_error(ErrorCode::kNotFound, "the cluster in {} has no node {}", directory, quote_text(name));
}

Node ClusterState::describe_node(const NodeRecord& node) const {
  const size_t node_index = parse_integer(node.name().substr(node.name().rfind('-') + 1)).value_or(0);
  return {
      .name = node.name(),
      .role = get_role(node),
      .zone = get_zone_name(node_index, record.zone_count()),
      .listen_address = format_loopback_address(node.listen_port()),
      .api_address = node.api_port() == 0 ? "" : format_loopback_address(node.api_port()),
      .metrics_address = format_loopback_address(node.metrics_port()),
      .data_directory = get_data_directory() + "/" + node.name(),
      .socket_directory = get_role(node) == NodeRole::kHost ? get_socket_directory() + "/" + node.name() : "",
      .log_path = get_log_directory() + "/" + node.name() + ".log"};
}

}  // namespace handoff::cluster
