#include "controller/state/group_record.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/guest_identity.h"

namespace handoff::controller {
namespace {

stored::Export make_export(const std::string& host, const wire::GroupStatus& status) {
  stored::Export entry;
  entry.set_host(host);
  *entry.mutable_nbd_uris() = status.nbd_uris();
  return entry;
}

void erase_incoming(stored::Group& group, const std::string& host) {
  auto& incoming = *group.mutable_incoming();
  incoming.erase(std::remove_if(incoming.begin(), incoming.end(),
                                [&](const stored::Export& entry) { return entry.host() == host; }),
                 incoming.end());
}

}  // namespace

void record_owner(stored::Group& group, const std::string& host, const wire::GroupStatus& status) {
  erase_incoming(group, host);
  *group.mutable_owner() = make_export(host, status);
  if (status.epoch() > std::max(group.epoch(), group.max_open_epoch())) {
    group.clear_has_unanswered_open();
  }
  group.set_epoch(status.epoch());
  group.set_last_host(host);
  group.set_preferred_host(host);
  group.clear_is_preferred_host_required();
  group.set_is_abandoned(false);
  if (group.vm().has_qemu() && status.has_machine()) {
    *group.mutable_vm()->mutable_qemu()->mutable_machine() = status.machine();
  }
  if (group.opening_host() == host) {
    group.clear_opening_host();
    group.set_restart_count(group.restart_count() + (group.needs_restart() ? 1 : 0));
    group.set_needs_restart(false);
  }
}

void assign_missing_uuid(stored::Group& group, uint64_t cluster_id) {
  if (group.vm().has_qemu() && group.vm().qemu().uuid().empty()) {
    group.mutable_vm()->mutable_qemu()->set_uuid(wire::make_vm_uuid(cluster_id, group.vm().name()));
  }
}

void record_incoming(stored::Group& group, const std::string& host, const wire::GroupStatus& status) {
  record_absence(group, host);
  *group.add_incoming() = make_export(host, status);
}

void record_absence(stored::Group& group, const std::string& host) {
  erase_incoming(group, host);
  if (group.opening_host() == host) {
    group.clear_opening_host();
    const bool is_withdrawn = group.has_max_open_epoch() && group.epoch() > group.max_open_epoch();
    group.set_has_unanswered_open(group.has_unanswered_open() || !is_withdrawn);
  }
  if (group.owner().host() == host) {
    group.clear_owner();
    group.set_is_abandoned(true);
  }
}

void record_detachment(stored::Group& group) {
  group.clear_owner();
  group.set_is_abandoned(false);
}

bool is_recorded(const stored::Group& group, const std::string& host, const wire::GroupStatus& status) {
  const auto is_equal = [&](const stored::Export& entry) {
    return entry.host() == host && std::equal(entry.nbd_uris().begin(), entry.nbd_uris().end(),
                                              status.nbd_uris().begin(), status.nbd_uris().end());
  };
  switch (status.state()) {
    case wire::GROUP_STATE_OWNED:
      return is_equal(group.owner()) && status.epoch() == group.epoch() && group.opening_host() != host &&
             status.nbd_uris_size() <= group.disks_size() &&
             status.domain_digest() == group.vm().qemu().domain().digest() &&
             (!status.has_machine() || group.vm().qemu().machine().has_boot());
    case wire::GROUP_STATE_INCOMING:
      // The exports that a migration opens belong to the migration.
      return group.has_vm() || status.migration_id() != 0 ||
             (std::any_of(group.incoming().begin(), group.incoming().end(), is_equal) &&
              group.opening_host() != host);
    default:
      return true;
  }
}

wire::VmSpec omit_domain_contents(wire::VmSpec spec) {
  if (spec.qemu().has_domain()) {
    spec.mutable_qemu()->mutable_domain()->clear_xml();
    spec.mutable_qemu()->mutable_domain()->clear_nvram();
  }
  return spec;
}

Result<> check_vm_is_portable(const stored::Group& group) {
  const wire::LibvirtDomain& domain = group.vm().qemu().domain();
  if (!domain.blockers().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "vm {} cannot leave host {}: {}", group.vm().name(),
                      domain.host_name(), fmt::to_string(fmt::join(domain.blockers(), "; ")));
  }
  return {};
}

Result<> check_not_externally_managed(const stored::Group& group) {
  if (is_externally_managed(group)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "vm {} is externally managed; start and migrate it through its manager or libvirt",
                      group.vm().name());
  }
  return {};
}

}  // namespace handoff::controller
