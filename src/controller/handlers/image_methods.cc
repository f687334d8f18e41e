#include "base/io/combinators.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/storage/stored_volumes.h"
#include "controller/storage/volume_export.h"

namespace handoff::controller {
namespace {

constexpr Duration kProgressInterval = 200ms;
constexpr Duration kLayoutUpdateInterval = 1s;

v1::Image describe_image(const Image& image) {
  v1::Image description;
  description.set_name(image.record.name());
  description.set_size(image.record.volume().size());
  description.set_data_bytes(image.record.data_bytes());
  description.set_clone_count(image.clone_names.size());
  description.set_create_time_ns(image.record.create_time_ns());
  description.set_needs_confirmation(image.record.needs_confirmation());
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

Task<Result<std::string>> receive_image(LeadershipTerm& term, ApiStream& stream, v1::ImageHeader header) {
  CO_RETURN_IF_ERROR(
      co_await term.images.import_image(header, std::bind_front(read_chunk, std::ref(stream))));
  co_return describe_image(term.inventory.images.at(header.name())).SerializeAsString();
}

// Runs the only attempt of a command that needs its client, and sends the outcome.
template <typename Response>
Task<Result<>> serve_stream_command(LeadershipTerm& term, ApiStream& stream, std::string method_name,
                                    const google::protobuf::Message& request,
                                    Task<Result<std::string>> attempt) {
  CO_ASSIGN_OR_RETURN(CommandRequest command, make_command_request(stream, method_name, request));
  CO_ASSIGN_OR_RETURN(const std::string outcome,
                      co_await term.commands.run_stream(std::move(command), std::move(attempt)));
  Response response;
  response.ParseFromString(outcome);
  co_return co_await stream.write_message(response);
}

Task<Result<>> import_image(LeadershipTerm& term, ApiStream& stream) {
  v1::ImportImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  co_return co_await serve_stream_command<v1::Image>(term, stream, "ImportImage", request.header(),
                                                     receive_image(term, stream, request.header()));
}

// The ImageManager completes or deletes an import that a failover has interrupted.
Result<const Image*> find_imported_image(const LeadershipTerm& term, const CommandAttempt& attempt) {
  const v1::Command& command = attempt.get_record().status();
  const auto image = term.inventory.images.find(command.name());
  if (image == term.inventory.images.end() ||
      image->second.record.create_time_ns() < command.start_time_ns()) {
    return make_error(ErrorCode::kFailedPrecondition, "a failover interrupted the import of image {}",
                      command.name());
  }
  if (!image->second.is_complete()) {
    return make_error(ErrorCode::kPending, "the controller checks whether the import has finished");
  }
  return &image->second;
}

Task<Result<std::string>> resume_import(LeadershipTerm& term, CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const Image* const image, find_imported_image(term, attempt));
  co_return describe_image(*image).SerializeAsString();
}

Result<v1::ImageList> list_images(LeadershipTerm& term, const v1::ListRequest& request) {
  v1::ImageList list;
  fill_page(term.inventory.images, request.page_token(), list, [&](const Image& image) {
    return image.is_complete() ? &(*list.add_images() = describe_image(image)) : nullptr;
  });
  return list;
}

Result<v1::Image> get_image(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Image* const image, resolve_image(term.inventory, request.name()));
  return describe_image(*image);
}

Result<wire::Empty> delete_image(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Image* const image, resolve_image(term.inventory, request.name()));
  if (!image->clone_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "image {} is the base of disk {}: clone_count={}",
                      request.name(), *image->clone_names.begin(), image->clone_names.size());
  }
  term.images.delete_image(request.name());
  return wire::Empty();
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
  if (request.has_volume_id()) {
    CO_ASSIGN_OR_RETURN(StoredVolume volume,
                        co_await find_stored_volume(term.context, VolumeId(request.volume_id())));
    wire::VolumeLayout& overlay = *volume.layout.mutable_overlay();
    if (overlay.sealed_positions().empty()) {
      CO_ASSIGN_OR_RETURN(*overlay.mutable_sealed_positions(),
                          co_await probe_volume_ends(term.context, overlay, request.accepts_data_loss()));
    }
    co_return std::move(volume.layout);
  }
  if (!term.catalog.is_verified()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the name may belong to another volume by now, so export by --volume-id: {}",
                         term.inventory.check_writable().error().message);
  }
  if (request.has_image()) {
    CO_ASSIGN_OR_RETURN(const Image* const image, resolve_image(term.inventory, request.image()));
    *layout.mutable_overlay() = build_volume_layout(term.inventory, image->record.volume());
    co_return layout;
  }
  CO_ASSIGN_OR_RETURN(const Disk* const disk, resolve_disk(term.inventory, request.disk()));
  layout = build_disk_layout(term.inventory, disk->record);
  Result<> result = co_await find_committed_positions(term.context, term.logs, *layout.mutable_overlay());
  if (!result && result.error().code == ErrorCode::kFailedPrecondition) {
    const auto group =
        co_await term.groups.lock_group(term.inventory.find_disk_group(request.disk()), kShortLockTimeout);
    if (group && !is_attached((*group)->record)) {
      CO_RETURN_IF_ERROR(co_await term.authority.force_detachment(**group));
      result = co_await find_committed_positions(term.context, term.logs, *layout.mutable_overlay());
    }
  }
  CO_RETURN_IF_ERROR(result);
  co_return layout;
}

