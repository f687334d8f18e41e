#include "controller/vm/domain_starts.h"

#include "base/common/names.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

// The lock is usually held for the flush of the previous run.
constexpr Duration kStartLockTimeout = 1min;
// The hook repeats its request several times a second.
constexpr Duration kStartResultLifetime = 30s;

Result<> check_start_is_expected(const Group& group, const wire::DomainStartRequest& request) {
  const stored::Group& record = group.record;
  if (!is_externally_managed(record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "vm {} is not externally managed; use 'handoff vm start'", group.get_name());
  }
  if (record.vm().qemu().domain().uuid() != request.uuid()) {
    return make_error(ErrorCode::kFailedPrecondition, "vm {} is another domain: uuid={} expected_uuid={}",
                      group.get_name(), quote_text(request.uuid()), record.vm().qemu().domain().uuid());
  }
  // This definition may remain from before a migration or an evacuation.
  if (record.preferred_host() != request.host()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "vm {0} is on host {1}; to move it, use 'handoff vm adopt {0} --host {2} --external'",
                      group.get_name(), record.preferred_host(), request.host());
  }
  return {};
}

}  // namespace

Result<wire::DomainStartResponse> DomainStarts::request_start(const wire::DomainStartRequest& request) {
  const auto [entry, is_new] = results_.try_emplace(request.start_id());
  if (is_new) {
    tasks_.spawn(run_start(request));
  }
  const std::optional<Result<>>& result = entry->second;
  // With its own code, the host could mistake the error for that of a standby controller.
  if (result && !*result) {
    return Failure(Error{ErrorCode::kFailedPrecondition, result->error().message});
  }
  wire::DomainStartResponse response;
  response.set_is_admitted(result.has_value());
  return response;
}

Task<> DomainStarts::run_start(wire::DomainStartRequest request) {
  Result<> result = co_await start_domain(request);
  results_.at(request.start_id()) = std::move(result);
  co_await sleep_for(kStartResultLifetime);
  results_.erase(request.start_id());
}

Task<Result<>> DomainStarts::start_domain(const wire::DomainStartRequest& request) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await groups_.lock_group(inventory_.find_vm(request.vm_name()), kStartLockTimeout));
  CO_RETURN_IF_ERROR(check_start_is_expected(*group, request));
  CO_RETURN_IF_ERROR(commands_.check_unclaimed(*group));
  CO_RETURN_IF_ERROR(co_await end_previous_run(*group));
  const bool was_running = group->record.should_run();
  inventory_.edit_record(*group)->set_should_run(true);
  const Result<> start = co_await groups_.start_vm(*group, request.host(), StartCause::kCommand,
                                                   AttachmentId(request.attachment_id()));
  if (!start) {
    if (start.error().code != ErrorCode::kPending) {
      inventory_.edit_record(*group)->set_should_run(was_running);
    }
    group->reason = sanitize_reason(start.error().message);
    request_reconciliation_(group->get_id());
  }
  co_return start;
}

// Only the owner's status shows that the guest has ended, because the request may have been delayed.
Task<Result<>> DomainStarts::end_previous_run(Group& group) {
  const std::optional<wire::GroupStatus> owner_status = co_await groups_.refresh_group(group);
  if (owner_status ? has_guest_exited(*owner_status) : co_await groups_.is_closing(group)) {
    inventory_.edit_record(group)->set_should_run(false);
    request_reconciliation_(group.get_id());
    CO_RETURN_IF_ERROR(co_await groups_.detach_group(group));
  }
  if (is_attached(group.record)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} may still run on host {}", group.get_name(),
                         get_attached_host(group.record));
  }
  co_return {};
}

}  // namespace handoff::controller
