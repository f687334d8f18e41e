#pragma once

#include "controller/metadata/leader_election.h"
#include "controller/operations/context.h"

namespace handoff::controller {

// Storage names the holder of an epoch, but not its role. A name without a host record may be that of a
// controller, or that of a host which a restored etcd backup lacks.
class ControllerNames {
 public:
  // Stores the name of this controller.
  ControllerNames(const Context& context, LeaderElection& election);

  // Whether `name` is that of a recorded leader or of a running controller.
  Task<bool> contains_name(std::string name);

 private:
  const stored::Cluster& cluster_;
  LeaderElection& election_;
};

}  // namespace handoff::controller
