#include "cli/commands/file_transfer.h"

#include <charconv>

#include "base/common/units.h"
#include "cli/client/image_format.h"
#include "cli/commands/snapshot_commands.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/progress_display.h"

namespace handoff::cli {
namespace {

client::TransferCallback make_progress_callback(ProgressDisplay& display, const std::string& activity) {
  catch_interrupts();
  return [&display, activity](const client::TransferProgress& progress) {
    display.update_status(
        fmt::format("{}: {}% of {}, {} of data", activity, progress.offset * 100 / progress.size,
                    format_size(progress.size), format_size(progress.data_bytes)),
        {format_progress_bar(progress.offset, progress.size)});
    return check_interrupt();
  };
}

template <typename Response>
Result<Output> import_file(Result<Response> (*import_volume)(const client::ApiClient&,
                                                             const client::ImportOptions&),
                           Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  const std::string name = invocation.get_string("NAME");
  ProgressDisplay display;
  const client::ImportOptions options{
      .name = name,
      .path = invocation.get_string("FILE"),
      .format = invocation.get_string("--format"),
      .report_progress = make_progress_callback(display, "importing " + name)};
  ASSIGN_OR_RETURN(const Response response, import_volume(*client, options));
  return Output(response).hide_in_text({"layout"});
}

Parameters make_import_parameters(const std::string& noun) {
  return {make_name_parameter(noun),
          {"FILE", kPathType, "Regular file or block device", Arity::kRequired},
          {"--format", make_choice_type(client::list_image_formats()),
           "Format of FILE (default: by its extension, or else raw)"}};
}

Result<Output> create_image(Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  v1::CreateImageRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_disk(invocation.get_string("--disk"));
  ProgressDisplay display;
  ASSIGN_OR_RETURN(
      const v1::Image image,
      client::create_image(*client, request, make_progress_callback(display, "copying " + request.disk())));
  return Output(image);
}

Parameters make_export_parameters(Parameter source) {
  return {std::move(source),
          {"FILE", kPathType, "Output file; it appears only when complete", Arity::kRequired},
          {"--format", make_choice_type({"raw", "qcow2"}),
           "Format of FILE (default: by its extension, or else raw)"},
          {"--force", kFlagType, "Replace FILE if it exists"}};
}

Result<Output> export_volume(client::VolumeKind kind, Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  const bool has_volume_id = kind == client::VolumeKind::kVolumeId;
  const std::string name = invocation.get_string(has_volume_id ? "--volume-id" : "NAME");
  ProgressDisplay display;
  const client::ExportOptions options{
      .kind = kind,
      .name = name,
      .since_snapshot = kind == client::VolumeKind::kSnapshot ? invocation.get_string("--since") : "",
      .volume_id = has_volume_id ? *parse_volume_id(name) : 0,
      .accepts_data_loss = has_volume_id && invocation.has_argument("--accept-data-loss"),
      .path = invocation.get_string("FILE"),
      .format = invocation.get_string("--format"),
      .may_overwrite = invocation.has_argument("--force"),
      .report_progress = make_progress_callback(display, "exporting " + name)};
  const Result<client::TransferProgress> result = client::export_volume(*client, options);
  if (!result && result.error().code == ErrorCode::kAlreadyExists) {
    return make_error(ErrorCode::kAlreadyExists, "{}; --force replaces it", result.error().message);
  }
  RETURN_IF_ERROR(result);
  Output output;
  output.set_field(has_volume_id ? "volume_id" : "name", name)
      .set_field("file", options.path)
      .set_field("size", result->size)
      .set_field("data_bytes", result->data_bytes);
  if (!options.since_snapshot.empty()) {
    output.set_field("zero_bytes", result->zero_bytes).set_field("since", options.since_snapshot);
  }
  return output;
}

}  // namespace

Result<uint64_t> parse_volume_id(const std::string& text) {
  constexpr size_t kDigitCount = 16;
  uint64_t volume_id = 0;
  const char* const end = text.data() + text.size();
  if (text.size() != kDigitCount || std::from_chars(text.data(), end, volume_id, 16).ptr != end) {
    return make_error(ErrorCode::kInvalidArgument, "a volume ID has {} hexadecimal digits", kDigitCount);
  }
  return volume_id;
}

Command make_image_import_command() {
  return {.verb = "import",
          .help = "Copy a file into storage as an immutable base image",
          .parameters = make_import_parameters("image"),
          .examples = {"debian-12 debian-12.qcow2", "backup /dev/vg0/root --format raw"},
          .run = std::bind_front(import_file<v1::Image>, client::import_image),
          .notes =
              "Holes and zero blocks use no space. An image that is damaged, is in use or refers to other\n"
              "files is refused. So is, without --format, one whose signature contradicts its name."};
}

Command make_disk_import_command() {
  return {
      .verb = "import",
      .help = "Copy a file into a new disk that depends on no image",
      .parameters = make_import_parameters("disk"),
      .examples = {"restored monday.qcow2"},
      .run = std::bind_front(import_file<v1::Disk>, client::import_disk),
      .notes = "The disk appears only when it is complete. It accepts the files that 'image import' does."};
}

Command make_image_create_command() {
  return {
      .verb = "create",
      .help = "Copy a detached disk into an immutable base image",
      .parameters = {make_name_parameter("image"),
                     {"--disk", kNameType, "A detached disk, or a disk of a stopped VM", Arity::kRequired}},
      .examples = {"web-template --disk web-root"},
      .run = create_image,
      .notes =
          "The image depends on neither the disk nor its base. The copy fails if the disk is "
          "attached\nmeanwhile."};
}

Command make_export_command(const ObjectKind& object_kind, client::VolumeKind volume_kind) {
  return {.verb = "export",
          .help = "Write the contents to a sparse raw or qcow2 file",
          .parameters = make_export_parameters(make_name_parameter(object_kind.noun)),
          .examples = {fmt::format("{0} {0}.raw", object_kind.example_key)},
          .run = std::bind_front(export_volume, volume_kind),
          .notes =
              volume_kind == client::VolumeKind::kDisk
                  ? "It has every flushed write of an attached disk, and fails if the disk changes meanwhile."
                  : ""};
}

Command make_snapshot_export_command() {
  return {.verb = "export",
          .help = "Write one disk of a snapshot, or only its changes, to a raw or qcow2 file",
          .parameters = concatenate_parameters(
              make_export_parameters({"NAME", make_snapshot_selector_type(),
                                      "Name of the snapshot; NAME/DISK if it has several disks",
                                      Arity::kRequired}),
              {{"--since", make_snapshot_selector_type(),
                "Write a qcow2 file of the changes since this snapshot"}}),
          .examples = {"monday monday.qcow2", "tuesday tuesday.qcow2 --since monday",
                       "nightly/web-root root.raw"},
          .run = std::bind_front(export_volume, client::VolumeKind::kSnapshot),
          .notes =
              "A file of changes is the whole disk once it has a backing file:\n"
              "  qemu-img rebase -u -b monday.qcow2 -F qcow2 tuesday.qcow2"};
}

Command make_volume_export_command() {
  return {.verb = "export",
          .help = "Write a disk or an image to a file, also if the catalog lacks its record",
          .parameters = concatenate_parameters(
              make_export_parameters({"--volume-id", make_value_type("ID", parse_volume_id),
                                      "From 'storage list-unrecorded' or 'catalog show'", Arity::kRequired}),
              {{"--accept-data-loss", kFlagType, "Export what remains of logs without a quorum"}}),
          .examples = {"--volume-id 3f9c2a51d07be864 saved.raw"},
          .run = std::bind_front(export_volume, client::VolumeKind::kVolumeId),
          .notes = "It fails if the volume changes meanwhile."};
}

}  // namespace handoff::cli
