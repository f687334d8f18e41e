#include "base/emulation/throttled_file_system.h"

#include "base/io/combinators.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::engine {
namespace {

// Writes, syncs and reads 1 MiB ten times.
Task<Result<>> transfer_data(FileSystem& disk, DeviceThrottle& throttle, std::string path) {
  const std::unique_ptr<FileSystem> file_system = create_throttled_file_system(disk, throttle);
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system->open_file(path, {.create = true}));
  for (int index = 0; index < 10; ++index) {
    CO_RETURN_IF_ERROR(co_await file->write_at(0, {Buffer::allocate_zeroed(kMiB)}));
    CO_RETURN_IF_ERROR(co_await file->sync_data());
    CO_RETURN_IF_ERROR(co_await file->read_at(0, Buffer::allocate(kMiB)));
  }
  co_return {};
}

double measure_two_shards_seconds(DeviceLimits limits) {
  sim::Simulation simulation;
  DeviceThrottle throttle(limits);
  std::vector<Task<Result<>>> tasks;
  for (const char* path : {"/first", "/second"}) {
    tasks.push_back(transfer_data(simulation.get_default_node().get_disk(), throttle, path));
  }
  EXPECT_OK(simulation.run(run_all(std::move(tasks))));
  return to_seconds(simulation.get_elapsed_time());
}

TEST(ThrottledFileSystemTest, AppliesEachLimitAcrossShards) {
  EXPECT_NEAR(measure_two_shards_seconds({}), 0, 0.02);
  EXPECT_NEAR(measure_two_shards_seconds({.bytes_per_second = 10 * kMiB}), 4, 0.02);
  EXPECT_NEAR(measure_two_shards_seconds({.operations_per_second = 20}), 2, 0.02);
  EXPECT_NEAR(measure_two_shards_seconds({.added_sync_latency = 100ms}), 1, 0.02);
}

}  // namespace
}  // namespace handoff::engine
