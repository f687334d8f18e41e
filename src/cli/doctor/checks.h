#pragma once

// The checks of `handoff doctor`. Each blocks, and an error is a failed check.

#include <optional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/config/table.h"

namespace handoff::doctor {

enum class Outcome { kPassed, kWarning, kFailed };

struct Finding {
  Outcome outcome = Outcome::kPassed;
  // What was found, and for a problem what to do.
  std::string detail;
};

inline Finding make_success(std::string detail) { return {Outcome::kPassed, std::move(detail)}; }
inline Finding make_warning(std::string detail) { return {Outcome::kWarning, std::move(detail)}; }

// A config file that its daemon accepts.
struct DaemonConfig {
  std::string role;
  config::Table keys;
};

// Returns the first line of the program's output. Fails with that line unless it exits with 0 within 10 s.
Result<std::string> run_program(std::vector<std::string> arguments);

// machine_checks.cc
Result<Finding> check_processor();
Result<Finding> check_io_uring();
Result<Finding> check_clock();
Result<Finding> check_data_directory(const DaemonConfig& daemon);

// network_checks.cc
Result<Finding> check_certificate(const DaemonConfig& daemon);
Result<Finding> check_addresses(const DaemonConfig& daemon);
// The controllers, or for a controller the members of etcd.
Result<Finding> check_peers(const DaemonConfig& daemon);

// host_checks.cc
Result<Finding> check_memory(const DaemonConfig& daemon);
Result<Finding> check_qemu(const DaemonConfig& daemon);
Result<Finding> check_bridge_helper(const DaemonConfig& daemon);

}  // namespace handoff::doctor
