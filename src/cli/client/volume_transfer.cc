#include "cli/client/volume_transfer.h"

#include <fmt/ranges.h>
#include <grpcpp/channel.h>

#include <cstring>

#include "api/controller.grpc.pb.h"
#include "api/status.h"
#include "base/common/names.h"
#include "base/common/units.h"
#include "cli/client/image_format.h"
#include "cli/client/image_sink.h"
#include "cli/client/image_source.h"

namespace handoff::client {
namespace {

constexpr uint64_t kChunkSize = kMiB;
constexpr Duration kMessageTimeout = 5min;
// The controller ends an idle import, so a range of zeros is reported with empty chunks.
constexpr Duration kMaxIdleDuration = 1s;
constexpr Duration kCancellationTimeout = 5s;

// A streaming call has no overall deadline. Instead, each of its operations has a timeout.
class StreamingCall {
 public:
  StreamingCall(const ApiClient& client, std::shared_ptr<grpc::Channel> leader, uint64_t command_id = 0)
      : client_(client), leader_(std::move(leader)) {
    add_metadata(context_, command_id);
  }

  grpc::ClientContext* get_context() { return &context_; }
  grpc::CompletionQueue* get_queue() { return &queue_; }

  // Waits for the operation that was just started. Returns false if the stream has ended.
  bool wait_for_operation() {
    const TimePoint deadline = TimePoint::clock::now() + kMessageTimeout;
    const Result<bool> is_ok = wait_for_completion(context_, queue_, [&]() -> Result<> {
      if (TimePoint::clock::now() > deadline) {
        return make_error(ErrorCode::kTimeout, "the controller did not respond for {}",
                          format_duration(kMessageTimeout));
      }
      return client_.check_is_not_replaced(leader_);
    });
    if (!is_ok) {
      cancel_call(is_ok.error());
    }
    return is_ok.value_or(false);
  }

  void cancel_call(Error cause) {
    cancellation_cause_ = cancellation_cause_.value_or(std::move(cause));
    context_.TryCancel();
  }

  // Precondition: the start of `reader` is the only operation so far.
  template <typename Message>
  Result<> read_stream(grpc::ClientAsyncReader<Message>& reader, const auto& consume_message) {
    Message message;
    for (bool is_open = wait_for_operation(); is_open;) {
      reader.Read(&message, this);
      is_open = wait_for_operation();
      if (const Result<> consumed = is_open ? consume_message(message) : Result<>(); !consumed) {
        cancel_call(consumed.error());
        break;
      }
    }
    return finish_stream(reader);
  }

  Result<> finish_stream(auto& stream) {
    grpc::Status status;
    stream.Finish(&status, this);
    wait_for_operation();
    if (!cancellation_cause_ && status.error_code() == grpc::StatusCode::UNAVAILABLE) {
      return make_error(ErrorCode::kUnavailable, "the transfer through the controller was interrupted: {}",
                        status.error_message());
    }
    return cancellation_cause_ ? Failure(*cancellation_cause_) : api::decode_status(status);
  }

 private:
  const ApiClient& client_;
  const std::shared_ptr<grpc::Channel> leader_;
  grpc::CompletionQueue queue_;
  grpc::ClientContext context_;
  std::optional<Error> cancellation_cause_;
};

bool is_all_zero(std::string_view data) {
  return data.front() == '\0' && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0;
}

// Returns the maximal runs of blocks that contain a nonzero byte, relative to the start of `data`.
std::vector<ByteRange> find_nonzero_ranges(std::string_view data) {
  std::vector<ByteRange> ranges;
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    const std::string_view block = data.substr(offset, kBlockSize);
    if (is_all_zero(block)) {
      continue;
    }
    if (ranges.empty() || ranges.back().end() != offset) {
      ranges.push_back({offset, 0});
    }
    ranges.back().length += block.size();
  }
  return ranges;
}

// Passes the nonzero parts of `data` to write_data(offset, bytes), and advances `progress` past it.
Result<> copy_nonzero_data(uint64_t offset, std::string_view data, TransferProgress& progress,
                           const auto& write_data) {
  for (const ByteRange& range : find_nonzero_ranges(data)) {
    RETURN_IF_ERROR(write_data(offset + range.offset, data.substr(range.offset, range.length)));
    progress.data_bytes += range.length;
  }
  progress.offset = offset + data.size();
  return {};
}

template <typename Response>
class ImageUpload {
 public:
  // start_call is the method of the stub that method_name names.
  ImageUpload(const ApiClient& client, const std::shared_ptr<grpc::Channel>& channel, uint64_t command_id,
              std::string_view method_name, auto start_call)
      : stub_(channel),
        method_name_(method_name),
        command_id_(command_id),
        call_(client, channel, command_id),
        writer_((stub_.*start_call)(call_.get_context(), &response_, call_.get_queue(), &call_)),
        is_open_(call_.wait_for_operation()) {}

