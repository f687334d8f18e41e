#include "controller/handlers/handler_support.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/storage/volume_export.h"

namespace handoff::controller {
namespace {

constexpr Duration kProgressInterval = 200ms;

v1::Image describe_image(const Image& image) {
  v1::Image description;
  description.set_name(image.record.name());
  description.set_size(image.record.volume().size());
  description.set_data_bytes(image.record.data_bytes());
  description.set_clone_count(image.clone_names.size());
  description.set_create_time_ns(image.record.create_time_ns());
  return description;
}

Task<Result<std::optional<v1::DataChunk>>> read_chunk(ApiStream& stream) {
  v1::ImportImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  if (request.finish()) {
    co_return std::nullopt;
  }
  if (!request.has_chunk()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "after its header, an import accepts only chunks and finish");
  }
  co_return std::move(*request.mutable_chunk());
}

Task<Result<>> import_image(LeadershipTerm& term, ApiStream& stream) {
  v1::ImportImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  CO_RETURN_IF_ERROR(
      co_await term.images.import_image(request.header(), std::bind_front(read_chunk, std::ref(stream))));
  const v1::Image description = describe_image(term.inventory.images.at(request.header().name()));
  co_await term.inventory.sync();
  co_return co_await stream.write_message(description);
}

Result<v1::ImageList> list_images(LeadershipTerm& term, const v1::ListRequest& request) {
  v1::ImageList list;
  fill_page(term.inventory.images, request.page_token(), list, [&](const Image& image) {
    return image.is_complete() ? &(*list.add_images() = describe_image(image)) : nullptr;
  });
  return list;
}

Result<v1::Image> get_image(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Image* const image, term.inventory.find_image(request.name()));
  return describe_image(*image);
}

Task<Result<wire::Empty>> delete_image(LeadershipTerm& term, const v1::NameRequest& request) {
  CO_RETURN_IF_ERROR(term.inventory.find_image(request.name()));
  CO_RETURN_IF_ERROR(co_await term.log_adopter.complete_inventory());
  CO_ASSIGN_OR_RETURN(const Image* const image, term.inventory.find_image(request.name()));
  if (!image->clone_names.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "image {} is the base of disk {}: clone_count={}",
                         request.name(), *image->clone_names.begin(), image->clone_names.size());
  }
  term.images.delete_image(request.name());
  co_return wire::Empty();
}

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

// Returns a layout whose volumes all have sealed_positions.
Task<Result<wire::DiskLayout>> prepare_export(LeadershipTerm& term, const v1::ExportVolumeRequest& request) {
  wire::DiskLayout layout;
  if (request.has_image()) {
    CO_ASSIGN_OR_RETURN(const Image* const image, term.inventory.find_image(request.image()));
    *layout.mutable_overlay() = build_volume_layout(term.inventory, image->record.volume());
    co_return layout;
  }
  CO_RETURN_IF_ERROR(co_await term.log_adopter.refresh_disk_size(request.disk()));
  CO_ASSIGN_OR_RETURN(const Disk* const disk, term.inventory.find_disk(request.disk()));
  layout = build_disk_layout(term.inventory, disk->record);
  Result<> result = co_await find_committed_positions(term.context, term.logs, *layout.mutable_overlay());
  if (!result && result.error().code == ErrorCode::kFailedPrecondition) {
    const auto group = co_await term.groups.lock_group(term.inventory.find_disk_group(request.disk()));
    if (group && !is_attached((*group)->record)) {
      CO_RETURN_IF_ERROR(co_await term.authority.force_detachment(**group));
      result = co_await find_committed_positions(term.context, term.logs, *layout.mutable_overlay());
    }
  }
  CO_RETURN_IF_ERROR(result);
  co_return layout;
}

Task<Result<>> export_volume(LeadershipTerm& term, ApiStream& stream) {
  v1::ExportVolumeRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  CO_ASSIGN_OR_RETURN(const wire::DiskLayout layout, co_await prepare_export(term, request));
  CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> ranges, decode_ranges(request, layout.overlay().size()));
  const ChunkSource read_volume = request.has_image()
                                      ? read_ranges(term.storage_pool, layout, ranges)
                                      : read_unchanged_ranges(term.storage_pool, term.logs, layout, ranges);
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<v1::DataChunk> chunk, co_await read_volume());
    if (!chunk) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await stream.write_message(*chunk));
  }
}

Task<Result<>> check_source_is_detached(LeadershipTerm& term, std::string disk_name) {
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await term.groups.lock_group(term.inventory.find_disk_group(disk_name)));
  if (group->record.has_vm() && (group->record.should_run() || is_attached(group->record))) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} belongs to vm {}; stop the vm first",
                         disk_name, group->get_name());
  }
  co_return co_await check_disk_is_detached(term, *group);
}

// The copy does not hold the group's lock, so it cannot delay the start of a VM.
Task<Result<>> create_image(LeadershipTerm& term, ApiStream& stream) {
  v1::CreateImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  CO_RETURN_IF_ERROR(co_await check_source_is_detached(term, request.disk()));
  v1::ExportVolumeRequest source;
  source.set_disk(request.disk());
  CO_ASSIGN_OR_RETURN(const wire::DiskLayout layout, co_await prepare_export(term, source));
  v1::ImageHeader header;
  header.set_name(request.name());
  header.set_size(layout.overlay().size());
  const ChunkSource read_disk =
      read_unchanged_ranges(term.storage_pool, term.logs, layout, {{0, header.size()}});

  v1::CreateImageProgress progress;
  progress.set_size(header.size());
  TimePoint next_report_time = get_time();
  const auto read_and_report = [&]() -> Task<Result<std::optional<v1::DataChunk>>> {
    if (get_time() >= next_report_time) {
      CO_RETURN_IF_ERROR(co_await stream.write_message(progress));
      next_report_time = get_time() + kProgressInterval;
    }
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_disk());
    if (chunk) {
      progress.set_offset(chunk->offset() + chunk->data().size());
      progress.set_data_bytes(progress.data_bytes() + chunk->data().size());
    }
    co_return std::move(chunk);
  };
  CO_RETURN_IF_ERROR(co_await term.images.import_image(header, read_and_report));
  progress.set_offset(header.size());
  *progress.mutable_image() = describe_image(term.inventory.images.at(request.name()));
  co_await term.inventory.sync();
  co_return co_await stream.write_message(progress);
}

}  // namespace

void add_image_methods(ApiRouter& router) {
  router.add_streaming_method("ImportImage", import_image);
  router.add_streaming_method("CreateImage", create_image);
  router.add_method("ListImages", list_images);
  router.add_method("GetImage", get_image);
  router.add_method("DeleteImage", delete_image);
  router.add_streaming_method("ExportVolume", export_volume);
}

}  // namespace handoff::controller
