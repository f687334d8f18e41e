// AdoptVm. For an externally managed VM it also accepts each new definition, on any host, and is then the
// only command that fences an earlier host.

#include "base/common/names.h"
#include "controller/handlers/vm_lifecycle.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

Task<Result<wire::InspectDomainResponse>> inspect_named_domain(LeadershipTerm& term,
                                                               const v1::AdoptVmRequest& request) {
  wire::InspectDomainRequest inspection;
  inspection.set_name(request.name());
  return term.host_client.call(request.host(), wire::kInspectDomain, inspection, kDomainCallTimeout);
}

Task<Result<v1::Vm>> create_adopted_vm(LeadershipTerm& term, const v1::AdoptVmRequest& request,
                                       CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const auto domain, co_await inspect_named_domain(term, request));
  v1::CreateVmRequest creation;
  *creation.mutable_spec() = domain.spec();
  if (request.has_external_management()) {
    *creation.mutable_spec()->mutable_external_management() = request.external_management();
    // A manager creates and connects bridges as its guests arrive, so no check of them applies.
    creation.mutable_spec()->mutable_qemu()->clear_network_devices();
  }
  *creation.mutable_disks() = domain.spec().qemu().domain().disks();
  creation.set_host(request.host());
  creation.set_is_stopped(!domain.is_running());
  co_return co_await term.vm_creations.run_exclusively(request.name(),
                                                       create_and_start_vm(term, creation, attempt));
}

// Fails unless the guest has ended, or its host can be fenced now.
Task<Result<>> check_run_can_end(LeadershipTerm& term, Group& group, const std::string& host_name,
                                 const std::optional<wire::GroupStatus>& owner_status) {
  const auto host = term.inventory.find_host(get_attached_host(group.record));
  if (host && !(*host)->is_timed_out) {
    // The caller has seen that libvirt has no running domain on host_name.
    if ((owner_status && (has_guest_exited(*owner_status) || (*host)->get_name() == host_name)) ||
        co_await term.groups.is_closing(group)) {
      co_return {};
    }
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "vm {} {} on host {}, which is not down; stop or migrate it there", group.get_name(),
                         owner_status ? "runs" : "may run", (*host)->get_name());
  }
  if (may_have_owner(group.record)) {
    CO_RETURN_IF_ERROR(co_await term.authority.select_detachment_mode(group, GracePeriods::kSkip));
  }
  co_return {};
}

// Records the stop of an existing VM, unless it runs on the requested host. Any error is a rejection.
Task<Result<>> begin_repeated_adoption(LeadershipTerm& term, Group& group, const v1::AdoptVmRequest& request,
                                       CommandAttempt& attempt) {
  const stored::Group& record = group.record;
  CO_RETURN_IF_ERROR(attempt.check_scope_is_unclaimed(group, kExistenceScope));
  // No start is admitted while the group is locked.
  CO_ASSIGN_OR_RETURN(const auto domain, co_await inspect_named_domain(term, request));
  if (!is_externally_managed(record) ||
      domain.spec().qemu().domain().uuid() != record.vm().qemu().domain().uuid()) {
    co_return make_error(ErrorCode::kAlreadyExists, "vm {} already exists, and {}", request.name(),
                         is_externally_managed(record) ? "has another UUID" : "is not externally managed");
  }
  const auto owner_status = co_await term.groups.refresh_group(group);
  const bool keeps_running = domain.is_running() && record.should_run() &&
                             record.owner().host() == request.host() &&
                             !(owner_status && has_guest_exited(*owner_status));
  if (!keeps_running) {
    CO_RETURN_IF_ERROR(co_await check_run_can_end(term, group, request.host(), owner_status));
  }
  const auto batch = term.inventory.begin_batch();
  attempt.claim_group(group, kOwnershipScope, [keeps_running](const std::string& scope) {
    return !keeps_running && (scope == kOwnershipScope || scope == kPowerButtonScope);
  });
  const auto edited = term.inventory.edit_record(group);
  *edited->mutable_vm()->mutable_external_management() = request.external_management();
  edited->set_should_run(keeps_running);
  co_return {};
}

// Ends the ownership of a VM whose stop is recorded, and makes it startable on host_name.
Task<Result<>> move_stopped_vm(LeadershipTerm& term, Group& group, std::string host_name) {
  CO_RETURN_IF_ERROR(
      co_await term.groups.detach_group(group, /*discard_if_full=*/false, GracePeriods::kSkip));
  {
    const auto record = term.inventory.edit_if_changed(group);
    record->set_preferred_host(host_name);
    record->clear_is_preferred_host_required();
  }
  CO_ASSIGN_OR_RETURN(const auto domain, co_await term.groups.inspect_domain(group, host_name));
  // Nothing boots from the record, so a definition that exceeds its size limit can be omitted.
  std::ignore = term.groups.record_domain(group, domain.spec());
  if (domain.is_unsupervised()) {
    co_return co_await start_locked_vm(term, group, host_name);
  }
  wire::BindDomainRequest binding;
  binding.set_group_id(group.get_id());
  binding.set_vm_name(group.get_name());
  binding.set_uuid(group.record.vm().qemu().domain().uuid());
  CO_RETURN_IF_ERROR(
      co_await term.host_client.call(host_name, wire::kBindDomain, binding, kDomainCallTimeout));
  co_return {};
}

Task<Result<v1::Vm>> adopt_managed_vm(LeadershipTerm& term, const v1::AdoptVmRequest& request,
                                      CommandAttempt& attempt) {
  wire::MigrationOptions options;
  options.set_pause_deadline_ns(request.external_management().pause_deadline_ns());
  options.set_converge_timeout_ns(request.external_management().converge_timeout_ns());
  CO_RETURN_IF_ERROR(validate_migration_options(options));
  if (!attempt.is_continuation() && !term.inventory.find_vm(request.name())) {
    CO_RETURN_IF_ERROR(co_await create_adopted_vm(term, request, attempt));
  }
  const bool has_claim = attempt.get_claim().group_id() != 0;
  const Result<GroupLock> lock =
      co_await lock_for_command(term, attempt, term.inventory.find_vm(request.name()), kLockTimeout);
  if (!lock) {
    // The creation may have been undone.
    const bool is_pending = has_claim && term.inventory.find_group(GroupId(attempt.get_claim().group_id()));
    co_return is_pending ? make_pending_error(lock.error()) : Failure(lock.error());
  }
  Group& group = **lock;
  if (!has_claim) {
    CO_RETURN_IF_ERROR(co_await begin_repeated_adoption(term, group, request, attempt));
  }
  if (!group.record.should_run()) {
    // If the domain or its host has been deleted since the first inspection, nothing is left to bind.
    if (const Result<> move = co_await move_stopped_vm(term, group, request.host());
        !move && (move.error().code != ErrorCode::kNotFound || may_have_owner(group.record))) {
      co_return make_pending_error(move.error());
    }
  }
  co_return check_start_has_ended(term, attempt);
}

Task<Result<v1::Vm>> adopt_vm(LeadershipTerm& term, const v1::AdoptVmRequest& request,
                              CommandAttempt& attempt) {
  CO_RETURN_IF_ERROR(validate_name("vm", request.name()));
  if (request.has_external_management()) {
    co_return co_await adopt_managed_vm(term, request, attempt);
  }
  if (attempt.is_continuation()) {
    co_return check_start_has_ended(term, attempt);
  }
  co_return co_await create_adopted_vm(term, request, attempt);
}

}  // namespace

void add_adoption_methods(ApiRouter& router) { router.add_method("AdoptVm", adopt_vm); }

}  // namespace handoff::controller
