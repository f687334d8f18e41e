#pragma once

#include <map>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "cli/local_cluster/node.h"
#include "tools/bench/run/synchronized.h"

namespace handoff::bench {

// Steps the wall clocks of single daemons with libfaketime, which reads each node's offset from a
// file. Monotonic clocks and the guests' clocks are not affected. Thread-safe.
class WallClocks {
 public:
  explicit WallClocks(std::string directory) : directory_(std::move(directory)) {}

  // Returns the variables with which the node must be started.
  Result<std::map<std::string, std::string>> prepare_environment(const std::string& node_name);
  // Adds to the node's earlier steps.
  Result<> step_clock(const cluster::Node& node, Duration step);

 private:
  std::string get_offset_path(const std::string& node_name) const {
    return directory_ + "/" + node_name + ".clock";
  }
  Result<> add_offset(const std::string& node_name, Duration step);

  const std::string directory_;
  Synchronized<std::map<std::string, Duration>> offsets_;
};

}  // namespace handoff::bench
