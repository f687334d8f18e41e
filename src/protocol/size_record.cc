#include "protocol/size_record.h"

namespace handoff::wire {

SizeRecord decode_size_record(const std::string& metadata) {
  SizeRecord record;
  return record.ParseFromString(metadata) ? record : SizeRecord();
}

Result<std::optional<std::string>> update_size_record(const VolumeLayout& layout,
                                                      const std::string& recovered_metadata) {
  const uint64_t stored_size = decode_size_record(recovered_metadata).size();
  if (stored_size > layout.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the disk is larger on storage than in the request; repeat the command: "
                      "volume_id={:x} size={} stored_size={}",
                      layout.volume_id(), layout.size(), stored_size);
  }
  if (!layout.is_resized() || stored_size == layout.size()) {
    return std::nullopt;
  }
  SizeRecord record;
  record.set_size(layout.size());
  for (const LogLayout& log : layout.logs()) {
    record.add_log_ids(log.log_id());
  }
  return record.SerializeAsString();
}

}  // namespace handoff::wire
