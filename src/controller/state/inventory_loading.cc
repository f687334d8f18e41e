// Builds the inventory and its indexes from stored records.

#include <boost/range/adaptor/reversed.hpp>
#include <charconv>
#include <ranges>

#include "base/common/log.h"
#include "controller/state/cordons.h"
#include "controller/state/layer_chain.h"

namespace handoff::controller {

template <typename Record>
Result<> Inventory::load_record(const std::string& key, const std::string& value) {
  Record record;
  const bool is_malformed = !record.ParseFromString(value) || format_key(record) != key;
  const Result<> insertion =
      is_malformed ? make_error(ErrorCode::kCorruption, "it is malformed") : insert_record(std::move(record));
  if (!insertion && HistoryRecord<Record>) {
    log_warning("erasing an unusable history record: key={} error={}", key, insertion.error().message);
    writer_.write({key, std::nullopt});
  } else if (!insertion) {
    return make_error(ErrorCode::kCorruption, "unusable record: key={}: {}", key, insertion.error().message);
  }
  return {};
}

// The entities that others refer to are updated in place, and only by the changes that leave those valid.
template <typename Record>
Result<> Inventory::unload_record(const std::string& id, bool has_next_value) {
  uint64_t number = 0;
  const char* const number_end = std::from_chars(id.data(), id.data() + id.size(), number).ptr;
  if constexpr (std::same_as<Record, stored::Host> || std::same_as<Record, stored::StorageServer>) {
    if (!has_next_value) {
      return make_error(ErrorCode::kFailedPrecondition, "the record of a node was erased: id={}", id);
    }
  } else if constexpr (std::same_as<Record, stored::Log>) {
    if (const auto log = logs.find(LogId(number)); log != logs.end()) {
      const auto has_log = [&](const auto& parents, const auto& key) {
        const auto parent = parents.find(key);
        return parent != parents.end() && contains_value(parent->second.record.volume().log_ids(), number);
      };
      const stored::Log& record = log->second.record;
      if (!has_next_value && (has_log(disks, record.disk()) || has_log(images, record.image()) ||
                              has_log(layers, LayerId(record.layer_id())))) {
        return make_error(ErrorCode::kFailedPrecondition, "a log of a volume was erased: log_id={}", id);
      }
      remove_log(log->first);
    }
  } else if constexpr (std::same_as<Record, stored::Image>) {
    if (const auto image = images.find(id); image != images.end() && !image->second.is_referenced()) {
      images.erase(id);
    } else if (image != images.end()) {
      return make_error(ErrorCode::kFailedPrecondition, "an image with clones has changed: name={}", id);
    }
  } else if constexpr (std::same_as<Record, stored::Layer>) {
    if (layers.contains(LayerId(number))) {
      remove_layer(LayerId(number));
    }
  } else if constexpr (std::same_as<Record, stored::Snapshot>) {
    if (snapshots.contains(id)) {
      remove_snapshot(id);
    }
  } else if constexpr (std::same_as<Record, stored::Disk>) {
    if (disks.contains(id)) {
      remove_disk(id);
    }
  } else if constexpr (std::same_as<Record, stored::Group>) {
    if (const auto group = find_group(GroupId(number))) {
      for (const std::string& disk_name : (*group)->record.disks()) {
        if (const auto disk = find_disk(disk_name); disk && (*disk)->group_id == number) {
          (*disk)->group_id = {};
        }
      }
      remove_group(**group);
    }
  } else if constexpr (std::same_as<Record, stored::RecentVmEvents>) {
    recent_vm_events.erase(GroupId(number));
  } else {
    static_assert(std::same_as<Record, stored::VmEventChunk>);
    uint64_t index = 0;
    std::from_chars(std::min(number_end + 1, id.data() + id.size()), id.data() + id.size(), index);
    vm_event_chunks.erase({GroupId(number), index});
  }
  return {};
}

struct Inventory::Kind {
  template <typename Record>
  static Kind create() {
    return {format_key_prefix<Record>(), &Inventory::load_record<Record>};
  }
  template <typename Record>
  static Kind create_preloaded() {
    return {format_key_prefix<Record>(), &Inventory::load_record<Record>, &Inventory::unload_record<Record>};
  }

