#include "tests/file_systems/loop_file_system.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <fstream>

#include "common/sizes.h"
#include "io/uring/descriptor.h"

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

}  // namespace

void LoopFileSystemTest::SetUpTestSuite() { enter_mount_namespace(); }

void LoopFileSystemTest::SetUp() {
  if (!enter_mount_namespace() || access("/dev/loop-control", W_OK) != 0 ||
      !is_supported_by_kernel(GetParam())) {
    GTEST_SKIP() << "cannot mount a loop device with " << GetParam();
  }
  std::filesystem::create_directory(mount_path);
  std::ofstream(image_path_).close();
  std::filesystem::resize_file(image_path_, kImageSize);
  run_command(fmt::format("mkfs.{} -q {} '{}'", GetParam(),
                          GetParam() == "ext4" ? "-O has_journal -b 4096 -m 0" : "", image_path_));
  mount_image();
}

void LoopFileSystemTest::TearDown() {
  if (is_mounted_) {
    EXPECT_EQ(umount2(mount_path.c_str(), MNT_DETACH), 0);
  }
}

void LoopFileSystemTest::mount_image() {
  run_command(fmt::format("mount -o loop -t {} '{}' '{}'", GetParam(), image_path_, mount_path));
  is_mounted_ = true;
}

void LoopFileSystemTest::cut_power() {
  const uring::Descriptor root(open(mount_path.c_str(), O_RDONLY | O_CLOEXEC));
  HANDOFF_CHECK(ioctl(root.get(), kShutdownRequest, &kNoLogFlush) == 0, "errno={}", errno);
}

void LoopFileSystemTest::remount() {
  // The kernel releases the files of a closed io_uring instance in the background.
  while (umount(mount_path.c_str()) != 0) {
    HANDOFF_CHECK(errno == EBUSY, "errno={}", errno);
    usleep(1000);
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
