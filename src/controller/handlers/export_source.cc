#include "controller/handlers/export_source.h"

#include "base/io/combinators.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/storage/stored_volumes.h"

namespace handoff::controller {
namespace {

Result<std::vector<ByteRange>> decode_ranges(const v1::ExportVolumeRequest& request, uint64_t size) {
  if (request.ranges().empty()) {
    return std::vector{ByteRange{0, size}};
  }
  std::vector<ByteRange> ranges;
  for (const v1::Range& range : request.ranges()) {
    if ((range.offset() | range.length()) % kSectorSize != 0 || range.offset() > size ||
        range.length() > size - range.offset() || (!ranges.empty() && range.offset() < ranges.back().end())) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "ranges must be sector-aligned, ascending and inside the volume: offset={} length={} size={}",
          range.offset(), range.length(), size);
    }
    ranges.push_back({range.offset(), range.length()});
  }
  return ranges;
}

}  // namespace

Task<Result<std::unique_ptr<ExportSource>>> ExportSource::open(LeadershipTerm& term,
                                                               v1::ExportVolumeRequest request) {
  if (!request.since_snapshot().empty() && (!request.has_snapshot() || !request.ranges().empty())) {
    co_return make_error(ErrorCode::kInvalidArgument, "since_snapshot needs a snapshot, and excludes ranges");
  }
  std::unique_ptr<ExportSource> source(new ExportSource(term, std::move(request)));
  CO_RETURN_IF_ERROR(co_await source->select_volume());
  CO_RETURN_IF_ERROR(source->start_reading());
  co_return std::move(source);
}

Task<Result<std::optional<v1::DataChunk>>> ExportSource::read_chunk() {
  auto chunk = co_await read_chain_();
  if (!chunk && chunk.error().code == ErrorCode::kTimeout) {
    co_return Failure(co_await explain_read_timeout(chunk.error()));
  }
  co_return std::move(chunk);
}

Task<Result<>> ExportSource::select_volume() {
  if (request_.has_volume_id()) {
    co_return co_await select_stored_volume();
  }
  if (!term_.catalog.is_verified()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the name may belong to another volume by now, so export by --volume-id: {}",
                         term_.inventory.check_writable().error().message);
  }
  if (request_.has_snapshot()) {
    co_return select_snapshot();
  }
  if (request_.has_image()) {
    CO_ASSIGN_OR_RETURN(const Image* const image, resolve_image(term_.inventory, request_.image()));
    *layout_.mutable_overlay() = build_volume_layout(term_.inventory, image->record.volume());
    co_return {};
  }
  co_return co_await select_disk();
}

Task<Result<>> ExportSource::select_stored_volume() {
  CO_ASSIGN_OR_RETURN(StoredVolume stored,
                      co_await find_stored_volume(term_.context, VolumeId(request_.volume_id())));
  layout_ = std::move(stored.layout);
  pin_ = std::move(stored.pin);
  std::vector<wire::VolumeLayout*> volumes{layout_.mutable_overlay()};
  for (wire::VolumeLayout& layer : *layout_.mutable_layers()) {
    volumes.push_back(&layer);
  }
  for (wire::VolumeLayout* const volume : volumes) {
    if (volume->sealed_positions().empty()) {
      CO_ASSIGN_OR_RETURN(*volume->mutable_sealed_positions(),
                          co_await probe_volume_ends(term_.context, *volume, request_.accepts_data_loss()));
    }
  }
  co_return {};
}

