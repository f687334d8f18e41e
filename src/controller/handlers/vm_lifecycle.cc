#include "controller/handlers/vm_lifecycle.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "base/common/names.h"
#include "controller/context/vm_state.h"
#include "controller/state/confirmation.h"
#include "controller/state/crash_backoff.h"
#include "controller/state/group_limits.h"
#include "controller/state/group_record.h"
#include "protocol/guest_identity.h"
#include "protocol/qemu_machine.h"

namespace handoff::controller {
namespace {

constexpr uint64_t kMaxVcpuCount = 1024;
constexpr uint64_t kMaxMemorySize = 16 * kTiB;
constexpr uint64_t kMaxAntiAffinityGroupCount = 16;
// libvirt reports the end of a migration before the controller has recorded its outcome.
constexpr Duration kMigrationOutcomeTimeout = 20s;

Result<> normalize_uuid(const LeadershipTerm& term, std::string& uuid) {
  RETURN_IF_ERROR(wire::validate_optional_uuid(uuid));
  boost::to_lower(uuid);
  for (const auto& [name, group] : term.inventory.vms) {
    if (group->record.vm().qemu().uuid() == uuid) {
      return make_error(ErrorCode::kAlreadyExists, "vm {} already has uuid {}", name, uuid);
    }
  }
  return {};
}

Result<stored::Group> make_vm_record(LeadershipTerm& term, const v1::CreateVmRequest& request) {
  const wire::VmSpec& spec = request.spec();
  stored::Group record;
  record.set_id(term.context.generate_id());
  *record.mutable_disks() = request.disks();
  *record.mutable_vm() = spec;
  RETURN_IF_ERROR(validate_restart_priority(spec.restart_priority()));
  ASSIGN_OR_RETURN(const auto group_names, parse_anti_affinity_groups(spec.anti_affinity_groups()));
  record.mutable_vm()->mutable_anti_affinity_groups()->Assign(group_names.begin(), group_names.end());
  if (spec.qemu().machine().has_boot()) {
    record.mutable_vm()->mutable_qemu()->mutable_machine()->clear_boot();
  }
  record.set_preferred_host(request.host());
  if (!request.is_stopped()) {
    record_start(record, request.host());
  }
  record.set_create_time_ns(term.context.get_wall_time_ns());
  RETURN_IF_ERROR(term.groups.validate_new_group(record));
  RETURN_IF_ERROR(check_limit("vcpu_count", spec.vcpu_count(), kMaxVcpuCount, ErrorCode::kLimitExceeded));
  RETURN_IF_ERROR(
      check_limit("memory_bytes", spec.memory_bytes(), kMaxMemorySize, ErrorCode::kLimitExceeded));
  if (spec.driver_case() == wire::VmSpec::DRIVER_NOT_SET) {
    return make_error(ErrorCode::kInvalidArgument, "vm {} has no driver", spec.name());
  }
  RETURN_IF_ERROR(check_host_filter(term, request));
  if (!spec.qemu().uuid().empty()) {
    RETURN_IF_ERROR(normalize_uuid(term, *record.mutable_vm()->mutable_qemu()->mutable_uuid()));
  }
  assign_missing_uuid(record, term.inventory.cluster.cluster_id());
  return record;
}

// Moves standalone disks into the group `record`.
Task<Result<std::shared_ptr<Group>>> create_vm_group(LeadershipTerm& term, stored::Group record,
                                                     CommandAttempt& attempt) {
  std::vector<GroupLock> disk_groups;
  const TimePoint deadline = get_time() + kLockTimeout;
  // Locking in name order prevents a deadlock between two creations.
  for (const std::string& disk_name : std::set(record.disks().begin(), record.disks().end())) {
    CO_ASSIGN_OR_RETURN(GroupLock group,
                        co_await lock_standalone_disk(term, disk_name, deadline - get_time()));
    CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, attempt, *group));
    disk_groups.push_back(std::move(group));
  }
  CO_RETURN_IF_ERROR(check_group_fits(term.inventory, record));
  for (const GroupLock& group : disk_groups) {
    CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(*group));
  }
  const auto batch = term.inventory.begin_batch();
  CO_ASSIGN_OR_RETURN(auto group, term.groups.merge_groups(std::move(record)));
  attempt.claim_group(*group, kOwnershipScope);
  co_return group;
}

