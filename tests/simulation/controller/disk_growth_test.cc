#include "base/common/threshold.h"
#include "tests/simulation/controller/controller_test.h"
#include "tests/support/known_bug.h"

namespace handoff::sim {
namespace {

class DiskGrowthTest : public ControllerTest {
 protected:
  DiskGrowthTest() : ControllerTest({.host_count = 1}) {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      storage.get_options(index).capacity_bytes = 192 * kMiB;
      storage.get_options(index).limits_growth = true;
      storage.restart_server(index);
      simulation.run_for(2s);
    }
  }

  v1::Attachment attach_new_disk(const std::string& name, uint64_t size) {
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, size));
    return call<v1::Attachment>("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name));
  }

  // Grows each of the 8 logs of "large" half as fast as the only log of "small".
  std::string find_first_refused_disk() {
    constexpr uint64_t kStepSize = 128 * kKiB;
    const v1::Attachment large = attach_new_disk("large", 256 * kGiB);
    const v1::Attachment small = attach_new_disk("small", kGiB);
    for (uint64_t offset = 0;; offset += kStepSize) {
      for (uint64_t index = 0; index < 8; ++index) {
        if (!write_disk(large, index * 32 * kGiB + offset, std::string(kStepSize, 'a'))) {
          return "large";
        }
      }
      if (!write_disk(small, 2 * offset, std::string(2 * kStepSize, 'b'))) {
        return "small";
      }
      simulation.run_for(200ms);
    }
  }

  // With shrunk segments, most of the space would be padding.
  const ScopedThresholdSeed default_thresholds{0};
};

TEST_F(DiskGrowthTest, FasterDiskWithSeveralLogsIsRefusedFirst) {
  const std::string disk_name = find_first_refused_disk();
  EXPECT_KNOWN_BUG("full_pool_refuses_slower_disk", "\"small\"", EXPECT_EQ(disk_name, "large"));
}

}  // namespace
}  // namespace handoff::sim
