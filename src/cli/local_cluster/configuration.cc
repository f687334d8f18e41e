#include "cli/local_cluster/configuration.h"

#include <random>

#include "cli/client/private_directory.h"
#include "cli/local_cluster/cluster_state.h"
#include "cli/local_cluster/port_registry.h"

namespace handoff::cluster {
namespace {

// Indexed by NodeRole.
constexpr std::array<size_t, kNodeRoles.size()> kDefaultNodeCounts{1, 1, kMinStorageCount, 2};

std::optional<size_t> get_requested_count(const ClusterSpec& spec, NodeRole role) {
  return std::array{spec.etcd_count, spec.controller_count, spec.storage_count, spec.host_count}.at(
      static_cast<size_t>(role));
}

Result<> validate_spec(const ClusterSpec& spec) {
  if (spec.etcd_count.value_or(1) != 1 && spec.etcd_count != 3) {
    return make_error(ErrorCode::kInvalidArgument, "etcd must have 1 or 3 members: count={}",
                      *spec.etcd_count);
  }
  for (const NodeRole role : kNodeRoles) {
    const size_t min_count = role == NodeRole::kStorage ? kMinStorageCount : 1;
    const size_t count = get_requested_count(spec, role).value_or(min_count);
    if (count < min_count || count > kMaxNodeCountPerRole) {
      return make_error(ErrorCode::kInvalidArgument, "a local cluster has {} to {} {} nodes: count={}",
                        min_count, kMaxNodeCountPerRole, get_role_name(role), count);
    }
  }
  return {};
}

Result<> check_fixed_settings(const ClusterState& state, const ClusterSpec& spec) {
  const size_t etcd_count = state.list_nodes(NodeRole::kEtcd).size();
  if (spec.etcd_count.value_or(etcd_count) != etcd_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster in {} has etcd_count={}, which cannot change", state.directory,
                      etcd_count);
  }
  if (spec.zone_count && spec.zone_count != state.record.zone_count()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster in {} has zone_count={}, which cannot change", state.directory,
                      state.record.zone_count());
  }
  if (spec.use_tls && spec.use_tls != state.record.use_tls()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster in {} was created {} TLS, which cannot change", state.directory,
                      state.record.use_tls() ? "with" : "without");
  }
  return {};
}

Result<ClusterState> load_or_create_state(const std::string& directory, const ClusterSpec& spec) {
  ClusterState state{directory};
  if (is_existing_path(state.get_state_path())) {
    ASSIGN_OR_RETURN(state, ClusterState::load(directory));
    RETURN_IF_ERROR(check_fixed_settings(state, spec));
    return state;
  }
  for (const std::string& path :
       {state.get_config_path(), state.get_data_directory(), state.get_tls_directory()}) {
    if (is_existing_path(path)) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists, and does not belong to a local cluster", path);
    }
  }
  std::random_device random;
  state.record.set_cluster_id(fmt::format("{:08x}{:08x}", random(), random()));
  state.record.set_use_tls(spec.use_tls.value_or(true));
  state.record.set_zone_count(spec.zone_count.value_or(0));
  return state;
}

Result<NodeRecord> create_node(NodeRole role, size_t index, PortRegistry& ports) {
  NodeRecord node;
  node.set_name(fmt::format("{}-{}", get_role_name(role), index));
  node.set_role(static_cast<uint32_t>(role));
  node.set_is_new(true);
  ASSIGN_OR_RETURN(const uint16_t listen_port, ports.reserve_port());
  node.set_listen_port(listen_port);
  ASSIGN_OR_RETURN(const uint16_t metrics_port, ports.reserve_port());
  node.set_metrics_port(metrics_port);
  if (role == NodeRole::kEtcd || role == NodeRole::kController) {
    ASSIGN_OR_RETURN(const uint16_t api_port, ports.reserve_port());
    node.set_api_port(api_port);
  }
  return node;
}

