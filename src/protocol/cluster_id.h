#pragma once

#include "base/common/identifiers.h"
#include "base/common/result.h"

namespace handoff::wire {

// A cluster's ID is random. Its nodes store it in their data directories. 0 is not yet assigned.
inline Result<> check_cluster_id(std::string_view subject, ClusterId node_cluster_id, ClusterId cluster_id) {
  if (node_cluster_id != 0 && cluster_id != 0 && node_cluster_id != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} belongs to another cluster: cluster_id={:016x} controller_cluster_id={:016x}",
                      subject, node_cluster_id, cluster_id);
  }
  return {};
}

}  // namespace handoff::wire
