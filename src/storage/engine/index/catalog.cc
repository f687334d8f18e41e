#include "storage/engine/index/catalog.h"

#include <algorithm>
#include <iterator>

#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

Result<> validate_payload_location(std::span<const VersionedExtent> extents, const StoredExtent& payload) {
  ASSIGN_OR_RETURN(const uint64_t data_size, validate_extents(extents));
  if (align_up(data_size, kBlockSize) != payload.get_data_size()) {
    return make_error(ErrorCode::kCorruption, "stored payload has the wrong size: size={} data_size={}",
                      payload.get_data_size(), data_size);
  }
  return {};
}

bool has_tail_data(const StoredLog* log) {
  const auto has_data = [](const StoredExtent& payload) { return payload.range.length > 0; };
  return log != nullptr && std::ranges::any_of(log->tail_payloads, has_data);
}

}  // namespace

format::Operation make_operation(LogKey target) {
  format::Operation operation;
  operation.set_log_id(target.log_id);
  operation.set_import_id(target.import_id);
  return operation;
}

LogKey get_target(const format::Operation& operation) {
  return {operation.import_id(), LogId(operation.log_id())};
}

Result<> StoredLog::add_tail_record(const format::Record& record, StoredExtent payload) {
  ASSIGN_OR_RETURN(RecordHeader header, decode_record(record));
  RETURN_IF_ERROR(validate_payload_location(get_versioned_extents(header), payload));
  state.tail.push_back(std::make_shared<const RecordHeader>(std::move(header)));
  tail_payloads.push_back(std::move(payload));
  return {};
}

void Catalog::restore_logs(std::map<LogKey, StoredLog> logs, MapId last_map_id) {
  logs_ = std::move(logs);
  last_map_id_ = last_map_id;
  for (const auto& [key, log] : logs_) {
    if (log.map_ids.size() > 1) {
      layered_logs_.insert(key);
    }
    if (has_tail_data(&log)) {
      logs_with_tail_data_.insert(key);
    }
  }
}

Result<> Catalog::apply_operation(const format::Operation& operation, Address payload_address) {
  if (operation.has_rewrite()) {
    return {};
  }
  const LogKey key = get_target(operation);
  StoredLog& log = get_or_create_log(key);
  advance_commit(key, Sequence(operation.commit_sequence()));
  const Sequence next_sequence = log.state.get_last_position().sequence + 1;
  if (operation.has_append() &&
      (key.is_import() || operation.append().position().sequence() == next_sequence)) {
    return log.add_tail_record(operation.append(), locate_payload(operation, payload_address));
  }
  if (operation.has_stage()) {
    return stage_extents(key, operation.stage(), locate_payload(operation, payload_address));
  }
  if (operation.has_attributes()) {
    log.state.attributes = operation.attributes();
  } else if (operation.has_truncate_after() &&
             log.state.find_record(Sequence(operation.truncate_after() + 1))) {
    log.state.tail.resize(operation.truncate_after() - log.state.applied.sequence);
    log.tail_payloads.resize(log.state.tail.size());
  } else if (operation.install().import_id() != 0 && !key.is_import()) {
    install_import(key, operation.install());
  } else if (operation.advance().import_id() != 0 && !key.is_import()) {
    adopt_import_state(key, operation.advance());
  } else if (operation.has_drop()) {
    drop_data(key);
  } else {
    return make_error(ErrorCode::kCorruption, "operation is not applicable: log_id={} change={}", key.log_id,
                      static_cast<int>(operation.change_case()));
  }
  return {};
}

void Catalog::advance_commit(LogKey key, Sequence sequence) {
  const auto entry = logs_.find(key);
  if (entry == logs_.end()) {
    return;
  }
  StoredLog& log = entry->second;
  while (!log.state.tail.empty() && log.state.applied.sequence < sequence) {
    assign_extents(log, get_versioned_extents(*log.state.tail.front()), log.tail_payloads.front());
    log.state.apply_first_record();
    log.tail_payloads.pop_front();
    changed_logs_.insert(key);
  }
}

void Catalog::discard_imports() {
  while (!logs_.empty() && logs_.rbegin()->first.is_import()) {
    drop_data(logs_.rbegin()->first);
  }
}

void Catalog::remove_log(LogKey key) {
  drop_data(key);
  logs_.erase(key);
}

