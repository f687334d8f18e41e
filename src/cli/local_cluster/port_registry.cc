#include "cli/local_cluster/port_registry.h"

#include <algorithm>
#include <fstream>
#include <numeric>
#include <random>

#include "base/uring/socket_stream.h"
#include "base/uring/system_call.h"
#include "cli/client/private_directory.h"
#include "cli/local_cluster/cluster_state.h"

namespace handoff::cluster {
namespace {

// Most services' default ports are lower.
constexpr uint16_t kMinPort = 10000;

Result<std::vector<uint16_t>> list_candidate_ports() {
  const std::string path = "/proc/sys/net/ipv4/ip_local_port_range";
  std::ifstream file(path);
  uint16_t first_ephemeral_port = 0;
  uint16_t last_ephemeral_port = 0;
  if (!(file >> first_ephemeral_port >> last_ephemeral_port)) {
    return make_error(ErrorCode::kIoError, "cannot read {}", path);
  }
  std::vector<uint16_t> ports(UINT16_MAX - kMinPort + 1);
  std::iota(ports.begin(), ports.end(), kMinPort);
  std::ranges::shuffle(ports, std::mt19937(std::random_device()()));
  std::ranges::partition(
      ports, [&](uint16_t port) { return port >= first_ephemeral_port && port <= last_ephemeral_port; });
  return ports;
}

}  // namespace

Result<> check_address_is_free(const std::string& address) {
  ASSIGN_OR_RETURN(const auto parsed, uring::parse_numeric_address(address));
  ASSIGN_OR_RETURN(const auto socket, uring::create_socket(parsed.front(), 0));
  return uring::check_system_call(bind(socket->get(), parsed.front().as_sockaddr(), parsed.front().length),
                                  "bind", address);
}

std::string format_loopback_address(uint32_t port) { return fmt::format("127.0.0.1:{}", port); }

Result<PortRegistry> PortRegistry::lock(const std::string& owner_path) {
  RETURN_IF_ERROR(create_private_directory(get_runtime_directory()));
  const std::string directory = get_runtime_directory() + "/ports";
  RETURN_IF_ERROR(create_private_directory(directory));
  PortRegistry registry;
  registry.directory_ = directory;
  registry.owner_path_ = owner_path;
  ASSIGN_OR_RETURN(registry.candidate_ports_, list_candidate_ports());
  ASSIGN_OR_RETURN(registry.lock_, lock_directory(directory));
  return registry;
}

Result<uint16_t> PortRegistry::reserve_port() {
  while (!candidate_ports_.empty()) {
    const uint16_t port = candidate_ports_.back();
    candidate_ports_.pop_back();
    const std::string link_path = fmt::format("{}/{}", directory_, port);
    if (!is_existing_path(link_path) && check_address_is_free(format_loopback_address(port))) {
      unlink(link_path.c_str());
      RETURN_IF_ERROR(
          uring::check_system_call(symlink(owner_path_.c_str(), link_path.c_str()), "create", link_path));
      return port;
    }
  }
  return make_error(ErrorCode::kLimitExceeded, "every port from {} on is in use or reserved in {}", kMinPort,
                    directory_);
}

}  // namespace handoff::cluster