  std::string key_prefix;
  Result<> (Inventory::*load)(const std::string& key, const std::string& value);
  // Null unless the kind is preloaded. A preloaded kind refers to no other one.
  Result<> (Inventory::*unload)(const std::string& id, bool has_next_value) = nullptr;
};

std::vector<Inventory::Kind> Inventory::list_kinds() {
  return {Kind::create<stored::Cluster>(),
          Kind::create_preloaded<stored::Host>(),
          Kind::create_preloaded<stored::StorageServer>(),
          Kind::create_preloaded<stored::Log>(),
          Kind::create_preloaded<stored::Image>(),
          Kind::create_preloaded<stored::Layer>(),
          Kind::create_preloaded<stored::Snapshot>(),
          Kind::create_preloaded<stored::Disk>(),
          Kind::create_preloaded<stored::Group>(),
          Kind::create<v1::Migration>(),
          Kind::create<v1::Drain>(),
          Kind::create<stored::DrainHost>(),
          Kind::create<v1::Rollout>(),
          Kind::create<stored::RolloutHost>(),
          Kind::create<stored::Command>(),
          Kind::create<v1::AuditEvent>(),
          Kind::create<stored::LoadChunk>(),
          Kind::create_preloaded<stored::RecentVmEvents>(),
          Kind::create_preloaded<stored::VmEventChunk>()};
}

std::vector<std::string> Inventory::list_key_prefixes() {
  std::vector<std::string> prefixes;
  std::ranges::transform(list_kinds(), std::back_inserter(prefixes), &Kind::key_prefix);
  return prefixes;
}

Task<Result<>> Inventory::load_kinds(const RecordMap& records, bool are_preloaded) {
  RecordPacer pacer;
  for (const Kind& kind : list_kinds()) {
    if ((kind.unload != nullptr) != are_preloaded) {
      continue;
    }
    for (auto entry = records.lower_bound(kind.key_prefix);
         entry != records.end() && entry->first.starts_with(kind.key_prefix); ++entry) {
      CO_RETURN_IF_ERROR((this->*kind.load)(entry->first, entry->second));
      if (are_preloaded) {
        co_await pacer.count_record();
      }
    }
  }
  co_return {};
}

Task<Result<>> Inventory::load_records(const RecordMap& records) {
  CO_RETURN_IF_ERROR(co_await preload_records(records));
  co_return co_await finish_loading(records);
}

Task<Result<>> Inventory::preload_records(const RecordMap& records) {
  // A later format is the cause to report, and not the first record that uses it.
  if (const auto entry = records.find(format_key(cluster)); entry != records.end()) {
    CO_RETURN_IF_ERROR(load_record<stored::Cluster>(entry->first, entry->second));
    cluster_.record_.Clear();
  }
  co_return co_await load_kinds(records, /*are_preloaded=*/true);
}

Task<Result<>> Inventory::update_preloaded_records(const RecordMap& records,
                                                   std::set<std::string> changed_keys) {
  const auto list_keys = [&](const std::string& prefix) {
    return std::ranges::subrange(changed_keys.lower_bound(prefix),
                                 changed_keys.lower_bound(get_prefix_end(prefix)));
  };
  // The demand of a group follows from its disks.
  const std::string disk_prefix = format_key_prefix<stored::Disk>();
  std::vector<std::string> group_keys;
  for (const std::string& key : list_keys(disk_prefix)) {
    if (const auto disk = find_disk(key.substr(disk_prefix.size())); disk && (*disk)->group_id != 0) {
      group_keys.push_back(format_key(groups.at((*disk)->group_id)->record));
    }
  }
  changed_keys.insert(group_keys.begin(), group_keys.end());

  std::vector<Kind> kinds = list_kinds();
  std::erase_if(kinds, [](const Kind& kind) { return kind.unload == nullptr; });
  RecordPacer pacer;
  for (const Kind& kind : boost::adaptors::reverse(kinds)) {
    for (const std::string& key : list_keys(kind.key_prefix)) {
      CO_RETURN_IF_ERROR((this->*kind.unload)(key.substr(kind.key_prefix.size()), records.contains(key)));
      co_await pacer.count_record();
    }
  }
  for (const Kind& kind : kinds) {
    for (const std::string& key : list_keys(kind.key_prefix)) {
      if (const auto entry = records.find(key); entry != records.end()) {
        CO_RETURN_IF_ERROR((this->*kind.load)(key, entry->second));
      }
      co_await pacer.count_record();
    }
  }
  co_return {};
}

Task<Result<>> Inventory::finish_loading(const RecordMap& records) {
  CO_RETURN_IF_ERROR(co_await load_kinds(records, /*are_preloaded=*/false));
  for (const auto& [name, disk] : disks) {
    if (disk.group_id == 0) {
      co_return make_error(ErrorCode::kCorruption, "no record has the group of disk {}", name);
    }
  }
  CO_RETURN_IF_ERROR(check_chains());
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
  const std::string name = record.name();
  if (record.is_deleted()) {
    if (hosts.contains(name) && !hosts.at(name)->group_ids.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "the deleted host has groups");
    }
    deleted_host_names.insert(name);
    hosts.erase(name);
  } else {
    // The groups that name it were indexed without it.
    if (deleted_host_names.contains(name)) {
      return make_error(ErrorCode::kFailedPrecondition, "the deleted host has rejoined");
    }
    auto& host = hosts[name];
    host = host ? host : std::make_shared<Host>();
    host->record_ = std::move(record);
  }
  notify_host_changed(name);
  return {};
}

Result<> Inventory::insert_record(stored::StorageServer record) {
  StorageServer& server = servers[ServerId(record.status().server().server_id())];
  if (!server.log_ids.empty() &&
      server.get_descriptor().shard_count() != record.status().server().shard_count()) {
    return make_error(ErrorCode::kFailedPrecondition, "the shard_count of a server with logs has changed");
  }
  server.record_ = std::move(record);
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
    RETURN_IF_ERROR(find_image(record.base_image()));
  }
  Disk& disk = disks[record.name()];
  disk.record_ = std::move(record);
  index_disk(disk);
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
    group.demand.has_layers |= disk->record.parent_layer_id() != 0;
    if (const std::string& image_name = find_base_image(*this, disk->record); !image_name.empty()) {
      group.demand.image_ids.emplace_back(images.at(image_name).record.volume().id());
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