void Catalog::relocate_tail_payload(LogKey key, Address old_address, Address new_address) {
  const auto entry = logs_.find(key);
  if (entry == logs_.end()) {
    return;
  }
  for (StoredExtent& payload : entry->second.tail_payloads) {
    if (payload.address == old_address) {
      payload.address = new_address;
      changed_logs_.insert(key);
    }
  }
}

void Catalog::remove_map(LogKey key, MapId map_id) {
  StoredLog& log = get_or_create_log(key);
  std::erase(log.map_ids, map_id);
  if (log.map_ids.size() == 1) {
    layered_logs_.erase(key);
  }
}

const StoredLog* Catalog::find_log(LogKey key) const {
  const auto entry = logs_.find(key);
  return entry == logs_.end() ? nullptr : &entry->second;
}

std::vector<LogKey> Catalog::get_logs_with_tail_data() const {
  std::vector<LogKey> keys;
  std::ranges::set_union(logs_with_tail_data_, changed_logs_, std::back_inserter(keys));
  std::erase_if(keys, [this](LogKey key) { return !has_tail_data(find_log(key)); });
  return keys;
}

std::map<LogKey, std::optional<StoredLog>> Catalog::take_changed_logs() {
  std::map<LogKey, std::optional<StoredLog>> logs;
  for (const LogKey key : std::exchange(changed_logs_, {})) {
    const StoredLog* log = find_log(key);
    logs.emplace(key, log != nullptr ? std::optional(*log) : std::nullopt);
    if (has_tail_data(log)) {
      logs_with_tail_data_.insert(key);
    } else {
      logs_with_tail_data_.erase(key);
    }
  }
  return logs;
}

// Also marks the log as changed.
StoredLog& Catalog::get_or_create_log(LogKey key) {
  changed_logs_.insert(key);
  StoredLog& log = logs_[key];
  if (log.map_ids.empty()) {
    log.log_id = key.log_id;
    log.map_ids.push_back(++last_map_id_);
  }
  return log;
}

Result<> Catalog::stage_extents(LogKey key, const format::VersionedExtents& encoded,
                                const StoredExtent& payload) {
  ASSIGN_OR_RETURN(const auto extents, decode_versioned_extents(encoded));
  RETURN_IF_ERROR(validate_payload_location(extents, payload));
  assign_extents(logs_.at(key), extents, payload);
  return {};
}

// Writes to the base map, so that imported maps only shrink.
void Catalog::assign_extents(const StoredLog& log, std::span<const VersionedExtent> extents,
                             const StoredExtent& payload) {
  for (StoredExtent& extent : locate_extents(extents, payload)) {
    for (const MapId imported_map_id : std::span(log.map_ids).subspan(1)) {
      index_.clear_range(imported_map_id, extent.range);
    }
    index_.assign_extent(log.map_ids.front(), std::move(extent));
  }
}

void Catalog::install_import(LogKey key, const format::Install& install) {
  const MapId staged_map_id = get_or_create_log({install.import_id(), key.log_id}).map_ids.front();
  StoredLog& log = logs_.at(key);
  if (log.state.applied.sequence == 0) {
    drop_data(key);
    log.map_ids.clear();
  } else {
    layered_logs_.insert(key);
  }
  log.map_ids.push_back(staged_map_id);
  log.unversioned_sequence = Sequence(install.applied().sequence());
  adopt_import_state(key, install);
}

void Catalog::adopt_import_state(LogKey key, const format::Install& install) {
  const LogKey import_key{install.import_id(), key.log_id};
  StoredLog staged = std::move(get_or_create_log(import_key));
  logs_.erase(import_key);
  StoredLog& log = logs_.at(key);
  log.state.applied = wire::decode_position(install.applied());
  log.state.metadata = install.metadata();
  log.state.epoch_ends = wire::decode_positions(install.epoch_ends());
  log.state.tail = std::move(staged.state.tail);
  log.tail_payloads = std::move(staged.tail_payloads);
}

void Catalog::drop_data(LogKey key) {
  StoredLog& log = get_or_create_log(key);
  for (const MapId map_id : log.map_ids) {
    index_.clear_range(map_id, kWholeDisk);
  }
  layered_logs_.erase(key);
  if (key.is_import()) {
    logs_.erase(key);
  } else {
    log = {.log_id = key.log_id,
           .state = {.attributes = std::move(log.state.attributes)},
           .map_ids = {++last_map_id_}};
  }
}

}  // namespace handoff::engine
