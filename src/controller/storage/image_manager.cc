#include "controller/storage/image_manager.h"

#include <deque>

#include "base/common/names.h"
#include "base/common/ranges.h"
#include "base/common/units.h"
#include "base/io/combinators.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/layouts.h"
#include "ownership/ownership_group.h"
#include "protocol/limits.h"
#include "protocol/methods/repair_methods.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

constexpr Duration kStorageTimeout = 60s;
constexpr Duration kLayoutUpdateInterval = 1s;
constexpr size_t kMaxInFlightRecordCount = 32;

// Appends validated chunks to a volume, with a bounded number of uncommitted records.
class ChunkWriter {
 public:
  explicit ChunkWriter(replication::VolumeStore& volume) : volume_(volume) {}

  Task<Result<>> write_chunk(v1::DataChunk chunk) {
    const replication::VolumeGeometry& geometry = volume_.get_geometry();
    const uint64_t length = align_up(chunk.data().size(), kSectorSize);
    if (chunk.offset() % kSectorSize != 0 || chunk.offset() < next_offset_ ||
        chunk.offset() > geometry.size ||
        length > std::min(wire::kMaxRecordPayloadSize, geometry.size - chunk.offset()) ||
        (length != chunk.data().size() && chunk.offset() + length != geometry.size)) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "chunks must be sector-aligned, ascending, inside the image and at most {}: offset={} "
          "length={} previous_end={} image_size={}",
          format_size(wire::kMaxRecordPayloadSize), chunk.offset(), chunk.data().size(), next_offset_,
          geometry.size);
    }
    const auto bytes = std::make_shared<std::string>(std::move(*chunk.mutable_data()));
    bytes->resize(length);
    const Buffer data(bytes, std::as_writable_bytes(std::span(*bytes)));
    next_offset_ = chunk.offset() + length;
    for (ByteRange remaining{chunk.offset(), length}; remaining.length > 0;) {
      const ByteRange range = take_aligned_prefix(remaining, geometry.segment_size);
      const size_t log_index = geometry.get_log_index(range.offset);
      CO_RETURN_IF_ERROR(co_await wait_for_commits(kMaxInFlightRecordCount - 1));
      CO_RETURN_IF_ERROR(
          co_await volume_.wait_for_capacity(log_index, range.length, wire::TRAFFIC_CLASS_WRITEBACK));
      commits_.push_back(volume_.append(log_index, {{range}},
                                        {data.slice(range.offset - chunk.offset(), range.length)},
                                        wire::TRAFFIC_CLASS_WRITEBACK));
    }
    co_return {};
  }

  Task<Result<>> wait_for_commits(size_t max_in_flight_count) {
    for (; commits_.size() > max_in_flight_count; commits_.pop_front()) {
      CO_RETURN_IF_ERROR(co_await commits_.front().wait());
    }
    co_return {};
  }

 private:
  replication::VolumeStore& volume_;
  uint64_t next_offset_ = 0;
  std::deque<Future<Result<>>> commits_;
};

wire::GroupLayout build_import_layout(const Inventory& inventory, const stored::Image& image) {
  wire::GroupLayout layout;
  layout.set_group_id(image.volume().id());
  *layout.mutable_ownership_log() = build_log_layout(inventory, LogId(image.import_log_id()));
  *layout.add_disks()->mutable_overlay() = build_volume_layout(inventory, image.volume());
  return layout;
}

// All replicas of a log can move, or change their addresses, between two writes.
Task<> update_import_layout(Inventory& inventory, const stored::Image& image,
                            ownership::OwnershipGroup& ownership) {
  while (true) {
    co_await sleep_for(kLayoutUpdateInterval);
    const wire::GroupLayout layout = build_import_layout(inventory, image);
    co_await inventory.sync();
    ownership.update_layout(layout);
  }
}

}  // namespace

ImageManager::ImageManager(const TermContext& context, LogManager& logs)
    : context_(context), inventory_(context.inventory), logs_(logs) {
  for (auto& [name, image] : inventory_.images) {
    if (!image.is_complete()) {
      resolutions_[VolumeId(image.record.volume().id())].spawn(resolve_interrupted_import(image));
    }
  }
}

Result<Image*> ImageManager::allocate_image(const v1::ImageHeader& header) {
  RETURN_IF_ERROR(validate_name("image", header.name()));
  if (header.size() == 0 || header.size() > kMaxDiskSize) {
    return make_error(header.size() == 0 ? ErrorCode::kInvalidArgument : ErrorCode::kLimitExceeded,
                      "the size of an image must be 1 byte to {}: size={}", format_size(kMaxDiskSize),
                      header.size());
  }
  if (inventory_.find_image(header.name())) {
    return make_error(ErrorCode::kAlreadyExists, "image {} already exists", header.name());
  }
  if (inventory_.images.contains(header.name())) {
    return make_error(ErrorCode::kFailedPrecondition, "image {} is being imported", header.name());
  }
  const auto batch = inventory_.begin_batch();
  stored::Image record;
  record.set_name(header.name());
  record.set_create_time_ns(context_.get_wall_time_ns());
  stored::Log prototype;
  prototype.set_image(header.name());
  ASSIGN_OR_RETURN(const LogId import_log_id, logs_.allocate_log(prototype));
  record.set_import_log_id(import_log_id);
  ASSIGN_OR_RETURN(*record.mutable_volume(),
                   logs_.allocate_volume(prototype, align_up(header.size(), kSectorSize), kImageSegmentSize,
                                         std::min<uint64_t>(inventory_.servers.size(), kMaxLogsPerImage)));
  Image& image = inventory_.images[header.name()];
  *inventory_.edit_record(image) = std::move(record);
  return &image;
}

