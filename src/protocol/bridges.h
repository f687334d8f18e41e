#pragma once

// Whether the bridges of a host serve a guest. Hosts, placement and rollouts share these rules.

#include <span>
#include <vector>

#include "base/common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::wire {

// Returns one requirement for each network device, with what the latest boot has recorded.
std::vector<BridgeRequirement> list_bridge_requirements(const QemuSpec& spec);

// Fails, naming the cause, unless `bridge` meets `requirement`. The code is kUnavailable if the cause is
// expected to end by itself, and otherwise kFailedPrecondition.
Result<> check_bridge(const Bridge& bridge, const BridgeRequirement& requirement);

// The same for the bridges that a host has reported. It succeeds if the host reports no bridge_list.
Result<> check_bridges(const QemuSupport& support, std::span<const BridgeRequirement> requirements);

}  // namespace handoff::wire
