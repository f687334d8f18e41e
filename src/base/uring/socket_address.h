#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/common/result.h"

namespace handoff::uring {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);

  sockaddr* as_sockaddr() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* as_sockaddr() const { return reinterpret_cast<const sockaddr*>(&storage); }

  bool is_unix() const { return storage.ss_family == AF_UNIX; }
  // True for Unix and loopback addresses, which no other machine can reach.
  bool is_local() const;
  // Precondition: is_unix().
  const char* get_unix_path() const;
  // Precondition: !is_unix().
  std::string format_ip_address() const;
  std::string to_string() const;
};

// Parses "host:port", "[ipv6]:port" or "unix:PATH" without blocking. A host name is kUnavailable.
Result<std::vector<SocketAddress>> parse_numeric_address(const std::string& address);

// Also accepts a host name, and blocks while it is resolved. The result is never empty.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address);

// Returns the IP addresses of this machine, except the loopback ones.
Result<std::vector<std::string>> list_interface_addresses();

}  // namespace handoff::uring