// Nothing else erases an incomplete image, so the record stays valid until it is sealed.
Task<Result<>> ImageManager::import_image(v1::ImageHeader header, ChunkSource read_chunk) {
  CO_ASSIGN_OR_RETURN(Image* const image, allocate_image(header));
  Result<> result = co_await write_image(*image, std::move(read_chunk));
  if (!result) {
    delete_image(header.name());
  }
  co_return result;
}

Task<Result<>> ImageManager::write_image(Image& image, ChunkSource read_chunk) {
  std::vector<LogId> log_ids(image.record.volume().log_ids().begin(), image.record.volume().log_ids().end());
  log_ids.push_back(LogId(image.record.import_log_id()));
  CO_RETURN_IF_ERROR(co_await logs_.create_logs(std::move(log_ids)));
  wire::GroupLayout layout = build_import_layout(inventory_, image.record);
  // This is the only acquisition of these logs, so they are empty.
  *layout.mutable_ownership_log()->mutable_known_end() = wire::encode_position({});
  for (wire::LogLayout& log : *layout.mutable_disks(0)->mutable_overlay()->mutable_logs()) {
    *log.mutable_known_end() = wire::encode_position({});
  }
  co_await inventory_.sync();
  ownership::OwnershipGroup ownership(context_.storage_pool, std::move(layout));
  TaskScope layout_updates;
  layout_updates.spawn(update_import_layout(inventory_, image.record, ownership));
  const auto run_step = [](Task<Result<>> step) {
    return run_with_timeout(std::move(step), kStorageTimeout, "a write of the image to storage");
  };
  CO_RETURN_IF_ERROR(co_await run_step(ownership.acquire_ownership(wire::OPEN_MODE_ACQUIRE)));

  ChunkWriter writer(ownership.get_disk(0));
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_chunk());
    if (!chunk) {
      break;
    }
    if (chunk->data().empty()) {
      continue;
    }
    inventory_.edit_without_saving(image).set_data_bytes(image.record.data_bytes() + chunk->data().size());
    CO_RETURN_IF_ERROR(co_await run_step(writer.write_chunk(std::move(*chunk))));
  }
  CO_RETURN_IF_ERROR(co_await run_step(writer.wait_for_commits(0)));
  const std::vector<wire::Position> positions = ownership.get_committed_positions(0);
  CO_RETURN_IF_ERROR(co_await run_step(ownership.detach_disks()));
  seal_image(image, positions);
  co_return {};
}

void ImageManager::seal_image(Image& image, const std::vector<wire::Position>& positions) {
  const auto batch = inventory_.begin_batch();
  *inventory_.edit_record(image)->mutable_volume()->mutable_sealed_positions() =
      wire::encode_positions(positions);
  logs_.delete_log(LogId(image.record.import_log_id()));
  if (const LogId log_id{image.record.volume().log_ids(0)}; logs_.find_live_log(log_id)) {
    tasks_.spawn(store_label(build_labeled_log_layout(inventory_, log_id)));
  }
}

// An export by volume ID has no record, and needs the sealed positions.
Task<> ImageManager::store_label(wire::LogLayout layout) {
  const repair::ReplicaCaller caller(context_.clients, layout);
  wire::SetLabelRequest request;
  request.set_label(layout.label());
  std::ignore = co_await repair::call_servers(
      wire::list_servers(layout.membership()),
      [&](const auto& server) { return caller.call(server, wire::kSetLabel, request); });
}

bool ImageManager::is_import_interrupted(const std::string& name) const {
  const auto entry = inventory_.images.find(name);
  return entry != inventory_.images.end() && !entry->second.is_complete() &&
         resolutions_.contains(VolumeId(entry->second.record.volume().id()));
}

Result<> ImageManager::abandon_import(const std::string& name) {
  if (is_import_interrupted(name)) {
    resolutions_.erase(VolumeId(inventory_.images.at(name).record.volume().id()));
    delete_image(name);
  } else if (inventory_.find_image(name)) {
    return make_error(ErrorCode::kUnavailable,
                      "the import of image {} had finished; repeat the command to recover it", name);
  }
  return {};
}

void ImageManager::delete_image(const std::string& name) {
  const auto batch = inventory_.begin_batch();
  const Image& image = inventory_.images.at(name);
  logs_.delete_volume(image.record.volume());
  logs_.delete_log(LogId(image.record.import_log_id()));
  inventory_.erase_image(name);
}

// If the import's ownership log is detached or deleted, all data was written, so the image is sealed unless
// that data is deleted.
Task<> ImageManager::resolve_interrupted_import(Image& image) {
  while (true) {
    // The probe of a log that is not created would be inconclusive.
    std::ignore = co_await logs_.create_logs({LogId(image.record.import_log_id())});
    const auto replies = co_await logs_.probe_log(LogId(image.record.import_log_id()));
    if (replies && !repair::ends_with_detachment(*replies)) {
      break;
    }
    if (replies || replies.error().code == ErrorCode::kNotFound) {
      const Result<> sealing = co_await seal_from_storage(image);
      if (sealing) {
        co_return;
      }
      if (sealing.error().code == ErrorCode::kNotFound) {
        break;
      }
    }
    co_await sleep_for(1s);
  }
  delete_image(image.record.name());
}

// Every record of a finished import is committed, so the most advanced replica of a quorum has the last one.
Task<Result<>> ImageManager::seal_from_storage(Image& image) {
  std::vector<wire::Position> positions;
  for (const LogId log_id : decode_ids<LogId>(image.record.volume().log_ids())) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await logs_.probe_log(log_id));
    positions.push_back(repair::get_most_advanced_position(replies));
    CO_RETURN_IF_ERROR(co_await logs_.create_logs({log_id}));
  }
  seal_image(image, positions);
  co_return {};
}

}  // namespace handoff::controller
