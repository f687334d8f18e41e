#pragma once

#include <random>

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

using NodeNames = std::set<std::string>;

// `migration` is the one that triggered the fault, or else empty. A role selects the leader of the
// controllers or of etcd, a server that has the migrating VM's ownership log, or else a random node.
Result<NodeNames> select_nodes(const RunContext& context, const std::vector<NodeSelector>& selectors,
                               const v1::Migration& migration, std::mt19937_64& random);

// Returns the etcd members that reach no majority while nothing passes between `targets` and `peers`.
NodeNames list_etcd_members_without_quorum(const Fleet& fleet, const NodeNames& targets,
                                           const NodeNames& peers);

}  // namespace handoff::bench
