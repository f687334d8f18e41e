// Builds the inventory and its indexes from stored records.

#include "controller/state/cordons.h"
#include "controller/state/inventory.h"

namespace handoff::controller {

template <typename Record>
Task<Result<>> Inventory::load_kind(const RecordMap& records) {
  const std::string prefix = format_key_prefix<Record>();
  RecordPacer pacer;
  for (auto entry = records.lower_bound(prefix); entry != records.end() && entry->first.starts_with(prefix);
       ++entry) {
    const auto& [key, value] = *entry;
    Record record;
    if (!record.ParseFromString(value) || format_key(record) != key) {
      co_return make_error(ErrorCode::kCorruption, "malformed record: key={}", key);
    }
    if (const Result<> insertion = insert_record(std::move(record)); !insertion) {
      co_return make_error(ErrorCode::kCorruption, "unusable record: key={}: {}", key,
                           insertion.error().message);
    }
    co_await pacer.count_record();
  }
  co_return {};
}

struct Inventory::Kind {
  template <typename Record>
  static Kind create() {
    return {format_key_prefix<Record>(), &Inventory::load_kind<Record>};
  }

  std::string key_prefix;
  Task<Result<>> (Inventory::*load)(const RecordMap&);
};

std::vector<Inventory::Kind> Inventory::list_kinds() {
  return {
      Kind::create<stored::Cluster>(),   Kind::create<stored::Host>(),  Kind::create<stored::StorageServer>(),
      Kind::create<stored::Log>(),       Kind::create<stored::Image>(), Kind::create<stored::Disk>(),
      Kind::create<stored::Group>(),     Kind::create<v1::Migration>(), Kind::create<v1::Drain>(),
      Kind::create<stored::DrainHost>(), Kind::create<v1::Rollout>(),   Kind::create<stored::Command>()};
}

std::vector<std::string> Inventory::list_key_prefixes() {
  std::vector<std::string> prefixes;
  std::ranges::transform(list_kinds(), std::back_inserter(prefixes), &Kind::key_prefix);
  return prefixes;
}

Task<Result<>> Inventory::load_records(const RecordMap& records) {
  for (const Kind& kind : list_kinds()) {
    CO_RETURN_IF_ERROR(co_await (this->*kind.load)(records));
  }
  for (const auto& [name, disk] : disks) {
    if (disk.group_id == 0) {
      co_return make_error(ErrorCode::kCorruption, "no record has the group of disk {}", name);
    }
  }
  restore_cordon_owners(*this);
  // No report or lease renewal is accepted during the load, so their timeouts start at its end.
  for (const auto& [name, host] : hosts) {
    host->reports = {};
  }
  for (auto& [server_id, server] : servers) {
    server.reports = {};
  }
  for (auto& [name, rollout] : rollouts) {
    rollout.lease_expiry_time = get_time() + Duration(rollout.record.lease_remaining_ns());
  }
  if (cluster.format_version() != kFormatVersion) {
    cluster.set_format_version(kFormatVersion);
    save_record(cluster);
  }
  co_return {};
}

Result<> Inventory::insert_record(stored::Cluster record) {
  if (record.format_version() < kMinFormatVersion || record.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "format_version={}, but this controller supports only {} to {}",
                      record.format_version(), kMinFormatVersion, kFormatVersion);
  }
  cluster = std::move(record);
  return {};
}

Result<> Inventory::insert_record(stored::Host record) {
  if (record.is_deleted()) {
    deleted_host_names.insert(record.name());
    return {};
  }
  auto& host = hosts[record.name()] = std::make_shared<Host>();
  host->record = std::move(record);
  return {};
}

Result<> Inventory::insert_record(stored::StorageServer record) {
  servers[record.status().server().server_id()].record.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::Log record) {
  for (const auto* server_ids : {&record.member_ids(), &record.next_member_ids(), &record.nonmember_ids()}) {
    for (const uint64_t server_id : *server_ids) {
      if (!servers.contains(server_id)) {
        return make_error(ErrorCode::kNotFound, "server_id={:x} does not exist", server_id);
      }
    }
  }
  Log& log = logs[record.id()];
  log.record = std::move(record);
  index_log(log);
  return {};
}

Result<> Inventory::check_logs_exist(const stored::Volume& volume) const {
  for (const uint64_t log_id : volume.log_ids()) {
    if (!logs.contains(log_id)) {
      return make_error(ErrorCode::kNotFound, "log_id={} does not exist", log_id);
    }
  }
  return {};
}

Result<> Inventory::insert_record(stored::Image record) {
  RETURN_IF_ERROR(check_logs_exist(record.volume()));
  images[record.name()].record.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::Disk record) {
  RETURN_IF_ERROR(check_logs_exist(record.volume()));
  if (!record.base_image().empty()) {
    ASSIGN_OR_RETURN(Image* const image, find_image(record.base_image()));
    image->clone_names.insert(record.name());
  }
  disks[record.name()].record.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::Group record) {
  if (record.has_owner()) {
    RETURN_IF_ERROR(find_host(record.owner().host()));
  }
  const auto group = std::make_shared<Group>();
  group->demand = {.vm_count = record.has_vm() ? 1 : 0,
                   .disk_count = record.disks_size(),
                   .memory_bytes = static_cast<int64_t>(record.vm().memory_bytes())};
  for (const std::string& disk_name : record.disks()) {
    ASSIGN_OR_RETURN(Disk* const disk, find_disk(disk_name));
    disk->group_id = record.id();
    if (!disk->record.base_image().empty()) {
      group->demand.image_ids.push_back(images.at(disk->record.base_image()).record.volume().id());
    }
  }
  group->record = std::move(record);
  groups[group->get_id()] = group;
  if (group->record.has_vm()) {
    vms[group->get_name()] = group;
    mac_addresses.add_group(*group);
  }
  index_group(*group);
  return {};
}

Result<> Inventory::insert_record(v1::Migration record) {
  const auto migration = std::make_shared<v1::Migration>(std::move(record));
  migrations[migration->id()] = migration;
  if (!is_pending(*migration)) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto group,
                   migration->vm().empty() ? find_disk_group(migration->disk()) : find_vm(migration->vm()));
  RETURN_IF_ERROR(find_host(migration->source_host()));
  RETURN_IF_ERROR(find_host(migration->destination_host()));
  group->migration = migration;
  index_group(*group);
  return {};
}

Result<> Inventory::insert_record(v1::Drain record) {
  auto& drain = drains[record.id()] = std::make_shared<Drain>();
  drain->record = std::move(record);
  return {};
}

// A drain is erased before its hosts, in more than one transaction.
Result<> Inventory::insert_record(stored::DrainHost record) {
  if (const auto drain = find_drain(record.drain_id())) {
    (*drain)->hosts[record.status().name()].Swap(&record);
  } else {
    erase_record(record);
  }
  return {};
}

Result<> Inventory::insert_record(v1::Rollout record) {
  rollouts[record.name()].record.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::Command record) {
  commands[record.status().id()].Swap(&record);
  return {};
}

}  // namespace handoff::controller
