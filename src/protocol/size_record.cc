#include "protocol/size_record.h"

namespace handoff::wire {
namespace {

// Returns whether `record` has changed.
Result<bool> apply_size(const VolumeLayout& layout, SizeRecord& record) {
  if (record.size() > layout.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the disk is larger on storage than in the request; repeat the command: "
                      "volume_id={:x} size={} stored_size={}",
                      layout.volume_id(), layout.size(), record.size());
  }
  if (!layout.is_resized() || record.size() == layout.size()) {
    return false;
  }
  record.set_size(layout.size());
  record.clear_log_ids();
  for (const LogLayout& log : layout.logs()) {
    record.add_log_ids(log.log_id());
  }
  return true;
}

// Returns whether `record` has changed.
bool apply_loss(Epoch loss_epoch, SizeRecord& record) {
  if (loss_epoch == 0) {
    return false;
  }
  record.set_last_loss_epoch(loss_epoch);
  return true;
}

bool has_seal(const SizeRecord& record, const VolumeLayout& layout) {
  return record.sealed_volume_id() != 0 && record.sealed_volume_id() == layout.volume_id();
}

Failure make_seal_error(const SizeRecord& record) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the disk has a later snapshot on storage than in the request; repeat the command: "
                    "volume_id={:x} successor_volume_id={:x}",
                    record.sealed_volume_id(), record.successor_volume_id());
}

}  // namespace

SizeRecord decode_size_record(const std::string& metadata) {
  SizeRecord record;
  return record.ParseFromString(metadata) ? record : SizeRecord();
}

Result<std::optional<std::string>> update_size_record(const VolumeLayout& layout, Epoch loss_epoch,
                                                      const std::string& recovered_metadata) {
  SizeRecord record = decode_size_record(recovered_metadata);
  if (has_seal(record, layout)) {
    return make_seal_error(record);
  }
  ASSIGN_OR_RETURN(const bool has_new_size, apply_size(layout, record));
  const bool has_new_loss = apply_loss(loss_epoch, record);
  return has_new_size || has_new_loss ? std::optional(record.SerializeAsString()) : std::nullopt;
}

Result<std::optional<std::string>> seal_size_record(const VolumeLayout& layer, uint64_t successor_volume_id,
                                                    Epoch loss_epoch, const std::string& recovered_metadata) {
  SizeRecord record = decode_size_record(recovered_metadata);
  RETURN_IF_ERROR(apply_size(layer, record));
  if (has_seal(record, layer)) {
    if (record.successor_volume_id() != successor_volume_id) {
      return make_seal_error(record);
    }
    return std::nullopt;
  }
  record.set_sealed_volume_id(layer.volume_id());
  record.set_successor_volume_id(successor_volume_id);
  record.set_is_sealed_after_takeover(apply_loss(loss_epoch, record));
  return record.SerializeAsString();
}

}  // namespace handoff::wire