// Whether the record is that of a domain that ran at its adoption, and has had no owner since.
bool may_run_unsupervised(const stored::Group& record) {
  return record.vm().qemu().has_domain() && record.last_host().empty() && record.is_preferred_host_required();
}

// libvirt can start a domain without a handoff disk, and only an owner could stop that.
Task<Result<>> check_no_unowned_guest(LeadershipTerm& term, const Group& group) {
  if (!group.record.vm().qemu().has_domain() || group.record.has_owner()) {
    co_return {};
  }
  const std::string host_name = group.record.vm().qemu().domain().host_name();
  if (const auto domain = co_await term.groups.inspect_domain(group, host_name);
      domain && domain->is_unsupervised()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "libvirt runs vm {} on host {} without handoff; take it over with '{}' first, "
                         "or use 'virsh destroy'",
                         group.get_name(), host_name, get_takeover_command(group.record));
  }
  co_return {};
}

Result<> check_vm_host(const Group& group, const std::string& expected_host) {
  const std::string& host_name =
      is_attached(group.record) ? get_attached_host(group.record) : group.record.preferred_host();
  if (host_name != expected_host) {
    return make_error(ErrorCode::kStaleEpoch, "vm {} is not on the expected host: host={} expected_host={}",
                      group.get_name(), quote_text(host_name), quote_text(expected_host));
  }
  return {};
}

GracePeriods get_grace_periods(bool discard_if_full) {
  return discard_if_full ? GracePeriods::kSkip : GracePeriods::kApply;
}

}  // namespace

v1::Vm describe_vm(const LeadershipTerm& term, const Group& group) {
  const stored::Group& record = group.record;
  v1::Vm description;
  description.set_name(group.get_name());
  description.set_state(get_vm_state(term.context, group));
  description.set_host(get_attached_host(record));
  *description.mutable_disks() = record.disks();
  *description.mutable_spec() = omit_domain_contents(record.vm());
  for (int index = 0; index < record.vm().qemu().network_devices_size(); ++index) {
    description.mutable_spec()->mutable_qemu()->mutable_network_devices(index)->set_mac_address(
        wire::get_mac_address(record.vm(), index));
  }
  description.set_epoch(record.epoch());
  description.set_migration_id(group.migration ? group.migration->id() : 0);
  description.set_restart_count(record.restart_count());
  description.set_reason(get_vm_reason(term.context, group));
  description.set_needs_confirmation(record.needs_confirmation());
  // Reports do not update such a record.
  if (const Result<> confirmation = check_is_confirmed(group); !confirmation) {
    description.set_state(v1::VM_STATE_UNKNOWN);
    description.set_reason(confirmation.error().message);
  }
  description.set_is_marked_for_start(record.is_marked_for_start());
  description.set_last_crash(record.last_crash());
  description.set_create_time_ns(record.create_time_ns());
  return description;
}

Result<> validate_restart_priority(wire::RestartPriority priority) {
  if (!wire::RestartPriority_IsValid(priority)) {
    return make_error(ErrorCode::kInvalidArgument, "unknown restart priority: value={}",
                      static_cast<int>(priority));
  }
  return {};
}

Result<std::vector<std::string>> parse_anti_affinity_groups(
    const google::protobuf::RepeatedPtrField<std::string>& names) {
  RETURN_IF_ERROR(check_limit("anti_affinity_group_count", names.size(), kMaxAntiAffinityGroupCount));
  for (const std::string& name : names) {
    RETURN_IF_ERROR(validate_name("anti-affinity group", name));
  }
  const std::set<std::string> unique_names(names.begin(), names.end());
  return std::vector(unique_names.begin(), unique_names.end());
}

Task<Result<GroupLock>> lock_vm_on_host(LeadershipTerm& term, const CommandAttempt& attempt, std::string name,
                                        std::string expected_host, std::optional<Duration> timeout) {
  const Result<std::shared_ptr<Group>> named = term.inventory.find_vm(name);
  if (expected_host.empty() || attempt.is_continuation() || !named) {
    co_return co_await lock_for_command(term, attempt, named, timeout);
  }
  if (const auto migration = (*named)->migration) {
    if (expected_host != migration->destination_host()) {
      CO_RETURN_IF_ERROR(check_vm_host(**named, expected_host));
    }
    co_await term.migrations.wait_for_outcome(migration, get_time() + kMigrationOutcomeTimeout);
  }
  CO_ASSIGN_OR_RETURN(GroupLock group, co_await lock_for_command(term, attempt, named, kLockTimeout));
  // A migration that the controller has given up may have completed since.
  co_await term.groups.refresh_group(*group);
  CO_RETURN_IF_ERROR(check_vm_host(*group, expected_host));
  co_return std::move(group);
}

