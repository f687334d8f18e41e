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
  // Precondition: no file is open. With has_volatile_cache, the device loses the writes that were not
  // flushed.
  void remount();
  // Takes all free space, until release_space().
  void fill_space();
  void release_space();

  // Must be set before SetUp.
  bool has_volatile_cache = false;
  TemporaryDirectory directory;
  const std::string mount_path = directory.get_child_path("mount");

 private:
  void mount_image();

  // With has_volatile_cache, another loop file system holds the image. A write to the inner device stays in
  // the page cache of the outer file system, and a flush of that device syncs the image.
  const std::string outer_image_path_ = directory.get_child_path("outer-image");
  const std::string outer_mount_path_ = directory.get_child_path("outer");
  const std::string image_path_ = outer_mount_path_ + "/image";
  const std::string filler_path_ = mount_path + "/filler";
  bool is_mounted_ = false;
};

}  // namespace handoff::test
