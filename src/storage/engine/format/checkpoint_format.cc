#include "storage/engine/format/checkpoint_format.h"

#include "storage/engine/format/index_format.h"
#include "storage/engine/format/record_format.h"
#include "storage/engine/index/range_versions.h"

namespace handoff::engine {
namespace {

std::string encode_log_key(LogKey key) {
  return key.is_import() ? encode_key(KeyType::kImport, key.import_id)
                         : encode_key(KeyType::kLog, key.log_id);
}

std::string encode_log(const StoredLog& log) {
  format::LogValue value;
  value.set_log_id(log.log_id);
  value.set_attributes(log.state.attributes);
  *value.mutable_applied() = wire::encode_position(log.state.applied);
  value.set_metadata(log.state.metadata);
  value.set_unversioned_sequence(log.unversioned_sequence);
  *value.mutable_epoch_ends() = wire::encode_positions(log.state.epoch_ends);
  for (size_t index = 0; index < log.state.tail.size(); ++index) {
    format::TailRecord& record = *value.add_tail();
    *record.mutable_record() = encode_record(*log.state.tail[index]);
    encode_extent_value(log.tail_payloads[index], *record.mutable_payload());
  }
  value.mutable_map_ids()->Assign(log.map_ids.begin(), log.map_ids.end());
  return value.SerializeAsString();
}

Result<StoredLog> decode_log(const format::LogValue& value) {
  if (value.map_ids().empty()) {
    return make_error(ErrorCode::kCorruption, "stored log has no extent map: log_id={}", value.log_id());
  }
  StoredLog log{.log_id = LogId(value.log_id()),
                .state = {value.attributes(), wire::decode_position(value.applied()), value.metadata()},
                .map_ids = {value.map_ids().begin(), value.map_ids().end()}};
  log.unversioned_sequence =
      Sequence(value.has_unversioned_sequence() ? value.unversioned_sequence() : value.applied().sequence());
  log.state.epoch_ends = wire::decode_positions(value.epoch_ends());
  for (const format::TailRecord& record : value.tail()) {
    ASSIGN_OR_RETURN(StoredExtent payload,
                     decode_extent_value(record.payload(), record.payload().sector_count() * kSectorSize));
    RETURN_IF_ERROR(log.add_tail_record(record.record(), std::move(payload)));
  }
  return log;
}

std::string encode_root(const CheckpointInput& input, const ExtentMaps& deferred_extents) {
  format::Checkpoint root;
  root.set_format_version(kFormatVersion);
  root.set_store_id(input.head.store_id);
  root.set_batch_count(input.head.batch_count);
  root.set_replay_address(input.head.address);
  root.set_durable_counter(input.head.durable_counter);
  root.set_last_map_id(input.last_map_id);
  root.set_has_map_usage(input.has_map_usage);
  for (const auto& [map_id, map] : deferred_extents) {
    for (const auto& [end_offset, extent] : map) {
      format::DeferredExtent& deferred = *root.add_deferred_extents();
      deferred.set_map_id(map_id);
      deferred.set_end_offset(end_offset);
      encode_extent_value(extent, *deferred.mutable_value());
    }
  }
  return root.SerializeAsString();
}

Result<> decode_root(const format::Checkpoint& root, Checkpoint& checkpoint) {
  if (root.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "unsupported storage format: version={} supported={}",
                      root.format_version(), kFormatVersion);
  }
  checkpoint.head = {root.store_id(), root.batch_count(), root.replay_address(), root.durable_counter()};
  checkpoint.last_map_id = root.last_map_id();
  for (const format::DeferredExtent& deferred : root.deferred_extents()) {
    ASSIGN_OR_RETURN(StoredExtent extent, decode_extent_value(deferred.value(), deferred.end_offset()));
    checkpoint.deferred_extents[deferred.map_id()].assign(std::move(extent));
  }
  return {};
}

// Turns changes of extent maps into updates of the index entries and of the segments' byte counts.
class IndexUpdater {
 public:
  IndexUpdater(const CheckpointInput& input, CheckpointUpdate& output) : input_(input), output_(output) {}

  Result<> update_map(MapId map_id, const ExtentMap& changes) {
    ExtentCursor cursor(*input_.view.snapshot, map_id, ReadMode::kBlocking);
    map_usage_change_ = &output_.map_usage_changes[map_id];
    old_keys_.clear();
    new_entries_ = {};
    for (const auto& [end_offset, change] : changes) {
      if (change.kind == ExtentKind::kUnallocated && change.range == kWholeDisk) {
        RETURN_IF_ERROR(delete_range_versions(*input_.view.snapshot, map_id, output_.updates));
      }
      ASSIGN_OR_RETURN(const uint64_t loaded_end, load_overlapping_entries(cursor, change));
      new_entries_.assign(change.clip_to(0, loaded_end));
      if (loaded_end < end_offset) {
        output_.deferred_extents[map_id].assign(change.clip_to(loaded_end, end_offset));
      }
    }
    emit_entries(map_id);
    return raise_range_versions(*input_.view.snapshot, map_id, new_entries_, output_.updates);
  }

  Result<> update_segments() {
    output_.live_byte_changes = input_.live_byte_changes;
    CounterUpdater updater(*input_.view.snapshot, KeyType::kSegment, output_.updates);
    format::SegmentValue value;
    for (const auto& [segment_id, difference] : usage_differences_) {
      RETURN_IF_ERROR(updater.read_value(segment_id, value));
      if (std::cmp_less(value.indexed_bytes(), -difference)) {
        return make_error(ErrorCode::kCorruption,
                          "the index undercounts a segment: segment_id={} indexed_bytes={} difference={}",
                          segment_id, value.indexed_bytes(), difference);
      }
      value.set_indexed_bytes(value.indexed_bytes() + difference);
      updater.write_value(segment_id, value);
      output_.live_byte_changes[segment_id] += difference;
    }
    return {};
  }

