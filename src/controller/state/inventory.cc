#include "controller/state/inventory.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "controller/state/confirmation.h"
#include "protocol/bridges.h"
#include "protocol/membership.h"

namespace handoff::controller {
namespace {

Failure make_not_found_error(std::string_view kind, const std::string& name) {
  return make_error(ErrorCode::kNotFound, "{} {} does not exist", kind, quote_text(name));
}

Failure make_not_found_error(std::string_view kind, uint64_t id) {
  return make_error(ErrorCode::kNotFound, "{} {} does not exist", kind, id);
}

template <typename Key, typename Value>
Result<std::shared_ptr<Value>> find_shared(const EntityMap<Key, std::shared_ptr<Value>>& values,
                                           std::string_view kind, const Key& key) {
  const auto entry = values.find(key);
  if (entry == values.end()) {
    return make_not_found_error(kind, key);
  }
  return entry->second;
}

template <typename Value>
Result<Value*> find_value(EntityMap<std::string, Value>& values, std::string_view kind,
                          const std::string& name) {
  const auto entry = values.find(name);
  if (entry == values.end()) {
    return make_not_found_error(kind, name);
  }
  return &entry->second;
}

template <typename Value>
void set_membership(std::set<Value>& values, const Value& value, bool is_member) {
  if (is_member) {
    values.insert(value);
  } else {
    values.erase(value);
  }
}

}  // namespace

Result<std::shared_ptr<Host>> Inventory::find_host(const std::string& name) const {
  return find_shared(hosts, "host", name);
}

Result<StorageServer*> Inventory::find_server(const std::string& name) {
  for (auto& [server_id, server] : servers) {
    if (server.get_name() == name && !server.record.is_superseded()) {
      return &server;
    }
  }
  return make_not_found_error("storage server", name);
}

Result<Image*> Inventory::find_image(const std::string& name) {
  ASSIGN_OR_RETURN(Image* const image, find_value(images, "image", name));
  if (!image->is_complete()) {
    return make_not_found_error("image", name);
  }
  return image;
}

Result<Disk*> Inventory::find_disk(const std::string& name) { return find_value(disks, "disk", name); }

Result<std::shared_ptr<Group>> Inventory::find_group(GroupId id) const {
  return find_shared(groups, "group", id);
}

Result<std::shared_ptr<Group>> Inventory::find_disk_group(const std::string& disk_name) {
  ASSIGN_OR_RETURN(const Disk* const disk, find_disk(disk_name));
  RETURN_IF_ERROR(check_is_confirmed(*groups.at(disk->group_id)));
  return groups.at(disk->group_id);
}

Result<std::shared_ptr<Group>> Inventory::find_vm(const std::string& name) const {
  ASSIGN_OR_RETURN(auto group, find_shared(vms, "vm", name));
  RETURN_IF_ERROR(check_is_confirmed(*group));
  return group;
}

Result<std::shared_ptr<const v1::Migration>> Inventory::find_migration(MigrationId id) const {
  return find_shared(migrations, "migration", id);
}

Result<std::shared_ptr<Drain>> Inventory::find_drain(DrainId id) const {
  return find_shared(drains, "drain", id);
}

Result<Rollout*> Inventory::find_rollout(const std::string& name) {
  return find_value(rollouts, "rollout", name);
}

std::map<std::string, const StorageServer*> Inventory::list_visible_servers() const {
  std::map<std::string, const StorageServer*> visible_servers;
  for (const auto& [server_id, server] : servers) {
    if (!server.record.is_superseded()) {
      visible_servers[server.get_name()] = &server;
    } else if (!server.log_ids.empty()) {
      visible_servers[fmt::format("{} {}", server.get_name(), server_id)] = &server;
    }
  }
  return visible_servers;
}

std::shared_ptr<HostNameSet> Inventory::watch_hosts() {
  std::erase_if(host_watches_, std::mem_fn(&std::weak_ptr<HostNameSet>::expired));
  auto names = std::make_shared<HostNameSet>();
  host_watches_.push_back(names);
  return names;
}

void Inventory::notify_host_changed(const std::string& name) {
  for (const auto& watch : host_watches_) {
    if (const auto names = watch.lock()) {
      names->insert(name);
    }
  }
  placement_changed.notify_all();
}

void Inventory::add_absent_servers(const wire::Membership& membership) {
  for (const wire::StorageServer& descriptor : wire::list_servers(membership)) {
    if (!servers.contains(ServerId(descriptor.server_id()))) {
      stored::StorageServer record;
      *record.mutable_status()->mutable_server() = descriptor;
      record.set_is_superseded(find_server(descriptor.name()).has_value());
      save_record(record);
      servers[ServerId(descriptor.server_id())].record_ = std::move(record);
    }
  }
}

ClusterId Inventory::get_lost_cluster_id() const {
  const auto has_logs = [](const auto& entry) { return entry.second.record.status().log_count() > 0; };
  return std::ranges::any_of(servers, has_logs) ? host_cluster_id : ClusterId();
}

void Inventory::check_no_editor_exists() const {
  HANDOFF_CHECK(editor_count_ == 0, "an edit has not been queued: editor_count={}", editor_count_);
}

Task<> Inventory::sync() {
  check_no_editor_exists();
  return writer_.sync();
}

Task<bool> Inventory::try_sync(uint64_t batch_count) {
  check_no_editor_exists();
  return writer_.try_sync(batch_count);
}

RecordEditor<stored::Cluster> Inventory::edit_cluster() { return edit_record(cluster_); }

RecordEditor<v1::Migration> Inventory::edit_record(const v1::Migration& migration) {
  return create_editor(edit_without_saving(migration), [this, &migration] { save_record(migration); });
}

v1::Migration& Inventory::edit_without_saving(const v1::Migration& migration) {
  HANDOFF_CHECK(migrations.at(MigrationId(migration.id())).get() == &migration,
                "the record is a copy: migration_id={}", migration.id());
  return const_cast<v1::Migration&>(migration);
}

RecordEditor<stored::Group> Inventory::edit_if_changed(Group& group) {
  return create_editor(group.record_, [this, &group, previous = group.record.SerializeAsString()] {
    if (group.record.SerializeAsString() != previous) {
      save_entity(group);
    }
  });
}

void Inventory::delete_host(const std::string& name) {
  stored::Host tombstone;
  tombstone.set_name(name);
  tombstone.set_is_deleted(true);
  save_record(tombstone);
  deleted_host_names.insert(name);
  hosts.erase(name);
}

void Inventory::erase_log(LogId log_id) {
  erase_record(logs.at(log_id).record);
  remove_log(log_id);
}

void Inventory::remove_log(LogId log_id) {
  auto node = logs.extract(log_id);
  set_log_servers(node.mapped(), {});
  replica_table.remove_row(node.mapped());
}

void Inventory::erase_image(const std::string& name) { erase_record(images.extract(name).mapped().record); }

void Inventory::erase_command(uint64_t command_id) {
  erase_record(commands.extract(command_id).mapped().record);
}

void Inventory::add_migration(Group& group, v1::Migration record) {
  const MigrationId migration_id{record.id()};
  save_record(record);
  migrations[migration_id] = group.migration = std::make_shared<v1::Migration>(std::move(record));
  index_group(group);
}

void Inventory::clear_migration(Group& group) {
  group.migration = nullptr;
  index_group(group);
}

void Inventory::erase_migration(MigrationId migration_id) {
  erase_record(*migrations.extract(migration_id).mapped());
}

void Inventory::erase_drain(DrainId drain_id) {
  const auto node = drains.extract(drain_id);
  erase_record(node.mapped()->record);
  for (const auto& [name, host] : node.mapped()->hosts) {
    erase_record(host.record);
  }
}

void Inventory::save_entity(Host& host) {
  save_record(host.record);
  notify_host_changed(host.get_name());
}

void Inventory::save_entity(Log& log) {
  index_log(log);
  save_record(log.record);
}

void Inventory::index_log(Log& log) {
  set_log_servers(log, log.record.is_deleted() ? std::vector<ServerId>() : list_member_ids(log.record));
  replica_table.update_row(log);
}

void Inventory::set_log_servers(Log& log, std::vector<ServerId> server_ids) {
  const LogId log_id{log.record.id()};
  const size_t data_log_count = log.record.has_group_id() ? 0 : 1;
  for (const ServerId server_id : log.indexed_server_ids) {
    StorageServer& server = servers.at(server_id);
    if (!contains_value(server_ids, server_id)) {
      server.log_ids.erase(log_id);
    }
    server.data_log_counts[server.get_shard_index(log_id)] -= data_log_count;
  }
  log.indexed_server_ids = std::move(server_ids);
  for (const ServerId server_id : log.indexed_server_ids) {
    StorageServer& server = servers.at(server_id);
    server.log_ids.insert(log_id);
    server.data_log_counts[server.get_shard_index(log_id)] += data_log_count;
  }
}

void Inventory::add_disk(stored::Disk record) {
  save_record(record);
  const Result<> insertion = insert_record(std::move(record));
  HANDOFF_CHECK(insertion, "{}", insertion.error().message);
}

void Inventory::save_entity(Disk& disk) {
  index_disk(disk);
  save_record(disk.record);
}

void Inventory::index_disk(Disk& disk) {
  const uint64_t size = disk.record.volume().size();
  provisioned_bytes += size - std::exchange(disk.counted_size, size);
  set_disk_parent(disk, get_chain_parent(disk.record));
}

void Inventory::erase_disk(const std::string& name) {
  erase_record(disks.at(name).record);
  remove_disk(name);
}

void Inventory::remove_disk(const std::string& name) {
  const auto node = disks.extract(name);
  provisioned_bytes -= node.mapped().counted_size;
  set_disk_parent(node.mapped(), {});
}

std::shared_ptr<Group> Inventory::add_group(stored::Group record) {
  const GroupId group_id{record.id()};
  save_record(record);
  const Result<> insertion = insert_record(std::move(record));
  HANDOFF_CHECK(insertion, "{}", insertion.error().message);
  added_and_erased_group_ids_.insert(group_id);
  return groups.at(group_id);
}

void Inventory::save_entity(Group& group) {
  group.revoke_confirmation();
  if (group.is_erased) {
    return;
  }
  add_host_loads(group, -1);
  const Result<> indexed = index_resources(group);
  HANDOFF_CHECK(indexed, "{}", indexed.error().message);
  add_host_loads(group, 1);
  index_group(group);
  save_record(group.record);
  if (group_observer_) {
    group_observer_(group);
  }
}

void Inventory::record_group_loads(const wire::HostStatus& status) {
  for (const wire::GroupLoad& load : status.group_loads()) {
    if (const auto entry = groups.find(GroupId(load.group_id())); entry != groups.end()) {
      entry->second->load = load;
    }
  }
}

void Inventory::erase_group(Group& group) {
  erase_record(group.record);
  added_and_erased_group_ids_.insert(group.get_id());
  remove_group(group);
}

void Inventory::remove_group(Group& group) {
  group.revoke_confirmation();
  const auto node = groups.extract(group.get_id());
  group.is_erased = true;
  set_group_hosts(group, {});
  for (std::set<GroupId>* group_ids : {&unconfirmed_group_ids, &unsettled_vm_ids, &marked_vm_ids}) {
    group_ids->erase(group.get_id());
  }
  if (group.record.has_vm()) {
    outdated_guest_names.erase(group.get_name());
    mac_addresses.remove_group(group);
    vms.erase(group.get_name());
  }
}

void Inventory::index_group(Group& group) {
  set_membership(unconfirmed_group_ids, group.get_id(), group.record.needs_confirmation());
  if (const wire::QemuMachine& machine = group.record.vm().qemu().machine(); group.record.has_vm()) {
    const stored::Group& record = group.record;
    set_membership(unsettled_vm_ids, group.get_id(),
                   record.should_run() &&
                       (!record.has_owner() || !record.opening_host().empty() || group.crash_count > 1));
    set_membership(marked_vm_ids, group.get_id(), record.is_marked_for_start());
    set_membership(
        outdated_guest_names, group.get_name(),
        group.record.has_owner() && machine.has_boot() && machine.boot().device_set_version() == 0);
  }
  if (group.record.vm().has_qemu()) {
    group.demand.machine = group.record.vm().qemu().machine();
    group.demand.bridges = wire::list_bridge_requirements(group.record.vm().qemu());
  }
  std::set<std::string> host_names{group.record.owner().host(), group.record.opening_host()};
  for (const stored::Export& incoming : group.record.incoming()) {
    host_names.insert(incoming.host());
  }
  if (group.migration) {
    host_names.insert({group.migration->source_host(), group.migration->destination_host()});
  }
  std::erase_if(host_names, [this](const std::string& name) { return !hosts.contains(name); });
  set_group_hosts(group, std::move(host_names));
}

void Inventory::set_group_hosts(Group& group, std::set<std::string> host_names) {
  add_host_loads(group, -1);
  for (const std::string& name : group.hosts) {
    if (!host_names.contains(name)) {
      hosts.at(name)->group_ids.erase(group.get_id());
    }
  }
  group.hosts = std::move(host_names);
  for (const std::string& name : group.hosts) {
    hosts.at(name)->group_ids.insert(group.get_id());
  }
  add_host_loads(group, 1);
}

void Inventory::add_host_loads(const Group& group, int sign) {
  for (const std::string& name : group.hosts) {
    Host& host = *hosts.at(name);
    host.matching_report_hash.reset();
    host.load.add_demand(group.demand, sign);
    notify_host_changed(name);
  }
}

}  // namespace handoff::controller