  Result<Response> upload_image(ImageSource& source, const ImportOptions& options) {
    // If the controller ended the stream, its status has the reason.
    if (const Result<> sent = send_requests(source, options); !sent && is_open_) {
      call_.cancel_call(sent.error());
    }
    const Result<> result = call_.finish_stream(*writer_);
    if (!result && has_sent_finish_ &&
        (is_transient(result.error()) || result.error().code == ErrorCode::kCancelled)) {
      return make_unknown_outcome_error(method_name_, command_id_, result.error());
    }
    RETURN_IF_ERROR(result);
    return response_;
  }

 private:
  Result<> send_request(const v1::ImportImageRequest& request) {
    last_send_time_ = TimePoint::clock::now();
    if (is_open_) {
      writer_->Write(request, &call_);
      is_open_ = call_.wait_for_operation();
    }
    return is_open_ ? Result<>() : make_error(ErrorCode::kUnavailable, "the controller ended the import");
  }

  Result<> send_chunk(uint64_t offset, std::string_view data) {
    v1::ImportImageRequest request;
    request.mutable_chunk()->set_offset(offset);
    request.mutable_chunk()->set_data(std::string(data));
    return send_request(request);
  }

  Result<> send_requests(ImageSource& source, const ImportOptions& options) {
    v1::ImportImageRequest request;
    request.mutable_header()->set_name(options.name);
    request.mutable_header()->set_size(source.get_size());
    RETURN_IF_ERROR(send_request(request));
    for (TransferProgress progress{.size = source.get_size()}; progress.offset < progress.size;) {
      ASSIGN_OR_RETURN(progress.offset, source.find_next_data(progress.offset));
      if (progress.offset < progress.size) {
        const uint64_t offset = align_down(progress.offset, kBlockSize);
        ASSIGN_OR_RETURN(const Buffer data,
                         source.read_range({offset, std::min(kChunkSize, progress.size - offset)}));
        RETURN_IF_ERROR(copy_nonzero_data(offset, data.as_string_view(), progress,
                                          std::bind_front(&ImageUpload::send_chunk, this)));
      }
      if (progress.offset < progress.size && TimePoint::clock::now() > last_send_time_ + kMaxIdleDuration) {
        RETURN_IF_ERROR(send_chunk(progress.offset, ""));
      }
      RETURN_IF_ERROR(options.report_progress(progress));
    }
    RETURN_IF_ERROR(source.check_is_unchanged());
    request.set_finish(true);
    has_sent_finish_ = is_open_;
    return send_request(request);
  }

