#include "controller/drain/host_rebalance.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/cordons.h"

namespace handoff::controller {
namespace {

v1::Host describe_host(const Host& host) {
  v1::Host description;
  description.set_name(host.get_name());
  description.set_address(host.record.address());
  description.set_state(host.state);
  description.set_version(host.software_version);
  description.set_reason(host.describe_state());
  description.set_is_cordoned(host.record.is_cordoned());
  *description.mutable_cordon_owners() = host.record.cordon_owners();
  description.set_crash_count(host.record.crash_count());
  description.set_last_crash(host.record.last_crash());
  description.set_vm_crash_count(host.record.vm_crashes().count());
  description.set_last_crashed_vm(host.record.vm_crashes().last_vm());
  *description.mutable_labels() = host.record.labels();
  description.set_zone(host.record.zone());
  description.set_incarnation(host.record.incarnation());
  description.set_vm_count(host.load.vm_count);
  description.set_max_vm_count(host.record.max_vm_count());
  description.set_vm_memory_bytes(host.load.memory_bytes);
  description.set_vm_memory_capacity_bytes(host.record.vm_memory_capacity_bytes());
  description.set_disk_count(host.load.disk_count);
  *description.mutable_cache() = host.cache;
  if (host.record.qemu().has_bridge_list()) {
    *description.mutable_qemu()->mutable_bridge_list() = host.record.qemu().bridge_list();
  }
  return description;
}

Result<v1::HostList> list_hosts(LeadershipTerm& term, const v1::ListRequest& request) {
  v1::HostList list;
  fill_page(term.inventory.hosts, request.page_token(), list,
            [&](const auto& host) { return &(*list.add_hosts() = describe_host(*host)); });
  return list;
}

Task<Result<v1::Host>> get_host(LeadershipTerm& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto host, term.inventory.find_host(request.name()));
  const bool was_cordoned = host->record.is_cordoned();
  // The status of a cordoned host includes a fence, which a read-only leader does not send.
  Result<> access;
  if (was_cordoned) {
    access = co_await term.catalog.confirm_writable();
  }
  Result<HostStatusPointer> status;
  if (access) {
    status = co_await term.host_client.fetch_status(request.name());
  } else {
    status = Failure(access.error());
  }
  v1::Host description = describe_host(*host);
  if (!access && host->state == v1::NODE_STATE_UP) {
    description.set_reason("its status was not requested, because " + access.error().message);
  }
  *description.mutable_qemu() = host->record.qemu();
  if (status) {
    description.set_is_fresh(true);
    description.set_boot_id((*status)->boot_id());
    *description.mutable_machine_addresses() = (*status)->machine_addresses();
    *description.mutable_cache() = (*status)->cache();
    description.set_is_safe_to_reboot(was_cordoned && host->record.is_cordoned() && host->group_ids.empty() &&
                                      (*status)->groups().empty() && (*status)->unmanaged_domains().empty());
  }
  if (description.is_safe_to_reboot()) {
    co_await term.inventory.confirm_leadership();
  }
  co_return description;
}

Result<v1::Host> cordon_host(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const auto host, term.inventory.find_host(request.name()));
  add_cordon(term.inventory, *host, kOperatorOwner);
  return describe_host(*host);
}

Result<v1::Host> uncordon_host(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const auto host, term.inventory.find_host(request.name()));
  RETURN_IF_ERROR(check_no_rollout_holds(term.inventory, request.name()));
  RETURN_IF_ERROR(term.drains.check_not_draining(request.name()));
  term.drains.record_uncordon(request.name());
  clear_cordons(term.inventory, *host);
  if (host->diagnosis.cause == HostHealth::Cause::kVmFailures) {
    host->health.clear_vm_failures();
  }
  return describe_host(*host);
}

Result<wire::Empty> delete_host(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const auto host, term.inventory.find_host(request.name()));
  RETURN_IF_ERROR(term.drains.check_not_draining(request.name()));
  RETURN_IF_ERROR(check_no_rollout_holds(term.inventory, request.name()));
  if (!host->is_timed_out) {
    return make_error(ErrorCode::kFailedPrecondition, "host {} is not down; drain it and stop it first",
                      request.name());
  }
  if (!host->group_ids.empty()) {
    const Group& group = *term.inventory.groups.at(*host->group_ids.begin());
    return make_error(ErrorCode::kFailedPrecondition, "{} {} is still recorded on host {}", group.get_kind(),
                      group.get_name(), request.name());
  }
  term.inventory.delete_host(request.name());
  return wire::Empty();
}

Task<Result<v1::HostRebalancePlan>> plan_rebalance_of_hosts(LeadershipTerm& term,
                                                            const v1::HostRebalanceRequest& request) {
  const auto has_runner = [](const auto& entry) { return entry.second.has_runner(); };
  if (term.drains.get_active_count() > 0 || std::ranges::any_of(term.inventory.rollouts, has_runner)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "a drain or a rollout is running, and needs the free capacity; wait for it or cancel it");
  }
  co_return co_await plan_host_rebalance(term.inventory, request);
}

}  // namespace

void add_host_methods(ApiRouter& router) {
  router.add_method("ListHosts", list_hosts);
  router.add_method("GetHost", get_host);
  router.add_method("CordonHost", cordon_host);
  router.add_method("UncordonHost", uncordon_host);
  router.add_method("DeleteHost", delete_host);
  router.add_method("PlanHostRebalance", plan_rebalance_of_hosts);
}

}  // namespace handoff::controller
