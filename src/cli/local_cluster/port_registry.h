#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/uring/descriptor.h"

namespace handoff::cluster {

// Fails if a daemon could not listen on the loopback address `address`.
Result<> check_address_is_free(const std::string& address);
std::string format_loopback_address(uint32_t port);

// Keeps this user's local clusters from taking each other's ports, also while they are starting or down.
// A reservation is a symbolic link to the owner's state file, and ends when that file is deleted.
class PortRegistry {
 public:
  // Locks the registry for as long as the result exists. By then, owner_path must exist.
  static Result<PortRegistry> lock(const std::string& owner_path);

  // Returns a random free port, outside the kernel's ephemeral range unless that leaves none.
  Result<uint16_t> reserve_port();

 private:
  PortRegistry() = default;

  std::string directory_;
  std::string owner_path_;
  uring::SharedDescriptor lock_;
  // The best is last.
  std::vector<uint16_t> candidate_ports_;
};

}  // namespace handoff::cluster