void record_start(stored::Group& record, const std::string& host_name) {
  record.set_should_run(true);
  record.set_is_preferred_host_required(!host_name.empty() || may_run_unsupervised(record));
  if (!host_name.empty()) {
    record.set_preferred_host(host_name);
  }
}

void record_stop(stored::Group& record) {
  record.set_should_run(false);
  record.set_is_preferred_host_required(may_run_unsupervised(record));
}

Task<Result<>> start_locked_vm(LeadershipTerm& term, Group& group, std::string host_name) {
  reset_crash_backoff(group);
  {
    const auto record = term.inventory.edit_record(group);
    record_start(*record, host_name);
    record->set_needs_restart(false);
  }
  Result<> result = co_await term.groups.start_vm(group, host_name, StartCause::kCommand);
  if (!result) {
    group.reason = sanitize_reason(result.error().message);
    term.reconciler.request_reconciliation(group.get_id());
  }
  co_return result;
}

Result<v1::Vm> check_start_has_ended(LeadershipTerm& term, const CommandAttempt& attempt) {
  const auto group = term.inventory.find_group(GroupId(attempt.get_claim().group_id())).value_or(nullptr);
  if (!group) {
    return make_error(ErrorCode::kFailedPrecondition, "the VM could not start, and was not created");
  }
  // Without should_run, the guest has already powered itself off.
  v1::Vm vm = describe_vm(term, *group);
  if (vm.state() == v1::VM_STATE_STARTING || vm.state() == v1::VM_STATE_UNKNOWN) {
    return make_error(ErrorCode::kPending, "vm {} does not run yet{}{}", vm.name(),
                      vm.reason().empty() ? "" : ": ", vm.reason());
  }
  return vm;
}

Task<Result<>> complete_stop(LeadershipTerm& term, Group& group, bool discard_if_full) {
  Result<> result = co_await term.migrations.end_migration(group, "the VM is being stopped");
  if (result) {
    co_await term.groups.refresh_group(group);
    result = co_await term.groups.detach_group(group, discard_if_full, get_grace_periods(discard_if_full));
  }
  if (!result) {
    group.reason = sanitize_reason(result.error().message);
    co_return make_pending_error(result.error());
  }
  co_return {};
}

Task<Result<>> stop_locked_vm(LeadershipTerm& term, Group& group, CommandAttempt& attempt,
                              const std::string& scope, bool discard_if_full) {
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(co_await check_no_unowned_guest(term, group));
    // Such a host may be about to return with unflushed writes.
    if (const auto owner = term.inventory.find_host(group.record.owner().host());
        owner && (*owner)->is_timed_out && group.record.should_run() && !group.migration) {
      CO_RETURN_IF_ERROR(
          co_await term.authority.select_detachment_mode(group, get_grace_periods(discard_if_full)));
    }
    const auto batch = term.inventory.begin_batch();
    attempt.claim_group(group, scope,
                        [&](const std::string& other) { return other != kExistenceScope || other == scope; });
    group.reason.clear();
    record_stop(*term.inventory.edit_record(group));
  }
  co_return co_await complete_stop(term, group, discard_if_full);
}

Task<Result<>> delete_stopped_vm(LeadershipTerm& term, Group& group) {
  CO_RETURN_IF_ERROR(co_await term.authority.delete_ownership_log(group));
  term.groups.split_group(group);
  co_return {};
}

Task<Result<v1::Vm>> create_and_start_vm(LeadershipTerm& term, const v1::CreateVmRequest& request,
                                         CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(stored::Group record, make_vm_record(term, request));
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await term.groups.lock_group(
                                                 co_await create_vm_group(term, std::move(record), attempt)));
  if (request.is_stopped()) {
    co_return describe_vm(term, *group);
  }
  Result<> start = term.inventory.mac_addresses.check_addresses_are_free(group->record);
  if (start) {
    start = co_await start_locked_vm(term, *group, request.host());
  }
  if (!start && (start.error().code == ErrorCode::kPending || is_attached(group->record) ||
                 !co_await delete_stopped_vm(term, *group))) {
    co_return make_pending_error(start.error());
  }
  CO_RETURN_IF_ERROR(start);
  co_return describe_vm(term, *group);
}

}  // namespace handoff::controller
