// The methods for images, and those that stream the data of a volume.

#include "controller/handlers/export_source.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/layer_chain.h"
#include "controller/storage/volume_usage.h"

namespace handoff::controller {
namespace {

constexpr Duration kProgressInterval = 200ms;

size_t count_clones(const Inventory& inventory, const Image& image) {
  return image.clone_names.size() + list_readers(inventory, image.layer_ids).disk_names.size();
}

v1::Image describe_image(const Inventory& inventory, const Image& image) {
  v1::Image description;
  description.set_name(image.record.name());
  description.set_size(image.record.volume().size());
  description.set_data_bytes(image.record.data_bytes());
  description.set_clone_count(count_clones(inventory, image));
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
  co_return describe_image(term.inventory, term.inventory.images.at(header.name())).SerializeAsString();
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
  co_return describe_image(term.inventory, *image).SerializeAsString();
}

// The data becomes a layer, and the batch that seals it adds the disk.
Task<Result<std::string>> write_imported_disk(LeadershipTerm& term, ApiStream& stream,
                                              v1::ImageHeader header) {
  Inventory& inventory = term.inventory;
  const uint64_t size = header.size() > kMaxDiskSize ? header.size() : align_up(header.size(), kSectorSize);
  CO_RETURN_IF_ERROR(check_disk_name_is_unused(inventory, header.name()));
  CO_RETURN_IF_ERROR(validate_disk_size(size));
  CO_RETURN_IF_ERROR(check_overcommit(term.context, size));
  stored::Layer prototype;
  prototype.set_disk(header.name());
  v1::Disk description;
  const auto add_disk = [&](Layer& layer) -> Result<> {
    ASSIGN_OR_RETURN(const Disk* const disk,
                     add_disk_records(term, header.name(), size, {.layer_id = layer.get_id()}));
    inventory.edit_record(layer)->set_disk_id(get_disk_id(disk->record));
    description = describe_disk(inventory, *disk);
    return {};
  };
  uint64_t data_bytes = 0;
  const auto read_and_count = [&]() -> Task<Result<std::optional<v1::DataChunk>>> {
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_chunk(stream));
    data_bytes += chunk ? align_up(chunk->data().size(), kSectorSize) : 0;
    co_return std::move(chunk);
  };
  CO_RETURN_IF_ERROR(co_await term.layer_writer.write_layer(prototype, size, read_and_count, add_disk));
  description.set_used_bytes(data_bytes);
  co_return description.SerializeAsString();
}

Task<Result<std::string>> receive_disk(LeadershipTerm& term, ApiStream& stream, v1::ImageHeader header) {
  CO_ASSIGN_OR_RETURN(std::string response, co_await term.disk_creations.run_exclusively(
                                                header.name(), write_imported_disk(term, stream, header)));
  // After a failure, the first use of the disk creates them.
  std::ignore = co_await term.logs.create_logs(
      decode_ids<LogId>(term.inventory.disks.at(header.name()).record.volume().log_ids()));
  co_return std::move(response);
}

Task<Result<>> import_disk(LeadershipTerm& term, ApiStream& stream) {
  v1::ImportImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  co_return co_await serve_stream_command<v1::Disk>(term, stream, "ImportDisk", request.header(),
                                                    receive_disk(term, stream, request.header()));
}

// The import has held the lock of the name, so no other command has given such a disk a layer since its
// start.
Task<Result<std::string>> resume_disk_import(LeadershipTerm& term, CommandAttempt& attempt) {
  const v1::Command& command = attempt.get_record().status();
  if (const auto disk = term.inventory.find_disk(command.name())) {
    const std::vector<const Layer*> chain = list_chain(term.inventory, (*disk)->record);
    if (!chain.empty() && (*disk)->record.create_time_ns() >= command.start_time_ns() &&
        chain.back()->record.create_time_ns() >= command.start_time_ns() &&
        chain.back()->record.disk_id() == get_disk_id((*disk)->record)) {
      co_return describe_disk(term.inventory, **disk).SerializeAsString();
    }
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "a failover interrupted the import of disk {}",
                       command.name());
}

Result<v1::ImageList> list_images(LeadershipTerm& term, const v1::ListRequest& request) {
  v1::ImageList list;
  fill_page(term.inventory.images, request.page_token(), list, [&](const Image& image) {
    return image.is_complete() ? &(*list.add_images() = describe_image(term.inventory, image)) : nullptr;
  });
  return list;
}

Result<v1::Image> get_image(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Image* const image, resolve_image(term.inventory, request.name()));
  return describe_image(term.inventory, *image);
}

