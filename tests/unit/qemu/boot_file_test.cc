#include "host/hypervisor/qemu/boot_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/simulator/assertions.h"
#include "tests/support/temporary_directory.h"

namespace handoff::qemu {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms kPrivate = fs::perms::owner_read | fs::perms::owner_write;

class BootFileTest : public testing::Test {
 protected:
  std::string write_file(const std::string& name, const std::string& contents,
                         fs::perms permissions = kPrivate) {
    const fs::path path = directory.get_child_path(name);
    fs::create_directories(path.parent_path());
    std::ofstream(path) << contents;
    fs::permissions(path, permissions);
    return path;
  }

  static std::string make_pem(const std::string& label) {
    return fmt::format("-----BEGIN {0}-----\nAAAA\n-----END {0}-----\n", label);
  }

  test::TemporaryDirectory directory;
};

TEST_F(BootFileTest, RefusesPrivateKeysUnderAnyName) {
  for (const char* label : {"PRIVATE KEY", "EC PRIVATE KEY", "RSA PRIVATE KEY", "OPENSSH PRIVATE KEY"}) {
    const std::string path = write_file("initrd", make_pem("CERTIFICATE") + make_pem(label), fs::perms::all);
    EXPECT_ERROR(check_boot_file(path), ErrorCode::kInvalidArgument) << label;
  }
}

TEST_F(BootFileTest, RefusesTheFilesOfDaemonsAlsoThroughALink) {
  for (const std::string marker : {"daemon.lock", "socket-owner"}) {
    write_file(fmt::format("{0}.d/{0}", marker), "");
    const std::string link_path = directory.get_child_path(marker + ".link");
    fs::create_symlink(write_file(marker + ".d/shard-0/segment", "data"), link_path);
    EXPECT_ERROR(check_boot_file(link_path), ErrorCode::kInvalidArgument) << marker;
  }
}

TEST_F(BootFileTest, RefusesTheFilesOfTheKernel) {
  EXPECT_ERROR(check_boot_file("/proc/self/environ"), ErrorCode::kInvalidArgument);
}

TEST_F(BootFileTest, AcceptsPrivateKernelsAndArchivesWithKeys) {
  EXPECT_OK(check_boot_file(write_file("vmlinuz", "MZ")));
  EXPECT_OK(check_boot_file(write_file("initrd", std::string("070701key\0", 10) + make_pem("PRIVATE KEY"))));
  write_file("host/daemon.lock", "");
  EXPECT_OK(check_boot_file(write_file("host/vmlinuz", "MZ", kPrivate | fs::perms::others_read)));
}

}  // namespace
}  // namespace handoff::qemu