  v1::Controller::Stub stub_;
  const std::string_view method_name_;
  const uint64_t command_id_;
  StreamingCall call_;
  Response response_;
  const std::unique_ptr<grpc::ClientAsyncWriter<v1::ImportImageRequest>> writer_;
  bool is_open_;
  bool has_sent_finish_ = false;
  TimePoint last_send_time_;
};

template <typename Response>
Result<Response> import_file(const ApiClient& client, const ImportOptions& options,
                             std::string_view method_name, auto start_call) {
  const auto source = open_image_source(options.path, options.format);
  if (!source) {
    return make_error(source.error().code, "{}: {}", options.path, source.error().message);
  }
  if (const uint64_t size = (*source)->get_size(); size == 0 || size > kMaxDiskSize) {
    return make_error(ErrorCode::kInvalidArgument, "{}: an image must have 1 byte to {}: size={}",
                      options.path, format_size(kMaxDiskSize), size);
  }
  uint64_t command_id = 0;
  ASSIGN_OR_RETURN(const auto leader, client.find_leader(&command_id));
  return ImageUpload<Response>(client, leader, command_id, method_name, start_call)
      .upload_image(**source, options);
}

// Distinguishes the volumes that have had one name.
struct VolumeIdentity {
  uint64_t size;
  int64_t create_time_ns;
};

Result<VolumeIdentity> get_snapshot_identity(const ApiClient& client, const std::string& selector) {
  const size_t separator = selector.find('/');
  ASSIGN_OR_RETURN(const v1::Snapshot snapshot,
                   client.call(kGetSnapshot, make_name_request(selector.substr(0, separator))));
  std::vector<std::string> selectors;
  for (const v1::SnapshotDisk& disk : snapshot.disks()) {
    selectors.push_back(fmt::format("{}/{}", snapshot.name(), disk.name()));
    if (selectors.back() == selector || (separator == std::string::npos && snapshot.disks_size() == 1)) {
      return VolumeIdentity{disk.size(), snapshot.create_time_ns()};
    }
  }
  return make_error(separator == std::string::npos ? ErrorCode::kInvalidArgument : ErrorCode::kNotFound,
                    "{} does not name one disk of the snapshot, which has {}", selector,
                    fmt::join(selectors, ", "));
}

Result<VolumeIdentity> get_volume_identity(const ApiClient& client, const ExportOptions& options) {
  if (options.kind == VolumeKind::kSnapshot) {
    return get_snapshot_identity(client, options.name);
  }
  if (options.kind == VolumeKind::kVolumeId) {
    v1::VolumeRequest request;
    request.set_volume_id(options.volume_id);
    ASSIGN_OR_RETURN(const v1::StoredVolume volume, client.call(kGetVolume, request));
    return VolumeIdentity{volume.size(), volume.create_time_ns()};
  }
  if (options.kind == VolumeKind::kImage) {
    ASSIGN_OR_RETURN(const v1::Image image, client.call(kGetImage, make_name_request(options.name)));
    return VolumeIdentity{image.size(), image.create_time_ns()};
  }
  ASSIGN_OR_RETURN(const v1::Disk disk, client.call(kGetDisk, make_name_request(options.name)));
  return VolumeIdentity{disk.size(), disk.create_time_ns()};
}

Result<SinkFormat> select_sink_format(const ExportOptions& options) {
  const bool has_only_changes = !options.since_snapshot.empty();
  const std::string_view named_format = get_format_of_path(options.path);
  std::string_view format = options.format;
  if (format.empty()) {
    format = has_only_changes || named_format == kQcow2Format ? kQcow2Format : kRawFormat;
  }
  // An import would otherwise decode what a guest has written.
  if (named_format != format && (named_format != kRawFormat || options.path.ends_with(".raw"))) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the export is {}, but the file name implies {}",
                      options.path, format, named_format);
  }
  if (format == kQcow2Format) {
    return has_only_changes ? SinkFormat::kQcow2Changes : SinkFormat::kQcow2;
  }
  if (has_only_changes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a raw file cannot tell unchanged sectors from zeroed ones");
  }
  return SinkFormat::kRaw;
}

v1::ExportVolumeRequest make_export_request(const ExportOptions& options) {
  v1::ExportVolumeRequest request;
  switch (options.kind) {
    case VolumeKind::kDisk:
      request.set_disk(options.name);
      break;
    case VolumeKind::kImage:
      request.set_image(options.name);
      break;
    case VolumeKind::kSnapshot:
      request.set_snapshot(options.name);
      request.set_since_snapshot(options.since_snapshot);
      break;
    case VolumeKind::kVolumeId:
      request.set_volume_id(options.volume_id);
      request.set_accepts_data_loss(options.accepts_data_loss);
      break;
  }
  return request;
}

// A block of zeros is a change too.
Result<> write_change(ImageSink& sink, const v1::DataChunk& chunk, TransferProgress& progress) {
  progress.offset = chunk.offset() + chunk.data().size() + chunk.zero_length();
  progress.data_bytes += chunk.data().size();
  progress.zero_bytes += chunk.zero_length();
  return chunk.data().empty() ? sink.write_zeros({chunk.offset(), chunk.zero_length()})
                              : sink.write_data(chunk.offset(), chunk.data());
}

}  // namespace

