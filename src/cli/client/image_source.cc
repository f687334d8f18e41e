#include "cli/client/image_source.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <iterator>

#include "base/uring/system_call.h"
#include "cli/client/image_format.h"
#include "cli/client/image_tables.h"
#include "cli/client/qemu_nbd_source.h"

namespace handoff::client {
namespace {

using uring::check_system_call;

// Values of which every write changes at least one.
using FileVersion = std::vector<uint64_t>;

Result<FileVersion> read_file_version(const uring::Descriptor& file) {
  // After a writeback, the next store to a shared mapping updates the times, and a device has counted all
  // buffered writes. A read-only file system may refuse the call.
  std::ignore = fdatasync(file.get());
  struct stat status{};
  RETURN_IF_ERROR(check_system_call(fstat(file.get(), &status), "stat", "the file"));
  FileVersion version{static_cast<uint64_t>(status.st_size)};
  // A program can set the modification time, but not the change time.
  for (const timespec& time : {status.st_mtim, status.st_ctim}) {
    version.push_back(time.tv_sec);
    version.push_back(time.tv_nsec);
  }
  if (S_ISBLK(status.st_mode)) {
    // The times are those of one device node.
    constexpr size_t kWrittenSectorsField = 6;
    constexpr size_t kDiscardedSectorsField = 13;
    std::ifstream statistics(
        fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_rdev), minor(status.st_rdev)));
    std::vector<uint64_t> counters(std::istream_iterator<uint64_t>(statistics), {});
    counters.resize(kDiscardedSectorsField + 1);
    version.insert(version.end(), {counters[kWrittenSectorsField], counters[kDiscardedSectorsField]});
  }
  return version;
}

class RawSource final : public ImageSource {
 public:
  RawSource(uring::SharedDescriptor file, uint64_t size, FileVersion version)
      : file_(std::move(file)), size_(size), version_(std::move(version)) {}

  uint64_t get_size() const override { return size_; }

  Result<uint64_t> find_next_data(uint64_t offset) override {
    const off_t data_offset = lseek(file_->get(), offset, SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) {
      return size_;
    }
    // A block device does not report holes.
    if (data_offset < 0 && errno == EINVAL) {
      return offset;
    }
    RETURN_IF_ERROR(check_system_call(data_offset, "seek in", "the file"));
    return std::min<uint64_t>(data_offset, size_);
  }

  Result<Buffer> read_range(ByteRange range) override {
    Buffer data = Buffer::allocate(range.length);
    for (size_t filled_size = 0; filled_size < data.size();) {
      const uint64_t offset = range.offset + filled_size;
      const ssize_t read_size =
          pread(file_->get(), data.data() + filled_size, data.size() - filled_size, offset);
      RETURN_IF_ERROR(check_system_call(read_size, "read", "the file"));
      if (read_size == 0) {
        return make_error(ErrorCode::kIoError, "the file was truncated: offset={} size={}", offset, size_);
      }
      filled_size += read_size;
    }
    return data;
  }

  Result<> check_is_unchanged() override {
    // QEMU locks this byte of a file or device that it may write.
    constexpr off_t kQemuWriteLockOffset = 101;
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kQemuWriteLockOffset, .l_len = 1};
    if (fcntl(file_->get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "another process has locked the file for writing; stop the VM that uses it");
    }
    ASSIGN_OR_RETURN(const FileVersion version, read_file_version(*file_));
    if (version != version_) {
      return make_error(ErrorCode::kFailedPrecondition, "the file was modified during the import");
    }
    return {};
  }

 private:
  const uring::SharedDescriptor file_;
  const uint64_t size_;
  const FileVersion version_;
};

}  // namespace

Result<std::unique_ptr<ImageSource>> open_image_source(const std::string& path,
                                                       std::string_view requested_format) {
  // Without O_NONBLOCK, opening a FIFO would wait for a writer. O_EXCL refuses a mounted block device.
  const auto file = std::make_shared<const uring::Descriptor>(
      open(path.c_str(), O_RDONLY | O_NONBLOCK | O_EXCL | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(file->get(), "open", "the file"));
  struct stat status{};
  RETURN_IF_ERROR(check_system_call(fstat(file->get(), &status), "stat", "the file"));
  if (!S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "expected a regular file or a block device");
  }
  const off_t size = lseek(file->get(), 0, SEEK_END);
  RETURN_IF_ERROR(check_system_call(size, "seek in", "the file"));
  if (size == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the file is empty: size=0");
  }

  ASSIGN_OR_RETURN(const FileVersion version, read_file_version(*file));
  auto raw_source = std::make_unique<RawSource>(file, size, version);
  RETURN_IF_ERROR(raw_source->check_is_unchanged());
  ASSIGN_OR_RETURN(const Buffer header,
                   raw_source->read_range({0, std::min<uint64_t>(size, kImageHeaderSize)}));
  const uint64_t footer_size = std::min<uint64_t>(size, kSectorSize);
  ASSIGN_OR_RETURN(const Buffer footer, raw_source->read_range({size - footer_size, footer_size}));
  const ImageFile image{path, header.as_string_view(), footer.as_string_view()};
  ASSIGN_OR_RETURN(const std::string_view format, identify_image_format(image, requested_format));
  if (format == kRawFormat) {
    return raw_source;
  }
  if (format == "vpc") {
    ASSIGN_OR_RETURN(const std::optional<uint64_t> fixed_size, read_fixed_vhd_size(image));
    if (fixed_size) {
      RETURN_IF_ERROR(check_file_contains(*raw_source, {*fixed_size, footer_size}));
      return std::make_unique<RawSource>(file, *fixed_size, version);
    }
  }
  return open_qemu_nbd_source(std::move(raw_source), *file, format);
}

}  // namespace handoff::client
