// Builds the inventory and its indexes from stored records.

#include "base/common/log.h"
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
    const bool is_malformed = !record.ParseFromString(value) || format_key(record) != key;
    const Result<> insertion = is_malformed ? make_error(ErrorCode::kCorruption, "it is malformed")
                                            : insert_record(std::move(record));
    if (!insertion && HistoryRecord<Record>) {
      log_warning("erasing an unusable history record: key={} error={}", key, insertion.error().message);
      writer_.write({key, std::nullopt});
    } else if (!insertion) {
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
  return {Kind::create<stored::Cluster>(),
          Kind::create<stored::Host>(),
          Kind::create<stored::StorageServer>(),
          Kind::create<stored::Log>(),
          Kind::create<stored::Image>(),
          Kind::create<stored::Disk>(),
          Kind::create<stored::Group>(),
          Kind::create<v1::Migration>(),
          Kind::create<v1::Drain>(),
          Kind::create<stored::DrainHost>(),
          Kind::create<v1::Rollout>(),
          Kind::create<stored::RolloutHost>(),
          Kind::create<stored::Command>(),
          Kind::create<v1::AuditEvent>(),
          Kind::create<stored::LoadChunk>(),
          Kind::create<stored::RecentVmEvents>(),
          Kind::create<stored::VmEventChunk>()};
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
    edit_cluster()->set_format_version(kFormatVersion);
  }
  co_return {};
}

Result<> Inventory::insert_record(stored::Cluster record) {
  if (record.format_version() < kMinFormatVersion || record.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "format_version={}, but this controller supports only {} to {}",
                      record.format_version(), kMinFormatVersion, kFormatVersion);
  }
  cluster_.record_ = std::move(record);
  return {};
}

Result<> Inventory::insert_record(stored::Host record) {
  if (record.is_deleted()) {
    deleted_host_names.insert(record.name());
    return {};
  }
  auto& host = hosts[record.name()] = std::make_shared<Host>();
  host->record_ = std::move(record);
  return {};
}

Result<> Inventory::insert_record(stored::StorageServer record) {
  servers[ServerId(record.status().server().server_id())].record_.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::Log record) {
  for (const auto* server_ids : {&record.member_ids(), &record.next_member_ids(), &record.nonmember_ids()}) {
    for (const ServerId server_id : decode_ids<ServerId>(*server_ids)) {
      if (!servers.contains(server_id)) {
        return make_error(ErrorCode::kNotFound, "server_id={:x} does not exist", server_id);
      }
    }
  }
  Log& log = logs[LogId(record.id())];
  log.record_ = std::move(record);
  index_log(log);
  return {};
}

Result<> Inventory::check_logs_exist(const stored::Volume& volume) const {
  for (const LogId log_id : decode_ids<LogId>(volume.log_ids())) {
    if (!logs.contains(log_id)) {
      return make_error(ErrorCode::kNotFound, "log_id={} does not exist", log_id);
    }
  }
  return {};
}

Result<> Inventory::insert_record(stored::Image record) {
  RETURN_IF_ERROR(check_logs_exist(record.volume()));
  images[record.name()].record_.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::Disk record) {
  RETURN_IF_ERROR(check_logs_exist(record.volume()));
  if (!record.base_image().empty()) {
    ASSIGN_OR_RETURN(Image* const image, find_image(record.base_image()));
    image->clone_names.insert(record.name());
  }
  disks[record.name()].record_.Swap(&record);
  return {};
}

Result<> Inventory::index_resources(Group& group) {
  const stored::Group& record = group.record;
  group.demand = {.vm_count = record.has_vm() ? 1 : 0,
                  .disk_count = record.disks_size(),
                  .memory_bytes = static_cast<int64_t>(record.vm().memory_bytes()),
                  .vm_name = record.vm().name(),
                  .anti_affinity_groups = {record.vm().anti_affinity_groups().begin(),
                                           record.vm().anti_affinity_groups().end()}};
  for (const std::string& disk_name : record.disks()) {
    ASSIGN_OR_RETURN(Disk* const disk, find_disk(disk_name));
    disk->group_id = GroupId(record.id());
    if (!disk->record.base_image().empty()) {
      group.demand.image_ids.emplace_back(images.at(disk->record.base_image()).record.volume().id());
    }
  }
  return {};
}

Result<> Inventory::insert_record(stored::Group record) {
  if (record.has_owner()) {
    RETURN_IF_ERROR(find_host(record.owner().host()));
  }
  const auto group = std::make_shared<Group>();
  group->record_ = std::move(record);
  RETURN_IF_ERROR(index_resources(*group));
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
  migrations[MigrationId(migration->id())] = migration;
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
  auto& drain = drains[DrainId(record.id())] = std::make_shared<Drain>();
  drain->record_ = std::move(record);
  return {};
}

// A drain is erased before its hosts, in more than one transaction.
Result<> Inventory::insert_record(stored::DrainHost record) {
  if (const auto drain = find_drain(DrainId(record.drain_id()))) {
    (*drain)->hosts[record.status().name()].record_.Swap(&record);
  } else {
    erase_record(record);
  }
  return {};
}

Result<> Inventory::insert_record(stored::Command record) {
  commands[record.status().id()].record_.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(v1::AuditEvent record) {
  audit_events[record.id()].record_.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::LoadChunk record) {
  load_chunks[record.id()].record_.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::RecentVmEvents record) {
  recent_vm_events[GroupId(record.id())].record_.Swap(&record);
  return {};
}

Result<> Inventory::insert_record(stored::VmEventChunk record) {
  const GroupId group_id{record.group_id()};
  if (record.events().empty() || !recent_vm_events.contains(group_id)) {
    return make_error(ErrorCode::kCorruption, "it has no events, or its VM has no recent events");
  }
  vm_event_chunks[make_chunk_id(group_id, record.sequence())].record_.Swap(&record);
  return {};
}

}  // namespace handoff::controller