 private:
  // Moves the entries that `change` overlaps to new_entries_. Returns the offset up to which it did so.
  Result<uint64_t> load_overlapping_entries(ExtentCursor& cursor, const StoredExtent& change) {
    uint64_t loaded_end = change.range.end();
    bool is_first_entry = true;
    RETURN_IF_ERROR(cursor.visit_extents(change.range, [&](const StoredExtent& entry) {
      if (!std::exchange(is_first_entry, false) && change.kind != ExtentKind::kData &&
          ++deleted_count_ > input_.max_deleted_count) {
        loaded_end = entry.range.offset;
        return false;
      }
      if (old_keys_.empty() || old_keys_.back() != entry.range.end()) {
        old_keys_.push_back(entry.range.end());
        count_usage(entry, -1);
        new_entries_.assign(entry);
      }
      return true;
    }));
    return loaded_end;
  }

  void emit_entries(MapId map_id) {
    auto old_key = old_keys_.begin();
    const auto delete_keys_before = [&](uint64_t new_key) {
      for (; old_key != old_keys_.end() && *old_key <= new_key; ++old_key) {
        if (*old_key != new_key) {
          output_.updates.push_back({encode_extent_key(map_id, *old_key)});
        }
      }
    };
    format::ExtentValue value;
    for (const auto& [end_offset, entry] : new_entries_) {
      if (entry.kind != ExtentKind::kUnallocated) {
        delete_keys_before(end_offset);
        count_usage(entry, 1);
        encode_extent_value(entry, value);
        output_.updates.push_back({encode_extent_key(map_id, end_offset), value.SerializeAsString()});
      }
    }
    delete_keys_before(UINT64_MAX);
  }

  void count_usage(const StoredExtent& entry, int64_t sign) {
    if (entry.kind == ExtentKind::kData) {
      usage_differences_[get_segment_id(entry.address)] += sign * static_cast<int64_t>(entry.range.length);
      map_usage_change_->add_usage({static_cast<int64_t>(entry.range.length), 1}, sign);
    }
  }

  const CheckpointInput& input_;
  CheckpointUpdate& output_;
  SegmentUsage usage_differences_;
  // Of the current map.
  MapUsage* map_usage_change_ = nullptr;
  size_t deleted_count_ = 0;
  // The entries of the current map that are replaced, and their replacements.
  std::vector<uint64_t> old_keys_;
  ExtentMap new_entries_;
};

Result<> update_index(const CheckpointInput& input, CheckpointUpdate& output) {
  IndexUpdater updater(input, output);
  const ExtentMaps& deferred_maps = input.view.first_delta->maps;
  const ExtentMaps& changed_maps = input.view.first_delta->next->maps;
  for (auto [map_id, changes] : deferred_maps) {
    if (const auto newer = changed_maps.find(map_id); newer != changed_maps.end()) {
      for (const auto& [end_offset, extent] : newer->second) {
        changes.assign(extent);
      }
    }
    RETURN_IF_ERROR(updater.update_map(map_id, changes));
  }
  for (const auto& [map_id, changes] : changed_maps) {
    if (!deferred_maps.contains(map_id)) {
      RETURN_IF_ERROR(updater.update_map(map_id, changes));
    }
  }
  RETURN_IF_ERROR(updater.update_segments());
  MapUsages stored_changes = input.map_usage_corrections;
  for (const auto& [map_id, change] : output.map_usage_changes) {
    stored_changes[map_id].add_usage(change);
  }
  return update_map_usage(*input.view.snapshot, stored_changes, output.updates);
}

}  // namespace

Result<Checkpoint> load_checkpoint(const KeyValueSnapshot& snapshot) {
  Checkpoint checkpoint;
  format::Checkpoint root;
  RETURN_IF_ERROR(visit_messages(snapshot, KeyType::kCheckpoint, root,
                                 [&](uint64_t /*id*/) { return decode_root(root, checkpoint); }));
  format::LogValue log;
  for (const KeyType type : {KeyType::kLog, KeyType::kImport}) {
    RETURN_IF_ERROR(visit_messages(snapshot, type, log, [&](uint64_t id) -> Result<> {
      const LogKey key{type == KeyType::kImport ? id : 0, LogId(log.log_id())};
      ASSIGN_OR_RETURN(checkpoint.logs[key], decode_log(log));
      return {};
    }));
  }
  format::SegmentValue segment;
  RETURN_IF_ERROR(visit_messages(snapshot, KeyType::kSegment, segment, [&](uint64_t id) -> Result<> {
    checkpoint.indexed_bytes[id] = segment.indexed_bytes();
    return {};
  }));
  return checkpoint;
}

SegmentUsage get_tail_usage(const Catalog& catalog) {
  SegmentUsage usage;
  for (const LogKey key : catalog.get_logs_with_tail_data()) {
    for (const StoredExtent& payload : catalog.get_logs().at(key).tail_payloads) {
      if (payload.range.length > 0) {
        usage[get_segment_id(payload.address)] += payload.range.length;
      }
    }
  }
  return usage;
}

Result<CheckpointUpdate> compute_checkpoint_update(const CheckpointInput& input) {
  CheckpointUpdate output;
  RETURN_IF_ERROR(update_index(input, output));
  for (const auto& [key, log] : input.changed_logs) {
    output.updates.push_back({encode_log_key(key), log ? std::optional(encode_log(*log)) : std::nullopt});
  }
  output.updates.push_back(
      {encode_key(KeyType::kCheckpoint, 0), encode_root(input, output.deferred_extents)});
  return output;
}

}  // namespace handoff::engine
