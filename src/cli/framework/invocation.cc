#include "cli/framework/invocation.h"

#include "base/common/log.h"
#include "base/common/units.h"
#include "cli/framework/parameter.h"
#include "cli/local_cluster/local_cluster.h"

namespace handoff::cli {
namespace {

template <typename T>
std::optional<T> parse_argument(const std::vector<std::string>& values,
                                Result<T> (*parse)(std::string_view)) {
  return values.empty() ? std::nullopt : std::optional(parse(values.front()).value());
}

// Avoids waiting for the failover timeout if no process of a local cluster runs.
Result<> check_local_cluster_runs(client::ClientConfig config) {
  if (config.local_cluster_directory.empty()) {
    return {};
  }
  const auto local_cluster = cluster::LocalCluster::open(config.local_cluster_directory);
  const auto nodes = local_cluster ? local_cluster->list_nodes() : Failure(local_cluster.error());
  if (!nodes || std::ranges::any_of(*nodes, [](const cluster::Node& node) { return node.pid.has_value(); })) {
    return {};
  }
  // The processes may be in another PID namespace.
  config.failover_timeout = 0s;
  ASSIGN_OR_RETURN(const auto client, client::ApiClient::create(config));
  if (!client->find_leader()) {
    return make_error(ErrorCode::kUnavailable, "the local cluster is down: see 'handoff cluster up --dir {}'",
                      config.local_cluster_directory);
  }
  return {};
}

}  // namespace

const std::vector<std::string>& Invocation::get_strings(std::string_view name) const {
  const auto found = arguments_.find(name);
  HANDOFF_CHECK(found != arguments_.end(), "the command has no parameter {}", name);
  return found->second;
}

std::string Invocation::get_string(std::string_view name) const {
  return has_argument(name) ? get_strings(name).front() : "";
}

std::optional<uint64_t> Invocation::get_integer(std::string_view name) const {
  return parse_argument(get_strings(name), parse_integer);
}

std::optional<uint64_t> Invocation::get_size(std::string_view name) const {
  return parse_argument(get_strings(name), parse_size);
}

std::optional<uint64_t> Invocation::get_bandwidth(std::string_view name) const {
  return parse_argument(get_strings(name), parse_bandwidth);
}

std::optional<Duration> Invocation::get_duration(std::string_view name) const {
  return parse_argument(get_strings(name), parse_duration);
}

std::map<std::string, std::string> Invocation::get_assignments(std::string_view name) const {
  std::map<std::string, std::string> assignments;
  for (const std::string& text : get_strings(name)) {
    const auto [key, value] = parse_assignment(text).value();
    assignments[key] = value;
  }
  return assignments;
}

Failure Invocation::make_usage_error(std::string message) {
  has_usage_error_ = true;
  return Failure(Error{ErrorCode::kInvalidArgument, std::move(message)});
}

std::string Invocation::get_config_path() const {
  const char* environment_path = std::getenv("HANDOFF_CONFIG");
  return has_config_option() || environment_path == nullptr ? config_option_ : environment_path;
}

Result<client::ClientConfig> Invocation::load_config() {
  if (get_config_path().empty()) {
    return make_usage_error("no cluster is selected: pass --config FILE or set HANDOFF_CONFIG");
  }
  return client::load_client_config(get_config_path());
}

Result<const client::ApiClient*> Invocation::get_client() {
  if (!client_) {
    ASSIGN_OR_RETURN(const client::ClientConfig config, load_config());
    RETURN_IF_ERROR(check_local_cluster_runs(config));
    ASSIGN_OR_RETURN(client_, client::ApiClient::create(config));
  }
  return client_.get();
}

}  // namespace handoff::cli
