#include "cli/client/image_sink.h"

#include <fstream>

#include "base/common/ranges.h"
#include "cli/client/atomic_file.h"
#include "cli/client/qemu_nbd_server.h"

namespace handoff::client {
namespace {

// The length of an NBD request has 32 bits.
constexpr uint64_t kMaxZeroRequestSize = kGiB;
// QEMU fills the rest of a partly written cluster, which would hide the backing file. With these options the
// unit of allocation is a subcluster of one sector.
constexpr std::string_view kSectorAllocationOptions = ",extended_l2=on,cluster_size=16k";

class RawSink final : public ImageSink {
 public:
  explicit RawSink(std::unique_ptr<AtomicFile> file) : file_(std::move(file)) {}

  Result<> write_data(uint64_t offset, std::string_view data) override {
    return file_->write_at(offset, data);
  }
  // The range is still a hole.
  Result<> write_zeros(ByteRange /*range*/) override { return {}; }
  Result<> commit() override { return file_->commit(); }

 private:
  const std::unique_ptr<AtomicFile> file_;
};

class Qcow2Sink final : public ImageSink {
 public:
  Qcow2Sink(std::unique_ptr<AtomicFile> file, std::unique_ptr<ShardGroup> shards, bool has_only_changes)
      : file_(std::move(file)), server_(std::move(shards)), has_only_changes_(has_only_changes) {}

  Result<> create_image(uint64_t size) {
    const std::string options =
        fmt::format("size={}{}", size, has_only_changes_ ? kSectorAllocationOptions : "");
    RETURN_IF_ERROR(run_qemu_img({"create", "-q", "-f", "qcow2", "-o", options, get_descriptor_path()}));
    // The commit syncs the file, and nothing reads it after a crash before that.
    return add_path(server_.start_server({"qcow2", file_->get_descriptor()}, "--cache=unsafe"));
  }

  Result<> write_data(uint64_t offset, std::string_view data) override {
    return add_path(server_.run_request([&] {
      return server_.get_device().write(offset, Buffer::copy_from(data), /*force_unit_access=*/false);
    }));
  }

  Result<> write_zeros(ByteRange range) override {
    while (range.length > 0) {
      const ByteRange part = take_aligned_prefix(range, kMaxZeroRequestSize);
      RETURN_IF_ERROR(add_path(server_.run_request(
          [&] { return server_.get_device().write_zeroes(part, /*force_unit_access=*/false); })));
    }
    return {};
  }

  Result<> commit() override {
    RETURN_IF_ERROR(add_path(server_.run_request([&] { return server_.get_device().flush(); })));
    RETURN_IF_ERROR(add_path(server_.stop_server()));
    if (has_only_changes_) {
      RETURN_IF_ERROR(run_qemu_img({"bitmap", "--add", "--disable", "-f", "qcow2", get_descriptor_path(),
                                    std::string(kChangesMarker)}));
      RETURN_IF_ERROR(check_marker_is_stored());
    }
    return file_->commit();
  }

 private:
  std::string get_descriptor_path() const { return fmt::format("/proc/self/fd/{}", file_->get_descriptor()); }

  Result<> add_path(Result<> result) const {
    if (!result) {
      return make_error(result.error().code, "cannot write {}: {}", file_->get_path(),
                        result.error().message);
    }
    return {};
  }

  // qemu-img stores a bitmap when it closes the image, and exits with 0 even if that fails.
  Result<> check_marker_is_stored() {
    return add_path(use_scratch_directory([&](const std::string& directory) -> Result<> {
      ASSIGN_OR_RETURN(const bool has_marker, server_.run_task([&] {
        return has_changes_marker({"qcow2", file_->get_descriptor()}, directory);
      }));
      if (!has_marker) {
        return make_error(ErrorCode::kIoError,
                          "qemu-img has not stored the bitmap {}; the file system may be full",
                          kChangesMarker);
      }
      return {};
    }));
  }

  Result<> run_qemu_img(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "qemu-img");
    return add_path(use_scratch_directory([&](const std::string& directory) {
      return server_.run_task([&]() -> Task<Result<>> {
        const SubprocessOptions options{.arguments = arguments,
                                        .output_path = directory + "/qemu-img.log",
                                        .inherited_descriptors = {file_->get_descriptor()}};
        CO_ASSIGN_OR_RETURN(const auto process, Subprocess::start(options));
        CO_ASSIGN_OR_RETURN(const ExitStatus status, co_await process->wait_for_exit());
        if (status.exit_code == 0) {
          co_return {};
        }
        std::string first_line;
        std::getline(std::ifstream(options.output_path), first_line);
        co_return make_error(ErrorCode::kIoError, "'qemu-img {}' failed: {}", arguments[1], first_line);
      });
    }));
  }

  const std::unique_ptr<AtomicFile> file_;
  QemuNbdServer server_;
  const bool has_only_changes_;
};

}  // namespace

Result<std::unique_ptr<ImageSink>> create_image_sink(const std::string& path, bool may_overwrite,
                                                     SinkFormat format, uint64_t size) {
  ASSIGN_OR_RETURN(auto file, AtomicFile::create(path, may_overwrite));
  if (format == SinkFormat::kRaw) {
    RETURN_IF_ERROR(file->set_size(size));
    return std::make_unique<RawSink>(std::move(file));
  }
  ASSIGN_OR_RETURN(auto shards, ShardGroup::start({}));
  auto sink =
      std::make_unique<Qcow2Sink>(std::move(file), std::move(shards), format == SinkFormat::kQcow2Changes);
  RETURN_IF_ERROR(sink->create_image(size));
  return sink;
}

}  // namespace handoff::client
