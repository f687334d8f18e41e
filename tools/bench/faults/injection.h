#pragma once

#include "tools/bench/faults/node_selection.h"

namespace handoff::bench {

// One application of a fault to the nodes of a local cluster. Precondition: the kind is not kCancel.
class Injection {
 public:
  Injection(RunContext& context, const Fault& fault, NodeNames targets, NodeNames peers)
      : context_(context), fault_(fault), targets_(std::move(targets)), peers_(std::move(peers)) {}
  // Removes the network rules, so that an aborted run can stop its cluster.
  ~Injection() { remove_rules(); }
  Injection(const Injection&) = delete;
  Injection& operator=(const Injection&) = delete;

  Result<> apply_fault();
  // Restarts, resumes or reconnects the targets.
  Result<> revert_fault();
  Result<> restart_peers();

 private:
  const cluster::LocalCluster& get_cluster() const { return *context_.testbed.get_local_cluster(); }
  void add_rules();
  void remove_rules();
  Result<> kill_nodes(const NodeNames& names);
  Result<> apply_to_node(const cluster::Node& node);

  RunContext& context_;
  const Fault& fault_;
  const NodeNames targets_;
  const NodeNames peers_;
  std::vector<uint64_t> rule_ids_;
};

}  // namespace handoff::bench
