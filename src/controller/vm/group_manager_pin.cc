// The members of GroupManager that compare the record of an adopted domain with its pin.

#include "controller/state/group_record.h"
#include "controller/vm/group_manager.h"
#include "protocol/domain_blockers.h"

namespace handoff::controller {
namespace {

constexpr Duration kDiskGraphPollInterval = 100ms;

bool is_record_confirmed(const stored::Group& record, const wire::DomainPin& pin) {
  const wire::LibvirtDomain& domain = record.vm().qemu().domain();
  // Version 0.3 has recorded no digest. The host that boots such a record computes it.
  if (domain.disk_digest() == 0 && std::ranges::none_of(domain.blockers(), wire::is_disk_blocker)) {
    return !pin.is_exclusive || !domain.blockers().empty();
  }
  return pin.confirms_digest(domain.disk_digest());
}

bool is_record_portable(const stored::Group& record, const wire::DomainPin& pin) {
  return is_record_confirmed(record, pin) && !pin.is_exclusive;
}

}  // namespace

// The definition of a stopped domain replaces both the record and the pin, because it may have been edited.
Task<Result<wire::DomainPin>> GroupManager::refresh_pin(Group& group) {
  const stored::Group& record = group.record;
  CO_ASSIGN_OR_RETURN(const wire::DomainPin pin, co_await authority_.read_pin(group));
  if (is_record_portable(record, pin) || may_have_owner(record)) {
    co_return pin;
  }
  wire::DomainPin current;
  const std::string host_name = is_externally_managed(record) ? record.preferred_host() : pin.host_name;
  // The deletion of a host abandons its files.
  if (const auto host = inventory_.find_host(host_name)) {
    if ((*host)->is_timed_out) {
      co_return pin;
    }
    const auto stopped = co_await inspect_domain(group, host_name);
    if (!stopped || stopped->is_running() || !record_domain(group, stopped->spec())) {
      co_return pin;
    }
    const wire::LibvirtDomain& domain = record.vm().qemu().domain();
    current = {host_name, !domain.blockers().empty(), domain.disk_digest()};
  }
  if (current != pin) {
    CO_RETURN_IF_ERROR(co_await authority_.force_detachment(group, GracePeriods::kApply, current));
  }
  co_return current;
}

Task<Result<std::string>> GroupManager::apply_pin(Group& group, std::string requested_host) {
  // An externally managed VM never boots from its record.
  if (!group.record.vm().qemu().has_domain() || is_externally_managed(group.record)) {
    co_return requested_host;
  }
  const Result<wire::DomainPin> pin = co_await refresh_pin(group);
  if (!pin) {
    co_return make_error(ErrorCode::kFailedPrecondition, "cannot read the pin of vm {}: {}", group.get_name(),
                         pin.error().message);
  }
  if (is_record_portable(group.record, *pin) || requested_host == pin->host_name ||
      (!check_vm_is_portable(group.record) &&
       group.record.vm().qemu().domain().host_name() == pin->host_name)) {
    co_return requested_host;
  }
  if (const auto host = inventory_.find_host(pin->host_name);
      requested_host.empty() && host && (*host)->is_reporting()) {
    co_return pin->host_name;
  }
  // Its reservation would keep another VM down.
  restart_planner_.remove_vm(group.get_id());
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "vm {0} may have written to a file on host {1}, or to a disk that its record lacks; "
                       "start it there, or abandon those writes with 'vm stop {0}' and 'host delete {1}'",
                       group.get_name(), sanitize_reason(pin->host_name));
}

Task<Result<>> GroupManager::check_disk_graph(Group& group, Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; group.record.vm().qemu().has_domain();) {
    CO_ASSIGN_OR_RETURN(const wire::DomainPin pin, co_await refresh_pin(group));
    if (is_record_confirmed(group.record, pin)) {
      break;
    }
    if (!group.record.has_owner() || get_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the disks of vm {} may have changed; repeat the command once host {} has read "
                           "the domain from its libvirt",
                           group.get_name(), sanitize_reason(pin.host_name));
    }
    co_await sleep_for(kDiskGraphPollInterval);
    co_await refresh_group(group);
  }
  co_return {};
}

}  // namespace handoff::controller
