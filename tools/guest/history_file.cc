#include "tools/guest/history_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <filesystem>

#include "base/common/clock.h"
#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/uring/descriptor.h"
#include "base/uring/system_call.h"
#include "tools/checker/format/event.h"

namespace handoff::guest {
namespace {

using checker::HistoryFileHeader;
using std::chrono::steady_clock;

constexpr uint64_t kMaxGrowthBytes = 1 * kMiB;

// A preemption between two clock readings can only increase their difference, so the minimum is the best.
Duration measure_wall_clock_offset() {
  Duration offset = Duration::max();
  for (int sample_index = 0; sample_index < 8; ++sample_index) {
    const Duration monotonic_time = steady_clock::now().time_since_epoch();
    offset = std::min(offset, std::chrono::system_clock::now().time_since_epoch() - monotonic_time);
  }
  return offset;
}

class HistoryFile final : public HistorySink {
 public:
  HistoryFile(const std::string& path_prefix, uint64_t max_size)
      : path_(fmt::format("{}XXXXXX{}", path_prefix, checker::kHistoryFileExtension)),
        descriptor_(mkostemps(path_.data(), checker::kHistoryFileExtension.size(), O_CLOEXEC)),
        max_size_(std::max(max_size, sizeof(HistoryFileHeader))) {}

  ~HistoryFile() override {
    if (header_ != nullptr) {
      munmap(header_, max_size_);
    }
  }

  Result<> map_file() {
    RETURN_IF_ERROR(uring::check_system_call(descriptor_.get(), "create", path_));
    const HistoryFileHeader header;
    RETURN_IF_ERROR(
        uring::check_system_call(write(descriptor_.get(), &header, sizeof(header)), "write", path_));
    void* address = mmap(nullptr, max_size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
    RETURN_IF_ERROR(uring::check_system_call(address == MAP_FAILED ? -1 : 0, "map", path_));
    // Readahead would zero many pages in one page fault, and stall the guests meanwhile.
    madvise(address, max_size_, MADV_RANDOM);
    header_ = static_cast<HistoryFileHeader*>(address);
    return {};
  }

  // The wall clock as it was set at creation: later steps have no effect.
  int64_t get_timestamp() const override {
    return (steady_clock::now().time_since_epoch() + wall_clock_offset_).count();
  }

  void append_entry(std::string_view entry) override {
    if (header_->is_truncated != 0) {
      return;
    }
    const uint64_t offset = sizeof(HistoryFileHeader) + header_->log_size;
    if (const Result<> reserved = reserve_space(offset + entry.size()); !reserved) {
      header_->is_truncated = 1;
      log_error("history recording stopped: path={} cause={}", path_, reserved.error().message);
      return;
    }
    std::ranges::copy(entry, reinterpret_cast<char*>(header_) + offset);
    std::atomic_ref(header_->log_size).store(header_->log_size + entry.size(), std::memory_order_release);
  }

 private:
  // Space is allocated ahead, because a store to a hole on a full file system raises SIGBUS.
  Result<> reserve_space(uint64_t size) {
    if (size <= allocated_size_) {
      return {};
    }
    if (size > max_size_) {
      return make_error(ErrorCode::kLimitExceeded, "the file reached its limit of {} bytes", max_size_);
    }
    const uint64_t new_size =
        std::min(max_size_, align_up(size + std::min(size, kMaxGrowthBytes), 64 * kKiB));
    if (const int error_number = posix_fallocate(descriptor_.get(), static_cast<off_t>(allocated_size_),
                                                 static_cast<off_t>(new_size - allocated_size_))) {
      return make_system_error(error_number, "allocate");
    }
    allocated_size_ = new_size;
    return {};
  }

  const Duration wall_clock_offset_ = measure_wall_clock_offset();
  std::string path_;
  const uring::Descriptor descriptor_;
  const uint64_t max_size_;
  uint64_t allocated_size_ = sizeof(HistoryFileHeader);
  HistoryFileHeader* header_ = nullptr;
};

Result<uint64_t> prepare_directory(const std::string& directory, const std::string& file_name_prefix) try {
  std::filesystem::create_directories(directory);
  uint64_t used_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    used_bytes += entry.path().filename().string().starts_with(file_name_prefix) ? entry.file_size() : 0;
  }
  return used_bytes;
} catch (const std::filesystem::filesystem_error& error) {
  return make_system_error(error.code().value(), "open history directory " + directory);
}

}  // namespace

Result<std::vector<std::unique_ptr<HistorySink>>> create_history_files(const std::string& directory,
                                                                       const std::string& host_name,
                                                                       size_t file_count,
                                                                       uint64_t limit_bytes) {
  const std::string file_name_prefix = host_name + "@";
  ASSIGN_OR_RETURN(const uint64_t used_bytes, prepare_directory(directory, file_name_prefix));
  const uint64_t max_file_size = (limit_bytes - std::min(limit_bytes, used_bytes)) / file_count;
  std::vector<std::unique_ptr<HistorySink>> files;
  while (files.size() < file_count) {
    auto file =
        std::make_unique<HistoryFile>(std::filesystem::path(directory) / file_name_prefix, max_file_size);
    RETURN_IF_ERROR(file->map_file());
    files.push_back(std::move(file));
  }
  return files;
}

}  // namespace handoff::guest
