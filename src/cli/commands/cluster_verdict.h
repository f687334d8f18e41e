#pragma once

#include "api/node.pb.h"

namespace handoff::cli {

// In ascending order.
enum class Severity {
  kHealthy,
  // Nothing has failed, but the operator has something to do.
  kWarning,
  // A node or a replica is missing, and every guest is served.
  kDegraded,
  // Guests, data or commands are affected.
  kCritical,
};

struct Verdict {
  Severity severity = Severity::kHealthy;
  // The most severe first.
  std::vector<std::string> problems;
};

const char* get_severity_name(Severity severity);

// A local cluster is expected to have one machine and one controller. `status` omits the controllers that are
// down, so only configured_controller_count shows that one is missing.
Verdict judge_cluster(const v1::ClusterStatus& status, bool is_local_cluster,
                      size_t configured_controller_count = 0);

}  // namespace handoff::cli
