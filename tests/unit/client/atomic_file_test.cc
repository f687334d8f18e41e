#include "cli/client/atomic_file.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <thread>

#include "tests/support/temporary_directory.h"

namespace handoff::client {
namespace {

// Makes link fail in this thread as it does on FAT.
void disable_hard_links() {
  std::array<sock_filter, 5> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_link, 1, 0),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_linkat, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

class AtomicFileTest : public testing::Test {
 protected:
  void SetUp() override {
    auto file = AtomicFile::create(path_, /*may_overwrite=*/false);
    ASSERT_TRUE(file);
    file_ = std::move(*file);
    ASSERT_TRUE(file_->write_at(0, "image"));
  }

  const test::TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() + "/export.raw";
  std::unique_ptr<AtomicFile> file_;
};

TEST_F(AtomicFileTest, CommitNeedsNoHardLinks) {
  std::thread([&] {
    disable_hard_links();
    EXPECT_TRUE(file_->commit());
  }).join();
  file_.reset();
  EXPECT_EQ(std::filesystem::file_size(path_), 5);
}

TEST_F(AtomicFileTest, CommitKeepsAFileThatHasAppeared) {
  std::ofstream(path_) << "another file";
  EXPECT_FALSE(file_->commit());
  EXPECT_EQ(std::filesystem::file_size(path_), 12);
}

}  // namespace
}  // namespace handoff::client
