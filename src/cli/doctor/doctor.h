#pragma once

#include "cli/doctor/checks.h"

namespace handoff::doctor {

struct DaemonFile {
  // "controller", "storage" or "host".
  std::string role;
  std::string config_path;
};

struct Check {
  // "machine" for those that concern every daemon.
  std::string role;
  std::string name;
  Finding finding;
};

const char* get_outcome_name(Outcome outcome);

// Blocks. It omits the checks that need an invalid config file.
std::vector<Check> run_checks(const std::vector<DaemonFile>& files);

}  // namespace handoff::doctor