Result<VolumeId> check_image_is_unreferenced(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Image* const image, resolve_image(term.inventory, request.name()));
  if (!image->clone_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "image {} is the base of disk {}: clone_count={}",
                      request.name(), *image->clone_names.begin(), image->clone_names.size());
  }
  if (!image->layer_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "image {} is the base of {}: clone_count={}",
                      request.name(), describe_reader(term.inventory, *image->layer_ids.begin()),
                      count_clones(term.inventory, *image));
  }
  return VolumeId(image->record.volume().id());
}

Task<Result<wire::Empty>> delete_image(LeadershipTerm& term, const v1::NameRequest& request) {
  CO_ASSIGN_OR_RETURN(const VolumeId volume_id, check_image_is_unreferenced(term, request));
  if (const Result<> unread = co_await term.unrecorded_readers.check_image_is_unread(volume_id); !unread) {
    co_return make_error(unread.error().code, "cannot delete image {}: {}", request.name(),
                         unread.error().message);
  }
  CO_ASSIGN_OR_RETURN(const VolumeId current_id, check_image_is_unreferenced(term, request));
  if (current_id != volume_id) {
    co_return make_error(ErrorCode::kNotFound, "image {} was deleted and imported again", request.name());
  }
  term.images.delete_image(request.name());
  co_return wire::Empty();
}

Task<Result<>> export_volume(LeadershipTerm& term, ApiStream& stream) {
  v1::ExportVolumeRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  CO_ASSIGN_OR_RETURN(const auto source, co_await ExportSource::open(term, std::move(request)));
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<v1::DataChunk> chunk, co_await source->read_chunk());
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
  CO_RETURN_IF_ERROR(check_vm_is_stopped(*group, disk_name));
  co_return co_await check_disk_is_detached(term, *group);
}

std::string serialize_final_progress(const LeadershipTerm& term, const Image& image) {
  v1::CreateImageProgress progress;
  progress.set_size(image.record.volume().size());
  progress.set_offset(progress.size());
  progress.set_data_bytes(image.record.data_bytes());
  *progress.mutable_image() = describe_image(term.inventory, image);
  return progress.SerializeAsString();
}

// The copy does not hold the group's lock, so it cannot delay the start of a VM.
Task<Result<std::string>> copy_disk(LeadershipTerm& term, ApiStream& stream, v1::CreateImageRequest request) {
  CO_RETURN_IF_ERROR(co_await check_source_is_detached(term, request.disk()));
  v1::ExportVolumeRequest export_request;
  export_request.set_disk(request.disk());
  CO_ASSIGN_OR_RETURN(const auto source, co_await ExportSource::open(term, std::move(export_request)));
  v1::ImageHeader header;
  header.set_name(request.name());
  header.set_size(source->get_size());

  v1::CreateImageProgress progress;
  progress.set_size(header.size());
  TimePoint next_report_time = get_time();
  const auto read_and_report = [&]() -> Task<Result<std::optional<v1::DataChunk>>> {
    if (get_time() >= next_report_time) {
      CO_RETURN_IF_ERROR(co_await stream.write_message(progress));
      next_report_time = get_time() + kProgressInterval;
    }
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await source->read_chunk());
    if (chunk) {
      progress.set_offset(chunk->offset() + chunk->data().size());
      progress.set_data_bytes(progress.data_bytes() + chunk->data().size());
    }
    co_return std::move(chunk);
  };
  CO_RETURN_IF_ERROR(co_await term.images.import_image(header, read_and_report));
  co_return serialize_final_progress(term, term.inventory.images.at(request.name()));
}

Task<Result<>> create_image(LeadershipTerm& term, ApiStream& stream) {
  v1::CreateImageRequest request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  co_return co_await serve_stream_command<v1::CreateImageProgress>(term, stream, "CreateImage", request,
                                                                   copy_disk(term, stream, request));
}

Task<Result<std::string>> resume_image_creation(LeadershipTerm& term, CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const Image* const image, find_imported_image(term, attempt));
  co_return serialize_final_progress(term, *image);
}

}  // namespace

void add_image_methods(ApiRouter& router) {
  router.add_streaming_method("ImportImage", import_image);
  router.add_resumption("ImportImage", resume_import);
  router.add_streaming_method("ImportDisk", import_disk);
  router.add_resumption("ImportDisk", resume_disk_import);
  router.add_streaming_method("CreateImage", create_image);
  router.add_resumption("CreateImage", resume_image_creation);
  router.add_method("ListImages", list_images);
  router.add_method("GetImage", get_image);
  router.add_method("DeleteImage", delete_image);
  router.add_streaming_method("ExportVolume", export_volume);
}

}  // namespace handoff::controller
