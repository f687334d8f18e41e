#pragma once

// The steps that the commands on VMs and on adopted domains share. Those with a Group& require its lock.

#include "controller/handlers/handler_support.h"

namespace handoff::controller {

// Longer than the host's own timeouts for calls of libvirt.
inline constexpr Duration kDomainCallTimeout = 90s;

Result<> validate_restart_priority(wire::RestartPriority priority);

v1::Vm describe_vm(const LeadershipTerm& term, const Group& group);
// Returns the names sorted and without duplicates.
Result<std::vector<std::string>> parse_anti_affinity_groups(
    const google::protobuf::RepeatedPtrField<std::string>& names);

// Like lock_for_command for the VM `name`. It implements v1::StopVmRequest.expected_host.
Task<Result<GroupLock>> lock_vm_on_host(LeadershipTerm& term, const CommandAttempt& attempt, std::string name,
                                        std::string expected_host,
                                        std::optional<Duration> timeout = std::nullopt);

// An empty host_name leaves the choice of the host to the controller.
void record_start(stored::Group& record, const std::string& host_name);
void record_stop(stored::Group& record);

// Precondition: the caller holds the VM's name in term.vm_creations.
Task<Result<v1::Vm>> create_and_start_vm(LeadershipTerm& term, const v1::CreateVmRequest& request,
                                         CommandAttempt& attempt);
// The reconciler continues after a failure, unless the caller clears should_run.
Task<Result<>> start_locked_vm(LeadershipTerm& term, Group& group, std::string host_name);
// For the attempts after the first, which leave the start to the reconciler.
Result<v1::Vm> check_start_has_ended(LeadershipTerm& term, const CommandAttempt& attempt);

// `scope` is kExistenceScope for a deletion. Only an error before the claim is a rejection.
Task<Result<>> stop_locked_vm(LeadershipTerm& term, Group& group, CommandAttempt& attempt,
                              const std::string& scope, bool discard_if_full = false);
// Ends the ownership of a VM whose stop is recorded. Every error is kPending.
Task<Result<>> complete_stop(LeadershipTerm& term, Group& group, bool discard_if_full = false);
Task<Result<>> delete_stopped_vm(LeadershipTerm& term, Group& group);

}  // namespace handoff::controller
