#pragma once

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace handoff::test {

// A new file system, of the type that the parameter names, on a loop device of its own. The mount is private
// to the test program. The test is skipped without root or without the kernel's support.
class LoopFileSystemTest : public testing::TestWithParam<std::string> {
 protected:
  static void SetUpTestSuite();
  void SetUp() override;
  void TearDown() override;

  // Stops the file system at once, without writing its journal or any cached data.
  void cut_power();
  // Precondition: no file is open.
  void remount();
  // Takes all free space, until release_space().
  void fill_space();
  void release_space();

  TemporaryDirectory directory;
  const std::string mount_path = directory.get_child_path("mount");

 private:
  void mount_image();

  const std::string image_path_ = directory.get_child_path("image");
  const std::string filler_path_ = mount_path + "/filler";
  bool is_mounted_ = false;
};

}  // namespace handoff::test
