#include "tests/integration/file_systems/loop_file_system.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <fstream>

#include "base/common/sizes.h"
#include "base/uring/descriptor.h"

namespace handoff::test {
namespace {

// The smallest size that mkfs.xfs accepts is 300 MiB.
constexpr uint64_t kImageSize = 320 * kMiB;
// EXT4_IOC_SHUTDOWN and XFS_IOC_GOINGDOWN, and the flag NOLOGFLUSH of both.
constexpr unsigned long kShutdownRequest = _IOR('X', 125, uint32_t);
constexpr uint32_t kNoLogFlush = 2;

// Threads inherit the mount namespace, so this must precede RocksDB's thread pool.
bool enter_mount_namespace() {
  static const bool has_entered =
      unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
  return has_entered;
}

bool is_supported_by_kernel(const std::string& type) {
  std::ifstream file("/proc/filesystems");
  return std::find(std::istream_iterator<std::string>(file), {}, type) !=
         std::istream_iterator<std::string>();
}

void run_command(const std::string& command) {
  HANDOFF_CHECK(std::system(command.c_str()) == 0, "{}", command);
}

void create_image(const std::string& path, const std::string& type, uint64_t size) {
  std::ofstream(path).close();
  std::filesystem::resize_file(path, size);
  run_command(
      fmt::format("mkfs.{} -q {} '{}'", type, type == "ext4" ? "-O has_journal -b 4096 -m 0" : "", path));
}

void mount_loop_device(const std::string& image_path, const std::string& type, const std::string& path) {
  run_command(fmt::format("mount -o loop -t {} '{}' '{}'", type, image_path, path));
}

void shut_down_file_system(const std::string& path) {
  const uring::Descriptor root(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  HANDOFF_CHECK(ioctl(root.get(), kShutdownRequest, &kNoLogFlush) == 0, "errno={}", errno);
}

void unmount_file_system(const std::string& path) {
  // The kernel releases the files of a closed io_uring instance or loop device in the background.
  while (umount(path.c_str()) != 0) {
    HANDOFF_CHECK(errno == EBUSY, "errno={}", errno);
    usleep(1000);
  }
}

}  // namespace

void LoopFileSystemTest::SetUpTestSuite() { enter_mount_namespace(); }

void LoopFileSystemTest::SetUp() {
  if (!enter_mount_namespace() || access("/dev/loop-control", W_OK) != 0 ||
      !is_supported_by_kernel(GetParam())) {
    GTEST_SKIP() << "cannot mount a loop device with " << GetParam();
  }
  std::filesystem::create_directory(mount_path);
  std::filesystem::create_directory(outer_mount_path_);
  if (has_volatile_cache) {
    create_image(outer_image_path_, GetParam(), 2 * kImageSize);
    mount_loop_device(outer_image_path_, GetParam(), outer_mount_path_);
  }
  create_image(image_path_, GetParam(), kImageSize);
  if (has_volatile_cache) {
    run_command(fmt::format("sync --file-system '{}'", image_path_));
  }
  mount_image();
}

void LoopFileSystemTest::TearDown() {
  if (is_mounted_) {
    EXPECT_EQ(umount2(mount_path.c_str(), MNT_DETACH), 0);
    EXPECT_TRUE(!has_volatile_cache || umount2(outer_mount_path_.c_str(), MNT_DETACH) == 0);
  }
}

void LoopFileSystemTest::mount_image() {
  mount_loop_device(image_path_, GetParam(), mount_path);
  is_mounted_ = true;
}

void LoopFileSystemTest::cut_power() { shut_down_file_system(mount_path); }

void LoopFileSystemTest::remount() {
  // The unmount of the inner file system may flush its device.
  if (has_volatile_cache) {
    shut_down_file_system(outer_mount_path_);
  }
  unmount_file_system(mount_path);
  if (has_volatile_cache) {
    unmount_file_system(outer_mount_path_);
    mount_loop_device(outer_image_path_, GetParam(), outer_mount_path_);
  }
  mount_image();
}

void LoopFileSystemTest::fill_space() {
  const uring::Descriptor file(open(filler_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  // Completes pending deletions and delayed allocations, which would release space later.
  syncfs(file.get());
  for (off_t length = kImageSize; length >= off_t{kBlockSize};) {
    if (fallocate(file.get(), 0, lseek(file.get(), 0, SEEK_END), length) != 0) {
      length /= 2;
    }
  }
}

void LoopFileSystemTest::release_space() { std::filesystem::remove(filler_path_); }

}  // namespace handoff::test
