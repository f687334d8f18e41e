#pragma once

#include "base/common/result.h"
#include "cli/local_cluster/node.h"

namespace handoff::cluster {

// Asks the node's HTTP health endpoint. Fails unless the node serves; for etcd, unless it has a quorum.
Result<> check_node_health(const Node& node);

// The part of a node's log that has been written since this object was created.
class LogFileTail {
 public:
  explicit LogFileTail(std::string path);

  // Returns the path and the last lines, for an error message.
  std::string format_lines() const;

 private:
  std::string path_;
  uint64_t start_offset_;
};

}  // namespace handoff::cluster