Result<v1::Image> import_image(const ApiClient& client, const ImportOptions& options) {
  return import_file<v1::Image>(client, options, "ImportImage", &v1::Controller::Stub::AsyncImportImage);
}

Result<v1::Disk> import_disk(const ApiClient& client, const ImportOptions& options) {
  return import_file<v1::Disk>(client, options, "ImportDisk", &v1::Controller::Stub::AsyncImportDisk);
}

Result<> read_volume(const ApiClient& client, const v1::ExportVolumeRequest& request,
                     const std::function<Result<>(const v1::DataChunk&)>& consume_chunk) {
  ASSIGN_OR_RETURN(const auto leader, client.find_leader());
  v1::Controller::Stub stub(leader);
  StreamingCall call(client, leader);
  const auto reader = stub.AsyncExportVolume(call.get_context(), request, call.get_queue(), &call);
  return call.read_stream(*reader, consume_chunk);
}

Result<v1::Image> create_image(const ApiClient& client, const v1::CreateImageRequest& request,
                               const TransferCallback& report_progress) {
  uint64_t command_id = 0;
  ASSIGN_OR_RETURN(const auto leader, client.find_leader(&command_id));
  v1::Controller::Stub stub(leader);
  StreamingCall call(client, leader, command_id);
  const auto reader = stub.AsyncCreateImage(call.get_context(), request, call.get_queue(), &call);
  std::optional<v1::Image> image;
  const Result<> result = call.read_stream(*reader, [&](const v1::CreateImageProgress& progress) {
    if (progress.has_image()) {
      image = progress.image();
    }
    return report_progress({progress.size(), progress.offset(), progress.data_bytes()});
  });
  if (image) {
    return *image;
  }
  if (result) {
    return make_error(ErrorCode::kInternal, "CreateImage ended without an image: name={}", request.name());
  }
  // The controller can finish the copy before it notices that the stream has ended.
  if ((is_transient(result.error()) || result.error().code == ErrorCode::kCancelled) &&
      !client.has_ended_without_success(command_id, kCancellationTimeout)) {
    return make_unknown_outcome_error("CreateImage", command_id, result.error());
  }
  return Failure(result.error());
}

Result<TransferProgress> export_volume(const ApiClient& client, const ExportOptions& options) {
  ASSIGN_OR_RETURN(const SinkFormat format, select_sink_format(options));
  ASSIGN_OR_RETURN(const VolumeIdentity identity, get_volume_identity(client, options));
  TransferProgress progress{.size = identity.size};
  ASSIGN_OR_RETURN(const auto sink,
                   create_image_sink(options.path, options.may_overwrite, format, progress.size));
  RETURN_IF_ERROR(
      read_volume(client, make_export_request(options), [&](const v1::DataChunk& chunk) -> Result<> {
        if (chunk.offset() + chunk.data().size() + chunk.zero_length() > progress.size) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "the size of {} changed during the export; repeat it: size={}", options.name,
                            progress.size);
        }
        RETURN_IF_ERROR(format == SinkFormat::kQcow2Changes
                            ? write_change(*sink, chunk, progress)
                            : copy_nonzero_data(chunk.offset(), chunk.data(), progress,
                                                std::bind_front(&ImageSink::write_data, sink.get())));
        return options.report_progress(progress);
      }));
  // The size and the data come from separate calls, each of which resolves the name.
  ASSIGN_OR_RETURN(const VolumeIdentity final_identity, get_volume_identity(client, options));
  if (final_identity.create_time_ns != identity.create_time_ns) {
    return make_error(ErrorCode::kFailedPrecondition, "{} was deleted and created again during the export",
                      quote_text(options.name));
  }
  if (final_identity.size != progress.size) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the size of {} changed during the export; repeat it: size={} new_size={}",
                      options.name, progress.size, final_identity.size);
  }
  progress.offset = progress.size;
  RETURN_IF_ERROR(options.report_progress(progress));
  RETURN_IF_ERROR(sink->commit());
  return progress;
}

}  // namespace handoff::client
