#include <fcntl.h>
#include <linux/magic.h>
#include <sys/timex.h>
#include <sys/utsname.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/common/sizes.h"
#include "base/common/units.h"
#include "base/runtime/shard_group.h"
#include "base/uring/descriptor.h"
#include "cli/doctor/checks.h"

namespace handoff::doctor {
namespace {

constexpr int kSyncCount = 15;
// A handoff commits at least one record inside the pause.
constexpr Duration kMaxSyncDuration = 10ms;

// The daemon creates the missing directories.
std::string find_existing_ancestor(const std::string& directory) {
  std::error_code ignored;
  std::filesystem::path path = std::filesystem::absolute(directory, ignored);
  while (!std::filesystem::exists(path, ignored) && path.has_relative_path()) {
    path = path.parent_path();
  }
  return path;
}

// Returns the median duration of a synced write to an unnamed file.
Result<Duration> measure_sync(const std::string& directory, int extra_flags) {
  const uring::Descriptor file(
      open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC | extra_flags, S_IRUSR | S_IWUSR));
  if (file.get() < 0) {
    return make_system_error(
        errno, fmt::format("create a file{} in {}", extra_flags == 0 ? "" : " with O_DIRECT", directory));
  }
  alignas(kBlockSize) const std::array<char, kBlockSize> block{};
  std::vector<Duration> durations;
  for (int index = 0; index < kSyncCount; ++index) {
    const TimePoint start_time = TimePoint::clock::now();
    if (pwrite(file.get(), block.data(), block.size(), 0) < 0 || fdatasync(file.get()) != 0) {
      return make_system_error(errno, "write to a file in " + directory);
    }
    durations.push_back(TimePoint::clock::now() - start_time);
  }
  std::ranges::sort(durations);
  return durations[kSyncCount / 2];
}

}  // namespace

Result<Finding> check_processor() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2")) {
    return make_error(ErrorCode::kFailedPrecondition, "the processor lacks AES-NI, PCLMULQDQ or SSE 4.2");
  }
  return make_success(fmt::format("{} CPUs with AES-NI", sysconf(_SC_NPROCESSORS_ONLN)));
}

Result<Finding> check_io_uring() {
  if (const auto shards = ShardGroup::start({}); !shards) {
    return make_error(shards.error().code,
                      "{}; check the sysctl kernel.io_uring_disabled and any seccomp filter",
                      shards.error().message);
  }
  utsname system{};
  uname(&system);
  return make_success(fmt::format("Linux {}", system.release));
}

Result<Finding> check_clock() {
  timex state{};
  const int result = adjtimex(&state);
  if (result < 0 || result == TIME_ERROR) {
    return make_warning("the clock is not synchronized, and certificates depend on it; enable NTP");
  }
  return make_success("synchronized");
}

Result<Finding> check_data_directory(const DaemonConfig& daemon) {
  const std::string directory = find_existing_ancestor(daemon.keys.get_path("data_dir"));
  struct statfs file_system{};
  if (statfs(directory.c_str(), &file_system) != 0) {
    return make_system_error(errno, "statfs " + directory);
  }
  const bool is_storage = daemon.role == "storage";
  if (is_storage && (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is in memory, so a power loss erases flushed writes; mount the data device",
                      directory);
  }
  ASSIGN_OR_RETURN(const Duration sync_duration, measure_sync(directory, is_storage ? O_DIRECT : 0));
  const uint64_t block_size = file_system.f_frsize;
  const std::string detail = fmt::format("{} has {:.1f} GiB free, and syncs in {:.2f} ms", directory,
                                         static_cast<double>(file_system.f_bavail * block_size) / kGiB,
                                         to_milliseconds(sync_duration));
  if (!is_storage) {
    return make_success(detail);
  }
  if (const uint64_t capacity = daemon.keys.get_size("capacity", 0);
      capacity > file_system.f_blocks * block_size) {
    return make_error(ErrorCode::kFailedPrecondition, "capacity={} exceeds the file system: {}",
                      format_size(capacity), detail);
  }
  if (file_system.f_type != XFS_SUPER_MAGIC && file_system.f_type != EXT4_SUPER_MAGIC) {
    return make_warning(detail + ", but is neither XFS nor ext4");
  }
  if (struct statfs root{};
      statfs("/", &root) == 0 && std::memcmp(&root.f_fsid, &file_system.f_fsid, sizeof(root.f_fsid)) == 0) {
    return make_warning(detail + ", but is on the root file system; is the data device mounted?");
  }
  return sync_duration > kMaxSyncDuration ? make_warning(detail + ", which delays every flush and handoff")
                                          : make_success(detail);
}

}  // namespace handoff::doctor
