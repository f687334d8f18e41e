#pragma once

// Which nodes share a machine.

#include "cli/rollout/step.h"

namespace handoff::rollout {

// The names and IP addresses of one machine.
using MachineAddresses = google::protobuf::RepeatedPtrField<std::string>;

// For both, `address` is HOST:PORT, or a URL of etcd.
std::string remove_scheme(const std::string& address);
const ResolvedMachine& resolve_machine(RolloutStep& step, std::string address);
std::vector<std::string> list_addresses(const v1::Node& node);
// Whether `node` advertises one of machine_addresses.
bool is_on_machine(RolloutStep& step, const v1::Node& node, const MachineAddresses& machine_addresses);

// Returns those of the machine that has the node of `host`, whose status is host_status. The result is empty
// if the whole cluster is on that machine, which the command therefore does not reboot.
Result<MachineAddresses> list_machine_addresses(RolloutStep& step, const v1::RolloutHost& host,
                                                const v1::Host& host_status);

// Returns the name of a host on the machine of a storage server, controller or etcd member, or an empty
// string. Precondition: daemon.machine_addresses is set.
Result<std::string> find_colocated_host(RolloutStep& step, const v1::RolloutHost& daemon);

}  // namespace handoff::rollout
