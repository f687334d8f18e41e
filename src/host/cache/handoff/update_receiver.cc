#include "host/cache/handoff/update_receiver.h"

#include "base/common/guards.h"
#include "host/cache/handoff/handoff_types.h"
#include "protocol/extents.h"

namespace handoff::cache {
namespace {

Result<std::vector<Extent>> decode_list(std::string_view field_name, const wire::ExtentList& list,
                                        uint64_t volume_size, bool is_data_expected) {
  ASSIGN_OR_RETURN(auto extents, wire::decode_extents(list, volume_size));
  for (const Extent& extent : extents) {
    if ((extent.kind == ExtentKind::kData) != is_data_expected) {
      return make_error(ErrorCode::kInvalidArgument,
                        "wrong extent kind in cache update: field={} offset={} kind={}", field_name,
                        extent.range.offset, static_cast<int>(extent.kind));
    }
  }
  return extents;
}

}  // namespace

struct UpdateReceiver::DecodedUpdate {
  std::vector<wire::Position> from;
  std::vector<wire::Position> to;
  bool is_everything_changed = false;
  std::vector<Extent> changed;
  std::vector<Extent> overlay_data;
  std::vector<Extent> overlay_holes;
  std::vector<Extent> base_offered;
  std::vector<Extent> base_data;
};

Result<wire::CacheUpdateResult> UpdateReceiver::apply_update(const wire::CacheUpdate& update,
                                                             const Buffer& payload) {
  ASSIGN_OR_RETURN(const DecodedUpdate decoded, decode_update(update, payload.size()));
  apply_delta(decoded);
  for (const Extent& hole : decoded.overlay_holes) {
    overlay_.add_hole(hole);
  }
  wire::CacheUpdateResult result;
  result.set_is_memory_exhausted(!install_warm_data(decoded, payload));
  RangeList missing;
  for (const Extent& extent : decoded.base_offered) {
    base_.record_use(extent.range);
    base_.read_cached(extent.range, {}, missing);
  }
  for (const ByteRange range : missing) {
    wire::add_extent(*result.mutable_base_requested(), {range});
  }
  return result;
}

Result<UpdateReceiver::DecodedUpdate> UpdateReceiver::decode_update(const wire::CacheUpdate& update,
                                                                    size_t payload_size) const {
  const wire::DiskDelta& delta = update.delta();
  DecodedUpdate decoded{wire::decode_positions(delta.from()), wire::decode_positions(delta.to()),
                        delta.is_everything_changed()};
  RETURN_IF_ERROR(validate_positions(decoded));
  const uint64_t size = store_.get_geometry().size;
  const uint64_t base_size = base_.get_size();
  ASSIGN_OR_RETURN(decoded.changed, wire::decode_extents(delta.changed(), size));
  ASSIGN_OR_RETURN(decoded.overlay_data, decode_list("overlay_data", update.overlay_data(), size, true));
  ASSIGN_OR_RETURN(decoded.overlay_holes, decode_list("overlay_holes", update.overlay_holes(), size, false));
  ASSIGN_OR_RETURN(decoded.base_offered, decode_list("base_offered", update.base_offered(), base_size, true));
  ASSIGN_OR_RETURN(decoded.base_data, decode_list("base_data", update.base_data(), base_size, true));
  if (const uint64_t offer_size = wire::get_payload_size(decoded.base_offered);
      offer_size > kMaxBaseOfferSize) {
    return make_error(ErrorCode::kInvalidArgument, "base_offered is too large: size={} limit={}", offer_size,
                      kMaxBaseOfferSize);
  }
  const uint64_t expected_size =
      wire::get_payload_size(decoded.overlay_data) + wire::get_payload_size(decoded.base_data);
  if (payload_size != expected_size) {
    return make_error(ErrorCode::kInvalidArgument, "wrong payload size in cache update: size={} expected={}",
                      payload_size, expected_size);
  }
  return decoded;
}

Result<> UpdateReceiver::validate_positions(const DecodedUpdate& update) const {
  const size_t log_count = store_.get_geometry().log_count;
  if (update.to.size() != log_count || (update.from.size() != log_count && !update.is_everything_changed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "wrong position count in delta: from={} to={} log_count={}", update.from.size(),
                      update.to.size(), log_count);
  }
  for (size_t log_index = 0; log_index < positions_.size(); ++log_index) {
    const wire::Position position = update.to[log_index];
    if (const wire::Position previous = positions_[log_index]; position < previous) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "delta is older than the previous one: log_index={} to=({}, {}) previous=({}, {})",
                        log_index, position.epoch, position.sequence, previous.epoch, previous.sequence);
    }
  }
  return {};
}

void UpdateReceiver::apply_delta(const DecodedUpdate& update) {
  for (size_t log_index = 0; log_index < update.to.size(); ++log_index) {
    store_.raise_read_floor(log_index, update.to[log_index]);
  }
  const bool is_complete = !update.is_everything_changed && update.from == positions_;
  positions_ = update.to;
  if (!is_guard_enabled("revalidation")) {
    return;
  }
  if (is_complete) {
    overlay_.discard_extents(update.changed);
  } else {
    overlay_.discard_all();
  }
}

// Returns false if there is not enough free memory for all of the data.
bool UpdateReceiver::install_warm_data(const DecodedUpdate& update, const Buffer& payload) {
  bool has_memory = true;
  const auto reserve_blocks = [&](ByteRange range) -> BlockList& {
    BlockList& free_blocks = shard_.reserve_unused_blocks(count_blocks(range));
    has_memory = has_memory && free_blocks.size() >= count_blocks(range);
    shard_.get_counters().warmed_bytes += std::min(range.length, free_blocks.size() * kBlockSize);
    return free_blocks;
  };
  const std::byte* data = payload.data();
  for (const Extent& extent : update.overlay_data) {
    overlay_.get_table().fill_range(extent.range, data, ReadAccounting::kCounted,
                                    reserve_blocks(extent.range));
    data += extent.range.length;
  }
  for (const Extent& extent : update.base_data) {
    base_.fill_range(extent.range, data, reserve_blocks(extent.range));
    data += extent.range.length;
  }
  shard_.publish_memory_usage();
  return has_memory;
}

}  // namespace handoff::cache
