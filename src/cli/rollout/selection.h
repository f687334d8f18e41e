#pragma once

#include <set>

#include "cli/client/api_client.h"

namespace handoff::rollout {

// In the order in which a rollout covers them, which is that of an upgrade.
inline constexpr std::array<std::string_view, 4> kRoles{"controller", "etcd", "storage", "host"};

// Returns the RolloutHost.name of each node of `roles` that `request` names or selects, in the order of their
// maintenance. Without names and a selector, that is every node of these roles.
// If the command reboots, a machine gets one entry: that of its host, storage server, controller or etcd
// member. The function then fails for a daemon on the machine of a host that is not selected.
Result<std::vector<std::string>> select_nodes(const client::ApiClient& client,
                                              const std::set<std::string>& roles, v1::DrainRequest request,
                                              v1::RolloutCondition wait_for);

}  // namespace handoff::rollout
