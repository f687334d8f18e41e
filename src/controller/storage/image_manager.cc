#include "controller/storage/image_manager.h"

#include "base/common/names.h"
#include "base/common/ranges.h"
#include "base/common/units.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/layouts.h"
#include "controller/storage/chunk_writer.h"
#include "protocol/methods/repair_methods.h"
#include "replication/repair/repair.h"

namespace handoff::controller {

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
  ASSIGN_OR_RETURN(
      *record.mutable_volume(),
      logs_.allocate_volume(prototype, align_up(header.size(), kSectorSize), kImageSegmentSize,
                            std::min<uint64_t>(inventory_.servers.size(), wire::kMaxLogsPerImage)));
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
  const auto read_and_count = [&]() -> Task<Result<std::optional<v1::DataChunk>>> {
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_chunk());
    if (chunk) {
      inventory_.edit_without_saving(image).set_data_bytes(image.record.data_bytes() + chunk->data().size());
    }
    co_return std::move(chunk);
  };
  CO_ASSIGN_OR_RETURN(const std::vector<wire::Position> positions,
                      co_await write_new_volume(context_, logs_, image.record.volume(),
                                                LogId(image.record.import_log_id()), read_and_count));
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
    const auto batch = inventory_.begin_batch();
    // The lost transactions may have finished the import, and cloned the image.
    if (const stored::Image& record = inventory_.images.at(name).record; record.needs_confirmation()) {
      logs_.forget_logs(record.volume().log_ids());
    }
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