Result<> add_nodes(ClusterState& state, const ClusterSpec& spec) {
  ASSIGN_OR_RETURN(PortRegistry ports, PortRegistry::lock(state.get_state_path()));
  google::protobuf::RepeatedPtrField<NodeRecord> nodes;
  for (const NodeRole role : kNodeRoles) {
    const std::vector<const NodeRecord*> existing_nodes = state.list_nodes(role);
    for (const NodeRecord* node : existing_nodes) {
      *nodes.Add() = *node;
    }
    const size_t default_count =
        existing_nodes.empty() ? kDefaultNodeCounts.at(static_cast<size_t>(role)) : 0;
    const size_t count = get_requested_count(spec, role).value_or(default_count);
    for (size_t index = existing_nodes.size(); index < count; ++index) {
      ASSIGN_OR_RETURN(*nodes.Add(), create_node(role, index, ports));
    }
  }
  *state.record.mutable_nodes() = std::move(nodes);
  return state.save();
}

Result<> issue_missing_certificates(const ClusterState& state) {
  const CertificateDirectory certificates(state.get_tls_directory());
  if (!is_existing_path(certificates.get_authority_certificate_path())) {
    unlink(certificates.get_authority_key_path().c_str());
    RETURN_IF_ERROR(certificates.create_authority());
  }
  std::vector subjects{get_operator_subject()};
  for (const NodeRecord& node : state.record.nodes()) {
    subjects.push_back({get_role(node), node.name(), {"127.0.0.1", "localhost"}});
  }
  for (const CertificateSubject& subject : subjects) {
    if (const security::TlsFiles files = certificates.get_tls_files(subject);
        !is_existing_path(files.certificate)) {
      unlink(files.key.c_str());
      RETURN_IF_ERROR(certificates.issue_certificate(subject));
    }
  }
  return {};
}

}  // namespace

Result<> configure_cluster(const std::string& directory, const ClusterSpec& spec) {
  RETURN_IF_ERROR(validate_spec(spec));
  RETURN_IF_ERROR(create_private_directory(directory));
  ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
  ASSIGN_OR_RETURN(ClusterState state, load_or_create_state(directory, spec));
  RETURN_IF_ERROR(add_nodes(state, spec));
  if (state.record.use_tls()) {
    RETURN_IF_ERROR(issue_missing_certificates(state));
  }
  return client::save_client_config(state.make_client_config(), state.get_config_path());
}

Result<bool> replace_occupied_ports(ClusterState& state) {
  ASSIGN_OR_RETURN(PortRegistry ports, PortRegistry::lock(state.get_state_path()));
  // The first start of any etcd member stores the peer addresses of all.
  const bool has_etcd_data =
      std::ranges::any_of(state.list_nodes(NodeRole::kEtcd), [&](const NodeRecord* node) {
        return is_existing_path(state.describe_node(*node).data_directory + "/member/wal");
      });
  bool has_replaced_port = false;
  const auto select_port = [&](uint32_t port) -> Result<uint16_t> {
    if (port == 0 || check_address_is_free(format_loopback_address(port))) {
      return port;
    }
    has_replaced_port = true;
    return ports.reserve_port();
  };
  for (NodeRecord& node : *state.record.mutable_nodes()) {
    ASSIGN_OR_RETURN(const auto process, find_process(node));
    if (!node.is_new() || process) {
      continue;
    }
    if (get_role(node) != NodeRole::kEtcd || !has_etcd_data) {
      ASSIGN_OR_RETURN(const uint16_t listen_port, select_port(node.listen_port()));
      node.set_listen_port(listen_port);
    }
    ASSIGN_OR_RETURN(const uint16_t metrics_port, select_port(node.metrics_port()));
    node.set_metrics_port(metrics_port);
    ASSIGN_OR_RETURN(const uint16_t api_port, select_port(node.api_port()));
    node.set_api_port(api_port);
  }
  if (has_replaced_port) {
    RETURN_IF_ERROR(state.save());
    RETURN_IF_ERROR(client::save_client_config(state.make_client_config(), state.get_config_path()));
  }
  return has_replaced_port;
}

}  // namespace handoff::cluster
