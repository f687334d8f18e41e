#include "tools/qemu_guest/verifier.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace handoff::verifier {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

// Runs the guest's verifier on a directory of this machine. The boot ID determines its operations.
class VerifierTest : public testing::Test {
 protected:
  VerifierTest() : verifier(populate_and_get_path(), /*boot_id=*/1) {}

  std::string populate_and_get_path() const {
    populate_directory(directory.get_path());
    return directory.get_path();
  }

  void run_operations() {
    for (int count = 0; count < 500; ++count) {
      verifier.run_random_operation();
    }
  }

  std::string verify_and_get_output() {
    testing::internal::CaptureStdout();
    verifier.verify_all_blocks();
    verifier.print_status("finished");
    return testing::internal::GetCapturedStdout();
  }

  const test::TemporaryDirectory directory;
  Verifier verifier;
};

TEST_F(VerifierTest, ReportsAnIntactBlockOfAnOlderVersion) {
  const BlockFile file(directory.get_child_path("data-0"), O_DIRECT);
  std::vector<Block> older_blocks(256);
  run_operations();
  file.read_blocks(0, older_blocks);
  run_operations();
  ASSERT_THAT(verify_and_get_output(), HasSubstr("errors=0\n"));

  for (size_t index = 0; index < older_blocks.size(); ++index) {
    if (older_blocks[index].version > 0) {
      file.write_blocks(index, {&older_blocks[index], 1});
    }
  }
  EXPECT_THAT(verify_and_get_output(),
              ContainsRegex("wrong read: .* version=[1-9][0-9]* expected_version=[0-9]+ checksum=valid"));
}

TEST_F(VerifierTest, ReportsAMisplacedBlockAtTheEndOfTheRawDisk) {
  const BlockFile disk(directory.get_child_path("raw"), O_CREAT | O_DIRECT);
  verifier.fill_raw_disk(disk.get_path(), /*mebibyte_count=*/2);
  ASSERT_THAT(verify_and_get_output(), HasSubstr("errors=0\n"));

  Block block{};
  disk.read_blocks(255, {&block, 1});
  disk.write_blocks(511, {&block, 1});
  EXPECT_THAT(verify_and_get_output(), AllOf(HasSubstr("block_index=511 "), HasSubstr("errors=1\n")));
}

}  // namespace
}  // namespace handoff::verifier