Result<> ExportSource::select_snapshot() {
  const Inventory& inventory = term_.inventory;
  ASSIGN_OR_RETURN(const Layer* const layer, resolve_snapshot_layer(inventory, request_.snapshot()));
  if (std::string since = request_.since_snapshot(); !since.empty()) {
    // The disk of a VM's snapshot needs to be named only once.
    if (const size_t separator = request_.snapshot().find('/'); separator != std::string::npos &&
                                                                !resolve_snapshot_layer(inventory, since) &&
                                                                since.find('/') == std::string::npos) {
      since += request_.snapshot().substr(separator);
    }
    ASSIGN_OR_RETURN(const Layer* const since_layer, resolve_snapshot_layer(inventory, since));
    const std::vector<const Layer*> chain = list_chain(inventory, layer->get_id());
    changed_volume_count_ = std::ranges::find(chain, since_layer) - chain.begin();
    if (changed_volume_count_ == chain.size()) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "snapshot {} does not build on snapshot {}, which is later, is of another disk, or was "
          "left behind by a revert or a flatten; export it whole",
          request_.snapshot(), since);
    }
  }
  layout_ = build_layer_layout(inventory, *layer);
  pin_ = pin_chain(inventory, layer->get_id());
  return {};
}

Task<Result<>> ExportSource::select_disk() {
  Inventory& inventory = term_.inventory;
  const std::string& name = request_.disk();
  CO_ASSIGN_OR_RETURN(const Disk* disk, resolve_disk(inventory, name));
  if (find_sealing_layer(inventory, disk->record) != nullptr) {
    // The snapshot holds the lock until it has ended, or has become pending.
    CO_RETURN_IF_ERROR(co_await term_.groups.lock_group(inventory.find_disk_group(name), kShortLockTimeout));
    CO_ASSIGN_OR_RETURN(disk, resolve_disk(inventory, name));
    CO_RETURN_IF_ERROR(check_is_not_sealing(inventory, *inventory.groups.at(disk->group_id)));
  }
  layout_ = build_disk_layout(inventory, disk->record);
  pin_ = pin_layers(inventory, LayerId(disk->record.parent_layer_id()));
  Result<> result = co_await find_committed_positions(term_.context, term_.logs, *layout_.mutable_overlay());
  if (!result && result.error().code == ErrorCode::kFailedPrecondition) {
    const auto group = co_await term_.groups.lock_group(inventory.find_disk_group(name), kShortLockTimeout);
    if (group && !is_attached((*group)->record)) {
      CO_RETURN_IF_ERROR(co_await term_.authority.force_detachment(**group));
      result = co_await find_committed_positions(term_.context, term_.logs, *layout_.mutable_overlay());
    }
  }
  co_return result;
}

Result<> ExportSource::start_reading() {
  ASSIGN_OR_RETURN(const std::vector<ByteRange> ranges, decode_ranges(request_, get_size()));
  Semaphore& read_slots = term_.images.get_export_read_slots();
  read_chain_ = changed_volume_count_
                    ? read_changes(term_.storage_pool, read_slots, layout_, *changed_volume_count_)
                    : read_ranges(term_.storage_pool, read_slots, layout_, ranges);
  if (request_.has_volume_id()) {
    read_chain_ = add_change_check(std::move(read_chain_), [this] {
      return check_ends_are_unchanged(term_.context, layout_.overlay(), request_.accepts_data_loss());
    });
  } else if (request_.has_disk()) {
    read_chain_ = add_change_check(
        std::move(read_chain_), [this] { return check_volume_is_unchanged(term_.logs, layout_.overlay()); });
  }
  layout_updates_.spawn(update_chain_layout(term_.context, term_.logs, layout_));
  return {};
}

// Adds the first log without a quorum to the message.
Task<Error> ExportSource::explain_read_timeout(Error error) {
  const std::vector<const wire::VolumeLayout*> volumes = list_chain_volumes(layout_);
  std::vector<LogId> log_ids;
  std::vector<Task<Result<repair::ReplicaReplies>>> probes;
  for (const wire::VolumeLayout* const volume : volumes | std::views::reverse) {
    for (const wire::LogLayout& log : volume->logs()) {
      probes.push_back(term_.logs.probe_log(log_ids.emplace_back(log.log_id())));
    }
  }
  for (size_t index = 0; const auto& replies : co_await collect_results(std::move(probes))) {
    if (const auto log = term_.logs.find_live_log(log_ids[index++]); log && !replies) {
      error.message += fmt::format("; {} is unavailable: {}", describe_log(term_.inventory, (*log)->record),
                                   replies.error().message);
      break;
    }
  }
  co_return error;
}

}  // namespace handoff::controller
