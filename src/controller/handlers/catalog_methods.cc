#include "controller/handlers/catalog_methods.h"

#include "controller/handlers/handler_support.h"
#include "controller/storage/stored_volumes.h"

namespace handoff::controller {
namespace {

// Calls visit_record(kind, name, volume_id, vm_name) for each.
void visit_unconfirmed_records(const Inventory& inventory, auto visit_record) {
  for (const GroupId group_id : inventory.unconfirmed_group_ids) {
    const std::shared_ptr<Group>& group = inventory.groups.at(group_id);
    if (group->record.has_vm()) {
      visit_record("vm", group->get_name(), 0, "");
    }
    for (const std::string& name : group->record.disks()) {
      visit_record("disk", name, inventory.disks.at(name).record.volume().id(), group->record.vm().name());
    }
  }
  for (const auto& [name, snapshot] : inventory.snapshots) {
    if (snapshot.record.needs_confirmation()) {
      visit_record("snapshot", name, snapshot.record.disks(0).layer_id(), snapshot.record.vm());
    }
  }
  for (const auto& [name, image] : inventory.images) {
    if (image.record.needs_confirmation() && image.is_complete()) {
      visit_record("image", name, image.record.volume().id(), "");
    }
  }
}

Result<v1::Catalog> get_catalog(LeadershipTerm& term, const wire::Empty& /*request*/) {
  v1::Catalog catalog;
  *catalog.mutable_status() = describe_catalog(term);
  visit_unconfirmed_records(term.inventory, [&](const char* kind, const std::string& name, uint64_t volume_id,
                                                const std::string& vm_name) {
    if (catalog.unconfirmed_size() < kMaxListedRecordCount) {
      v1::UnconfirmedRecord& record = *catalog.add_unconfirmed();
      record.set_kind(kind);
      record.set_name(name);
      record.set_volume_id(volume_id);
      record.set_vm(vm_name);
    }
  });
  return catalog;
}

Task<Result<v1::StoredVolumeList>> list_volumes(LeadershipTerm& term, const wire::Empty& /*request*/) {
  co_return co_await list_unrecorded_volumes(term.context);
}

Task<Result<v1::StoredVolume>> get_volume(LeadershipTerm& term, const v1::VolumeRequest& request) {
  CO_ASSIGN_OR_RETURN(const StoredVolume volume,
                      co_await find_stored_volume(term.context, VolumeId(request.volume_id())));
  co_return volume.description;
}

}  // namespace

v1::CatalogStatus describe_catalog(const LeadershipTerm& term) {
  v1::CatalogStatus status;
  if (const Result<>& writable = term.inventory.check_writable(); !writable) {
    status.set_is_read_only(true);
    status.set_reason(sanitize_reason(writable.error().message));
  }
  const wire::CatalogWitness& witness = term.catalog.get_witness();
  *status.mutable_known_end() = witness.position();
  for (const wire::StorageServer& server : wire::list_servers(witness.layout().membership())) {
    status.add_members(server.name());
  }
  visit_unconfirmed_records(term.inventory, [&](const auto&... /*fields*/) {
    status.set_unconfirmed_count(status.unconfirmed_count() + 1);
  });
  return status;
}

void add_catalog_methods(ApiRouter& router) {
  router.add_method("GetCatalog", get_catalog);
  router.add_method("ListUnrecordedVolumes", list_volumes);
  router.add_method("GetVolume", get_volume);
}

}  // namespace handoff::controller
