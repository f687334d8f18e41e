#include "base/uring/socket_address.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <cstring>

#include "base/common/scope_exit.h"

namespace handoff::uring {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

struct HostAndPort {
  std::string host;
  std::string port;
};

Result<SocketAddress> make_unix_address(std::string_view path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  constexpr size_t kMaxPathLength = sizeof(unix_address.sun_path) - 1;
  if (path.empty() || path.size() > kMaxPathLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Unix socket path must have 1 to {} bytes: length={} path={}", kMaxPathLength,
                      path.size(), path);
  }
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.length = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return address;
}

bool is_valid_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

Result<HostAndPort> split_address(const std::string& address) {
  if (const size_t separator = address.rfind(':'); separator != std::string::npos) {
    const bool has_brackets = address.starts_with('[') && address[separator - 1] == ']';
    std::string host = has_brackets ? address.substr(1, separator - 2) : address.substr(0, separator);
    std::string port = address.substr(separator + 1);
    if (!host.empty() && (has_brackets || host.find_first_of(":[]") == std::string::npos) &&
        is_valid_port(port)) {
      return HostAndPort{std::move(host), std::move(port)};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid address '{}': expected HOST:PORT, [IPV6]:PORT or unix:PATH", address);
}

Result<std::vector<SocketAddress>> look_up_address(const std::string& address, int flags) {
  if (address.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is followed by a NUL byte", address.c_str());
  }
  if (address.starts_with(kUnixPrefix)) {
    ASSIGN_OR_RETURN(const SocketAddress unix_address, make_unix_address(address.substr(kUnixPrefix.size())));
    return std::vector{unix_address};
  }
  ASSIGN_OR_RETURN(const HostAndPort parts, split_address(address));
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), parts.port.c_str(), &hints, &entries); error != 0) {
    return make_error(ErrorCode::kUnavailable, "resolve {}: {}", address, gai_strerror(error));
  }
  const ScopeExit free_entries([entries] { freeaddrinfo(entries); });
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.length = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

}  // namespace

bool SocketAddress::is_local() const {
  if (storage.ss_family == AF_INET) {
    const uint32_t host = ntohl(reinterpret_cast<const sockaddr_in&>(storage).sin_addr.s_addr);
    return host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return is_unix() || IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr);
}

const char* SocketAddress::get_unix_path() const {
  return reinterpret_cast<const sockaddr_un&>(storage).sun_path;
}

std::string SocketAddress::format_ip_address() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(as_sockaddr(), length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

std::string SocketAddress::to_string() const {
  if (is_unix()) {
    return fmt::format("{}{}", kUnixPrefix, get_unix_path());
  }
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(as_sockaddr(), length, nullptr, 0, port.data(), port.size(), NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", format_ip_address(), port.data())
                                       : fmt::format("{}:{}", format_ip_address(), port.data());
}

Result<std::vector<SocketAddress>> parse_numeric_address(const std::string& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

Result<std::vector<SocketAddress>> resolve_address(const std::string& address) {
  return look_up_address(address, 0);
}

Result<std::vector<std::string>> list_interface_addresses() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    return make_system_error(errno, "list the network interfaces");
  }
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) {
      continue;
    }
    SocketAddress address;
    address.length = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    std::memcpy(&address.storage, entry->ifa_addr, address.length);
    // Each TAP device of a VM has a link-local address.
    const auto& ipv6_address = reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr;
    if (!address.is_local() && !(family == AF_INET6 && IN6_IS_ADDR_LINKLOCAL(&ipv6_address))) {
      addresses.push_back(address.format_ip_address());
    }
  }
  freeifaddrs(interfaces);
  return addresses;
}

}  // namespace handoff::uring