// Adds the first log without a quorum to the message of a read that has timed out.
Task<Error> explain_read_timeout(LeadershipTerm& term, const wire::DiskLayout& layout, Error error) {
  for (const wire::VolumeLayout* volume : {&layout.base(), &layout.overlay()}) {
    std::vector<Task<Result<repair::ReplicaReplies>>> probes;
    for (const wire::LogLayout& log : volume->logs()) {
      probes.push_back(term.logs.probe_log(LogId(log.log_id())));
    }
    for (int index = 0; const auto& replies : co_await collect_results(std::move(probes))) {
      if (const auto log = term.logs.find_live_log(LogId(volume->logs(index++).log_id())); log && !replies) {
        error.message += fmt::format("; {} is unavailable: {}", describe_log(term.inventory, (*log)->record),
                                     replies.error().message);
        co_return error;
      }
    }
  }
  co_return error;
}

// All replicas of a log can move, or change their addresses, between two reads.
Task<> update_export_layout(LeadershipTerm& term, wire::VolumeLayout layout) {
  while (true) {
    co_await sleep_for(kLayoutUpdateInterval);
    for (wire::LogLayout& log : *layout.mutable_logs()) {
      if (term.logs.find_live_log(LogId(log.log_id()))) {
        log = build_log_layout(term.inventory, LogId(log.log_id()));
      }
    }
    co_await term.inventory.sync();
    // The pool applies the layout to the volume that it shares with the export.
    term.storage_pool.open_image(layout);
  }
}

// Returns the chunks of one state of the volume. `layout` is the result of prepare_export for `request`.
// Both, and layout_updates, must outlive the result.
ChunkSource open_export(LeadershipTerm& term, const v1::ExportVolumeRequest& request,
                        const wire::DiskLayout& layout, const std::vector<ByteRange>& ranges,
                        TaskScope& layout_updates) {
  layout_updates.spawn(update_export_layout(term, layout.overlay()));
  if (layout.has_base()) {
    layout_updates.spawn(update_export_layout(term, layout.base()));
  }
  const ChunkSource read_volume =
      read_ranges(term.storage_pool, term.images.get_export_read_slots(), layout, ranges);
  ChunkSource source = [&term, &layout, read_volume]() -> Task<Result<std::optional<v1::DataChunk>>> {
    auto chunk = co_await read_volume();
    if (!chunk && chunk.error().code == ErrorCode::kTimeout) {
      co_return Failure(co_await explain_read_timeout(term, layout, chunk.error()));
    }
    co_return std::move(chunk);
  };
  if (request.has_image()) {
    return source;
  }
  return add_change_check(std::move(source), [&term, &request, &layout] {
    return request.has_volume_id()
               ? check_ends_are_unchanged(term.context, layout.overlay(), request.accepts_data_loss())
               : check_volume_is_unchanged(term.logs, layout.overlay());
  });
}

Task<Result<>> export_volume(LeadershipTerm& term, ApiStream& stream) {
  v1::ExportVolumeRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  CO_ASSIGN_OR_RETURN(const wire::DiskLayout layout, co_await prepare_export(term, request));
  CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> ranges, decode_ranges(request, layout.overlay().size()));
  TaskScope layout_updates;
  const ChunkSource read_volume = open_export(term, request, layout, ranges, layout_updates);
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<v1::DataChunk> chunk, co_await read_volume());
    if (!chunk) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await stream.write_message(*chunk));
  }
}

Task<Result<>> check_source_is_detached(LeadershipTerm& term, std::string disk_name) {
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await term.groups.lock_group(term.inventory.find_disk_group(disk_name), kShortLockTimeout));
  if (group->record.has_vm() && (group->record.should_run() || is_attached(group->record))) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} belongs to vm {}; stop the vm first",
                         disk_name, group->get_name());
  }
  co_return co_await check_disk_is_detached(term, *group);
}

std::string serialize_final_progress(const Image& image) {
  v1::CreateImageProgress progress;
  progress.set_size(image.record.volume().size());
  progress.set_offset(progress.size());
  progress.set_data_bytes(image.record.data_bytes());
  *progress.mutable_image() = describe_image(image);
  return progress.SerializeAsString();
}

// The copy does not hold the group's lock, so it cannot delay the start of a VM.
Task<Result<std::string>> copy_disk(LeadershipTerm& term, ApiStream& stream, v1::CreateImageRequest request) {
  CO_RETURN_IF_ERROR(co_await check_source_is_detached(term, request.disk()));
  v1::ExportVolumeRequest source;
  source.set_disk(request.disk());
  CO_ASSIGN_OR_RETURN(const wire::DiskLayout layout, co_await prepare_export(term, source));
  v1::ImageHeader header;
  header.set_name(request.name());
  header.set_size(layout.overlay().size());
  TaskScope layout_updates;
  const ChunkSource read_disk = open_export(term, source, layout, {{0, header.size()}}, layout_updates);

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
  co_return serialize_final_progress(term.inventory.images.at(request.name()));
}

Task<Result<>> create_image(LeadershipTerm& term, ApiStream& stream) {
  v1::CreateImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  co_return co_await serve_stream_command<v1::CreateImageProgress>(term, stream, "CreateImage", request,
                                                                   copy_disk(term, stream, request));
}

Task<Result<std::string>> resume_image_creation(LeadershipTerm& term, CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const Image* const image, find_imported_image(term, attempt));
  co_return serialize_final_progress(*image);
}

}  // namespace

void add_image_methods(ApiRouter& router) {
  router.add_streaming_method("ImportImage", import_image);
  router.add_resumption("ImportImage", resume_import);
  router.add_streaming_method("CreateImage", create_image);
  router.add_resumption("CreateImage", resume_image_creation);
  router.add_method("ListImages", list_images);
  router.add_method("GetImage", get_image);
  router.add_method("DeleteImage", delete_image);
  router.add_streaming_method("ExportVolume", export_volume);
}

}  // namespace handoff::controller
